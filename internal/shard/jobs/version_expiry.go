package jobs

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

const (
	// versionSweepCount is the number of searches for expired versions in each reclaim time.
	versionSweepCount = 16
	// removedVersionCount and removedVersionBytes bound one state.RemoveVersionsOperation.
	removedVersionCount, removedVersionBytes = 1024, 256 << 10
	// visitedVersionCount bounds the versions that one read of the index examines.
	visitedVersionCount = 64 * removedVersionCount
	// removedBlockCount bounds one state.RemoveBlocksOperation, and visitedBlockCount the retained blocks that one read examines.
	removedBlockCount, visitedBlockCount = 64, 1 << 14
	// maxRestoreCount bounds the slices of restores that a shard commits at a time.
	maxRestoreCount = 1024
)

// versionExpirer removes the versions that are older than the undelete period of their bucket. The runner's lock guards
// its fields.
type versionExpirer struct {
	*environment
	// lock is held wholly during a removal, and by one unit for each PauseVersionExpiry. It needs no other lock.
	lock *sched.Semaphore
	// sweep is nil between two sweeps.
	sweep *versionSweep
	// sweptAt is the start of the last sweep, or 0.
	sweptAt time.Duration
}

// versionSweep is a pass through the versions of a shard. Only its running task uses it.
type versionSweep struct {
	// clusterMap is nil before the first task. It was current after now, so a period that is raised later never has
	// less than the former one kept.
	clusterMap *clustermap.Map
	now        clock.ExpiryTime
	from       tile.RoutingKey
	// The retained blocks follow the versions that have records of their own.
	isAtBlocks, isFinished bool
}

// scheduleExpiry starts the next task of a sweep. The caller holds the runner's lock.
func (x *versionExpirer) scheduleExpiry(clusterMap *clustermap.Map) {
	isDue := x.sweep != nil || x.sweptAt == 0 || x.term.Now()-x.sweptAt >= clusterMap.Settings.ReclaimTime/versionSweepCount
	if !isDue || x.state.GetTotals().Versions.Count == 0 || !x.runner.canStart(jobVersionExpiry) ||
		x.state.GetRangeState().Phase != state.PhaseActive || x.retention.areFreesSuspended(clusterMap) {
		return
	}
	if x.sweep == nil {
		x.sweep, x.sweptAt = &versionSweep{}, x.term.Now()
	}
	sweep := x.sweep
	x.runner.start(task{kind: jobVersionExpiry, run: func() error { return x.advanceSweep(sweep) }, finish: func(err error) {
		if sweep.isFinished || x.state.GetTotals().Versions.Count == 0 {
			x.sweep = nil
		} else if err == nil {
			x.scheduleExpiry(x.term.Maps.GetMap())
		}
	}})
}

func (x *versionExpirer) advanceSweep(sweep *versionSweep) (err error) {
	if sweep.clusterMap == nil {
		sweep.now, err = x.term.Clock.ReadExpiryTime(x.term.GetStartedAt(), sequencer.AdmissionTimeout)
		if sweep.isFinished = errors.Is(err, clock.ErrExpiryPaused); sweep.isFinished {
			return nil
		} else if err != nil {
			return err
		}
		if sweep.clusterMap, err = x.term.RefreshMap(); err != nil {
			return err
		}
	}
	isExpired := func(key tile.RoutingKey, version *tileindex.Version) (bool, tile.RoutingKey) {
		bucket, _ := key.GetTileKey().Split()
		period := sweep.clusterMap.Buckets[bucket].Policy.UndeletePeriod
		// Without a period even a version from the future goes, unless the sequencer has accepted it under a later policy.
		isUnused := period == 0 && x.term.Sequencer.GetLegalHolds().GetPolicy(bucket).Version <= sweep.clusterMap.Version
		return isUnused || version.LatestAt < sweep.now.GetCutoff(period).UnixMilli(), ""
	}
	var keys []tile.RoutingKey
	var next tile.RoutingKey
	var removal state.Operation
	cost := 1
	if sweep.isAtBlocks {
		keys, next, err = selectRetainedBlocks(x.term.Index, sweep.from, isExpired)
		removal, cost = &state.RemoveBlocksOperation{Keys: keys, Time: sweep.now.Now.UnixMilli()}, BlockDeleteCost
	} else {
		keys, next, err = selectVersions(x.term.Index, sweep.from, isExpired)
		removal = &state.RemoveVersionsOperation{Keys: keys, Time: sweep.now.Now.UnixMilli()}
	}
	if err == nil && len(keys) > 0 {
		err = x.commitRemoval(removal)
	}
	if err != nil {
		return err
	}
	if sweep.from = next; next == "" {
		sweep.isAtBlocks, sweep.isFinished = true, sweep.isAtBlocks || !x.hasRetainedBlocks()
	}
	return x.term.Sleep(x.term.Governor.Reserve(admission.Delete, int64(cost*len(keys))))
}

func (x *versionExpirer) commitRemoval(removal state.Operation) error {
	if !x.lock.Acquire(context.Background(), maxRestoreCount, sequencer.AdmissionTimeout/2) {
		return errors.New("a restore is still being committed")
	}
	defer x.lock.Release(maxRestoreCount)
	return x.term.CommitWithRetry(removal, nil)
}

// PauseVersionExpiry keeps any version from expiring until resume is called.
func (j *Set) PauseVersionExpiry() (resume func(), err error) {
	if !j.versions.lock.Acquire(context.Background(), 1, sequencer.AdmissionTimeout) {
		return nil, protocol.NewError(protocol.StatusOverloaded, "shard %d is still removing expired versions", j.term.ID)
	}
	return func() { j.versions.lock.Release(1) }, nil
}

// versionSelector decides on the version with key. Unless skipTo is empty, no tile below it has a selected one.
type versionSelector func(key tile.RoutingKey, version *tileindex.Version) (isSelected bool, skipTo tile.RoutingKey)

// selectVersions returns the keys for one state.RemoveVersionsOperation, of the tiles from start on. It selects only
// the earliest versions of each tile, because an alias depends on the later ones. Once those keys are removed, the
// search continues at next, unless that is empty. It skips the retained blocks.
func selectVersions(index tileindex.Index, start tile.RoutingKey, selector versionSelector) (keys []tile.RoutingKey, next tile.RoutingKey, err error) {
	err = index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		reader.IgnoreIndexedTiles()
		visitCount, size := 0, 0
		for hasSkipped := true; hasSkipped; {
			hasSkipped = false
			for version := range reader.VisitVersions(tile.Range{Start: start}) {
				key := version.Key.GetTileKey()
				if visitCount++; len(keys) == removedVersionCount || size >= removedVersionBytes || visitCount > visitedVersionCount {
					next = key
					return
				}
				if isSelected, skipTo := selector(version.Key, &version.Version); !isSelected {
					start, hasSkipped = max(skipTo, tile.GetKeyRange(key).End), true
					break
				}
				keys, size = append(keys, version.Key), size+len(version.Key)
			}
		}
	})
	return keys, next, err
}

// selectRetainedBlocks is selectVersions for one state.RemoveBlocksOperation. selector takes the key of a block.
func selectRetainedBlocks(index tileindex.Index, start tile.RoutingKey, selector versionSelector) (keys []tile.RoutingKey, next tile.RoutingKey, err error) {
	err = index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		reader.IgnoreIndexedTiles()
		visitCount := 0
		for block := range reader.VisitRetainedBlocks(tile.Range{Start: start}) {
			if visitCount++; len(keys) == removedBlockCount || visitCount > visitedBlockCount && block.LastKey > start {
				next = block.LastKey
				return
			}
			if isSelected, _ := selector(block.GetKey(), &block.Version); isSelected && !hasEarlierAlias(reader, block) {
				keys = append(keys, block.GetKey())
			}
		}
	})
	return keys, next, err
}

// hasEarlierAlias reports whether an alias may take its content from block.
func hasEarlierAlias(reader *tileindex.Reader, block *tileindex.Block) bool {
	for version := range reader.VisitVersions(block.GetRange()) {
		if _, id := version.Key.SplitVersion(); version.Version.Kind == tileindex.VersionAlias && id < block.VersionID {
			return true
		}
	}
	return false
}
