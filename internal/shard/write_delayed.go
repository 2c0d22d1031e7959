package shard

import (
	"slices"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
)

const (
	maxSupersedeWait      = 400 * time.Millisecond
	supersedePollInterval = 10 * time.Millisecond
)

// errSuperseded ends a write all of whose mutations are superseded. Once that is final, the write has succeeded.
var errSuperseded = protocol.NewError(protocol.StatusDelayed, "the write is superseded")

// checkDelayedWrite returns ErrDelayed if a write that may be abandoned could replace one that started after
// its caller gave up. It first removes the mutations that are superseded from write and precondition.
func (w *tileWriter) checkDelayedWrite(sender caller, write *state.WriteOperation, precondition *sequencer.WritePrecondition) error {
	// The change log must have the accepted writes that the fence does not guard against.
	w.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return len(precondition.Keys) > 1 || slices.Contains(earlier.Keys, precondition.Keys[0])
	})
	timing, since := precondition.Timing, w.term.Now()
	if timing.IsLate {
		since = timing.Deadline
		if err := w.removeSuperseded(write, precondition); err != nil {
			return err
		}
	}
	putKeys := selectPutKeys(write.Mutations, precondition.Keys)
	prefixDeletedAt, prefixesDeletedBy, err := w.catalog.FindPrefixDelete(sender.clusterMap, precondition.Bucket, putKeys, since)
	if err != nil {
		return err
	}
	if timing.IsLate && prefixesDeletedBy > timing.Deadline {
		return sequencer.ErrDelayed
	}
	if !timing.HasOldSignature() {
		return nil
	}
	own := precondition.DescribeOrigin(sequencer.Never)
	origins := append(w.changeLog.FindChanges(precondition.Keys, own.GetSignedAt()), sequencer.NewUnknownOrigin(prefixDeletedAt))
	isAfterSignature := func(other sequencer.ChangeOrigin) bool { return sequencer.IsSignedBefore(own, other) }
	if slices.ContainsFunc(origins, isAfterSignature) && !w.term.Sequencer.OldSignatures.NoteAttempt(precondition.Keys[0], own) {
		return sequencer.ErrDelayed
	}
	return nil
}

// removeSuperseded leaves the mutations of a late write that may follow all changes of their keys, or have
// no effect. It removes only from overwrites, whose outcomes are all protocol.OutcomeOK and need no positions.
func (w *tileWriter) removeSuperseded(write *state.WriteOperation, precondition *sequencer.WritePrecondition) error {
	deadline := precondition.Timing.Deadline
	mayFollow := newStartCheck(deadline)
	local := w.changeLog.Describe(precondition.Keys, deadline)
	histories := w.service.completeHistory(w.term, precondition.Keys, deadline, local, func(history sequencer.KeyHistory) bool {
		return mayFollow(history) || precondition.IsSupersededBy(history)
	})
	var mutations []protocol.Mutation
	var keys []tile.RoutingKey
	for index, history := range histories {
		if mayFollow(history) || w.isFailing(&write.Mutations[index], precondition.Keys[index]) {
			mutations, keys = append(mutations, write.Mutations[index]), append(keys, precondition.Keys[index])
		} else if !precondition.IsOverwrite || !precondition.IsSupersededBy(history) {
			return sequencer.ErrDelayed
		}
	}
	if len(keys) == 0 {
		return errSuperseded
	}
	write.Mutations, precondition.Keys = mutations, keys
	return nil
}

// isFailing reports whether the condition of mutation is false. If that changes, its fence becomes stale.
func (w *tileWriter) isFailing(mutation *protocol.Mutation, key tile.RoutingKey) bool {
	if isOverwrite([]protocol.Mutation{*mutation}) {
		return false
	}
	var current tileindex.Record
	err := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { current = tileindex.ReadRecord(reader, key) })
	return err == nil && state.CheckCondition(mutation, &current) != protocol.OutcomeOK
}

// resolveDelayedWrite answers a write of one key that has had a final refusal with ErrDelayed. A late
// write of a contended key waits for the next change that lets it be ordered where it has no effect.
func (w *tileWriter) resolveDelayedWrite(sender caller, mutation *protocol.Mutation, refused *sequencer.WritePrecondition) (state.WriteResult, error) {
	w.term.Sequencer.Reservations.Release(refused)
	for deadline := w.term.Now() + maxSupersedeWait; ; {
		if refused.IsOverwrite && refused.IsSupersededBy(w.changeLog.Describe(refused.Keys, refused.GetStartedAt()).Keys[0]) {
			return w.newResolvedResult(), nil
		}
		if outcome, isResolved := w.resolveConflict(sender, mutation, refused); isResolved {
			return w.newResolvedResult(outcome), nil
		}
		if outcome, isOrdered := w.changeLog.OrderBeforeLastChange(mutation, refused); isOrdered {
			return w.newResolvedResult(outcome), nil
		}
		if !refused.Timing.IsLate || w.term.Now() >= deadline {
			return state.WriteResult{}, sequencer.ErrDelayed
		}
		if err := w.term.Sleep(supersedePollInterval); err != nil {
			return state.WriteResult{}, err
		}
	}
}
