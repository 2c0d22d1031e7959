package jobs

import "stripeseal/internal/cluster/clustermap"

// Records can grow without a seal: a delete under an undelete period expands an indexed tile.
// The methods of this file keep that growth out of the space that a full cluster needs to free any.
// See journal/bugs/space/versions-take-the-reserve.md.

// mayExpandOnDelete reports whether a delete can turn the shard's indexed tiles into records. The caller holds the
// runner's lock.
func (s *checkpointSizer) mayExpandOnDelete(clusterMap *clustermap.Map) bool {
	for name, bucket := range clusterMap.Buckets {
		if bucket.Policy.UndeletePeriod > 0 && s.state.GetBucketUsage(name).Bytes > 0 {
			return true
		}
	}
	return false
}

// runGrowth decides whether a run may use the disks' last reserve. The zero value allows every run.
type runGrowth struct {
	// versionBytes bounds the capacity bytes of the records of versions, and freedBytes is what the run lets the shard free.
	versionBytes, freedBytes int64
}

// planGrowth needs the runner's lock.
func (c *Checkpointer) planGrowth(clusterMap *clustermap.Map) (growth runGrowth) {
	if !clusterMap.HasLevel(clustermap.Level4) || !c.capacity.isUnderPressure(clusterMap) {
		return growth
	}
	growth.versionBytes = maxStripeCost * c.state.GetTotals().Versions.EntryBytes
	if growth.versionBytes > 0 && c.retention.isFreeWaiting() {
		growth.freedBytes = max(c.state.GetSegments().GetTotals().BacklogBytes, c.retention.sumUnreferencedBytes())
	}
	return growth
}

// isDeferrable reports whether a run of storedBytes, which replaces parts of replacedBytes, takes more space than it
// frees, and may be much smaller once the versions have expired.
func (g runGrowth) isDeferrable(storedBytes, replacedBytes int64) bool {
	return storedBytes > replacedBytes+g.freedBytes && 2*g.versionBytes >= storedBytes
}
