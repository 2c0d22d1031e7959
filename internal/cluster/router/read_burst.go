package router

import (
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxLoneCount bounds readBurst.loneCount. A shard's reads are held while that is below half of it.
	maxLoneCount = 6
	// A shard is congested while congestedReadCount reads are in flight, and they take congestedLatency on average.
	congestedReadCount, congestedLatency = 8, 16 * time.Millisecond
	maxBurstDuration                     = 32 * time.Millisecond
	// idleLatency is the part of a long latency that does not lengthen a burst.
	idleLatency = congestedLatency / 2
	// latencySmoothing is about the number of reads in readBurst.meanLatency.
	latencySmoothing = 8
)

// readBurst lets the single reads of a shard, which reach a gateway one by one, go to their leader in one packet.
// Each stays a call of its own, which is only sent later. See journal/decisions/read-bursts.md.
type readBurst struct {
	mutex     sync.Mutex
	endsAt    time.Duration
	readCount int
	// loneCount rises with each burst of one read, such as those of a slow scan, and falls twice as fast with each longer one.
	loneCount int
	held      []*Read
	// inFlightCount and meanLatency describe the first attempts that are not held.
	inFlightCount int
	meanLatency   time.Duration
}

// getDuration returns the length of a burst that read would start. It grows with the latency of a leader that has
// earlier reads, so that a busy one gets fewer and larger packets.
func (b *readBurst) getDuration(read *Read) time.Duration {
	switch {
	case read.BurstDuration > 0 && b.inFlightCount > 0:
		return max(read.BurstDuration, min(max(b.meanLatency/2, b.meanLatency-idleLatency), maxBurstDuration))
	case b.inFlightCount >= congestedReadCount && b.meanLatency >= congestedLatency:
		return min(b.meanLatency/4, maxBurstDuration)
	}
	return read.BurstDuration
}

// addRead reports whether read is held. If delay is positive, the caller must call takeHeld after it.
func (b *readBurst) addRead(read *Read, now time.Duration) (isHeld bool, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch duration := b.getDuration(read); {
	case duration == 0:
	case len(b.held) > 0, now < b.endsAt:
		b.readCount++
		isHeld = len(b.held) > 0
	default:
		if b.readCount == 1 {
			b.loneCount = min(b.loneCount+1, maxLoneCount-1)
		} else {
			b.loneCount = max(b.loneCount-2, 0)
		}
		if b.endsAt, b.readCount, isHeld = now+duration, 1, b.loneCount < maxLoneCount/2; isHeld {
			delay = duration
		}
	}
	if isHeld {
		b.held = append(b.held, read)
	} else {
		b.inFlightCount++
	}
	return isHeld, delay
}

func (b *readBurst) takeHeld() (held []*Read) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held, b.held = b.held, nil
	b.inFlightCount += len(held)
	return held
}

// holdForBurst reports whether another task will start the read. Either way, leaveBurst must follow.
func (r *Read) holdForBurst() bool {
	burst, scheduler := &r.state.shard.burst, r.state.router.scheduler
	r.isInBurst = true
	isHeld, delay := burst.addRead(r, r.state.startedAt)
	if delay > 0 {
		scheduler.Go(func() {
			sched.Sleep(scheduler, delay)
			group := rpc.CallGroup{IsBorrowing: true}
			for _, read := range burst.takeHeld() {
				read.start(&group, scheduler.Now())
			}
			group.Flush()
		})
	}
	return isHeld
}

// leaveBurst ends the first attempt, which has sent nothing if r.node is nil. Later calls have no effect.
func (r *Read) leaveBurst() {
	if !r.isInBurst {
		return
	}
	r.isInBurst = false
	burst, latency := &r.state.shard.burst, r.state.router.scheduler.Now()-r.sentAt
	burst.mutex.Lock()
	defer burst.mutex.Unlock()
	if burst.inFlightCount--; r.node != nil {
		// One timeout must not delay the reads that follow a failover.
		burst.meanLatency += (min(latency, 4*maxBurstDuration) - burst.meanLatency) / latencySmoothing
	}
}
