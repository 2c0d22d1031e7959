package s3

import (
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/base/sched"
)

// The socket filter makes the gateway's kernel lose every segment with the FIN flag.
func TestConfirmFailsWhenFINIsLost(t *testing.T) {
	const flagsOffset, finFlag = 13, 1
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: finFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	caller, accepted := connectCaller(t, Config{})
	requireNoError(t, accepted.socket.Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
	}))
	beforeClose := sched.Real{}.Now()
	requireNoError(t, accepted.checkOpen(beforeClose))
	// Closing with unread data would send a reset.
	_, err := caller.Read(make([]byte, probeSegmentCount))
	requireNoError(t, err)
	requireNoError(t, caller.Close())

	requireNoError(t, accepted.checkOpen(beforeClose))
	if err := accepted.checkOpen(sched.Real{}.Now()); err == nil {
		t.Error("Confirm succeeded for a time after the caller closed its socket")
	}
}
