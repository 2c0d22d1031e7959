package sequencer

import (
	"time"

	"stripeseal/internal/transport/protocol"
)

// A fence protects the changes that are accepted after it was given out. A proxy can hide that the
// caller had given up before that, so a write that has waited is also compared with the ChangeLog:
//
//   - A late write is refused, unless all changes of its keys started by its deadline.
//   - A write with an old signature is refused, unless they started or were signed before it was signed.
//
// These times only choose between applying a write and refusing it. No time lets a write succeed without
// effect: see Sequencer.supersedes.
//
// See journal/decisions/abandoned-writes.md.

const (
	// signatureResolution is that of X-Amz-Date.
	signatureResolution = time.Second
	// The signature of an overwrite says nothing about the calls that began over maxSignedExtension after its own.
	maxSignedExtension = 50 * time.Millisecond
)

// ErrDelayed refuses a write that its caller may have abandoned.
var ErrDelayed = protocol.NewError(protocol.StatusDelayed,
	"the request was delayed or is signed with a slow clock, and could replace a later write; sign and send it again")

// NewPrecondition describes a request that has just arrived.
func NewPrecondition(request *protocol.WriteRequest, current *Sequencer) *WritePrecondition {
	arrived := &WritePrecondition{
		ID: request.ID, Fence: request.Fence, Bucket: request.Bucket, Timing: request.Timing,
		TicketFence: request.TicketFence, isProbe: request.Mutations[0].Key == "",
		ReceivedAt: current.Scheduler.Now(), arrivalSequence: current.GetFence().Index,
	}
	if request.Fence.Term != current.Term && request.Timing != (protocol.Timing{}) {
		arrived.Timing.StartedAt, arrived.Timing.SignedAfter = arrived.ReceivedAt, 0 // They were on another leader's clock.
	}
	return arrived
}

// GetStartedAt returns a time that is not before the start of the write's call.
func (g *WritePrecondition) GetStartedAt() time.Duration {
	// Only such a write has its own reading of this node's clock. A cached one is wrong once either clock has stopped.
	if g.Timing.MayBeAbandoned() {
		return min(g.ReceivedAt-g.Timing.Age, g.Timing.StartedAt)
	}
	return g.ReceivedAt - g.Timing.Age
}

// GetSignedAfter returns the earliest time at which a call with an old signature may have been signed. GetStartedAt
// alone gives a time that is too late by the write's transit to this node.
func (g *WritePrecondition) GetSignedAfter() time.Duration {
	signedAfter := g.GetStartedAt() - g.Timing.SignatureAge
	if g.Timing.SignedAfter != 0 {
		return min(signedAfter, g.Timing.SignedAfter)
	}
	return signedAfter
}

func (g *WritePrecondition) describeOrigin() ChangeOrigin {
	origin := ChangeOrigin{StartedAt: g.GetStartedAt(), signatureAge: g.Timing.SignatureAge, ageCorrection: g.AgeCorrection, callID: g.Timing.CallID, isExact: true}
	// A gateway of version 2 does not send MayHaveWaited.
	origin.mayHaveWaited = g.Timing.MayHaveWaited || g.Timing.IsLate && origin.StartedAt-g.Timing.Deadline > protocol.MaxReadDelay
	return origin
}

// ListHistoryQueries returns a query for each reason why the write may be abandoned.
func (g *WritePrecondition) ListHistoryQueries() (queries []HistoryQuery) {
	own := g.describeOrigin()
	if g.Timing.IsLate {
		queries = append(queries, HistoryQuery{Keys: g.Keys, Since: g.Timing.Deadline, IsEarlier: own.IsSameCall})
	}
	if g.Timing.HasOldSignature() {
		signed := own
		signed.StartedAt = g.GetSignedAfter() + own.signatureAge
		isEarlier := func(other ChangeOrigin) bool {
			// A proxy can send a request that it has held after a later one, on the same connection.
			return own.IsSameCall(other) && own.signatureAge == other.signatureAge || !IsSignedBefore(signed, other)
		}
		queries = append(queries, HistoryQuery{Keys: g.Keys, Since: signed.GetSignedAt(), IsEarlier: isEarlier})
	}
	return queries
}

// canSupersede reports whether the write is an overwrite whose caller still waited after its fence was given out.
func (g *WritePrecondition) canSupersede() bool {
	return g.IsOverwrite && !g.Timing.MayBeAbandoned() && g.TicketFence == protocol.Fence{}
}

// describeLoggedOrigin is for an accepted write of the term that began at termStart. A superseded write leaves no
// change, so its overwrite stands for it in the ChangeLog, with the last time at which its own caller waited.
func (g *WritePrecondition) describeLoggedOrigin(termStart time.Duration) ChangeOrigin {
	origin := g.describeOrigin()
	if !g.canSupersede() || g.precedesBatch {
		return origin
	}
	// A write without a Timing starts when it is received, and so after all that it supersedes.
	startedAt := max(origin.StartedAt, termStart, g.fencedAfter, min(g.Timing.Deadline, g.ReceivedAt))
	if extension := startedAt - origin.StartedAt; extension > maxSignedExtension {
		origin.signatureAge = 0
	} else if origin.signatureAge != 0 {
		origin.signatureAge += extension
	}
	origin.StartedAt = startedAt
	return origin
}

// IsSignedBefore reports whether the call of other may have started after that of delayed was given
// up. The writes of one slow clock have ascending dates, and ages that differ only by the rounding of those.
func IsSignedBefore(delayed, other ChangeOrigin) bool {
	// An age that includes a wait shows no slow clock, but pipelined requests of one connection share their wait.
	isComparable := !other.mayHaveWaited || delayed.mayHaveWaited && delayed.IsSameCall(other)
	// A leader's correction may be a wait too, so the ages must also agree as the gateways have measured them.
	difference := other.signatureAge - delayed.signatureAge
	difference = max(difference.Abs(), (difference - other.ageCorrection + delayed.ageCorrection).Abs())
	isSameClock := isComparable && other.signatureAge != 0 && difference <= protocol.MaxFreshSignatureAge
	return other.StartedAt > delayed.GetSignedAt() && (!isSameClock || other.GetSignedAt()-delayed.GetSignedAt() > signatureResolution/2)
}
