package rpc

import (
	"testing"
	"time"
)

func TestSilenceTimeoutGrowsWithALongTransfer(t *testing.T) {
	for progressTime, expected := range map[time.Duration]time.Duration{0: SilenceTimeout, 3 * time.Second: 3 * time.Second, time.Minute: 5 * time.Second} {
		c := &outgoingConnection{writer: new(frameWriter), cancelDial: func() {}, excludesTransfers: true}
		c.calls = map[uint32]*pendingCall{1: {timeout: time.Hour, handler: func([]byte, error) {}}}
		c.isReceiving.Store(true)
		now := time.Duration(0)
		for ; !c.isClosed.Load(); now += sweepInterval {
			c.lastReceivedAt.Store(int64(min(now, progressTime)))
			c.sweepCalls(now)
		}
		if silence := now - progressTime; (silence - expected).Abs() > 3*sweepInterval {
			t.Errorf("after a transfer of %v, the connection was closed after a silence of %v, expected %v", progressTime, silence, expected)
		}
	}
}
