package jobs

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

const (
	// slideStepInterval paces the steps of all leaders of a node, to about 100,000 tiles a second.
	slideStepInterval = 10 * time.Millisecond
	// A task starts no step after maxSlideTaskDuration, because splits and purges wait for it.
	maxSlideTaskDuration = 400 * time.Millisecond
	// A partition holds at most the tiles at which a shard splits, divided by partitionsPerShard.
	partitionsPerShard = 64
	// tombstoneSweepCount is the number of searches for old tombstones in each reclaim time.
	tombstoneSweepCount = 4
)

// slideMaintainer migrates a shard to slide records, partitions the large ones, and removes tombstones after the
// reclaim time. The runner's lock guards its fields.
type slideMaintainer struct {
	*environment
	// unbalanced is the localities whose partitions needed a step at their last change in this term.
	unbalanced map[tile.RoutingKey]struct{}
	// sweptAt is 0 before the term's first search for old tombstones.
	sweptAt time.Duration
	// sweepFrom is where the unfinished search continues. Only the task uses it.
	sweepFrom tile.RoutingKey
}

func (m *slideMaintainer) getMaxPartitionSize() int64 {
	return max(m.node.splitTileCount/partitionsPerShard, tileindex.MinSlideTileCount)
}

// noteChanges takes the records that an apply has changed. The caller holds the runner's lock.
func (m *slideMaintainer) noteChanges(slides []*tileindex.Slide) {
	for _, slide := range slides {
		if _, isDue := slide.PlanPartitionStep(m.getMaxPartitionSize()); isDue {
			m.unbalanced[slide.Locality] = struct{}{}
		}
	}
}

// scheduleMaintenance starts the work that is due. The caller holds the runner's lock.
func (m *slideMaintainer) scheduleMaintenance(clusterMap *clustermap.Map) {
	if !clusterMap.HasLevel(clustermap.Level3) || !m.runner.canStart(jobSlideRecords) {
		return
	}
	status, retention := m.state.GetSlideStatus(), clusterMap.Settings.ReclaimTime
	var plan func() (*tileindex.SlideMaintenance, error)
	switch {
	case status.Phase != tileindex.SlidesKnown:
		plan = m.planMigration
	case status.TombstoneCount > 0 && (m.sweptAt == 0 || m.term.Now()-m.sweptAt >= retention/tombstoneSweepCount):
		plan = func() (*tileindex.SlideMaintenance, error) { return m.planSweep(retention) }
	case len(m.unbalanced) > 0:
		plan = m.planPartitionStep
	default:
		return
	}
	m.runner.start(task{kind: jobSlideRecords, run: func() error { return m.runSteps(plan) }})
}

// runSteps commits the work that plan returns, until that is nil.
func (m *slideMaintainer) runSteps(plan func() (*tileindex.SlideMaintenance, error)) error {
	for deadline := m.term.Now() + maxSlideTaskDuration; m.term.Now() < deadline; {
		if !m.node.slideStepLock.Acquire(context.Background(), 1, deadline-m.term.Now()) {
			return nil
		}
		err := m.term.Sleep(slideStepInterval)
		m.node.slideStepLock.Release(1)
		if err != nil {
			return err
		}
		work, err := plan()
		if err != nil || work == nil {
			return err
		}
		if err := m.commitSlideWork(work); err != nil {
			return err
		}
	}
	return nil
}

func (e *environment) commitSlideWork(work *tileindex.SlideMaintenance) error {
	if work.MigratedCount > 0 {
		now, err := e.term.ReadClusterTime()
		if err != nil {
			return err
		}
		work.Time = now.Timestamp.UnixMilli()
	}
	return e.term.CommitWithRetry(&state.SlideOperation{Work: *work}, nil)
}

func (m *slideMaintainer) planMigration() (*tileindex.SlideMaintenance, error) {
	m.state.RLock()
	defer m.state.RUnlock()
	if m.state.GetSlideStatus().Phase == tileindex.SlidesKnown {
		return nil, nil
	}
	count := min(m.getMaxPartitionSize(), tileindex.MaxSlideStepCount)
	return &tileindex.SlideMaintenance{MigratedCount: int(count)}, nil
}

// planSweep also finds the tombstones outside the shard's range, which a split has left.
func (m *slideMaintainer) planSweep(retention time.Duration) (*tileindex.SlideMaintenance, error) {
	now, err := m.term.Clock.ReadExpiryTime(0, sequencer.AdmissionTimeout)
	if errors.Is(err, clock.ErrExpiryPaused) {
		m.finishSweep()
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var work tileindex.SlideMaintenance
	err = m.term.Index.ReadSlides(tile.Range{Start: m.sweepFrom}, func(slides *tileindex.SlideReader) {
		for slide := range slides.VisitIdleSlides(now.GetCutoff(retention).UnixMilli()) {
			if len(work.Forgotten) == tileindex.MaxMaintainedSlideCount {
				return
			} else if slides.IsTombstone(slide) && !m.isInShardBound(slide.Locality) && !m.isRestorable(slide, now) {
				work.Forgotten = append(work.Forgotten, slide.Locality)
			}
		}
	})
	if err != nil {
		return nil, err
	} else if len(work.Forgotten) > 0 {
		m.sweepFrom = work.Forgotten[0] // The commit may fail.
		return &work, nil
	}
	m.finishSweep()
	return nil, nil
}

// isRestorable reports whether a restore may need the tileindex.CompletionHistory of a tombstone.
func (m *slideMaintainer) isRestorable(slide *tileindex.Slide, now clock.ExpiryTime) bool {
	bucket, directory := slide.Locality.Split()
	clusterMap := m.term.Maps.GetMap()
	policy := clusterMap.Buckets[bucket].Policy
	return len(slide.CompletionHistory.Periods) > 0 && m.state.GetRange().Overlaps(tileindex.GetLocalityRange(slide.Locality)) &&
		(policy.IsRetained(slide.ChangedAt, now.GetCutoff(policy.UndeletePeriod)) ||
			clusterMap.LegalHolds.KeepsVersions(bucket, directory, directory+"\xff", slide.ChangedAt))
}

func (m *slideMaintainer) finishSweep() {
	m.runner.lock()
	defer m.runner.unlock()
	m.sweepFrom, m.sweptAt = "", m.term.Now()
}

// planPartitionStep removes a locality from unbalanced. The apply of the step adds it again if it needs another.
func (m *slideMaintainer) planPartitionStep() (work *tileindex.SlideMaintenance, err error) {
	m.runner.lock()
	localities := slices.Sorted(maps.Keys(m.unbalanced))
	m.runner.unlock()
	for ; len(localities) > 0 && work == nil && err == nil; localities = localities[1:] {
		m.runner.lock()
		delete(m.unbalanced, localities[0])
		m.runner.unlock()
		err = m.term.Index.ReadSlides(tileindex.AllKeys, func(slides *tileindex.SlideReader) {
			slide, hasRecord := slides.GetSlide(localities[0])
			if step, isDue := slide.PlanPartitionStep(m.getMaxPartitionSize()); isDue && hasRecord {
				work = &tileindex.SlideMaintenance{Steps: []tileindex.PartitionStep{step}}
			}
		})
	}
	return work, err
}

// purgeSlideRecords removes the dead names of target from the slide records.
func (e *environment) purgeSlideRecords(target purgeTarget) error {
	isPurged := func(name tile.RoutingKey) bool { return target.hasName(name) && !e.isInShardBound(name) }
	return e.term.Index.PurgeSlides(isPurged, e.commitSlideWork)
}

// isInShardBound reports whether a bound of the shard's range starts with name. A slide of that name spans shards, and is
// complete only while each of them has its record, even one without tiles.
func (e *environment) isInShardBound(name tile.RoutingKey) bool {
	keys, named := e.state.GetRange(), tileindex.GetLocalityRange(name)
	return named.Contains(keys.Start) || named.Contains(keys.End)
}
