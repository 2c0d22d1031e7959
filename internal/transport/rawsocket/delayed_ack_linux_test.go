package rawsocket

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWriteAfterAPauseDelaysAcknowledgementsAgain(t *testing.T) {
	sender, _ := openPair(t)
	for range 2 {
		// The kernel does this when a delayed acknowledgement times out.
		requireNoError(t, sender.Control(func(descriptor uintptr) {
			requireNoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
		}))
		time.Sleep(minACKTimeout)
		_, err := sender.Write([]byte{0})
		requireNoError(t, err)
		requireNoError(t, sender.Control(func(descriptor uintptr) {
			if isQuick, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK); isQuick != 0 || err != nil {
				t.Errorf("TCP_QUICKACK is %d with error %v, expected 0", isQuick, err)
			}
		}))
	}
}
