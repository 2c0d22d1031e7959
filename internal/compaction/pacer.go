package compaction

import "time"

const (
	// writeIdleTime is the time without a write after which compaction is not paced. It spans the
	// gaps between seals, which are all that a node without a busy replica sees of the writes.
	writeIdleTime = 10 * time.Second
	// maxCostFactor bounds the capacity-disk bytes that rewriting one live byte takes.
	maxCostFactor = 2
)

// PacerSample describes one node since the previous sample.
type PacerSample struct {
	// HasWrites reports that the node has taken part in a put or a seal.
	HasWrites bool
	// SealBytes is its leaders' share of the cluster's seals, and LiveBytes their sealed tiles.
	SealBytes, LiveBytes int64
	ReclaimTime          time.Duration
}

// Pacer limits the rate at which a node's leaders start compactions while clients write. Unpaced,
// an expiry wave starts them in every shard at once, and their CPU time and index changes delay puts.
//
// The rate is that of seals, which exceeds what the write budget can sustain, plus the rate that
// rewrites all live bytes within half of the reclaim time.
type Pacer struct {
	creditBytes       int64
	sampledAt, idleAt time.Duration
	isIdle            bool
}

// Update adds the credit since the last call. Debt is kept, and unused credit is not.
func (p *Pacer) Update(sample PacerSample, now time.Duration) {
	if sample.HasWrites {
		p.idleAt = now + writeIdleTime
	}
	elapsed := min(now-p.sampledAt, sample.ReclaimTime/2)
	p.creditBytes = min(p.creditBytes, 0) + sample.SealBytes + scale(maxCostFactor*sample.LiveBytes, int64(elapsed), int64(sample.ReclaimTime/2))
	p.sampledAt, p.isIdle = now, now >= p.idleAt
}

// IsIdle reports that clients have stopped writing, so that nothing is paced.
func (p *Pacer) IsIdle() bool { return p.isIdle }

// CanStart reports whether a job may start.
func (p *Pacer) CanStart() bool { return p.isIdle || p.creditBytes > 0 }

// RecordJob accounts for a job that writes costBytes.
func (p *Pacer) RecordJob(costBytes int64) {
	if !p.isIdle && p.creditBytes > 0 {
		p.creditBytes -= costBytes
	}
}
