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

// nodeBudget is the part of the cluster's write budget that the leaders of one node may spend,
// and how fast.
type nodeBudget struct {
	// These are used only by runScheduler. The totals are those of its previous round.
	cluster                   compaction.ClusterBudget
	sealBytes, logicalWritten int64

	mutex sync.Mutex
	pacer compaction.Pacer
	// nextRepairAt is when the next paced rebuild may start.
	nextRepairAt time.Duration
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

func (b *nodeBudget) canStartJob() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.pacer.CanStart()
}

func (b *nodeBudget) startJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacer.RecordJob(cost)
	b.runningBytes += cost
	b.availableBytes, b.shareBytes = b.shareBytes-cost, b.shareBytes-cost
}

func (b *nodeBudget) finishJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes -= cost
}

// updateBudget gives this node's leaders their share of the cluster's budget, by shard count.
func (s *Service) updateBudget(clusterMap *clustermap.Map, leaders []*leader) {
	b := &s.budget
	computeShare := func(localBytes int64) int64 {
		return localBytes * int64(len(clusterMap.Nodes)) / int64(max(len(clusterMap.Shards), 1)) * int64(len(leaders))
	}
	traffic, logicalWritten := s.GetDiskTraffic(), s.sumLogicalWritten()
	shareBytes := computeShare(b.cluster.Update(traffic, s.measureSegments))
	sample := compaction.PacerSample{
		HasWrites:   !s.IsPacingDisabled && (traffic.SealBytes != b.sealBytes || logicalWritten != b.logicalWritten),
		SealBytes:   computeShare(traffic.SealBytes - b.sealBytes),
		ReclaimTime: clusterMap.Settings.ReclaimTime,
	}
	b.sealBytes, b.logicalWritten = traffic.SealBytes, logicalWritten
	for _, current := range leaders {
		current.mutex.RLock()
		sample.LiveBytes += current.getSealedLiveBytes()
		current.mutex.RUnlock()
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacer.Update(sample, s.Scheduler.Now())
	b.shareBytes = shareBytes - b.runningBytes
	b.availableBytes = b.shareBytes
	// A share that is smaller than a job funds it with a probability of their ratio.
	if now := s.Scheduler.Now(); b.runningBytes == 0 && shareBytes > 0 && now >= b.roundAt {
		b.roundAt = now + roundingInterval
		b.availableBytes = shareBytes * roundingSteps / int64(s.Scheduler.Random()%roundingSteps+1)
	}
}

// visitReplicas calls visit for each replica on this node, in any order and with its mutex held.
func (s *Service) visitReplicas(visit func(machine *stateMachine)) {
	s.mutex.RLock()
	machines := slices.Collect(maps.Values(s.machines))
	s.mutex.RUnlock()
	for _, machine := range machines {
		machine.mutex.RLock()
		visit(machine)
		machine.mutex.RUnlock()
	}
}

func (s *Service) sumLogicalWritten() (total int64) {
	s.visitReplicas(func(machine *stateMachine) { total += machine.totals.logicalWritten })
	return total
}

func (s *Service) measureSegments() (totals compaction.SegmentTotals) {
	s.visitReplicas(func(machine *stateMachine) {
		for _, counted := range machine.segments {
			totals.TileBytes += int64(counted.shareBytes)
			totals.LiveBytes += int64(counted.liveBytes)
			totals.StoredBytes += int64(counted.getShareOf(counted.layout.GetStoredBytes()))
		}
	})
	return totals
}
