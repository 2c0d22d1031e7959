package rpc

import (
	"errors"
	"testing"
	"time"
)

func TestResetByEitherSideFailsCallsAndAllowsNewOnes(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	startedCount := addBlockingHandler(t, server)
	for index, resetter := range []*Endpoint{caller, server} {
		result := make(chan error, 1)
		caller.StartCall(nil, server.GetAddress(), methodBlock, 30*time.Second, func(_ []byte, err error) { result <- err })
		waitUntil(t, func() bool { return startedCount.Load() > int64(index) })
		resetter.ResetConnections(server.GetAddress())
		if err := <-result; !errors.Is(err, ErrConnectionLost) {
			t.Fatalf("call %d returned %v, expected %v", index, err, ErrConnectionLost)
		}
		expectCallError(t, caller, server.GetAddress(), methodNodeEcho, nil)
	}
}
