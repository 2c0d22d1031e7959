package shard

import (
	"sync"

	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

// alignedReads has the reads whose confirmations start together at the next aligned round. They join no earlier round,
// because a gateway recognizes a closed-loop client only if all of its reads wait. See journal/decisions/aligned-reads.md.
type alignedReads struct {
	mutex     sync.Mutex
	calls     []*readCall
	isRunning bool
}

// add never blocks.
func (a *alignedReads) add(scheduler sched.Scheduler, call *readCall) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.calls = append(a.calls, call); !a.isRunning {
		a.isRunning = true
		scheduler.Go(func() { a.run(scheduler) })
	}
}

// run ends with the first round that has no read.
func (a *alignedReads) run(scheduler sched.Scheduler) {
	var calls []*readCall
	for {
		sched.Sleep(scheduler, rounds.GetDelay(scheduler.WallTime()))
		a.mutex.Lock()
		calls, a.calls, a.isRunning = a.calls, calls[:0], len(a.calls) > 0
		a.mutex.Unlock()
		if len(calls) == 0 {
			return
		}
		// The replicas of a node share one starter.
		var starter rpc.Starter
		for _, call := range calls {
			starter = call.requestConfirmation()
		}
		starter.Start()
		clear(calls)
	}
}
