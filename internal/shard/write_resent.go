package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// checkCallCopy returns ErrPossibleCopy if a call with a ticket or a nonce has changed one of the write's keys, in any write.
func (w *tileWriter) checkCallCopy(mutations []protocol.Mutation, precondition *sequencer.WritePrecondition) error {
	if !precondition.Timing.HasTicket && (!precondition.Timing.HasNonce || tile.IsInternalBucket(precondition.Bucket)) {
		return nil
	}
	w.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return earlier.ID.GetCallHash() == precondition.ID.GetCallHash()
	})
	if w.changeLog.HasCopy(precondition, mutations) {
		return sequencer.ErrPossibleCopy
	}
	// Just after a split or a restart, only other replicas know whether the keys have changed. checkDelayedWrite asks them for an old signature.
	since := precondition.GetStartedAt() - protocol.MaxFreshSignatureAge
	if timing := precondition.Timing; timing.HasTicket || timing.HasOldSignature() || w.changeLog.StartsBefore(since) {
		return nil
	}
	// HasCopy has compared the call hash of each write in this replica's log.
	isCompared := func(sequencer.ChangeOrigin) bool { return true }
	err := w.checkUnchanged(mutations, sequencer.HistoryQuery{Keys: precondition.Keys, Since: since, IsEarlier: isCompared})
	if errors.Is(err, sequencer.ErrDelayed) {
		return sequencer.ErrPossibleCopy
	}
	return err
}

func isConditionFailure(outcome protocol.Outcome) bool {
	return outcome == protocol.OutcomeConditionFailed || outcome == protocol.OutcomeNotFound
}

// isDetectedCopy reports whether a write of one key has a nonce or an old signature, with which an earlier write has made the
// same change. With neither it may be a second call. One request can repeat a change in an internal bucket.
func (w *tileWriter) isDetectedCopy(mutations []protocol.Mutation, write *sequencer.WritePrecondition) bool {
	timing := write.Timing
	return len(write.Keys) == 1 && !tile.IsInternalBucket(write.Bucket) && !timing.HasTicket && timing.SignedAt != 0 && (timing.HasNonce || timing.HasOldSignature()) &&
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
			timing.HasOldSignature() && w.changeLog.MayLackChangeSince(refused.Keys, refused.GetSignedAfter())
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
