package jobs

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
)

// minRateInterval is the least time over which the rate of seals is measured.
const minRateInterval = 250 * time.Millisecond

// Budget paces the compaction of a node's leaders, and detects that the load has stopped.
type Budget struct {
	sealBytes int64
	sampledAt time.Duration
	isIdle    atomic.Bool
}

func (b *Budget) isLoadStopped() bool { return b.isIdle.Load() }

// BudgetSample is the input of one round of a Budget.
type BudgetSample struct {
	ClusterMap *clustermap.Map
	Traffic    compaction.DiskTraffic
	// Replicas is all of the node's, and leaders those that lead.
	Replicas, Leaders []state.View
	UpTime            time.Duration
}

// Update gives this node's leaders their share of the cluster's budget, by shard count.
func (b *Budget) Update(s *leadership.Node, sample BudgetSample) {
	clusterMap, traffic, leaders := sample.ClusterMap, sample.Traffic, sample.Leaders
	memberCount := int64(clustermap.CountMembers(clusterMap.Nodes))
	computeShare := func(localBytes int64) int64 {
		return localBytes * memberCount / int64(max(len(clusterMap.Shards), 1)) * int64(len(leaders))
	}
	b.isIdle.Store(measureIdleTime(s.Clock, sample.Replicas) >= clusterMap.Settings.ReclaimTime/4)
	// The first value of the counter includes earlier processes.
	if elapsed := s.Scheduler.Now() - b.sampledAt; b.sampledAt == 0 || elapsed >= minRateInterval {
		var sealRate float64
		if b.sampledAt != 0 {
			sealRate = float64(computeShare(traffic.SealBytes-b.sealBytes)) / elapsed.Seconds()
		}
		var liveBytes int64
		visitViews(leaders, func(view state.View) { liveBytes += view.GetTotals().GetSealedLiveBytes() })
		s.Governor.SetBaseRate(admission.Compaction, compaction.GetMinRate(sealRate, liveBytes, clusterMap.Settings.ReclaimTime))
		b.sealBytes, b.sampledAt = traffic.SealBytes, s.Scheduler.Now()
	}
}

// visitViews calls visit for each view, with its lock held.
func visitViews(views []state.View, visit func(view state.View)) {
	for _, view := range views {
		view.RLock()
		visit(view)
		view.RUnlock()
	}
}

// measureIdleTime returns the time since any replica of this node had load, or 0 if that is unknown.
func measureIdleTime(clusterClock *clock.Clock, replicas []state.View) time.Duration {
	var loadSeenAt int64
	visitViews(replicas, func(view state.View) { loadSeenAt = max(loadSeenAt, view.GetLoadSeenAt()) })
	now, isAgreed := clusterClock.Read()
	if loadSeenAt == 0 || !isAgreed {
		return 0
	}
	return max(now.Elapsed.Sub(time.UnixMilli(loadSeenAt)), 0)
}
