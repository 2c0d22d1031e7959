package clock

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

// An event can be dated only by samples from after it. A rare event gets calls of its own at once. Frequent events leave
// the samples to the replication messages, which flow anyway. See journal/decisions/carried-clock-samples.md.

const (
	// Events are frequent after frequentEventCount of them beyond one for each minSampleInterval.
	frequentEventCount = 32
	// carryTimeout is how long a frequent event waits for carried samples, before it gets calls.
	carryTimeout = 12 * time.Millisecond
)

// eventState is guarded by peerClocks.mutex.
type eventState struct {
	lastEventAt atomic.Int64
	// drainedAt is when a leaky bucket of the events is empty.
	drainedAt time.Duration
	// isWatched means that a task runs watchEvents.
	isWatched bool
}

// RequestSamples follows an event that ConfirmTime may have to date. It never blocks.
func (c *Clock) RequestSamples() {
	const frequentTime = frequentEventCount * minSampleInterval
	c.peerClocks.mutex.Lock()
	defer c.peerClocks.mutex.Unlock()
	now, events := c.config.Scheduler.Now(), &c.peerClocks.events
	events.lastEventAt.Store(int64(now))
	events.drainedAt = min(max(events.drainedAt, now)+minSampleInterval, now+2*frequentTime)
	if events.drainedAt <= now+frequentTime {
		c.sampleEventPeers(now)
	} else if !events.isWatched {
		events.isWatched = true
		c.config.Scheduler.Go(func() { c.watchEvents(now) })
	}
}

// watchEvents calls the peers after each carryTimeout that has left an event without samples, until one has had no event.
func (c *Clock) watchEvents(eventAt time.Duration) {
	scheduler, clocks := c.config.Scheduler, &c.peerClocks
	for isWatched := true; isWatched; {
		sched.Sleep(scheduler, carryTimeout)
		clocks.mutex.Lock()
		lastEventAt := c.GetLastEventTime()
		if clocks.countPeersSampledSince(eventAt) < eventPeerCount {
			c.sampleEventPeers(scheduler.Now())
		}
		isWatched, eventAt = lastEventAt > eventAt, lastEventAt
		clocks.events.isWatched = isWatched
		clocks.mutex.Unlock()
	}
}

func (c *peerClocks) countPeersSampledSince(localTime time.Duration) (count int) {
	for _, peer := range c.peers {
		if peer.getLatest().sentAt >= localTime {
			count++
		}
	}
	return count
}

// GetLastEventTime returns the local time of the last RequestSamples. It takes no lock.
func (c *Clock) GetLastEventTime() time.Duration {
	return time.Duration(c.peerClocks.events.lastEventAt.Load())
}

// AddSample records that the node at address read wallTime, in Unix nanoseconds, after the local time sentAt.
func (c *Clock) AddSample(address string, wallTime, sentAt time.Duration) {
	c.peerClocks.addSample(address, peerSample{wallTime, sentAt, c.config.Scheduler.Now()})
}
