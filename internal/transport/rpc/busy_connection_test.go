package rpc

import (
	"errors"
	"io"
	"testing"
	"time"
)

// runBusyConnection keeps a client's connection inside a frame for a minute, or until a call with timeout ends.
// The peer answers only later calls, each after roundTripTime. It returns when and how the first call has ended.
func runBusyConnection(timeout, roundTripTime time.Duration) (time.Duration, error) {
	outcome := make(chan error, 1)
	c := &outgoingConnection{writer: new(frameWriter), cancelDial: func() {}, excludesTransfers: true}
	c.calls = map[uint32]*pendingCall{1: {timeout: timeout, handler: func(_ []byte, err error) { outcome <- err }}}
	c.isReceiving.Store(true)
	now := time.Duration(0)
	for ; now < time.Minute && c.calls[1] != nil; now += sweepInterval {
		if now > roundTripTime {
			c.calls[2] = &pendingCall{startedAt: now, transferTime: roundTripTime}
			c.takeAnsweredCall(frameHeader{callID: 2})
		}
		c.lastReceivedAt.Store(int64(now))
		c.sweepCalls(now)
	}
	c.close(io.EOF)
	return now, <-outcome
}

func TestHungHandlerTimesOutOnABusyConnection(t *testing.T) {
	const timeout = 5 * time.Second
	for _, roundTripTime := range []time.Duration{0, 20 * time.Second} {
		// The request and the response may each have waited for roundTripTime.
		earliest := timeout + 2*roundTripTime
		if elapsed, err := runBusyConnection(timeout, roundTripTime); !errors.Is(err, ErrTimeout) || elapsed < earliest || elapsed > earliest+time.Second {
			t.Errorf("the call returned %v after %v, expected %v after %v", err, elapsed, ErrTimeout, earliest)
		}
	}
}

func TestLostConnectionReportsItsTransferTime(t *testing.T) {
	t.Parallel()
	node := startNode(t, Config{LookupSecret: func(string) (string, bool) { return "secret", true }})
	caller, address := openEndpoint(t, Config{AccessKey: "key", SecretKey: "secret"}), startSlowProxy(t, node.config.AdvertisedAddress)
	node.Handle(methodBlock, func(Request) ([][]byte, error) { return nil, caller.Close() })
	_, err := caller.Call(t.Context(), address, methodBlock, time.Minute, make([]byte, 8<<20))
	if lost, isLost := errors.AsType[*TransferError](err); !isLost || !errors.Is(err, ErrConnectionLost) || lost.Duration < time.Second {
		t.Errorf("the call returned %#v, expected a lost connection after seconds of transfer", err)
	}
}

// The kernel takes the whole request at once, and needs over 4 s to send it.
func TestTimeoutOfAClientExcludesTheSendQueueOfTheKernel(t *testing.T) {
	t.Parallel()
	node := startNode(t, Config{LookupSecret: func(string) (string, bool) { return "secret", true }})
	caller, address := openEndpoint(t, Config{AccessKey: "key", SecretKey: "secret"}), startSlowProxy(t, node.config.AdvertisedAddress)
	node.Handle(methodBlock, func(Request) ([][]byte, error) { return nil, nil })
	if _, err := caller.Call(t.Context(), address, methodBlock, 3*time.Second, make([]byte, 2400<<10)); err != nil {
		t.Errorf("a steady transfer failed: %v", err)
	}
}
