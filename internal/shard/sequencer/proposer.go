package sequencer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// A round starts once the round that is roundsInFlight before it has been applied. Few writers
	// therefore never wait, and many share their log entries and messages.
	roundsInFlight = 2
	// maxRoundInterval limits that wait. A write would otherwise wait for the end of one stall, and
	// then for its own commit.
	maxRoundInterval = 2 * time.Millisecond
)

// round counts the unapplied entries of one round of proposals.
type round struct{ entryCount atomic.Int64 }

// Proposer proposes the queued operations of all sequencers of a node, in rounds. The shards of a
// leader have the same followers, so a round costs one message for each. See journal/decisions/proposal-rounds.md.
type Proposer struct {
	scheduler sched.Scheduler
	signal    sched.Signal

	mutex sync.Mutex
	// waiting has each sequencer whose queue needs another round, once.
	waiting   []*Sequencer
	isRunning bool
	// recent has the last rounds, oldest first, and lastStartTime the start of the last.
	recent        [roundsInFlight]*round
	lastStartTime time.Duration
}

// NewProposer starts the task for the rounds that have to wait.
func NewProposer(scheduler sched.Scheduler) *Proposer {
	p := &Proposer{scheduler: scheduler, signal: scheduler.NewSignal()}
	scheduler.Go(func() {
		for {
			if timeout := p.runRoundIfDue(); timeout > 0 {
				p.signal.Wait(context.Background(), timeout)
			}
		}
	})
	return p
}

// schedule has the queue of waiting proposed. If it need not wait, the caller's task does that.
func (p *Proposer) schedule(waiting *Sequencer) {
	p.mutex.Lock()
	p.waiting = append(p.waiting, waiting)
	isFirst := len(p.waiting) == 1
	p.mutex.Unlock()
	if isFirst && p.runRoundIfDue() != sched.Forever {
		p.signal.Notify()
	}
}

// getDelay returns the time until the next round, or Forever if the caller is not responsible for one.
// It requires the mutex.
func (p *Proposer) getDelay(now time.Duration) time.Duration {
	switch {
	case p.isRunning || len(p.waiting) == 0:
		return sched.Forever
	case p.recent[0] == nil || p.recent[0].entryCount.Load() == 0:
		return 0
	}
	return max(p.lastStartTime+maxRoundInterval-now, 0)
}

// runRoundIfDue returns the getDelay that follows.
func (p *Proposer) runRoundIfDue() time.Duration {
	p.mutex.Lock()
	now := p.scheduler.Now()
	if delay := p.getDelay(now); delay > 0 {
		p.mutex.Unlock()
		return delay
	}
	sequencers, started := p.waiting, &round{}
	copy(p.recent[:], p.recent[1:])
	p.recent[roundsInFlight-1] = started
	p.waiting, p.isRunning, p.lastStartTime = nil, true, now
	p.mutex.Unlock()

	for _, sequencer := range sequencers {
		sequencer.proposeQueue(started)
	}
	sequencers[0].Replica.SendProposals()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = false
	return p.getDelay(p.scheduler.Now())
}

// finishEntry records that an entry of finished was applied or abandoned.
func (p *Proposer) finishEntry(finished *round) {
	if finished.entryCount.Add(-1) > 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getDelay(p.scheduler.Now()) == 0 {
		p.signal.Notify()
	}
}
