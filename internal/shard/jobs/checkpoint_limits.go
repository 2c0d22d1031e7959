package jobs

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
)

// This file decides when a run may exceed the write budget, and how much space it may take in a full cluster. Its
// methods need the runner's lock.

// mayExceedAllowance reports whether the frees that wait for the next run take priority over the write budget. Under
// load they wait for the allowance, as compaction does, within a bound on their space. isFreeUrgent means a purge or
// nearly full disks, and isOverwriteOverdue that overwritten content has waited for its delay.
func (c *Checkpointer) mayExceedAllowance(status state.CheckpointStatus, isFreeUrgent, isOverwriteOverdue bool) bool {
	if !isOverwriteOverdue && !c.retention.isFreeWaiting() {
		return false
	}
	if isFreeUrgent {
		return true
	}
	waitingBytes, liveBytes := c.retention.sumUnreferencedBytes(), c.state.GetTotals().LiveBytes
	isLoadStopped := c.node.Budget.isLoadStopped()
	if waitingBytes > liveBytes && (isLoadStopped || c.budget.ExceedsSpaceBound(waitingBytes)) {
		return true
	}
	// The frees after a split need a base of this shard and of each child.
	if c.isNarrowed() || isOverwriteOverdue && !status.Manifest.HasRecords() && c.state.GetRangeState().Depth > 0 {
		return false
	}
	// The pieces of an overwritten large object are in other shards, so waitingBytes does not bound them.
	if isOverwriteOverdue && status.ObjectOverwrittenIndex > c.retention.getCheckpointedIndex() {
		return true
	}
	return isLoadStopped && c.retention.isTileSegmentWaiting()
}

func (c *Checkpointer) updateReservedChainBytes(clusterMap *clustermap.Map) {
	if size := c.sizer.estimateSize(); c.reservedChainBytes == 0 || !c.capacity.isFull(clusterMap) {
		c.reservedChainBytes = max(size.chainBytes, size.getMaxBaseBytes(), 1)
	}
}

// getMaxChainBytes returns checkpointPlan.maxChainBytes. Deletes under an undelete period turn indexed tiles into
// records, for which a full cluster has reserved nothing. Their runs must leave the disks' reserve to the work that
// frees space once they expire. So such a run adds only what was reserved, or what it lets the shard free.
func (c *Checkpointer) getMaxChainBytes(clusterMap *clustermap.Map) int64 {
	slackBytes := c.sizer.getSlackBytes(clusterMap)
	if !c.capacity.isFull(clusterMap) || maxStripeCost*c.state.GetTotals().Versions.EntryBytes <= slackBytes || c.runner.countRunning(jobPurge) > 0 {
		return 0
	}
	return max(c.reservedChainBytes+slackBytes, c.sizer.estimateSize().chainBytes+c.retention.sumUnreferencedBytes())
}
