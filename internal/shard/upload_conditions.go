package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// dropFailedPuts removes the contents of the puts whose conditions will fail, so that no stripe has
// them. The write must have passed FindAttemptOrRejection.
//
// Once the writes that were accepted before it are applied, the index has the state that the write
// will be applied to: any later change of its keys makes its fence stale.
func dropFailedPuts(t *leadership.Term, write *state.WriteOperation, precondition *sequencer.WritePrecondition) error {
	if precondition.IsOverwrite {
		return nil
	}
	t.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return earlier.Sequence <= precondition.LastChangeSequence
	})
	records := make(map[tile.RoutingKey]*tileindex.Record, len(precondition.Keys))
	err := t.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for _, key := range slices.Sorted(slices.Values(precondition.Keys)) {
			records[key] = new(tileindex.ReadRecord(index, key))
		}
	})
	if err != nil {
		return err
	}
	// The request keeps its own mutations, for resolveConflict.
	write.Mutations = slices.Clone(write.Mutations)
	for index, key := range precondition.Keys {
		mutation, target := &write.Mutations[index], records[key]
		switch outcome := state.CheckCondition(mutation, target); {
		case outcome == protocol.OutcomeUnchanged:
			// Its outcome depends on its checksums, so it is sealed, and is dead at once.
		case outcome.IsDenial():
			*mutation = protocol.Mutation{Kind: protocol.MutationDelete, Key: mutation.Key, Protection: mutation.Protection, Retention: mutation.Retention}
		case outcome != protocol.OutcomeOK:
			if mutation.Kind == protocol.MutationPut {
				*mutation = newFailingPut(mutation, target)
			}
		case mutation.Kind == protocol.MutationPut:
			target.Exists, target.Entry.Info = true, mutation.Info
		case mutation.Kind == protocol.MutationDelete:
			target.Exists = false
		}
	}
	return nil
}

// newFailingPut returns an empty put with the outcome of any failed condition on target: not found
// if it does not exist, and condition failed otherwise.
func newFailingPut(failed *protocol.Mutation, target *tileindex.Record) protocol.Mutation {
	// Nothing has read the MD5 of an indexed tile for this condition.
	if failed.Condition == protocol.ConditionAbsent {
		return protocol.Mutation{Kind: protocol.MutationPut, Key: failed.Key, Condition: protocol.ConditionAbsent}
	}
	failing := protocol.Mutation{Kind: protocol.MutationPut, Key: failed.Key, Condition: protocol.ConditionMD5, ExpectedMD5: target.Entry.Info.MD5}
	failing.ExpectedMD5[0]++
	return failing
}
