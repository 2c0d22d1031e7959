package jobs

import (
	"errors"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/checkpoint"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
)

// The last checkpoint can need every segment that is worth a compaction, while the next one does not fit. A relocation
// run then gives the last checkpoint the new locations of the compacted tiles. It keeps that checkpoint's index and time.

const (
	// maxOutdatedCount bounds the memory of a checkpointComparison.
	maxOutdatedCount = 1 << 18
	// maxRelocatedChainLength bounds the runs of a manifest, because relocation runs merge none.
	maxRelocatedChainLength = 1024
	// fullNodeRetryDelay is the time for which the refusal of the ordinary run keeps smaller writes from a node too.
	fullNodeRetryDelay = 5 * time.Second
)

type segmentSet = map[chunkstore.SegmentID]struct{}

// outdatedEntry is the checkpoint's entry of a tile that has moved or been overwritten.
type outdatedEntry struct {
	entry tileindex.Entry
	// location is the current one.
	location      tileindex.Location
	isOverwritten bool
}

// checkpointComparison is the difference between the last checkpoint and the index.
type checkpointComparison struct {
	// needed and immovable are described at spaceShortage.
	needed, immovable segmentSet
	// current is the segments in which the checkpoint has a tile at its current location.
	current    segmentSet
	outdated   map[tile.RoutingKey]outdatedEntry
	relocation *state.RelocationRun
}

// compareWithIndex returns nil after an error. A tile that is deleted needs no segment, but one that is overwritten does.
func (r *checkpointRun) compareWithIndex() *checkpointComparison {
	result := &checkpointComparison{
		needed: segmentSet{}, immovable: segmentSet{}, current: segmentSet{},
		outdated: map[tile.RoutingKey]outdatedEntry{}, relocation: state.NewRelocationRun(),
	}
	if !r.previous.HasRecords() {
		return result // An ancestor keeps the segments of its checkpoint even after their release.
	}
	existing := r.selectSegmentRecords(func(*state.Segment) bool { return true })
	var visitErr error
	err := r.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		visitErr = r.visitRuns(r.previous.Runs, r.cause, func(storedKey, value []byte) error {
			key := tile.RoutingKey(storedKey[1:])
			if storedKey[0] != codec.IndexRecordKind || key.IsCatalog() {
				return result.relocation.LoadRecord(storedKey, value)
			}
			if delete(result.outdated, key); value == nil {
				return nil
			}
			entry, err := tileindex.DecodeEntry(value)
			id := entry.Location.Segment
			if _, isImmovable := result.immovable[id]; err != nil || isImmovable || !entry.Location.IsSealed() {
				return err
			}
			// A key outside the range belongs to a child, for which this checkpoint may still stand in.
			current, isFound := index.FindEntry(key)
			isOwn := r.rangeState.Keys.Contains(key)
			switch _, exists := existing[id]; {
			case isOwn && !isFound:
			case isOwn && current.Location == entry.Location:
				result.needed[id], result.current[id] = struct{}{}, struct{}{}
			case isOwn && exists && len(result.outdated) < maxOutdatedCount:
				result.outdated[key] = outdatedEntry{entry: entry, location: current.Location, isOverwritten: !hasSameInfo(key, value, current.Append(nil))}
			default:
				result.needed[id], result.immovable[id] = struct{}{}, struct{}{}
			}
			return nil
		})
	})
	if err != nil || visitErr != nil || r.state.GetRangeState() != r.rangeState {
		return nil
	}
	for _, outdated := range result.outdated {
		id := outdated.entry.Location.Segment
		if result.needed[id] = struct{}{}; outdated.isOverwritten {
			result.immovable[id] = struct{}{}
		}
	}
	return result
}

func (r *checkpointRun) selectSegmentRecords(isSelected func(*state.Segment) bool) map[chunkstore.SegmentID]state.SegmentRecord {
	r.state.RLock()
	defer r.state.RUnlock()
	records := map[chunkstore.SegmentID]state.SegmentRecord{}
	for candidate := range r.state.VisitSegments {
		if isSelected(candidate) {
			records[candidate.Layout.ID] = candidate.SegmentRecord
		}
	}
	return records
}

// canRelocate reports that the last checkpoint has exactly the shard's range, and takes another run.
func (r *checkpointRun) canRelocate() bool {
	return r.previous.HasRecords() && r.previous.Keys == r.rangeState.Keys && r.rangeState.Phase == state.PhaseActive && len(r.previous.Runs) < maxRelocatedChainLength
}

// relocateTiles writes a relocation run for the segments that are empty by now, and updates shortage, which has the
// sets of comparison. No run is written that is larger than the dead part of those segments.
func (r *checkpointRun) relocateTiles(shortage *spaceShortage, comparison *checkpointComparison) {
	sources := r.selectSegmentRecords(shortage.awaitsRelocation)
	targets := r.selectSegmentRecords(func(candidate *state.Segment) bool { return candidate.OwnerShard == 0 })
	for _, outdated := range comparison.outdated {
		if _, isTarget := targets[outdated.location.Segment]; !isTarget {
			delete(sources, outdated.entry.Location.Segment)
		}
	}
	for id := range comparison.current {
		delete(sources, id) // Its tiles have moved during the comparison.
	}
	if len(sources) == 0 {
		return
	}
	run := &checkpointRun{environment: r.environment, checkpointPlan: checkpointPlan{previous: r.previous, cause: device.CauseCheckpoint}, lastNumber: r.lastNumber}
	for _, source := range sources {
		run.allowance += int64(source.Layout.GetStoredBytes())
	}
	for _, key := range slices.Sorted(maps.Keys(comparison.outdated)) {
		outdated := comparison.outdated[key]
		source, isSource := sources[outdated.entry.Location.Segment]
		if !isSource {
			continue
		}
		if err := comparison.relocation.AddMove(key, outdated.entry, outdated.location, targets[outdated.location.Segment]); err != nil {
			r.term.Logger.Warn("cannot relocate the tiles of the checkpoint", "shard", r.term.ID, "error", err)
			shortage.canRelocate = false
			return
		}
		shortage.needed[outdated.location.Segment] = struct{}{}
		run.allowance -= int64(outdated.entry.Info.Size) * int64(source.Layout.GetStoredBytes()) / int64(source.Layout.TileBytes)
	}
	err := run.commitRelocationRun(comparison.relocation)
	hasSentHead := run.hasSentHead
	if (errors.Is(err, chunkstore.ErrFull) || errors.Is(err, stripe.ErrTooFewNodes)) && r.term.Sleep(fullNodeRetryDelay) == nil {
		run.parts = nil
		err = run.commitRelocationRun(comparison.relocation)
	}
	switch {
	case err == nil:
		for id := range sources {
			delete(shortage.needed, id)
		}
	case hasSentHead || run.hasSentHead:
		shortage.hasSentHead = true
	case errors.Is(err, errOverAllowance):
		shortage.canRelocate = false
	}
}

// commitRelocationRun replaces a last run of writeEmptyRun.
func (r *checkpointRun) commitRelocationRun(relocation *state.RelocationRun) error {
	encode := func(store partStore) (*checkpoint.Manifest, error) {
		writer := r.newWriter(nil, store)
		if err := relocation.AddRecords(writer); err != nil {
			return nil, err
		}
		return writer.Finish(r.copyManifest(isEmptyRun), checkpoint.Run{})
	}
	return r.commitRun(func() (*checkpoint.Manifest, error) { return r.writeIfFunded(encode) })
}
