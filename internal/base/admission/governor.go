// Package admission decides how fast a node does background work, how many requests its gateway takes under
// overload, and how much memory its requests and jobs may hold.
package admission

import (
	"sync"
	"time"

	"stripeseal/internal/base/sched"
)

// Class is one kind of background work. Its cost is in bytes, unless noted.
type Class int

const (
	// StripeSend is the chunks of the stripes that no client waits for.
	StripeSend Class = iota
	// Repair is the stripes whose chunks are rebuilt.
	Repair
	// UrgentRepair replaces it for a segment that cannot lose another chunk.
	UrgentRepair
	// Restore is the staged payloads that are copied to another replica.
	Restore
	// Snapshot is the index entries that a node sends to new replicas, or receives for its own.
	Snapshot
	// Compaction is the stripes that compaction writes. Its base rate comes from SetBaseRate.
	Compaction
	// Delete is batch deletes, in tiles.
	Delete
	// Checkpoint is the compressed records that checkpoints write and read. It also paces their scans of the index.
	Checkpoint
	// Rebalance is the chunks that a rebalance or leveling writes.
	Rebalance
	classCount
)

// classLimits gives the rate of a class while clients are active: baseRate times the governor's factor,
// which is clamped to minFactor and maxFactor. The floor is therefore baseRate times minFactor.
type classLimits struct {
	baseRate, minFactor, maxFactor float64
	// burst is the time for which unused rate accumulates.
	burst time.Duration
	// maxPause, unless zero, bounds one pause. The debt beyond it is dropped.
	maxPause time.Duration
	// yieldsToReplicas divides the rate by yieldDivisor while the node works on a snapshot or a restore. Those
	// fall on the few neighbors of a lost node, and concern data that has less redundancy left.
	yieldsToReplicas bool
}

var defaultLimits = [classCount]classLimits{
	StripeSend:   {baseRate: 32 << 20, minFactor: 1, maxFactor: 2},
	Repair:       {baseRate: 32 << 20, minFactor: minTemporaryFactor, maxFactor: maxFactor, yieldsToReplicas: true},
	UrgentRepair: {baseRate: 64 << 20, minFactor: minFactor, maxFactor: maxFactor},
	Restore:      {baseRate: 32 << 20, minFactor: 1, maxFactor: 2},
	Snapshot:     {baseRate: 64 << 20, minFactor: minFactor, maxFactor: 2, burst: 20 * time.Millisecond},
	Checkpoint:   {baseRate: 4 << 20, minFactor: 1, maxFactor: 4},
	// Leaders look for compactions twice a second.
	Compaction: {baseRate: 1, minFactor: 1, maxFactor: 2, burst: 500 * time.Millisecond},
	Rebalance:  {baseRate: 16 << 20, minFactor: minFactor, maxFactor: 4, burst: 500 * time.Millisecond},
	// A longer pause would shrink the sender's window, which causes refusals.
	Delete: {baseRate: 6000, minFactor: 1, maxFactor: 1, maxPause: 125 * time.Millisecond},
}

const (
	// clientIdleTime is the time without activity after which nothing is paced. It spans the gaps
	// between seals, which are all that a node without a busy replica sees of the writes.
	clientIdleTime = 10 * time.Second
	// slowStartTime is the time without work after which a class starts again at its base rate.
	slowStartTime = 5 * time.Second
	// A class yields for yieldTime after each use of the other.
	yieldTime    = time.Second
	yieldDivisor = 4
)

// Governor sets the rates of a node's background work from the delay that clients see. Each class is
// a token bucket, and one factor scales all rates. A nil Governor paces nothing.
type Governor struct {
	scheduler sched.Scheduler

	mutex      sync.Mutex
	controller controller
	buckets    [classCount]tokenBucket
	// idleAt is when pacing ends without further activity.
	idleAt time.Duration
}

type tokenBucket struct {
	classLimits
	// balance is negative while reservations wait.
	balance   float64
	updatedAt time.Duration
	// busySince and usedAt are the first and the last use in the current period of work.
	busySince, usedAt time.Duration
}

// NewGovernor returns a Governor that paces nothing until RecordActivity.
func NewGovernor(scheduler sched.Scheduler) *Governor {
	g := &Governor{scheduler: scheduler, controller: controller{factor: 1}}
	for class, limits := range defaultLimits {
		g.buckets[class].classLimits = limits
	}
	return g
}

// RecordActivity notes that the node has taken part in a put, a seal or a read of a capacity disk.
func (g *Governor) RecordActivity() {
	g.update(func(now time.Duration) { g.idleAt = now + clientIdleTime })
}

// RecordLatency takes one measurement of what a client waits for.
func (g *Governor) RecordLatency(source Source, latency time.Duration) {
	g.update(func(now time.Duration) { g.controller.recordLatency(source, latency, now) })
}

// SetBaseRate replaces the base rate of a class whose floor follows the load. rate is the cost per second.
func (g *Governor) SetBaseRate(class Class, rate float64) {
	g.update(func(now time.Duration) {
		g.refill(class, now)
		g.buckets[class].baseRate = max(rate, 1)
	})
}

// IsPacing reports whether clients are active, so that rates are limited.
func (g *Governor) IsPacing() (isPacing bool) {
	g.update(func(now time.Duration) { isPacing = now < g.idleAt })
	return isPacing
}

// GetRate returns the cost per second for work that paces itself, or 0 if nothing is paced.
func (g *Governor) GetRate(class Class) (rate float64) {
	g.update(func(now time.Duration) {
		if now < g.idleAt {
			g.buckets[class].recordUse(now)
			rate = g.computeRate(&g.buckets[class], now)
		}
	})
	return rate
}

// GetPause returns the time until class has paid for its earlier reservations.
func (g *Governor) GetPause(class Class) (pause time.Duration) {
	g.update(func(now time.Duration) { pause = g.computePause(class, now) })
	return pause
}

// Reserve charges cost to class, and returns the pause after which the work may start.
func (g *Governor) Reserve(class Class, cost int64) (pause time.Duration) {
	g.update(func(now time.Duration) {
		g.buckets[class].recordUse(now)
		pause = g.computePause(class, now)
		if now < g.idleAt {
			g.buckets[class].balance -= float64(cost)
		}
	})
	return pause
}

// Wait is Reserve, followed by the pause.
func (g *Governor) Wait(class Class, cost int64) {
	if pause := g.Reserve(class, cost); pause > 0 {
		sched.Sleep(g.scheduler, pause)
	}
}

func (g *Governor) update(action func(now time.Duration)) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	action(g.scheduler.Now())
}

func (b *tokenBucket) recordUse(now time.Duration) {
	if b.usedAt == 0 || now-b.usedAt > slowStartTime {
		b.busySince = now
	}
	b.usedAt = now
}

// computeRate limits a factor that was reached without this class, since it says nothing of its effect.
func (g *Governor) computeRate(bucket *tokenBucket, now time.Duration) float64 {
	factor := min(g.controller.getFactor(now), float64(1+(now-bucket.busySince)/controlInterval))
	if usedAt := max(g.buckets[Snapshot].usedAt, g.buckets[Restore].usedAt); bucket.yieldsToReplicas && usedAt > 0 && now < usedAt+yieldTime {
		factor /= yieldDivisor
	}
	return bucket.baseRate * min(max(factor, bucket.minFactor), bucket.maxFactor)
}

// refill adds the tokens since the last call, and returns the current rate.
func (g *Governor) refill(class Class, now time.Duration) (rate float64) {
	bucket := &g.buckets[class]
	rate = g.computeRate(bucket, now)
	bucket.balance = min(bucket.balance+rate*(now-bucket.updatedAt).Seconds(), rate*bucket.burst.Seconds())
	bucket.updatedAt = now
	if now >= g.idleAt {
		bucket.balance = 0
	}
	return rate
}

// computePause returns the time that the debt of class takes, after it has dropped what exceeds maxPause.
func (g *Governor) computePause(class Class, now time.Duration) time.Duration {
	bucket, rate := &g.buckets[class], g.refill(class, now)
	if bucket.maxPause > 0 {
		bucket.balance = max(bucket.balance, -rate*bucket.maxPause.Seconds())
	}
	return time.Duration(min(max(-bucket.balance/rate, 0), time.Hour.Seconds()) * float64(time.Second))
}
