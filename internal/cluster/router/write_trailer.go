package router

import (
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// hasTrailer reports whether the request ends with a protocol.WriteTrailer. The timing of a local caller lets
// another caller's late write follow this one.
func (w *writeState) hasTrailer() bool {
	return w.write.Method == rpc.MethodWrite || w.write.Method == rpc.MethodWriteDirect
}

// newTrailer returns a trailer with the latest encoding that all nodes read.
func (r *Router) newTrailer(purpose protocol.WritePurpose) protocol.WriteTrailer {
	return protocol.WriteTrailer{HasLevel3: r.maps.GetMap().HasLevel(clustermap.Level3), Purpose: purpose}
}

// setTrailer prepares the trailer for fence. It returns false if node does not lead in the fence's term.
func (w *writeState) setTrailer(node *clustermap.Node, fence fenceSample, waitingAt time.Duration) (bool, error) {
	if !w.hasTrailer() {
		return true, nil
	}
	trailer := w.router.newTrailer(w.options.Purpose)
	trailer.ModificationLimit = w.options.ModificationLimit
	if w.options.Caller != nil {
		known := w.options.Caller.GetTiming()
		trailer.Call = protocol.Call{InvocationID: w.options.GetInvocationID(), Digest: w.options.GetDigest(), IsRetry: known.IsRetry, IsUnnumbered: known.IsUnnumbered, ConnectionID: known.ConnectionID}
		// Each release then finds the attempts that the other has logged.
		if known.FallbackID.IsSet() && trailer.Call.Digest.IsSet() && trailer.HasLevel3 && !w.router.maps.GetMap().HasLevel(clustermap.Level4) {
			trailer.Call.InvocationID = known.FallbackID.DeriveStepID(w.options.Step)
			trailer.Call.Digest = protocol.RequestDigest{Hash: trailer.Call.InvocationID.GetShortID()}
		}
		trailer.Signature = protocol.Signature{SignedAt: known.SignedAt, Age: known.SignatureAge, IsUnique: known.IsSignatureUnique}
		trailer.Signature.MayHaveWaited = known.StartedAt-known.Deadline > protocol.MaxReadDelay
		trailer.Timing.IsLate = waitingAt <= fence.receivedAt
	}
	trailer.Call.NeedsLogEntry, trailer.Call.ReadsSource = w.options.IsUnrepeatable, w.options.ReadsSource
	clock, err := w.readLeaderClock(node, fence.Term, trailer.MayBeAbandoned())
	if err != nil || clock.term != fence.Term {
		if clock.term != 0 {
			w.increaseBackoff()
		}
		return false, err
	}
	var earliestStart time.Duration
	earliestStart, trailer.Timing.StartedAt = clock.convertTime(w.calledAt)
	trailer.Timing.Deadline, _ = clock.convertTime(waitingAt)
	if trailer.Signature.IsOld() {
		trailer.Signature.SignedAfter = earliestStart - trailer.Signature.Age
	}
	w.trailer = trailer
	return true, nil
}

// appendTrailer returns the request of the next attempt. An earlier attempt may still be sending body.
func (w *writeState) appendTrailer(body [][]byte) [][]byte {
	if !w.hasTrailer() {
		return body
	}
	calledAt := w.calledAt
	// A fast local clock would date this call before the deadline of one that was abandoned earlier.
	// An age of up to maxClockError uses the existing samples, without a wait.
	if w.router.Clock != nil {
		calledAt = w.router.Clock.ConfirmWaitStart(calledAt, maxClockError, w.timeout)
	}
	w.trailer.Timing.Age = w.router.scheduler.Now() - calledAt
	if ticket := w.write.ticket; ticket != nil {
		w.trailer.Call.HasTicket, w.trailer.TicketFence, w.trailer.Purpose = true, ticket.fence, ticket.purpose
	}
	return append(slices.Clip(body), w.trailer.Append(make([]byte, 0, 80)))
}
