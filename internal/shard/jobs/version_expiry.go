package jobs

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	// An early sweep follows a pause of sweepPauseFactor times the previous sweep. One for space also waits for minSweepPause,
	// and for sweepPausePerShard because each sweep asks the control leader for the map.
	minSweepPause, sweepPausePerShard, sweepPauseFactor = time.Second, 5 * time.Millisecond, 8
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
	// No early sweep starts before idleUntil. spaceCheckedAt is when needsEarlySweep has last looked for a lack of space.
	idleUntil, spaceCheckedAt time.Duration
	// sweptPolicies is the version of the deletion policies that the last sweep has had, and nextExpiryAt the Unix milliseconds
	// before which no version expires under them.
	sweptPolicies uint64
	nextExpiryAt  int64
}

// versionSweep is a pass through the versions of a shard. Only its running task uses it.
type versionSweep struct {
	// clusterMap is nil before the first task. It was current after now, so a period that is raised later never has
	// less than the former one kept.
	clusterMap *clustermap.Map
	now        clock.ExpiryTime
	from       tile.RoutingKey
	// nextExpiryAt becomes that of the versionExpirer.
	nextExpiryAt int64
	// The retained blocks follow the versions that have records of their own.
	isAtBlocks, isFinished bool
}

// scheduleExpiry starts the next task of a sweep. The caller holds the runner's lock.
func (x *versionExpirer) scheduleExpiry(clusterMap *clustermap.Map) {
	if x.state.GetTotals().Versions.Count == 0 && !x.mayHaveRestoreLimits.Load() || !x.runner.canStart(jobVersionExpiry) ||
		x.state.GetRangeState().Phase != state.PhaseActive || x.retention.areFreesSuspended(clusterMap) {
		return
	}
	if x.sweep == nil && x.sweptAt != 0 && x.term.Now()-x.sweptAt < clusterMap.Settings.ReclaimTime/versionSweepCount && !x.needsEarlySweep(clusterMap) {
		return
	}
	if x.sweep == nil {
		x.sweep, x.sweptAt = &versionSweep{}, x.term.Now()
	}
	sweep := x.sweep
	x.runner.start(task{kind: jobVersionExpiry, run: func() error { return x.advanceSweep(sweep) }, finish: func(err error) {
		if sweep.isFinished || x.state.GetTotals().Versions.Count == 0 {
			x.finishSweep(clusterMap)
		} else if err == nil {
			x.scheduleExpiry(x.term.Maps.GetMap())
		}
	}})
}

// needsEarlySweep reports whether a policy has changed, or an expired version takes space that writes are refused for.
func (x *versionExpirer) needsEarlySweep(clusterMap *clustermap.Map) bool {
	switch now := x.term.Now(); {
	case now < x.idleUntil:
		return false
	case clusterMap.LegalHolds.GetVersion() > x.sweptPolicies:
		return true
	case now-max(x.sweptAt, x.spaceCheckedAt) < minSweepPause+time.Duration(len(clusterMap.Shards))*sweepPausePerShard:
		return false
	}
	x.spaceCheckedAt = x.term.Now()
	if now, _ := x.term.Clock.Read(); now.Timestamp.UnixMilli() < x.nextExpiryAt {
		return false
	}
	for _, bucket := range clusterMap.Buckets {
		if bucket.IsQuotaReached && bucket.Policy.UndeletePeriod > 0 {
			return true
		}
	}
	return x.capacity.isUnderPressure(clusterMap) || !x.term.Replica.HasSSDSpace()
}

// finishSweep takes the map from the start of the sweep's last task.
func (x *versionExpirer) finishSweep(clusterMap *clustermap.Map) {
	clusterMap = cmp.Or(x.sweep.clusterMap, clusterMap)
	x.idleUntil = x.term.Now() + sweepPauseFactor*(x.term.Now()-x.sweptAt)
	x.sweptPolicies, x.nextExpiryAt, x.sweep = clusterMap.LegalHolds.GetVersion(), x.sweep.nextExpiryAt, nil
}

// isRetained reports whether sweep keeps the version of a change in bucket up to the Unix milliseconds latestAt.
func (x *versionExpirer) isRetained(sweep *versionSweep, bucket string, latestAt int64) bool {
	policy := sweep.clusterMap.Buckets[bucket].Policy
	if !policy.IsRetained(latestAt, sweep.now.GetCutoff(policy.UndeletePeriod)) {
		// Without a period even a version from the future goes, unless the sequencer has accepted it under a later policy.
		return policy.UndeletePeriod == 0 && x.term.Sequencer.GetLegalHolds().GetPolicy(bucket).Version > sweep.clusterMap.Version
	}
	sweep.nextExpiryAt = min(sweep.nextExpiryAt, latestAt+policy.UndeletePeriod.Milliseconds())
	return true
}

// isExpired reports whether sweep removes a version of the tiles from firstKey through lastKey.
func (x *versionExpirer) isExpired(sweep *versionSweep, firstKey, lastKey tile.RoutingKey, version *tileindex.Version) bool {
	bucket, first := firstKey.Split()
	_, last := lastKey.Split()
	isHeld := sweep.clusterMap.HasLevel(clustermap.Level4) && sweep.clusterMap.LegalHolds.KeepsVersions(bucket, first, last, version.LatestAt)
	return !x.isRetained(sweep, bucket, version.LatestAt) && !isHeld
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
		sweep.nextExpiryAt = math.MaxInt64
		for _, bucket := range sweep.clusterMap.Buckets {
			if period := bucket.Policy.UndeletePeriod; period > 0 {
				sweep.nextExpiryAt = min(sweep.nextExpiryAt, sweep.now.Now.Add(period).UnixMilli())
			}
		}
		// A restore checks its time after it has read the limits, so their removal needs no lock.
		if err := x.removeRestoreLimits(func(limit *state.RestoreLimit, latestAt int64) bool {
			// The sweep's map may lack a release that has permitted the limit's purge.
			return x.isRetained(sweep, limit.Bucket, latestAt) || x.term.Maps.GetMap().LegalHolds.KeepsRestoreLimit(limit.Bucket, latestAt, limit.PurgedThrough != 0)
		}); err != nil {
			return err
		}
	}
	var keys []tile.RoutingKey
	var next tile.RoutingKey
	var removal state.Operation
	cost := 1
	if sweep.isAtBlocks {
		keys, next, err = selectRetainedBlocks(x.term.Index, sweep.from, func(block *tileindex.Block) bool {
			return x.isExpired(sweep, block.FirstKey, block.LastKey, &block.Version)
		})
		removal, cost = &state.RemoveBlocksOperation{Keys: keys, Time: sweep.now.Now.UnixMilli()}, BlockDeleteCost
	} else {
		keys, next, err = selectVersions(x.term.Index, sweep.from, func(key tile.RoutingKey, version *tileindex.Version) (bool, tile.RoutingKey) {
			return x.isExpired(sweep, key.GetTileKey(), key.GetTileKey(), version), ""
		})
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

// selectRetainedBlocks is selectVersions for one state.RemoveBlocksOperation.
func selectRetainedBlocks(index tileindex.Index, start tile.RoutingKey, isSelected func(*tileindex.Block) bool) (keys []tile.RoutingKey, next tile.RoutingKey, err error) {
	err = index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		reader.IgnoreIndexedTiles()
		visitCount := 0
		for block := range reader.VisitRetainedBlocks(tile.Range{Start: start}) {
			if visitCount++; len(keys) == removedBlockCount || visitCount > visitedBlockCount && block.LastKey > start {
				next = block.LastKey
				return
			}
			if isSelected(block) && !hasEarlierAlias(reader, block) {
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
