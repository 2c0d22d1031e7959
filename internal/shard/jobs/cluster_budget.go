package jobs

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/kv"
)

const (
	// roundingInterval is the pause between two attempts to round a node's budget up to one job.
	roundingInterval = 2 * time.Second
	roundingSteps    = 64
	// minRateInterval is the least time over which the rate of seals is measured.
	minRateInterval = 250 * time.Millisecond
	// minExt4ChunkSize is the least --chunk-size whose smallest chunks can pay for segment.ChunkSyncCost.
	minExt4ChunkSize = 2 << 20
	// clusterBudgetKey is the whole key of the node's compaction.ClusterBudget.
	clusterBudgetKey = 'b'
	// totalLedgerKey is that of its ledger with forced writes. Earlier releases neither write nor read it.
	totalLedgerKey = "bt"
)

// Budget is the part of the cluster's write budget that the leaders of one node may spend.
type Budget struct {
	// These are used only by Update. The totals are those of its previous round.
	cluster   compaction.ClusterBudget
	sealBytes int64
	sampledAt time.Duration
	// These are the fields of compaction.DiskTraffic.
	restagedBytes, leveledBytes atomic.Int64

	mutex sync.Mutex
	// share is the last estimate, less the jobs that were running then or have started since.
	share compaction.Allowance
	// available is share, or more for one job after rounding.
	available    compaction.Allowance
	runningBytes int64
	roundAt      time.Duration
	// sealingBytes is the contents of the stripes that reserveSeal has admitted.
	sealingBytes int64
	// isLoadStoppedAfterRestart is described at compaction.ClusterBudget.
	isLoadStoppedAfterRestart atomic.Bool
}

func (b *Budget) getAvailable() compaction.Allowance {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.available
}

func (b *Budget) isLoadStopped() bool {
	return b.getAvailable().IsLoadStopped || b.isLoadStoppedAfterRestart.Load()
}

func (b *Budget) startJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes += cost
	b.share = b.share.Adjust(func(size int64) int64 { return size - cost })
	b.available = b.share
}

func (b *Budget) finishJob(cost int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningBytes -= cost
}

// BudgetSample is the input of one round of a Budget.
type BudgetSample struct {
	ClusterMap *clustermap.Map
	Traffic    compaction.DiskTraffic
	// Replicas is all of the node's, and leaders those that lead.
	Replicas, Leaders []state.View
	UpTime            time.Duration
}

// Update gives this node's leaders their share of the cluster's budget, by shard count.
func (b *Budget) Update(s *leadership.Node, store kv.Store, sample BudgetSample) {
	clusterMap, traffic, leaders := sample.ClusterMap, sample.Traffic, sample.Leaders
	memberCount := int64(clustermap.CountMembers(clusterMap.Nodes))
	computeShare := func(localBytes int64) int64 {
		return localBytes * memberCount / int64(max(len(clusterMap.Shards), 1)) * int64(len(leaders))
	}
	traffic.RestagedBytes, traffic.PutBytes = b.restagedBytes.Load(), sumLogicalWritten(sample.Replicas)
	traffic.LeveledBytes = b.leveledBytes.Load()
	allowance, isChanged := b.cluster.Update(traffic, func() compaction.SegmentTotals {
		return measureSegments(sample.Replicas, clusterMap.Settings.ChunkSize)
	}, clusterMap.Settings.ReclaimTime, s.Scheduler.Now())
	if isChanged {
		if err := b.store(store); err != nil {
			s.Logger.Warn("storing the cluster's write budget failed", "error", err)
		}
	}
	b.isLoadStoppedAfterRestart.Store(b.cluster.IsLoadStoppedAfterRestart(measureIdleTime(s.Clock, sample.Replicas), sample.UpTime, clusterMap.Settings.ReclaimTime))
	marginBytes := b.cluster.GetMargin(clusterMap.Settings.ChunkSize)
	allowance.Bytes -= marginBytes
	allowance.OverdueBytes -= marginBytes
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

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.share = allowance.Adjust(func(size int64) int64 { return computeShare(size) - b.runningBytes })
	b.available = b.share
	// A share that is smaller than a job funds it with a probability of their ratio.
	if now := s.Scheduler.Now(); b.runningBytes == 0 && b.share.OverdueBytes > 0 && now >= b.roundAt {
		step := int64(s.Scheduler.Random()%roundingSteps + 1)
		b.available, b.roundAt = b.share.Adjust(func(size int64) int64 { return size * roundingSteps / step }), now+roundingInterval
	}
}

// store makes the estimate durable with the next flush of the index.
func (b *Budget) store(store kv.Store) error {
	batch := store.NewBatch()
	batch.Set([]byte{clusterBudgetKey}, b.cluster.Append([]byte{codec.RecordVersion1}))
	batch.Set([]byte(totalLedgerKey), b.cluster.AppendTotalLedger([]byte{codec.RecordVersion1}))
	return batch.Commit()
}

// Load reads the estimate of an earlier process.
func (b *Budget) Load(store kv.Store) error {
	iterator, err := store.NewIterator(kv.Span{Start: []byte{clusterBudgetKey}, End: []byte{clusterBudgetKey + 1}})
	if err != nil {
		return err
	}
	var loaded compaction.ClusterBudget
	if value, isFound := iterator.Find([]byte{clusterBudgetKey}); isFound {
		err = codec.DecodeVersioned("cluster budget", codec.RecordVersion1, value, func(reader *wire.Reader) { loaded = compaction.ReadClusterBudget(reader) })
	}
	if value, isFound := iterator.Find([]byte(totalLedgerKey)); isFound && err == nil {
		err = codec.DecodeVersioned("cluster budget with forced writes", codec.RecordVersion1, value, loaded.ReadTotalLedger)
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return err
	}
	b.cluster = loaded
	return nil
}

// visitViews calls visit for each view, with its lock held.
func visitViews(views []state.View, visit func(view state.View)) {
	for _, view := range views {
		view.RLock()
		visit(view)
		view.RUnlock()
	}
}

func sumLogicalWritten(replicas []state.View) (total int64) {
	visitViews(replicas, func(view state.View) { total += view.GetTotals().LogicalWritten })
	return total
}

func measureSegments(replicas []state.View, maxChunkSize int) (totals compaction.SegmentTotals) {
	visitViews(replicas, func(view state.View) {
		counted := view.GetSegments().GetTotals()
		totals.TileBytes += counted.AttributedBytes
		totals.LiveBytes += counted.LiveBytes
		totals.StoredBytes += counted.AttributedStoredBytes
		if maxChunkSize >= minExt4ChunkSize {
			totals.FileSystemBytes += counted.AttributedSyncBytes
		}
	})
	return totals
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
