package sequencer

import (
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
)

// A fence protects the changes that are accepted after it was given out. A proxy can hide that the
// caller had given up before that, so a write that has waited is also compared with the write history:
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
		ID: request.ID, Fence: request.Fence, Bucket: request.Bucket, WriteTrailer: request.WriteTrailer,
		ReceivedAt: current.Scheduler.Now(), arrivalSequence: current.GetFence().Index,
	}
	if len(request.Mutations) > 0 {
		arrived.ContentMD5 = request.Mutations[0].Info.MD5
	}
	if arrived.Call.Digest.IsSet() {
		arrived.Call.InvocationID = protocol.InvocationID{}
	}
	if request.Fence.Term != current.Term && request.Timing != (protocol.Timing{}) {
		arrived.Timing.StartedAt, arrived.Signature.SignedAfter = arrived.ReceivedAt, 0 // They were on another leader's clock.
	}
	// No other clock has confirmed the age of a write without a gateway, so its call counts from its first arrival.
	if !arrived.hasGateway() {
		arrived.Timing.Age, arrived.Timing.StartedAt = 0, arrived.findFirstArrival(current)
	}
	return arrived
}

func (g *WritePrecondition) hasGateway() bool { return g.Call.ConnectionID != 0 || g.MayBeAbandoned() }

// findFirstArrival returns the ReceivedAt of the first attempt of a write that this leader remembers.
func (g *WritePrecondition) findFirstArrival(current *Sequencer) time.Duration {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if record, isRecorded := current.refusals.find(g.ID); isRecorded {
		return record.firstReceivedAt
	}
	return g.ReceivedAt
}

// GetStartedAt returns a time that is not before the start of the write's call.
func (g *WritePrecondition) GetStartedAt() time.Duration {
	if !g.hasGateway() {
		return g.Timing.StartedAt
	}
	// Only such a write has its own reading of this node's clock. A cached one is wrong once either clock has stopped.
	if g.MayBeAbandoned() {
		return min(g.ReceivedAt-g.Timing.Age, g.Timing.StartedAt)
	}
	return g.ReceivedAt - g.Timing.Age
}

// GetSignedAfter returns the earliest time at which a call with an old signature may have been signed. GetStartedAt
// alone gives a time that is too late by the write's transit to this node.
func (g *WritePrecondition) GetSignedAfter() time.Duration {
	signedAfter := g.GetStartedAt() - g.Signature.Age
	if g.Signature.SignedAfter != 0 {
		return min(signedAfter, g.Signature.SignedAfter)
	}
	return signedAfter
}

// GetIdentity returns the fields of the write's origin that are equal in its copies.
func (g *WritePrecondition) GetIdentity() writehistory.Origin {
	origin := writehistory.Origin{InvocationID: g.Call.InvocationID}
	if (!origin.InvocationID.IsSet() || !g.HasLevel3) && (g.Call.HasTicket || g.Signature.SignedAt != 0) {
		origin.CallHash = max(g.ID.GetCallHash(), 1)
	}
	return origin
}

// describeOrigin leaves the age unset.
func (g *WritePrecondition) describeOrigin() writehistory.Origin {
	origin := g.GetIdentity()
	if g.Call.Digest.IsSet() {
		origin.InvocationID = g.Call.Digest.GetLoggedID()
	} else if origin.InvocationID.IsSet() {
		origin.SignedAt = uint32(g.Signature.SignedAt)
	}
	origin.SignatureAge, origin.AgeCorrection = g.Signature.Age, g.AgeCorrection
	// A write with a ticket is not compared with its signature, whatever the age of that.
	origin.ConnectionID, origin.MayHaveWaited = uint32(g.Call.ConnectionID), g.Signature.MayHaveWaited || g.Call.HasTicket
	return origin
}

func (g *WritePrecondition) hasSameConnection(other *writehistory.Origin) bool {
	return other.ConnectionID != 0 && other.ConnectionID == uint32(g.Call.ConnectionID)
}

// CompareWithDeadline is the writehistory.Query.Compare of a late write. A connection keeps its own writes in order.
func (g *WritePrecondition) CompareWithDeadline(other *writehistory.Origin) (age time.Duration, isOrdered bool) {
	if g.hasSameConnection(other) {
		return sched.Forever, true
	}
	return other.Age, false
}

// CompareWithSignature is the writehistory.Query.Compare of a write with an old signature. The writes of one slow clock
// have ascending dates, and ages that differ only by the rounding of those. They are compared by their dates.
func (g *WritePrecondition) CompareWithSignature(other *writehistory.Origin) (age time.Duration, isOrdered bool) {
	difference := other.SignatureAge - g.Signature.Age
	// A proxy can send a request that it has held after a later one, so only the same request is in order.
	if g.hasSameConnection(other) && difference.Abs() < time.Millisecond {
		return sched.Forever, true
	}
	// An age that includes a wait shows no slow clock, but pipelined requests of one connection share their wait.
	// Only the marker of an image is compared although it has a ticket, and the earlier writes of its client have tickets too.
	isComparable := !other.MayHaveWaited || g.Call.HasTicket || g.Signature.MayHaveWaited && g.hasSameConnection(other)
	// A leader's correction may be a wait too, so the ages must also agree as the gateways have measured them.
	difference = max(difference.Abs(), (difference - other.AgeCorrection + g.AgeCorrection).Abs())
	if isComparable && other.SignatureAge != 0 && difference <= protocol.MaxFreshSignatureAge {
		// A write with a fresh signature has not been compared with the changes since its date.
		return other.Age + max(other.SignatureAge+signatureResolution/2, 0), other.SignatureAge > protocol.MaxFreshSignatureAge+maxSignedExtension
	}
	return other.Age, false
}

// canSupersede reports whether the write is an overwrite whose caller still waited after its fence was given out.
func (g *WritePrecondition) canSupersede() bool {
	return g.IsOverwrite && !g.MayBeAbandoned() && g.TicketFence == protocol.Fence{}
}

// DescribeLoggedOrigin precedes the submission of a write. It returns its origin without an age, and its start. A
// superseded write leaves no change, so its overwrite stands for it, with the last time at which its own caller waited.
func (g *WritePrecondition) DescribeLoggedOrigin(current *Sequencer) (origin writehistory.Origin, startedAt time.Duration) {
	origin, startedAt = g.describeOrigin(), g.GetStartedAt()
	if g.canSupersede() && !g.precedesBatch {
		// A write without a Timing starts when it is received, and so after all that it supersedes.
		extended := max(startedAt, current.createdAt, g.fencedAfter, min(g.Timing.Deadline, g.ReceivedAt))
		if extended-startedAt > maxSignedExtension {
			origin.SignatureAge = 0
		} else if origin.SignatureAge != 0 {
			origin.SignatureAge += extended - startedAt
		}
		startedAt = extended
	}
	g.loggedStartedAt = startedAt
	return origin, startedAt
}

// noteFenceTime sets the fencedAfter of a write. It requires the mutex.
func (p *Sequencer) noteFenceTime(write *WritePrecondition) {
	for _, key := range write.Keys {
		if last, _ := p.changes.find(xxh3.HashString(string(key))); last.sequence <= write.Fence.Index {
			write.fencedAfter = max(write.fencedAfter, last.acceptedAt)
		}
	}
}
