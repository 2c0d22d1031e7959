package jobs

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// Shards that are restored from checkpoints are of different times. This file makes them agree on the
// segments that splits have shared. Both steps are safe at any time, and can be repeated.

// AssertReferences tells the owners about every segment of theirs that this shard uses.
func (r *Reclaimer) AssertReferences() error {
	return r.state.GetSegments().VisitPages(r.assertReferences)
}

// CommitAttribution serves MethodAttribution. It passes asserted references on to the shards that hold those segments
// for this one, so that one AssertReferences reaches the end of a chain of any length.
func (j *Set) CommitAttribution(operation state.Operation) error {
	err := j.runWithAdoptionLock(func() error { return j.term.Sequencer.Commit(operation) })
	if _, hasLimits := operation.(*state.RestoreLimitsOperation); hasLimits {
		j.mayHaveRestoreLimits.Store(true)
	}
	assertion, isAssertion := operation.(*state.AdoptOperation)
	if err != nil || !isAssertion {
		return err
	}
	ids := make([]chunkstore.SegmentID, len(assertion.References))
	for index, reference := range assertion.References {
		ids[index] = reference.Segment
	}
	asserted := make([]*state.Segment, len(ids))
	if err := j.VisitSegments(ids, func(index int, holder *state.Segment) { asserted[index] = holder }); err != nil {
		return err
	}
	return j.Reclaimer.assertReferences(asserted)
}

// assertReferences ignores nil elements.
func (r *Reclaimer) assertReferences(segments []*state.Segment) error {
	byOwner := map[clustermap.ShardID][]*state.Segment{}
	for _, shared := range segments {
		if shared != nil && shared.OwnerShard != 0 && shared.IsReferenced() {
			byOwner[shared.OwnerShard] = append(byOwner[shared.OwnerShard], shared)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		for batch := range slices.Chunk(byOwner[owner], freeBatchCount) {
			adoption := &state.AdoptOperation{Segments: listRecords(batch)}
			for _, shared := range batch {
				adoption.References = append(adoption.References, state.SegmentReference{Segment: shared.Layout.ID, ReferencingShard: r.term.ID, Bytes: shared.LiveBytes})
			}
			if err := sendAttribution(r.term, owner, adoption); err != nil {
				return err
			}
		}
	}
	return nil
}

// DropStaleReferences releases the references that their shards would never release, or would release to another owner.
func (r *Reclaimer) DropStaleReferences() error {
	byShard := map[clustermap.ShardID][]chunkstore.SegmentID{}
	segments, err := r.state.GetSegments().SelectPartlyLive(func(candidate *state.Segment) bool { return len(candidate.References) > 0 })
	if err != nil {
		return err
	}
	for _, referenced := range segments {
		for _, reference := range referenced.References {
			byShard[reference.ReferencingShard] = append(byShard[reference.ReferencingShard], referenced.Layout.ID)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		for ids := range slices.Chunk(byShard[shard], freeBatchCount) {
			if err := r.dropStaleBatch(shard, ids); err != nil {
				return fmt.Errorf("check the references of shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

func (r *Reclaimer) dropStaleBatch(shard clustermap.ShardID, ids []chunkstore.SegmentID) error {
	reader, err := r.term.Router.Call(context.Background(), shard, rpc.MethodFindSegments, splitCallTimeout, codec.AppendSlice(nil, ids))
	if err != nil {
		return err
	}
	release := &state.SplitOperation{Step: state.StepReleaseReferences}
	for _, id := range ids {
		if clustermap.ShardID(reader.Uvarint()) != r.term.ID {
			release.References = append(release.References, state.SegmentReference{Segment: id, ReferencingShard: shard})
		}
	}
	if reader.Err() != nil || len(release.References) == 0 {
		return reader.Err()
	}
	return r.term.CommitWithRetry(release, nil)
}
