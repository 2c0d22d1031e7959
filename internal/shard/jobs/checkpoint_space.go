package jobs

import (
	"errors"
	"math"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// A run that the write budget has delayed can exceed the free space of a full cluster. The frees that would make
// space cannot wait for it, so the leader reads which segments the last checkpoint needs, and frees the others.

const (
	// maxProbeDelay bounds the time between two writes of a run that is not expected to fit. Continued frees can double it.
	maxProbeDelay = 5 * time.Minute
	// maxReleaseInterval exceeds the pauses of a compaction that waits for another shard or for its reserve.
	maxReleaseInterval = checkpointWaitTimeout + minRefusedTime
	// maxUndelayedRunSize is needed because the map rounds the free space to whole percents, which can be 0.
	maxUndelayedRunSize = 16 * checkpoint.SmallestRunSize
)

// spaceShortage describes a run that was refused for lack of space. It is immutable.
type spaceShortage struct {
	// storedBytes had fitted, when the cluster had freeBytes.
	storedBytes, freeBytes int64
	// From probeAt, a run is written whatever its size, because the map does not show the space of file systems.
	probeAt, probeDelay time.Duration
	// reclaimsUntil is maxReleaseInterval after the last release of a segment.
	reclaimsUntil time.Duration
	// needed is the segments in which the last checkpoint has a tile that existed at tileCount tiles, or nil if unknown.
	needed    map[chunkstore.SegmentID]struct{}
	tileCount int64
}

func sumFreeBytes(clusterMap *clustermap.Map) (total int64) {
	for _, node := range clusterMap.Nodes {
		if node.State == clustermap.NodeUp && !node.IsDraining {
			total += node.CapacityBytes / 100 * int64(100-node.FillPercent)
		}
	}
	return total
}

// anticipateShortage returns a shortage that delays run if it would take the last space of full disks from the compaction
// that is due: if it exceeds maxUndelayedRunSize and half of the shard's share of the free space. Only a shard's first
// checkpoint is delayed, because the frees may wait for a later one. The caller holds the runner's lock.
func (c *Checkpointer) anticipateShortage(run *checkpointRun) *spaceShortage {
	clusterMap := c.term.Maps.GetMap()
	if run.isOnlyForMap || run.cause != device.CauseCheckpoint || c.mayHaveCheckpoint() || c.compactor.getFillPercent(clusterMap) < chunkstore.FullPercent {
		return nil
	}
	if len(c.state.SelectSegments(func(candidate *state.Segment) bool {
		return candidate.LiveBytes > 0 && compaction.IsDue(candidate.AttributedBytes, candidate.LiveBytes)
	})) == 0 {
		return nil
	}
	availableBytes := max(run.freeBytes/int64(len(clusterMap.Shards)), 2*maxUndelayedRunSize)
	deadline := c.term.Now() + maxReleaseInterval
	return &spaceShortage{storedBytes: availableBytes, freeBytes: run.freeBytes, probeAt: deadline, reclaimsUntil: deadline}
}

// getSpaceLimit returns the size of the largest run that may fit now. s may be nil.
func (s *spaceShortage) getSpaceLimit(freeBytes int64, now time.Duration) int64 {
	if s == nil || s.probeAt == 0 {
		return math.MaxInt64
	}
	availableBytes := s.storedBytes + max(freeBytes-s.freeBytes, 0)
	switch {
	case now < min(s.reclaimsUntil, s.probeAt+maxProbeDelay):
		// After the run, every free waits for another one, so compaction must keep space for both.
		return availableBytes / 2
	case now < s.probeAt:
		return availableBytes
	}
	return math.MaxInt64
}

// blocksFree reports that candidate is known to stay until a run succeeds. s may be nil.
func (s *spaceShortage) blocksFree(candidate *state.Segment) bool {
	if s == nil || s.needed == nil {
		return false
	}
	_, isNeeded := s.needed[candidate.Layout.ID]
	return isNeeded || checkpoint.IsPart(candidate.Layout.ID)
}

// updateShortage takes the result of the run, and returns it.
func (r *checkpointRun) updateShortage(err error) error {
	if r.isOnlyForMap || errors.Is(err, errOverAllowance) {
		return err
	}
	if !r.isBlockedByFullDisks(err) {
		r.shortage = nil
		return err
	}
	var next spaceShortage
	if r.shortage != nil {
		next = *r.shortage
	}
	// Other causes have a lower reserve level.
	if len(r.parts) > 0 && r.cause == device.CauseCheckpoint {
		next.probeDelay = min(max(4*next.probeDelay, 4*checkpointRetryDelay), maxProbeDelay)
		next.storedBytes, next.freeBytes, next.probeAt = 0, r.freeBytes, r.term.Now()+next.probeDelay
		for _, part := range r.parts {
			next.storedBytes += int64(part.Layout.GetStoredBytes())
		}
	}
	if !r.confirmRecoverySource(next.needed == nil || r.hasSentHead) {
		next.needed = nil
	} else if next.needed == nil || r.tileCount < next.tileCount {
		next.needed = r.findNeededSegments()
	}
	next.tileCount, r.shortage = r.tileCount, &next
	return err
}

// isBlockedByFullDisks reports whether the run does not fit, or waits on nearly full disks for that of another shard.
func (r *checkpointRun) isBlockedByFullDisks(err error) bool {
	return errors.Is(err, chunkstore.ErrFull) ||
		errors.Is(err, errAwaitsOtherShard) && r.Checkpointer.compactor.getReportedFillPercent(r.term.Maps.GetMap()) >= compaction.PressureFillPercent
}

// confirmRecoverySource reports whether a recovery would use r.previous, which it may replace by an equivalent checkpoint.
func (r *checkpointRun) confirmRecoverySource(mayHaveUncommittedHead bool) bool {
	if clustermap.GetGeneration(r.term.Number) > 0 && !r.previous.IsOfGeneration(r.term.Number) {
		return false
	}
	var err error
	if mayHaveUncommittedHead {
		r.previous, err = r.excludeUncommittedHeads()
	}
	return err == nil
}

// findNeededSegments returns spaceShortage.needed. A tile that is deleted needs no segment, but one that is overwritten does.
func (r *checkpointRun) findNeededSegments() map[chunkstore.SegmentID]struct{} {
	needed := map[chunkstore.SegmentID]struct{}{}
	if !r.previous.HasRecords() {
		return needed // An ancestor keeps the segments of its checkpoint even after their release.
	}
	var visitErr error
	err := r.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		visitErr = r.visitRuns(r.previous.Runs, r.cause, func(storedKey, value []byte) error {
			stored := tileindex.StoredRecord{Key: storedKey, Value: value}
			if !stored.IsEntry() {
				return nil
			}
			record, err := stored.Decode()
			key, entry := record.Key, record.Entry
			if _, isNeeded := needed[entry.Location.Segment]; err != nil || isNeeded || !entry.Location.IsSealed() {
				return err
			}
			// A key outside the range belongs to a child, for which this checkpoint may still stand in.
			if _, isFound := index.FindEntry(key); isFound || !r.rangeState.Keys.Contains(key) {
				needed[entry.Location.Segment] = struct{}{}
			}
			return nil
		})
	})
	if err != nil || visitErr != nil || r.state.GetRangeState() != r.rangeState {
		return nil
	}
	return needed
}

// releaseUnneededSegments lets the dead segments be freed that the last checkpoint does not need. A running
// checkpoint may name any. The caller holds the runner's lock.
func (c *Checkpointer) releaseUnneededSegments() {
	if c.shortage == nil || c.shortage.needed == nil || c.runner.countRunning(jobCheckpoint) > 0 {
		return
	}
	releasedCount := len(c.locks.released)
	for candidate := range c.state.VisitSegments {
		if !candidate.IsReferenced() && !c.locks.isFilling(candidate) && !c.shortage.blocksFree(candidate) {
			c.locks.released[candidate.Layout.ID] = struct{}{}
		}
	}
	if len(c.locks.released) > releasedCount {
		next := *c.shortage
		next.reclaimsUntil, c.shortage = c.term.Now()+maxReleaseInterval, &next
	}
}
