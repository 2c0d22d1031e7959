package shard

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/kv"
	"stripeseal/internal/wire"
)

const (
	// roundingInterval is the pause between two attempts to round a node's budget up to one job.
	roundingInterval = 2 * time.Second
	roundingSteps    = 64
	// clusterBudgetKey is the whole key of the node's compaction.ClusterBudget.
	clusterBudgetKey = 'b'
)

// nodeBudget is the part of the cluster's write budget that the leaders of one node may spend,
// and how fast.
type nodeBudget struct {
	// These are used only by runScheduler. The totals are those of its previous round.
	cluster                   compaction.ClusterBudget
	sealBytes, logicalWritten int64
	// restagedBytes is compaction.DiskTraffic.RestagedBytes.
	restagedBytes atomic.Int64

	mutex sync.Mutex
	pacer compaction.Pacer
	// share is the last estimate, less the jobs that were running then or have started since.
	share compaction.Allowance
	// available is share, or more for one job after rounding.
	available    compaction.Allowance
	runningBytes int64
	roundAt      time.Duration
	// sealingBytes is the contents of the stripes that reserveSeal has admitted.
	sealingBytes int64
}

func (b *nodeBudget) getAvailable() compaction.Allowance {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.available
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
	b.share = b.share.Adjust(func(size int64) int64 { return size - cost })
	b.available = b.share
}

func (b *nodeBudget) finishJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes -= cost
}

// updateBudget gives this node's leaders their share of the cluster's budget, by shard count.
func (s *Service) updateBudget(clusterMap *clustermap.Map, leaders []*leader, traffic compaction.DiskTraffic) {
	b := &s.budget
	computeShare := func(localBytes int64) int64 {
		return localBytes * int64(len(clusterMap.Nodes)) / int64(max(len(clusterMap.Shards), 1)) * int64(len(leaders))
	}
	logicalWritten := s.sumLogicalWritten()
	traffic.RestagedBytes, traffic.PutBytes = b.restagedBytes.Load(), logicalWritten
	allowance, isChanged := b.cluster.Update(traffic, s.measureSegments, clusterMap.Settings.ReclaimTime, s.Scheduler.Now())
	if isChanged {
		s.storeClusterBudget()
	}
	marginBytes := b.cluster.GetMargin(clusterMap.Settings.ChunkSize)
	allowance.Bytes -= marginBytes
	allowance.OverdueBytes -= marginBytes
	sample := compaction.PacerSample{
		HasWrites:   !s.IsPacingDisabled && (traffic.SealBytes != b.sealBytes || logicalWritten != b.logicalWritten),
		SealBytes:   computeShare(traffic.SealBytes - b.sealBytes),
		ReclaimTime: clusterMap.Settings.ReclaimTime,
	}
	if b.sealBytes == 0 {
		sample.SealBytes = 0 // The counter includes earlier processes.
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
	b.share = allowance.Adjust(func(size int64) int64 { return computeShare(size) - b.runningBytes })
	b.available = b.share
	// A share that is smaller than a job funds it with a probability of their ratio.
	if now := s.Scheduler.Now(); b.runningBytes == 0 && b.share.OverdueBytes > 0 && now >= b.roundAt {
		step := int64(s.Scheduler.Random()%roundingSteps + 1)
		b.available, b.roundAt = b.share.Adjust(func(size int64) int64 { return size * roundingSteps / step }), now+roundingInterval
	}
}

// storeClusterBudget makes the estimate durable with the next flush of the index.
func (s *Service) storeClusterBudget() {
	batch := s.Store.NewBatch()
	batch.Set([]byte{clusterBudgetKey}, s.budget.cluster.Append([]byte{formatVersion}))
	if err := batch.Commit(); err != nil {
		s.Logger.Warn("storing the cluster's write budget failed", "error", err)
	}
}

func (s *Service) loadClusterBudget() error {
	iterator, err := s.Store.NewIterator(kv.Span{Start: []byte{clusterBudgetKey}, End: []byte{clusterBudgetKey + 1}})
	if err != nil {
		return err
	}
	var loaded compaction.ClusterBudget
	if value, isFound := iterator.Find([]byte{clusterBudgetKey}); isFound {
		err = decodeVersioned("cluster budget", value, func(reader *wire.Reader) { loaded = compaction.ReadClusterBudget(reader) })
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	s.budget.cluster = loaded
	return nil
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
