package jobs

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
)

// The map's fill level lags behind the frees. Without a limit, the shards would compact every due segment over budget
// before it shows that the pressure has ended, although each of them would be deader, and so cheaper, later.
// Once the load has stopped, they would not be.

const (
	// pressureMarginPercent is how far below compaction.PressureFillPercent those frees may take the cluster.
	pressureMarginPercent = 2
	// The limit does not apply for unlimitedPressureTime after the cluster was full, because puts wait for the space.
	unlimitedPressureTime = 30 * time.Second
)

// pressureLimit counts the capacity bytes that recent jobs over budget free. The runner's lock guards it.
type pressureLimit struct {
	freedBytes              int64
	resetAt, unlimitedUntil time.Duration
}

// admitsPressureJob reports whether a job may exceed the budget. The caller holds the runner's lock.
func (c *compactor) admitsPressureJob(clusterMap *clustermap.Map) bool {
	now, limit := c.term.Now(), &c.pressure
	if c.capacity.isFull(clusterMap) || areSealsBlockedByFileSystems(clusterMap.Nodes) {
		limit.unlimitedUntil = now + unlimitedPressureTime
	}
	if now >= limit.resetAt {
		limit.freedBytes, limit.resetAt = 0, now+fillReportDelay
	}
	excessPercent := c.capacity.getFillPercent(clusterMap) - compaction.PressureFillPercent + pressureMarginPercent
	isUnlimited := now < limit.unlimitedUntil || c.node.Budget.isLoadStopped()
	return isUnlimited || limit.freedBytes < int64(excessPercent)*getShardBytesPerPercent(clusterMap)
}

func (l *pressureLimit) recordVictim(victim *state.Segment) {
	l.freedBytes += int64(victim.Layout.GetStoredBytes()) * int64(victim.AttributedBytes-victim.LiveBytes) / int64(victim.Layout.TileBytes)
}
