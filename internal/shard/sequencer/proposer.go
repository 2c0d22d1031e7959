package sequencer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

const (
	// A round starts once the round that is roundsInFlight before it has been applied. Few writers
	// therefore never wait, and many share their log entries and messages.
	roundsInFlight = 2
	// maxRoundInterval limits that wait. A write would otherwise wait for the end of one stall, and
	// then for its own commit.
	maxRoundInterval = 2 * time.Millisecond
	// maxAlignedCount operations share enough, and do not wait for the aligned round.
	maxAlignedCount = 32
	// Between these operations a second, around a node's peak share of 342, the commit window shares as many blocks. Aligned
	// rounds would save 8% of the CPU time and add 5 ms to the p99 of puts. Above them, the CPU limits that p99.
	minUnalignedRate, maxUnalignedRate = 200, 1200
	// roundTimeSampleCount is the number of rounds over which meanRoundTime averages. A sample is at most maxRoundTimeSample,
	// so that one stall does not count as a slow network.
	roundTimeSampleCount, maxRoundTimeSample = 64, 3 * rounds.Period
	// From minLongPeriodRate operations a second, a paced node aligns its rounds to rounds.LongPeriod.
	minLongPeriodRate = 40
	// rateInterval is the time over which a rateMeter counts.
	rateInterval = 500 * time.Millisecond
	// wakeTolerance exceeds the difference between two conversions of a wall time to a monotonic one.
	wakeTolerance = 10 * time.Microsecond
)

// round is the proposals that share their messages.
type round struct {
	// entryCount counts those that are not applied yet.
	entryCount atomic.Int64
	// isAligned means that the round starts together with those of other nodes.
	isAligned bool
	startTime time.Duration
}

// rateMeter counts operations in consecutive intervals.
type rateMeter struct {
	interval             time.Duration
	count, previousCount int
}

// addOperation returns the operations a second in the last whole interval, or in the current one if that has more.
func (m *rateMeter) addOperation(now time.Duration) int {
	switch interval := now / rateInterval; {
	case interval == m.interval+1:
		*m = rateMeter{interval: interval, previousCount: m.count}
	case interval != m.interval:
		*m = rateMeter{interval: interval}
	}
	m.count++
	return max(m.count, m.previousCount) * int(time.Second/rateInterval)
}

// Proposer proposes the queued operations of all sequencers of a node, in rounds. The shards of a
// leader have the same followers, so a round costs one message for each. See journal/decisions/proposal-rounds.md.
type Proposer struct {
	scheduler sched.Scheduler
	signal    sched.Signal

	mutex sync.Mutex
	// waiting has each sequencer whose queue needs another round, once.
	waiting []*Sequencer
	// alignedTime is the aligned round for which alignedCount operations wait, unless isUrgent.
	alignedTime   time.Duration
	alignedCount  int
	isUrgent      bool
	isRunning     bool
	operationRate rateMeter
	// period is that of the aligned rounds. Until limitedUntil, limiter bounds the rate of the others.
	period, limitedUntil time.Duration
	limiter              rounds.Limiter
	// meanRoundTime is a moving average of the time from the start of a round to its last apply.
	meanRoundTime time.Duration
	// wakeTime is when the task checks for a round without a notification.
	wakeTime time.Duration
	// recent has the last rounds, oldest first, and lastStartTime the start of the last.
	recent        [roundsInFlight]*round
	lastStartTime time.Duration
}

// NewProposer starts the task for the rounds that have to wait.
func NewProposer(scheduler sched.Scheduler) *Proposer {
	p := &Proposer{scheduler: scheduler, signal: scheduler.NewSignal(), period: rounds.Period}
	scheduler.Go(func() {
		for {
			p.runRoundIfDue()
			if timeout := p.planWakeup(); timeout > 0 {
				p.signal.Wait(context.Background(), timeout)
			}
		}
	})
	return p
}

// planWakeup returns the timeout of the task. After an aligned round it expects another, which saves a notification.
func (p *Proposer) planWakeup() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	timeout := p.getDelay(now)
	if last := p.recent[roundsInFlight-1]; timeout == sched.Forever && last != nil && last.isAligned && now-p.lastStartTime < rounds.Period/2 {
		timeout = rounds.GetDelay(p.scheduler.WallTime(), p.period)
	}
	p.wakeTime = now + min(timeout, sched.Forever-now)
	return timeout
}

// schedule follows the queueing of an operation by waiting. isFirst means that no round would take its queue yet.
// If the round need not wait, the caller's task runs it.
func (p *Proposer) schedule(waiting *Sequencer, isFirst, mayWait bool) {
	p.mutex.Lock()
	rate := p.operationRate.addOperation(p.scheduler.Now())
	if mayWait && rate >= minLongPeriodRate && waiting.Replica.IsPaced() {
		// Closed-loop clients alone never start the limit.
		p.period, p.limitedUntil = rounds.LongPeriod, p.scheduler.Now()+rateInterval
	} else if mayWait {
		p.period, mayWait = rounds.Period, p.isAlignmentUseful(rate, waiting.Replica.GetPayloadRate())
	}
	wasUrgent := p.isUrgent && len(p.waiting) > 0
	if isFirst {
		p.waiting = append(p.waiting, waiting)
	}
	if mayWait && p.alignedCount == 0 {
		p.alignedTime = p.scheduler.Now() + rounds.GetDelay(p.scheduler.WallTime(), p.period)
	}
	if mayWait {
		p.alignedCount++
	}
	p.isUrgent = p.isUrgent || !mayWait || p.alignedCount >= maxAlignedCount
	p.mutex.Unlock()
	if !wasUrgent {
		p.runRoundIfDue()
		p.wakeTaskIfEarly()
	}
}

// isAlignmentUseful takes the rates of the node's operations and of its journal's payloads. It requires the mutex.
func (p *Proposer) isAlignmentUseful(operationRate, payloadRate int) bool {
	// A node that leads little may still follow busy leaders, whose payloads keep its commit window open.
	savesPadding := operationRate < minUnalignedRate && payloadRate < clustermap.VoterCount*minUnalignedRate
	// Long rounds show slow or saturated machines, on which fewer messages shorten the tail as much as the wait adds to it.
	savesCPU := operationRate >= maxUnalignedRate || p.meanRoundTime > rounds.Period
	return payloadRate >= replication.MinSharedPayloadRate && (savesPadding || savesCPU)
}

// wakeTaskIfEarly notifies the task unless it wakes in time for the next round.
func (p *Proposer) wakeTaskIfEarly() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.scheduler.Now()
	if delay := p.getDelay(now); delay != sched.Forever && now+delay < p.wakeTime-wakeTolerance {
		p.wakeTime = now
		p.signal.Notify()
	}
}

// getDelay returns the time until the next round, or Forever if the caller is not responsible for one.
// It requires the mutex.
func (p *Proposer) getDelay(now time.Duration) time.Duration {
	switch {
	case p.isRunning || len(p.waiting) == 0:
		return sched.Forever
	case !p.isUrgent && now < p.alignedTime-wakeTolerance:
		return p.alignedTime - now
	case now < p.limitedUntil && p.limiter.GetDelay(now) > 0:
		return p.limiter.GetDelay(now)
	case p.recent[0] == nil || p.recent[0].entryCount.Load() == 0:
		return 0
	}
	return max(p.lastStartTime+maxRoundInterval-now, 0)
}

func (p *Proposer) runRoundIfDue() {
	p.mutex.Lock()
	now := p.scheduler.Now()
	if p.getDelay(now) > 0 {
		p.mutex.Unlock()
		return
	}
	sequencers, started := p.waiting, &round{isAligned: !p.isUrgent, startTime: now}
	p.limiter.AddRound(now, rounds.Period)
	copy(p.recent[:], p.recent[1:])
	p.recent[roundsInFlight-1] = started
	p.waiting, p.alignedCount, p.isUrgent, p.isRunning, p.lastStartTime = nil, 0, false, true, now
	p.mutex.Unlock()

	for _, sequencer := range sequencers {
		sequencer.proposeQueue(started)
	}
	sequencers[0].Replica.SendProposals()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = false
}

// finishEntry records that an entry of finished was applied or abandoned.
func (p *Proposer) finishEntry(finished *round) {
	if finished.entryCount.Add(-1) != 0 {
		return
	}
	p.mutex.Lock()
	p.meanRoundTime += (min(p.scheduler.Now()-finished.startTime, maxRoundTimeSample) - p.meanRoundTime) / roundTimeSampleCount
	p.mutex.Unlock()
	p.wakeTaskIfEarly()
}
