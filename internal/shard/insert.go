package shard

import (
	"slices"

	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// An insert is a write none of whose keys exists at its position in the log, so that no replica
// needs a lookup to apply it. The leader proves that in two steps (journal/decisions/hot-shard.md):
//
//  1. The request's own task finds none of the keys in a keyFilter or the index, in parallel with other requests.
//  2. The sequencer finds that no write which that lookup may have missed has any of the keys. Outside
//     an import, only the writes that it has accepted create tiles.

// checkInsert is step 1. It sets write.IsInsert.
func (w *tileWriter) checkInsert(write *state.WriteOperation, precondition *sequencer.WritePrecondition) {
	isOtherKind := func(mutation protocol.Mutation) bool { return mutation.Kind != protocol.MutationPut }
	if slices.ContainsFunc(write.Mutations, isOtherKind) || w.term.State.IsImporting() {
		return
	}
	w.term.Sequencer.BeginLookup(precondition)
	// After an error the apply repeats the lookups, and handles theirs.
	areNew, unfiltered := w.term.Index.AreKeysNew(precondition.PutLocalities, precondition.Keys, w.term.Now())
	if write.IsInsert = areNew; unfiltered != nil {
		w.jobs.ScheduleKeyFilter(unfiltered)
	}
}
