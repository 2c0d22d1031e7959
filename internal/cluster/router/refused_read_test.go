package router

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func TestRefusedReadIsNotRetriedPastItsTimeout(t *testing.T) {
	const queueTime = 2 * time.Second
	runCluster(t, 1, func(c *testCluster) {
		attemptCount := 0
		leader := c.network.Attach(c.processes[c.leader], formatAddress(c.leader), "")
		leader.Handle(rpc.MethodRead, func(rpc.Request) ([][]byte, error) {
			attemptCount++
			sched.Sleep(c.processes[c.leader], queueTime)
			return [][]byte{(&protocol.Header{Status: protocol.StatusOverloaded}).Append(nil)}, nil
		})
		var done sched.Event
		var err error
		read := &Read{Shard: 1, Method: rpc.MethodRead, Handler: func(_ *wire.Reader, failure error) {
			err = failure
			done.Set()
		}}
		c.router.StartRead(context.Background(), nil, read, DefaultTimeout)
		done.Wait(context.Background(), c.process, sched.Forever)
		refusal, _ := errors.AsType[*protocol.Error](err)
		if isKnown := c.router.getShardState(1).isLeaderConfirmed; refusal == nil || refusal.Status != protocol.StatusOverloaded || attemptCount != 2 || !isKnown {
			t.Errorf("the read ends with %v after %d attempts, and isLeaderConfirmed is %v; expected an overload, 2 and true", err, attemptCount, isKnown)
		}
	})
}

func TestReadThatIsRefusedAfterAPauseIsRetried(t *testing.T) {
	for _, pauseTime := range []time.Duration{2600 * time.Millisecond, 4 * time.Second} {
		runCluster(t, 1, func(c *testCluster) {
			attemptCount := 0
			leader := c.network.Attach(c.processes[c.leader], formatAddress(c.leader), "")
			leader.Handle(rpc.MethodRead, func(rpc.Request) ([][]byte, error) {
				header := protocol.Header{Status: protocol.StatusOK}
				if attemptCount++; attemptCount == 1 {
					sched.Sleep(c.processes[c.leader], pauseTime)
					header.Status = protocol.StatusOverloaded
				}
				return [][]byte{header.Append(nil)}, nil
			})
			var done sched.Event
			var err error
			read := &Read{Shard: 1, Method: rpc.MethodRead, Handler: func(_ *wire.Reader, failure error) {
				err = failure
				done.Set()
			}}
			c.router.StartRead(context.Background(), nil, read, DefaultTimeout)
			done.Wait(context.Background(), c.process, sched.Forever)
			if err != nil || attemptCount != 2 {
				t.Errorf("with pauseTime %v, the read ends with %v after %d attempts; expected nil and 2", pauseTime, err, attemptCount)
			}
		})
	}
}
