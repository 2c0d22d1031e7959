package clock

import (
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

// An event can be dated only by samples from after it. A rare event gets calls of its own at once. Frequent events leave
// the samples to the replication messages, which flow anyway. See journal/decisions/carried-clock-samples.md.

const (
	// Events are frequent after frequentEventCount of them beyond one for each rareEventInterval.
	frequentEventCount = 32
	rareEventInterval  = 200 * time.Millisecond
	frequentTime       = frequentEventCount * rareEventInterval
	// carryTimeout is how long a frequent event waits for carried queries, before it gets calls. A change seems up to a
	// quarter more than that later than it is, which is far less than the time that a caller is known to wait.
	carryTimeout = 32 * time.Millisecond
)

// eventState is guarded by peerClocks.mutex.
type eventState struct {
	lastEventAt atomic.Int64
	// drainedAt is when a leaky bucket of the events is empty.
	drainedAt time.Duration
	// isWatched means that a task runs watchEvents.
	isWatched bool
}

func (e *eventState) isFrequent(now time.Duration) bool { return e.drainedAt > now+frequentTime }

// RequestSamples follows an event that ConfirmTime may have to date. It never blocks.
func (c *Clock) RequestSamples() {
	c.peerClocks.mutex.Lock()
	defer c.peerClocks.mutex.Unlock()
	now, events := c.config.Scheduler.Now(), &c.peerClocks.events
	events.lastEventAt.Store(int64(now))
	events.drainedAt = min(max(events.drainedAt, now)+rareEventInterval, now+frequentTime+2*rareEventInterval)
	if !events.isFrequent(now) {
		c.sampleEventPeers(sched.Forever, now)
	} else if !events.isWatched {
		events.isWatched = true
		c.config.Scheduler.Go(func() { c.watchEvents(now) })
	}
}

// watchEvents calls further peers whenever an event has had too few queries for carryTimeout, until all events have
// enough. No event before eventAt lacks one.
func (c *Clock) watchEvents(eventAt time.Duration) {
	scheduler, clocks := c.config.Scheduler, &c.peerClocks
	for isWatched := true; isWatched; {
		sched.Sleep(scheduler, eventAt+carryTimeout-scheduler.Now())
		clocks.mutex.Lock()
		lastEventAt := c.GetLastEventTime()
		c.sampleEventPeers(min(eventAt, lastEventAt), scheduler.Now())
		queriedAt := clocks.getQueriedTime()
		isWatched, eventAt = lastEventAt > max(eventAt, queriedAt), max(eventAt+carryTimeout/4, queriedAt)
		clocks.events.isWatched = isWatched
		clocks.mutex.Unlock()
	}
}

// getQueriedTime returns the latest time since which eventPeerCount peers have been asked, or Never. It requires the mutex.
func (c *peerClocks) getQueriedTime() time.Duration {
	times := slices.Repeat([]time.Duration{Never}, eventPeerCount)
	for _, peer := range c.peers {
		times = append(times, peer.getQueryTime())
	}
	slices.Sort(times)
	return times[len(times)-eventPeerCount]
}

// ConfirmWaitStart is ConfirmTimeWithin for the start of a request's wait, which may seem later by tolerance. While
// replication messages bring samples, it uses only those: under overload, calls for each waiting request would add load.
func (c *Clock) ConfirmWaitStart(localTime, tolerance, timeout time.Duration) time.Duration {
	limit := localTime + tolerance
	if now := c.config.Scheduler.Now(); now > limit {
		limit = c.peerClocks.widenLimit(limit, now)
	}
	return c.ConfirmTimeWithin(localTime, limit, min(timeout, resampleTimeout))
}

func (c *peerClocks) widenLimit(limit, now time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !c.events.isFrequent(now):
		return limit
	case c.getConfirmedBound(func(peer *peerClock) time.Duration { return now - peer.getLatest().receivedAt }) <= carryTimeout:
		return sched.Forever
	}
	return limit + carryTimeout
}

// NoteQuery records that a replication message has asked the node at address for a sample at the local time sentAt.
func (c *Clock) NoteQuery(address string, sentAt time.Duration) {
	c.peerClocks.mutex.Lock()
	defer c.peerClocks.mutex.Unlock()
	if peer := c.peerClocks.findPeer(address); peer != nil {
		peer.carriedAt = sentAt
	}
}

// GetLastEventTime returns the local time of the last RequestSamples. It takes no lock.
func (c *Clock) GetLastEventTime() time.Duration {
	return time.Duration(c.peerClocks.events.lastEventAt.Load())
}

// AddSample records that the node at address read wallTime, in Unix nanoseconds, after the local time sentAt.
func (c *Clock) AddSample(address string, wallTime, sentAt time.Duration) {
	c.peerClocks.addSample(address, peerSample{wallTime, sentAt, c.config.Scheduler.Now()})
}
