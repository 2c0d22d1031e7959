package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// See journal/bugs/overload/reads-fill-the-run-queue.md for the measurements behind the size of a round.
	minRoundSize, roundSizePerThread = 16, 4
	// minBacklogCount waiting reads are more than a viewport, and about 20 ms of work.
	minBacklogCount = 64
)

// taskPacer starts one round of tasks for each pass through the runtime's run queue. An excess waits here, in arrival
// order. In the run queue it would delay pongs, heartbeats and the chunk reads of other nodes for as long, and the
// node would appear to have failed. Tasks that have started and wait for I/O are not limited.
type taskPacer struct {
	// waitingCount is the length of waiting.
	waitingCount atomic.Int64

	mutex   sync.Mutex
	waiting []func()
	// creditCount is the number of tasks that may still start in this round.
	creditCount int
	// isPacing is set while runRounds is running.
	isPacing bool
}

// startTask never blocks.
func (p *taskPacer) startTask(workers *workerPool, task func()) {
	p.mutex.Lock()
	if p.creditCount > 0 {
		p.creditCount--
		p.mutex.Unlock()
		workers.startTask(task)
		return
	}
	defer p.mutex.Unlock()
	p.waiting = append(p.waiting, task)
	p.waitingCount.Add(1)
	if !p.isPacing {
		p.isPacing = true
		go p.runRounds(workers)
	}
}

// runRounds returns once no task waits.
func (p *taskPacer) runRounds(workers *workerPool) {
	for isPacing := true; isPacing; {
		runtime.Gosched()
		roundSize := max(roundSizePerThread*runtime.GOMAXPROCS(0), minRoundSize)
		p.mutex.Lock()
		round := p.waiting[:min(len(p.waiting), roundSize)]
		p.waiting, p.creditCount = p.waiting[len(round):], roundSize-len(round)
		p.waitingCount.Store(int64(len(p.waiting)))
		isPacing = len(p.waiting) > 0
		p.isPacing = isPacing
		p.mutex.Unlock()
		for _, task := range round {
			workers.startTask(task)
		}
		clear(round)
	}
}

// HasReadBacklog reports whether reads queue for this node's processors, which the pacer hides from latency probes. It does not block.
func (e *Endpoint) HasReadBacklog() bool {
	return e.workers.reads.waitingCount.Load() >= minBacklogCount
}
