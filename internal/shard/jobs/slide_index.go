package jobs

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// sweepsPerDelay is the number of searches for idle slides in each slide index delay.
const sweepsPerDelay = 4

// SlideIndexOptions is set only by tests.
type SlideIndexOptions struct {
	// BlockTileCount replaces tileindex.DefaultBlockTileCount, unless it is 0.
	BlockTileCount int
	// IsUnbudgeted writes listing tables even if their tiles are too small to pay for them.
	IsUnbudgeted bool
}

// SlideIndexer replaces the entries of idle slides by slide indexes. A sweep passes through the shard's slides, and
// each of its tasks writes the pages of one listing table.
type SlideIndexer struct {
	*environment
	checkpoints checkpointProgress
	// lastFenceIndex is at least the sequence of each write whose tile this term has indexed.
	lastFenceIndex atomic.Uint64

	// The runner's lock guards the fields below. isSettled means that the last sweep has left nothing for a later
	// one, and that no entry has changed since it began.
	isSettled bool
	// sweep is nil between two sweeps.
	sweep   *indexSweep
	sweptAt time.Duration
	// intervalPercent shortens the wait for the first sweep, which spreads those of the leaders of a node.
	intervalPercent time.Duration
}

func newSlideIndexer(e *environment, checkpoints checkpointProgress) *SlideIndexer {
	return &SlideIndexer{environment: e, checkpoints: checkpoints, sweptAt: e.term.Now(), intervalPercent: time.Duration(e.term.ID * 37 % 100)}
}

// MayHaveIndexedAfter reports whether a block may have a tile that was written after fence, which is of this term.
func (x *SlideIndexer) MayHaveIndexedAfter(fence protocol.Fence) bool {
	return x.lastFenceIndex.Load() > fence.Index
}

// RecordIndexedWrites raises the bound of MayHaveIndexedAfter to all accepted writes. The caller has locked the range of a new block.
func (x *SlideIndexer) RecordIndexedWrites() {
	x.runner.lock()
	defer x.runner.unlock()
	x.lastFenceIndex.Store(x.term.Sequencer.GetFence().Index)
}

// noteChanges takes the records that an apply has named. The caller holds the runner's lock.
func (x *SlideIndexer) noteChanges(records []tileindex.Record) {
	x.isSettled = x.isSettled && len(records) == 0
}

// scheduleIndexing starts the next task of a sweep. The caller holds the runner's lock.
func (x *SlideIndexer) scheduleIndexing(clusterMap *clustermap.Map) {
	delay := clusterMap.Settings.GetSlideIndexDelay()
	isDue := x.sweep != nil || !x.isSettled && x.term.Now()-x.sweptAt >= delay/sweepsPerDelay/100*x.intervalPercent
	if !isDue || !x.runner.canStart(jobSlideIndex) || !clusterMap.HasLevel(clustermap.Level3) ||
		x.state.GetSlideStatus().Phase != tileindex.SlidesKnown || x.state.GetRangeState().Phase != state.PhaseActive ||
		x.adoption.isPending(clusterMap) || x.retention.areFreesSuspended(clusterMap) || !x.capacity.admitsSeals() {
		return
	}
	if x.sweep == nil {
		x.sweep, x.isSettled = &indexSweep{}, true
	}
	sweep := *x.sweep
	run := func() error { return x.advanceSweep(&sweep, delay) }
	x.runner.start(task{kind: jobSlideIndex, run: run, finish: func(err error) {
		// A slide that fails does not keep the later ones waiting.
		x.sweep, x.isSettled = &sweep, x.isSettled && err == nil && !sweep.hasSkipped
		if sweep.isFinished {
			x.sweep, x.sweptAt, x.intervalPercent = nil, x.term.Now(), 100
		} else {
			x.scheduleIndexing(x.term.Maps.GetMap())
		}
	}})
}

func (x *SlideIndexer) advanceSweep(sweep *indexSweep, delay time.Duration) error {
	// A node builds one table at a time. Splits and purges wait for this task, so it does not queue for long.
	if !x.node.slideIndexLock.Acquire(context.Background(), 1, maxSlideTaskDuration) {
		return nil
	}
	defer x.node.slideIndexLock.Release(1)
	now, err := x.term.ReadClusterTime()
	if err != nil {
		return err
	}
	limits, err := x.relocator.chooseStripeLimits(device.CauseSeal)
	if err != nil {
		sweep.hasSkipped, sweep.isFinished = true, true
		return nil // The sealer reports that no stripe can be written.
	}
	plan := indexPlan{
		indexSweep: sweep, idleSince: now.Timestamp.Add(-delay).UnixMilli(),
		blockTileCount: cmp.Or(x.node.SlideIndex.BlockTileCount, tileindex.DefaultBlockTileCount),
	}
	if err := plan.selectRuns(x.term.Index, x.state.GetRange()); err != nil || len(plan.runs) == 0 {
		return err
	}
	_, cost := checkpoint.ChooseGeometry(limits.geometry, limits.maxChunkSize, plan.pageBytes)
	if !x.chargeTables(int64(cost), plan.addedBytes) {
		sweep.hasSkipped = true
		return nil
	}
	return x.term.RunWithoutHandover(func() error { return x.indexRuns(&plan, limits) })
}

func (x *SlideIndexer) indexRuns(plan *indexPlan, limits stripeLimits) (failure error) {
	var blocks []tileindex.NewBlock
	for _, run := range plan.runs {
		built, err := x.buildRun(run, plan.blockTileCount, getMaxTableSize(limits))
		blocks, failure = append(blocks, built...), cmp.Or(failure, err)
	}
	pages := make([]tablePage, len(blocks))
	for index, block := range blocks {
		pages[index] = tablePage{block: &block.Block, content: block.EncodedPage}
	}
	err := x.relocator.writeTables(pages, limits, device.CauseIndex, func(table state.SegmentRecord, count int) (bool, error) {
		written := blocks[:count]
		blocks = blocks[count:]
		return x.commitBlocks(table, written, plan.blockTileCount)
	})
	return cmp.Or(err, failure)
}

// buildRun expands the blocks of run, and returns blocks for all of its entries.
func (x *SlideIndexer) buildRun(run indexRun, blockTileCount, maxPageSize int) ([]tileindex.NewBlock, error) {
	for _, lastKey := range run.replacedBlocks {
		if err := x.Details.ExpandBlock(lastKey, nil, device.CauseIndex); err != nil {
			return nil, err
		}
	}
	var tiles []tileindex.Record
	err := x.term.Index.Read(run.keys, func(index *tileindex.Reader) {
		if index.FindBlock(run.keys.Start) != nil {
			return // Blocks must not overlap.
		}
		for isValid := index.Seek(run.keys.Start); isValid; isValid = index.Next() {
			if record := (tileindex.Record{Key: index.GetKey(), Exists: true, Entry: index.GetEntry()}); record.IsIndexable() &&
				record.Key.GetLocality() == run.locality {
				tiles = append(tiles, record)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return tileindex.BuildBlocks(tiles, blockTileCount, maxPageSize)
}

// commitBlocks commits about sliceTileCount tiles at a time. It skips those of which a key is pinned.
func (x *SlideIndexer) commitBlocks(
	table state.SegmentRecord, blocks []tileindex.NewBlock, sliceTileCount int,
) (isRecorded bool, err error) {
	for len(blocks) > 0 && err == nil {
		operation := &state.IndexOperation{}
		var ranges []tile.Range
		for tileCount := 0; len(blocks) > 0 && tileCount+blocks[0].TileCount <= sliceTileCount; blocks = blocks[1:] {
			operation.Blocks, ranges = append(operation.Blocks, blocks[0]), append(ranges, blocks[0].GetRange())
			tileCount += blocks[0].TileCount
		}
		if !isRecorded {
			operation.Added = []state.SegmentRecord{table}
		}
		release, lockErr := x.lockFreeRanges(ranges)
		if lockErr != nil {
			return isRecorded, lockErr
		}
		if release == nil {
			x.runner.lock()
			x.isSettled = false
			x.runner.unlock()
			continue
		}
		x.RecordIndexedWrites()
		err = x.term.CommitWithRetry(operation, nil)
		release()
		if isRecorded = isRecorded || err == nil; err == nil {
			err = x.term.Sleep(slideStepInterval)
		}
	}
	return isRecorded, err
}

// lockFreeRanges is TryLockRanges. It also returns nil if a restore has added a block in ranges since they were read.
func (x *SlideIndexer) lockFreeRanges(ranges []tile.Range) (release func(), err error) {
	if release = x.Details.TryLockRanges(ranges...); release == nil {
		return nil, nil
	}
	hasBlock := false
	err = x.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) { hasBlock = slices.ContainsFunc(ranges, index.HasLiveBlock) })
	if err != nil || hasBlock {
		release()
		return nil, err
	}
	return release, nil
}
