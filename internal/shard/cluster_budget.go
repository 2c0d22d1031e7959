package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
)

const (
	// roundingInterval is the pause between two attempts to round a node's budget up to one job.
	roundingInterval = 2 * time.Second
	roundingSteps    = 64
)

// nodeBudget is the part of the cluster's write budget that the leaders of one node may spend.
type nodeBudget struct {
	// cluster is used only by runScheduler.
	cluster compaction.ClusterBudget

	mutex sync.Mutex
	// shareBytes is the last estimate, less the jobs that were running then or have started since.
	shareBytes int64
	// availableBytes is shareBytes, or more for one job after rounding.
	availableBytes int64
	runningBytes   int64
	roundAt        time.Duration
}

func (b *nodeBudget) getAvailableBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.availableBytes
}

func (b *nodeBudget) startJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes += cost
	b.availableBytes, b.shareBytes = b.shareBytes-cost, b.shareBytes-cost
}

func (b *nodeBudget) finishJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes -= cost
}

// updateBudget gives this node's leaders their share of the cluster's budget, by shard count.
func (s *Service) updateBudget(clusterMap *clustermap.Map, leaderCount int) {
	b := &s.budget
	localBytes := b.cluster.Update(s.GetDiskTraffic(), s.measureSegments)
	shareBytes := localBytes * int64(len(clusterMap.Nodes)) / int64(max(len(clusterMap.Shards), 1)) * int64(leaderCount)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.shareBytes = shareBytes - b.runningBytes
	b.availableBytes = b.shareBytes
	// A share that is smaller than a job funds it with a probability of their ratio.
	if now := s.Scheduler.Now(); b.runningBytes == 0 && shareBytes > 0 && now >= b.roundAt {
		b.roundAt = now + roundingInterval
		b.availableBytes = shareBytes * roundingSteps / int64(s.Scheduler.Random()%roundingSteps+1)
	}
}

// measureSegments sums the segments of all replicas on this node.
func (s *Service) measureSegments() (totals compaction.SegmentTotals) {
	s.mutex.RLock()
	machines := slices.Collect(maps.Values(s.machines))
	s.mutex.RUnlock()
	for _, machine := range machines {
		machine.mutex.RLock()
		for _, counted := range machine.segments {
			totals.TileBytes += int64(counted.shareBytes)
			totals.LiveBytes += int64(counted.liveBytes)
			totals.StoredBytes += int64(counted.getShareOf(counted.layout.GetStoredBytes()))
		}
		machine.mutex.RUnlock()
	}
	return totals
}
