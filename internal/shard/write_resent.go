package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
)

// checkTicketCopy returns ErrPossibleCopy if the write's call has changed one of its keys, with any ticket and in any write.
func (w *tileWriter) checkTicketCopy(mutations []protocol.Mutation, precondition *sequencer.WritePrecondition) error {
	if !precondition.Timing.HasTicket {
		return nil
	}
	w.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return earlier.ID.GetCallHash() == precondition.ID.GetCallHash()
	})
	if w.changeLog.HasCopy(precondition, mutations) {
		return sequencer.ErrPossibleCopy
	}
	return nil
}

func isConditionFailure(outcome protocol.Outcome) bool {
	return outcome == protocol.OutcomeConditionFailed || outcome == protocol.OutcomeNotFound
}

// isLateCopy reports whether a write of one key has an old signature, with which an earlier write has made the same change.
// With a fresh signature it may be a second call. One request can repeat a change in an internal bucket.
func (w *tileWriter) isLateCopy(mutations []protocol.Mutation, write *sequencer.WritePrecondition) bool {
	timing := write.Timing
	return len(write.Keys) == 1 && !tile.IsInternalBucket(write.Bucket) && !timing.HasTicket && timing.SignedAt != 0 && timing.HasOldSignature() &&
		w.changeLog.HasCopy(write, mutations)
}

// qualifyRefusal returns ErrPossibleCopy in place of a refusal that an earlier copy of the request may have caused.
func (w *tileWriter) qualifyRefusal(mutations []protocol.Mutation, refused *sequencer.WritePrecondition, cause error) error {
	timing, isPossibleCopy := refused.Timing, false
	refusal, isRefusal := errors.AsType[*protocol.Error](cause)
	switch {
	case !isRefusal || len(refused.Keys) == 0:
	case timing.HasTicket && refusal.Status == protocol.StatusFenceExpired:
		isPossibleCopy = w.changeLog.HasCopy(refused, mutations) || w.mayLackChange(refused)
	case !timing.HasTicket && timing.SignedAt != 0 && refusal.Status == protocol.StatusDelayed:
		isPossibleCopy = w.changeLog.HasCopy(refused, mutations) ||
			timing.HasOldSignature() && w.changeLog.MayLackChangeSince(refused.Keys, refused.GetStartedAt()-timing.SignatureAge)
	}
	if isPossibleCopy {
		return sequencer.ErrPossibleCopy
	}
	return cause
}

// mayLackChange reports whether the change log may have dropped a change of the write's keys after its fence.
func (w *tileWriter) mayLackChange(precondition *sequencer.WritePrecondition) (mayLack bool) {
	err := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		mayLack = slices.ContainsFunc(precondition.Keys, func(key tile.RoutingKey) bool {
			return w.changeLog.MayLackChangeAfter(key, !tileindex.ReadRecord(reader, key).Exists, precondition.Fence)
		})
	})
	return mayLack || err != nil
}
