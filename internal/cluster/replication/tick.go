package replication

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// idleTickCount is the longest period of an idle node. It adds at most idleTickCount-1 ticks to
	// the detection of that node's failure. See journal/measurements/idle-cost.md.
	idleTickCount = 5
	// activityLingerTicks without activity make a node idle.
	activityLingerTicks = 20
)

// tickPeriod is the time between two wakeups of the ticker. It is immutable.
type tickPeriod struct {
	firstTick int64
	tickCount int64
	startTime time.Duration
	// isIdle means that the tick advances with the clock until the period's end.
	isIdle bool
}

func (p *tickPeriod) getEndTime() time.Duration {
	return p.startTime + time.Duration(p.tickCount)*tickInterval
}

// tickClock counts ticks. It never advances beyond the current period, so the time in which the
// process does not run is not counted.
type tickClock struct {
	scheduler sched.Scheduler
	period    atomic.Pointer[tickPeriod]
}

// Load returns the current tick.
func (c *tickClock) Load() int64 {
	period := c.period.Load()
	if !period.isIdle {
		return period.firstTick
	}
	return period.firstTick + min(int64((c.scheduler.Now()-period.startTime+tickInterval/2)/tickInterval), period.tickCount)
}

// getSkippedCount returns the number of coming ticks at which the ticker does not run.
func (c *tickClock) getSkippedCount() int64 {
	period := c.period.Load()
	return max(period.firstTick+period.tickCount-1-c.Load(), 0)
}

// noteActivity keeps the node at one wakeup for each tick, and ends an idle period.
func (h *Host) noteActivity() {
	if tick := h.tick.Load(); h.activeTick.Load() != tick {
		h.activeTick.Store(tick)
		if h.tick.period.Load().isIdle {
			h.pollSignal.Notify()
		}
	}
}

func (h *Host) isActive(tick int64) bool { return tick-h.activeTick.Load() < activityLingerTicks }

// planPeriod returns the period that starts at tick. An idle period ends when a live peer would
// time out, or else at a multiple of its length in calendar time: the heartbeats of all peers then
// arrive together, and share wakeups.
func (h *Host) planPeriod(tick int64, now time.Duration) *tickPeriod {
	const idleInterval = idleTickCount * tickInterval
	if h.isActive(tick) {
		return &tickPeriod{firstTick: tick, tickCount: 1, startTime: now}
	}
	phase := time.Duration(h.scheduler.WallTime().UnixNano()+int64(tickInterval/2)) % idleInterval
	period := &tickPeriod{firstTick: tick, tickCount: idleTickCount - int64(phase/tickInterval), startTime: now + tickInterval/2 - phase%tickInterval, isIdle: true}
	for _, p := range h.peers.list() {
		if p.isLive.Load() {
			period.tickCount = max(min(period.tickCount, p.lastReceiveTick.Load()+h.timeoutTicks.Load()-tick), 1)
		}
	}
	return period
}

// shortenIdlePeriod makes an idle period end at its next tick if the node has become active.
func (h *Host) shortenIdlePeriod() {
	if period := *h.tick.period.Load(); period.isIdle && h.isActive(period.firstTick) {
		period.tickCount = min(int64(max(h.scheduler.Now()-period.startTime, 0)/tickInterval)+1, period.tickCount)
		h.tick.period.Store(&period)
	}
}
