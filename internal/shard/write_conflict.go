package shard

import (
	"slices"

	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// isOverwrite reports whether mutations are only puts and deletes without a condition or a protection.
func isOverwrite(mutations []protocol.Mutation) bool {
	return !slices.ContainsFunc(mutations, func(mutation protocol.Mutation) bool {
		return mutation.Condition != protocol.ConditionNone || mutation.Protection != protocol.ProtectionNone || mutation.Kind == protocol.MutationSetAttributes
	})
}

// resolveOrReserve answers a write of one key whose fence is stale, or else prepares its next attempt.
func (w *tileWriter) resolveOrReserve(sender caller, mutation *protocol.Mutation, refused *sequencer.WritePrecondition) (state.WriteResult, error) {
	outcome, isResolved := w.resolveConflict(sender, mutation, refused)
	if !isResolved {
		w.term.Sequencer.Reservations.Reserve(w.term.Scheduler, refused, w.term.Sequencer.CountRefusals(refused))
		return state.WriteResult{}, sequencer.ErrStaleFence
	}
	w.term.Sequencer.Reservations.Release(refused)
	return w.newResolvedResult(outcome), nil
}

// newResolvedResult returns the result of a write that has no effect.
func (w *tileWriter) newResolvedResult(outcomes ...protocol.Outcome) state.WriteResult {
	// This time is not stored, so any estimate will do.
	now, _ := w.term.Clock.Read()
	return state.WriteResult{ModifiedAt: now.Timestamp.UnixMilli(), Outcomes: outcomes}
}

// resolveConflict answers a write of one key that has had a final refusal for its stale fence, if
// the write can be ordered where it has no effect. Many writers of one key then finish in a few
// rounds, instead of one for each round.
func (w *tileWriter) resolveConflict(sender caller, mutation *protocol.Mutation, refused *sequencer.WritePrecondition) (outcome protocol.Outcome, isResolved bool) {
	if refused.IsOverwrite {
		return protocol.OutcomeOK, w.term.Sequencer.WaitUntilSuperseded(refused)
	}
	w.term.Sequencer.WaitForWrites(func(other *sequencer.WritePrecondition) bool { return slices.Contains(other.Keys, refused.Keys[0]) })
	var current tileindex.Record
	err := w.term.ReadInRange(sender.keys, func() error {
		return w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { current.Entry, current.Exists = reader.FindEntry(refused.Keys[0]) })
	})
	if outcome = state.CheckCondition(mutation, &current); exceedsModificationLimit(&current, refused) {
		outcome = protocol.OutcomeConditionFailed
	}
	// An unchanged put succeeds, so it needs a log entry that stops earlier, abandoned deletes.
	return outcome, err == nil && outcome != protocol.OutcomeOK && outcome != protocol.OutcomeUnchanged && refused.AgreesWith(w.term.Sequencer.GetLegalHolds())
}

func exceedsModificationLimit(current *tileindex.Record, write *sequencer.WritePrecondition) bool {
	return write.Timing.ModificationLimit != 0 && current.Exists && current.Entry.Info.ModifiedAt > write.Timing.ModificationLimit
}

// checkModificationLimit leaves a write whose limit is exceeded to resolveConflict, by returning ErrStaleFence. The log has
// no such condition, so this covers the writes that are accepted by now, and the write's fence covers the later ones.
func (w *tileWriter) checkModificationLimit(precondition *sequencer.WritePrecondition) error {
	if precondition.Timing.ModificationLimit == 0 || len(precondition.Keys) != 1 {
		return nil
	}
	w.waitForChangeLog(precondition)
	var current tileindex.Record
	err := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { current = tileindex.ReadRecord(reader, precondition.Keys[0]) })
	if err == nil && exceedsModificationLimit(&current, precondition) {
		return sequencer.ErrStaleFence
	}
	return err
}
