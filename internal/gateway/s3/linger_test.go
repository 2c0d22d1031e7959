package s3

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedBodyIsDiscardedWhileItFlows(t *testing.T) {
	for _, test := range []struct {
		name               string
		bytesPerSecond     int
		sendTime, expected time.Duration
	}{
		{"a body that outlasts one period", 1 << 20, 5 * time.Second, 5 * time.Second},
		{"an endless body", 1 << 20, time.Hour, maxLingerCount * lingerTimeout},
		{"a trickle", 1 << 10, time.Hour, lingerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			receiver, sender := net.Pipe()
			start := time.Now()
			go func() {
				for err := error(nil); err == nil && time.Since(start) < test.sendTime; time.Sleep(time.Second) {
					_, err = sender.Write(make([]byte, test.bytesPerSecond))
				}
				_ = sender.Close()
			}()
			discardWhileFlowing(receiver)
			checkEqual(t, "time spent on "+test.name, time.Since(start), test.expected)
			requireNoError(t, receiver.Close())
			time.Sleep(3 * time.Second) // The sender ends.
		})
	}
}
