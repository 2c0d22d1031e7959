package shard

import (
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/device"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
)

// maxCompactionJobs limits the compactions of one shard at a time.
const maxCompactionJobs = 2

// compactionState is a leader's bookkeeping of compactions.
type compactionState struct {
	jobs jobClass
	// reservedBytes is the part of the write budget that running jobs will spend.
	reservedBytes int64
}

// scheduleCompaction starts the jobs that package compaction chooses. The caller holds the mutex.
func (l *leader) scheduleCompaction(clusterMap *clustermap.Map) {
	for l.canStart(&l.compacting.jobs, maxCompactionJobs) {
		if !l.service.budget.canStartJob() && l.getFillPercent(clusterMap) < compaction.PressureFillPercent {
			return
		}
		victims, cause := l.chooseVictims(clusterMap)
		if len(victims) == 0 {
			return
		}
		var cost int64
		for _, victim := range victims {
			cost += int64(victim.liveBytes) * int64(victim.layout.GetStoredBytes()) / int64(victim.layout.TileBytes)
		}
		l.compacting.reservedBytes += cost
		l.service.budget.startJob(cost)
		records := l.reserveSegments(victims)
		l.startJob(&l.compacting.jobs, "compaction", func() error {
			return l.runWithoutHandover(func() error { return l.rewriteSegments(records, cause) })
		}, func() {
			l.compacting.reservedBytes -= cost
			l.service.budget.finishJob(cost)
			l.releaseSegments(records)
			latest := l.service.Maps.GetMap()
			l.scheduleFree(latest)
			l.scheduleCompaction(latest)
		})
	}
}

func (l *leader) chooseVictims(clusterMap *clustermap.Map) ([]*sealedSegment, device.Cause) {
	segments := l.selectSegments(func(candidate *sealedSegment) bool {
		return candidate.liveBytes > 0 && candidate.liveBytes < candidate.shareBytes && l.isIdle(candidate)
	})
	if len(segments) == 0 || l.splitting.jobs.runningCount > 0 {
		return nil, 0
	}
	limits, err := l.chooseStripeLimits(device.CauseCompaction)
	if err != nil {
		return nil, 0
	}
	now := l.now()
	clusterTime, _ := l.service.Clock.Read()
	lastDeleteAt := map[tile.RoutingKey]time.Duration{}
	for _, candidate := range segments {
		locality := candidate.firstKey.GetLocality()
		lastDeleteAt[locality] = max(lastDeleteAt[locality], candidate.lastDeleteAt)
	}
	candidates := make([]compaction.Candidate, len(segments))
	for index, candidate := range segments {
		candidates[index] = compaction.Candidate{
			TileBytes:       candidate.shareBytes,
			LiveBytes:       candidate.liveBytes,
			StoredBytes:     candidate.getShareOf(candidate.layout.GetStoredBytes()),
			SinceLastDelete: now - lastDeleteAt[candidate.firstKey.GetLocality()],
			SinceDue:        getTimeSince(candidate.dueAt, clusterTime.Timestamp),
			Age:             now - candidate.addedAt,
		}
	}
	allowance := l.service.budget.getAvailable()
	allowance.IsLoadStopped = allowance.IsLoadStopped || l.service.isLoadStoppedAfterRestart.Load()
	indexes, cause := compaction.Choose(candidates, compaction.Conditions{
		BudgetBytes:    l.totals.ledger.GetBudget(l.getSealedLiveBytes()) - l.compacting.reservedBytes,
		Cluster:        allowance,
		StripeCapacity: limits.getCapacity() * 97 / 100, // The rest is for the directory.
		MinStripeBytes: limits.getMinBytes(),
		ReclaimTime:    clusterMap.Settings.ReclaimTime,
		FillPercent:    l.getFillPercent(clusterMap),
	})
	victims := make([]*sealedSegment, len(indexes))
	for position, index := range indexes {
		victims[position] = segments[index]
	}
	return victims, cause
}

// getFillPercent returns that of the whole cluster. The map lags, so a refused seal counts as full. The
// caller holds the mutex.
func (l *leader) getFillPercent(clusterMap *clustermap.Map) int {
	if errors.Is(l.sealing.getLastError(), chunkstore.ErrFull) {
		return 100
	}
	return clustermap.GetFillPercent(clusterMap.Nodes)
}

// rewriteSegments relocates all live tiles of reserved segments, which leaves them wholly dead.
func (l *leader) rewriteSegments(records []segmentRecord, cause device.Cause) error {
	var survivors []*liveTile
	var reads []stripe.TileRead
	for _, record := range records {
		tiles, err := l.listSealedTiles(record.layout, cause)
		if err != nil {
			return err
		}
		for _, survivor := range tiles {
			reads = append(reads, stripe.TileRead{Layout: record.layout, Offset: survivor.source.offset, Size: survivor.size, Checksum: survivor.checksum})
		}
		survivors = append(survivors, tiles...)
	}
	size := int64(sumSizes(survivors))
	l.service.backgroundMemory.Acquire(background, size, sched.Forever)
	defer l.service.backgroundMemory.Release(size)
	l.service.Stripes.ReadBackground(reads, cause)
	for index, read := range reads {
		if read.Err != nil {
			return fmt.Errorf("read segment %v: %w", read.Layout.ID, read.Err)
		}
		survivors[index].data = read.Data
	}
	rest, err := l.rewriteIntoStripes(survivors, cause)
	if err != nil {
		return err
	}
	l.service.budget.restagedBytes.Add(int64(sumSizes(rest)))
	return l.restageTiles(rest, cause)
}

// listSealedTiles returns the live tiles of a segment, in offset order and without their data.
func (l *leader) listSealedTiles(layout *segment.Layout, cause device.Cause) ([]*liveTile, error) {
	directory, err := l.service.Stripes.ReadDirectory(layout, cause)
	if err != nil {
		return nil, fmt.Errorf("read directory of segment %v: %w", layout.ID, err)
	}
	var tiles []*liveTile
	err = l.readIndex(allKeys, func(index *indexReader) { tiles = findLiveMembers(index, layout.ID, directory) })
	if err == nil && len(tiles) == 0 && l.getLiveBytes(layout) > 0 {
		err = errors.New("segment has live bytes, but the index refers to no tile of its directory")
	}
	return tiles, err
}

func (l *leader) getLiveBytes(layout *segment.Layout) int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if current := l.segments[layout.ID]; current != nil {
		return current.liveBytes
	}
	return 0
}
