package shard

import (
	"slices"
	"time"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/tile"
)

const (
	maxSupersedeWait      = 400 * time.Millisecond
	supersedePollInterval = 10 * time.Millisecond
)

// checkDelayedWrite returns ErrDelayed if the write could replace one that started after its caller
// gave up. putKeys is the keys that the write may create.
func (w *tileWriter) checkDelayedWrite(sender caller, precondition *sequencer.WritePrecondition, putKeys []tile.RoutingKey) error {
	timing := precondition.Timing
	if !timing.MayBeAbandoned() || precondition.Fence.Term != w.term.Number {
		return nil
	}
	own := precondition.DescribeOrigin(sequencer.Never)
	since := sched.Forever
	if timing.IsLate {
		since = timing.Deadline
	}
	if timing.HasOldSignature() {
		since = min(since, own.GetSignedAt())
	}

	// The change log must have the accepted writes that the fence does not guard against.
	w.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return len(precondition.Keys) > 1 || slices.Contains(earlier.Keys, precondition.Keys[0])
	})
	origins, coveredFrom := w.changeLog.FindChanges(precondition.Keys, since)
	prefixDeletedAt, prefixesCoveredFrom, err := w.catalog.FindPrefixDelete(sender.clusterMap, precondition.Bucket, putKeys)
	if err != nil {
		return err
	}
	origins = append(origins, sequencer.NewUnknownOrigin(prefixDeletedAt))

	isAfterDeadline := func(other sequencer.ChangeOrigin) bool { return other.StartedAt > timing.Deadline }
	if timing.IsLate && (max(coveredFrom, prefixesCoveredFrom) > timing.Deadline || slices.ContainsFunc(origins, isAfterDeadline)) {
		return sequencer.ErrDelayed
	}
	isAfterSignature := func(other sequencer.ChangeOrigin) bool { return sequencer.IsSignedBefore(own, other) }
	if timing.HasOldSignature() && slices.ContainsFunc(origins, isAfterSignature) && !w.term.Sequencer.OldSignatures.NoteAttempt(precondition.Keys[0], own) {
		return sequencer.ErrDelayed
	}
	return nil
}

// resolveDelayedWrite answers a write of one key that has had a final refusal with ErrDelayed. A late
// write of a contended key waits for the next change that lets it be ordered where it has no effect.
func (w *tileWriter) resolveDelayedWrite(sender caller, mutation *protocol.Mutation, refused *sequencer.WritePrecondition) (state.WriteResult, error) {
	w.term.Sequencer.Reservations.Release(refused)
	startedAt := refused.GetStartedAt()
	for deadline := w.term.Now() + maxSupersedeWait; ; {
		origins, _ := w.changeLog.FindChanges(refused.Keys, startedAt)
		if refused.IsOverwrite && len(origins) == 1 && origins[0].WaitingAt >= startedAt {
			return w.newResolvedResult(protocol.OutcomeOK), nil
		}
		if outcome, isResolved := w.resolveConflict(sender, mutation, refused); isResolved {
			return w.newResolvedResult(outcome), nil
		}
		if !refused.Timing.IsLate || w.term.Now() >= deadline || w.term.Sleep(supersedePollInterval) != nil {
			return state.WriteResult{}, sequencer.ErrDelayed
		}
	}
}
