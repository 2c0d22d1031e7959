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
	return r.assertReferences(func(chunkstore.SegmentID) bool { return true })
}

// CommitAttribution serves MethodAttribution. It passes asserted references on to the shards that hold those segments
// for this one, so that one AssertReferences reaches the end of a chain of any length.
func (j *Set) CommitAttribution(operation state.Operation) error {
	err := j.runWithAdoptionLock(func() error { return j.term.Sequencer.Commit(operation) })
	assertion, isAssertion := operation.(*state.AdoptOperation)
	if err != nil || !isAssertion {
		return err
	}
	isAsserted := map[chunkstore.SegmentID]bool{}
	for _, reference := range assertion.References {
		isAsserted[reference.Segment] = true
	}
	return j.Reclaimer.assertReferences(func(id chunkstore.SegmentID) bool { return isAsserted[id] })
}

func (r *Reclaimer) assertReferences(isSelected func(chunkstore.SegmentID) bool) error {
	byOwner := map[clustermap.ShardID][]*state.Segment{}
	r.state.RLock()
	for _, shared := range r.state.SelectSegments(func(candidate *state.Segment) bool {
		return candidate.OwnerShard != 0 && candidate.IsReferenced() && isSelected(candidate.Layout.ID)
	}) {
		byOwner[shared.OwnerShard] = append(byOwner[shared.OwnerShard], shared)
	}
	r.state.RUnlock()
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
	r.state.RLock()
	for _, referenced := range r.state.SelectSegments(func(candidate *state.Segment) bool { return len(candidate.References) > 0 }) {
		for _, reference := range referenced.References {
			byShard[reference.ReferencingShard] = append(byShard[reference.ReferencingShard], referenced.Layout.ID)
		}
	}
	r.state.RUnlock()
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
