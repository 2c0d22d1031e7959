package compaction

import "time"

// getStopTime returns the time without load after which the load has stopped.
func (b *ClusterBudget) getStopTime(reclaimTime time.Duration) time.Duration {
	return max(reclaimTime/4, stoppedFactor*b.meanSampleTime)
}

// IsLoadStoppedAfterRestart stands in for Allowance.IsLoadStopped while uptime is too short for that.
// idleTime is the time since the node's replicas had load, which survives restarts.
func (b *ClusterBudget) IsLoadStoppedAfterRestart(idleTime, uptime, reclaimTime time.Duration) bool {
	stopTime := b.getStopTime(reclaimTime)
	return uptime < stopTime && idleTime >= stopTime
}
