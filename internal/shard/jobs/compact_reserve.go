package jobs

import (
	"cmp"
	"errors"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// Repairs, checkpoints and earlier releases can take the space that is reserved for compaction. A shard whose jobs
// stay refused then uses the reserve of the checkpoints, for one victim at a time. Each frees more than it took.

const (
	// minRefusedTime exceeds the time for which the jobs of other shards hold the space.
	minRefusedTime = 10 * time.Second
	// reserveUseTime after a refusal, the shard tries a job without the reserve again.
	reserveUseTime = 30 * time.Second
)

// usesReserve needs the runner's lock, as do the other methods of this file.
func (c *compactor) usesReserve() bool { return c.term.Now() < c.usesReserveUntil }

// isWaitingForSpace reports whether the previous victims must be freeable before the next job starts. A job takes
// space, and returns none until the next checkpoint. The fill level omits the space that a repair needs.
func (c *compactor) isWaitingForSpace(clusterMap *clustermap.Map) bool {
	// After a recovery, the disks reserve no quota yet for the base that every free waits for.
	if c.checkpoints.isFirstRunOfGenerationDue() {
		return true
	}
	if c.usesReserve() || c.capacity.isFull(clusterMap) || c.chunks.mayNeedRepair {
		return c.runner.countRunning(jobCompaction) > 0 || c.retention.isFreeWaiting()
	}
	return c.checkpoints.isNextRunLate() && c.retention.isFreeWaiting()
}

// recordAdmission notes the result of a job.
func (c *compactor) recordAdmission(err error, usedReserve bool) {
	if now := c.term.Now(); errors.Is(err, chunkstore.ErrFull) {
		if c.refusedSince = cmp.Or(c.refusedSince, now); now-c.refusedSince >= minRefusedTime {
			c.usesReserveUntil = now + reserveUseTime
		}
	} else if err == nil && !usedReserve {
		c.refusedSince = 0
	}
}
