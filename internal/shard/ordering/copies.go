package ordering

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
)

// An SDK or a proxy that loses a response sends its request again, and the caller sees only the answer to that copy.
//
//   - A copy with a known protocol.InvocationID gets the result of the first one. An ID alone is no evidence of a copy,
//     because a forked process can repeat it: a first attempt that is signed after the recorded one is a new call.
//   - A request with a known protocol.RequestDigest gets errPossibleCopy if it may be a retry. See digests.go.
//   - Any other request that may be a copy gets an answer that means "no effect" only if the history is complete, and has
//     no change by the same signature or ticket. Otherwise it gets errPossibleCopy.

var errPossibleCopy = protocol.NewError(protocol.StatusPossibleCopy,
	"the request was not applied now, but an earlier copy of it, as from a retry or a proxy, may have been")

// findCopies is writehistory.History.FindCopies, once the accepted copies of the write are applied.
func (o *Orderer) findCopies(write *Write) []writehistory.Copy {
	origin := write.GetIdentity()
	if !origin.IsIdentified() {
		return nil
	}
	o.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		other := earlier.GetIdentity()
		return origin.CallHash != 0 && other.CallHash == origin.CallHash ||
			origin.InvocationID.IsSet() && other.InvocationID.Matches(origin.InvocationID)
	})
	return o.history.FindCopiesByContent(&origin, write.Keys, write.hashFixedContent())
}

// hashFixedContent returns the writehistory.HashContent that every copy of the write's request has, or else 0.
func (w *Write) hashFixedContent() uint32 {
	if w.Call.ReadsSource {
		return 0
	}
	return writehistory.HashContent(w.Mutations)
}

// findFirstResult returns the result of an earlier attempt of the write's call, or errPossibleCopy, or neither if the
// write may be applied. A key that no attempt has reached has protocol.OutcomeDeferred.
func (o *Orderer) findFirstResult(write *Write) (*state.WriteResult, error) {
	if !write.Call.InvocationID.IsSet() {
		if err := o.checkCallHash(write); err != nil {
			return nil, err
		}
		return nil, o.checkDigest(write, false)
	}
	copies := o.findCopies(write)
	for index, found := range copies {
		if !write.Call.IsRetry && found.SignedAt != 0 && uint32(write.Signature.SignedAt) > found.SignedAt && write.HasLevel3 {
			copies[index] = writehistory.Copy{}
		}
	}
	if !slices.ContainsFunc(copies, func(found writehistory.Copy) bool { return found.IsFound }) {
		return nil, o.checkUnknownInvocation(write)
	}
	result := &state.WriteResult{Outcomes: slices.Repeat([]protocol.Outcome{protocol.OutcomeDeferred}, len(copies))}
	for index, found := range copies {
		if !found.IsFound {
			continue
		}
		// The response to a CopyObject describes the content that this attempt has read.
		hasOtherContent := !found.MayHaveContent(writehistory.HashContent(write.Mutations)) ||
			found.IsReplaced && write.Mutations[index].Kind == protocol.MutationSetAttributes
		if found.Outcome == protocol.OutcomeOK && (hasOtherContent || !found.HasInvocationID) {
			return nil, errPossibleCopy
		}
		result.Outcomes[index], result.ModifiedAt = found.Outcome, found.ModifiedAt
	}
	return result, nil
}

// answerCopyQuery serves protocol.PurposeFindCopy. Finish reviews its failed condition like any other.
func (o *Orderer) answerCopyQuery(write *Write) (*state.WriteResult, error) {
	if first, err := o.findFirstResult(write); first != nil || err != nil {
		return first, err
	}
	failed := slices.Repeat([]protocol.Outcome{protocol.OutcomeConditionFailed}, len(write.Mutations))
	return new(o.newResolvedResult(failed...)), o.term.ReadInRange(write.shardKeys, func() error { return nil })
}

// checkUnknownInvocation returns errPossibleCopy if the history may have missed an earlier attempt of the write.
func (o *Orderer) checkUnknownInvocation(write *Write) error {
	// A gateway that has not learned of the finalization yet cannot mark a retry.
	if write.Call.IsKnownRetry() || !write.HasLevel3 && o.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		now, err := o.term.ReadClusterTime()
		if err != nil {
			return err
		}
		if o.history.MayHaveForgotten(write.Call.InvocationID, now.Timestamp) {
			return errPossibleCopy
		}
	} else if o.history.MayHaveForgottenRecent(write.Call.InvocationID, 2*protocol.MaxFreshSignatureAge) {
		// A proxy's copy of a first attempt is not checked as a late write while its signature is fresh.
		return errPossibleCopy
	}
	return o.checkHistoryStart(write)
}

// checkCallHash returns errPossibleCopy if the write has a ticket or a unique signature that has changed one of its keys.
func (o *Orderer) checkCallHash(write *Write) error {
	// One request can repeat a change in an internal bucket.
	if !write.Call.HasTicket && (!write.Signature.IsUnique || tile.IsInternalBucket(write.Bucket)) {
		return nil
	}
	for _, found := range o.findCopies(write) {
		// A write that repeats the last change of its key undoes nothing.
		if found.IsFound && write.Call.HasTicket || found.IsReplaced && found.MayHaveContent(write.hashFixedContent()) {
			return errPossibleCopy
		}
		write.IsRepetition = write.IsRepetition || found.IsFound && found.MayHaveContent(write.hashFixedContent())
	}
	return o.checkHistoryStart(write)
}

// checkNoCopy returns errPossibleCopy if a write that has had no effect may be the copy of one that has.
// isHistoryComplete means that the history has each change of its keys since it was signed, or since its ticket.
func (o *Orderer) checkNoCopy(write *Write, isHistoryComplete bool) error {
	isCopy := func(found writehistory.Copy) bool {
		return found.IsFound && found.Outcome == protocol.OutcomeOK && found.MayHaveContent(write.hashFixedContent())
	}
	if !isHistoryComplete || slices.ContainsFunc(o.findCopies(write), isCopy) {
		return errPossibleCopy
	}
	return nil
}

// reviewFailure takes the result of a write that a change of its keys may have made fail. That change may be its own.
func (o *Orderer) reviewFailure(write *Write, result state.WriteResult, cause error) (state.WriteResult, error) {
	status := protocol.GetStatus(cause)
	hasFailedCondition := cause == nil && len(write.Keys) == 1 && slices.ContainsFunc(result.Outcomes, protocol.Outcome.IsConditionFailure)
	// An earlier copy may have filled the bucket or the shard, or may precede a protection.
	isDenied := status == protocol.StatusDenied || status == protocol.StatusFull ||
		len(write.Keys) == 1 && slices.ContainsFunc(result.Outcomes, protocol.Outcome.IsDenial)
	var err error
	if isDenied || hasFailedCondition {
		err = o.checkDigest(write, true)
	}
	switch {
	case len(write.Keys) == 0, err != nil:
	case isDenied && !write.Call.HasTicket && !write.Call.InvocationID.IsSet():
		if (write.Signature.IsUnique || write.Signature.IsOld()) && !tile.IsInternalBucket(write.Bucket) {
			err = o.checkNoCopy(write, true)
		}
	case write.Call.HasTicket && status == protocol.StatusFenceExpired:
		isComplete := !o.hasChangeAfter(write.Keys, write.Fence, writehistory.Summarized)
		err = o.checkNoCopy(write, isComplete)
	case write.Call.HasTicket, status != protocol.StatusDelayed && !hasFailedCondition:
	case write.Call.InvocationID.IsSet():
		var first *state.WriteResult
		if first, err = o.findFirstResult(write); first != nil && !slices.Equal(first.Outcomes, result.Outcomes) {
			return *first, nil
		}
		if err == nil && !o.hasHistorySinceSignature(write) {
			err = errPossibleCopy
		}
	// A request with a fresh signature may be a second call with the same bytes.
	case hasFailedCondition && (!write.Signature.IsUnique && !write.Signature.IsOld() || tile.IsInternalBucket(write.Bucket)):
	case write.Signature.SignedAt != 0:
		err = o.checkNoCopy(write, o.hasHistorySinceSignature(write))
	}
	if err != nil {
		return state.WriteResult{}, err
	}
	return result, cause
}
