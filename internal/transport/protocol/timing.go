package protocol

import (
	"encoding/binary"
	"time"

	"stripeseal/internal/base/wire"
)

const (
	// MaxFreshSignatureAge is the greatest Timing.SignatureAge of a request that has not waited, and
	// whose signer's clock is right. X-Amz-Date is rounded down to a second.
	MaxFreshSignatureAge = 1100 * time.Millisecond
	// MaxReadDelay is the greatest time from a request's deadline to its read by a gateway that does not count as a wait.
	MaxReadDelay = 50 * time.Millisecond

	timingVersion = 1
	// Version 2 rejects a request with ticketFenceTag. Version 1 ignores it, so it needs feature level 2.
	ticketFenceTag = 2
)

// Timing says when the caller of a write was waiting for it. A router appends it to a WriteRequest,
// and a leader of feature level 1 ignores it. The Go client of that release sends none.
type Timing struct {
	// Age is the time for which the gateway had held the caller's request when it encoded the write.
	Age time.Duration
	// SignatureAge is the gateway's wall time when it read the request, minus X-Amz-Date. It is 0 for a
	// presigned request.
	SignatureAge time.Duration
	// The call began by StartedAt, and the caller was still waiting at Deadline. Both are on the monotonic
	// clock of the leader of the fence's term. IsLate means that the fence may be from after Deadline.
	StartedAt, Deadline time.Duration
	IsLate              bool
	// CallID is equal only in the writes of one caller's connection, which sends those of a key one after the other. It may be 0.
	CallID uint64
	// SignedAt is X-Amz-Date in Unix seconds, or 0. Version 2 has neither it nor the later fields.
	SignedAt int64
	// HasTicket means that the call changes each key at most once, and that its first attempt has the fence of its ticket.
	HasTicket bool
	// PrecedesTerm means that the receiver has sent a NoTermResponse since the write began, and so all its fences since.
	PrecedesTerm bool
	// HasNonce means that no other call has the same RequestID.GetCallHash, and that the call changes each key at most once.
	HasNonce bool
	// ModificationLimit, unless 0, fails the condition of a write of one key whose tile was modified after it, in Unix milliseconds.
	ModificationLimit int64
	// SignedAfter, unless 0, is a lower bound of the start of the call minus SignatureAge, on the clock of StartedAt.
	SignedAfter time.Duration
	// MayHaveWaited means that the request exceeds MaxReadDelay, so that SignatureAge says nothing about its signer's clock.
	MayHaveWaited bool
	// IsBarrier delays the answer to an empty write until each write that the leader has accepted has its result.
	IsBarrier bool
	// InvocationID and IsRetry, which means that the call has had an earlier attempt, are sent from feature level 3 on.
	// Before that, a write with HasNonce gets the short form of the ID from its RequestID.
	HasLevel3    bool
	InvocationID InvocationID
	IsRetry      bool
}

// GetCallHash returns the part of the ID that is equal for all copies of a request with Timing.SignedAt or Timing.HasTicket.
func (id *RequestID) GetCallHash() uint32 { return binary.LittleEndian.Uint32(id[:]) }

// SetCallHash sets the result of GetCallHash.
func (id *RequestID) SetCallHash(hash uint32) { binary.LittleEndian.PutUint32(id[:], hash) }

// CopyProbeMD5 is the MD5 of no tile, so a put with it as its ExpectedMD5 has no effect. Such a put gets StatusPossibleCopy
// if an earlier copy of its request has made a change with its Info.MD5.
var CopyProbeMD5 = [16]byte([]byte("\x00copy probe\x00\x00\x00\x00\x00"))

// NoTermResponse follows StatusNotLeader if the node serves no term of the shard. An earlier release omits it.
type NoTermResponse struct{}

// Encode returns the response's body.
func (NoTermResponse) Encode() [][]byte { return [][]byte{wire.AppendBool(nil, true)} }

// IsNoTermResponse reports whether the body in reader is a NoTermResponse.
func IsNoTermResponse(reader *wire.Reader) bool { return reader.Len() > 0 && reader.Bool() }

// HasOldSignature reports whether the request may have waited before it reached the gateway.
func (t Timing) HasOldSignature() bool {
	return t.SignatureAge > MaxFreshSignatureAge
}

// MayBeAbandoned reports whether the write's fence is no evidence that its caller was waiting.
func (t Timing) MayBeAbandoned() bool { return t.IsLate || t.HasOldSignature() }

// Append appends the encoding of the timing.
func (t Timing) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, timingVersion), uint64(t.Age)), uint64(t.SignatureAge))
	buffer = wire.AppendBool(wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(t.StartedAt)), uint64(t.Deadline)), t.IsLate)
	buffer = wire.AppendUvarint(buffer, t.CallID)
	hasDelayFields := t.SignedAfter != 0 || t.MayHaveWaited || t.IsBarrier || t.HasLevel3
	hasLastFields := t.HasNonce || t.ModificationLimit != 0 || hasDelayFields
	if t.SignedAt != 0 || t.HasTicket || t.PrecedesTerm || hasLastFields {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(t.SignedAt)), 0)
		buffer = wire.AppendBool(wire.AppendBool(buffer, t.HasTicket), t.PrecedesTerm)
	}
	if hasLastFields {
		buffer = wire.AppendUvarint(wire.AppendBool(buffer, t.HasNonce), uint64(t.ModificationLimit))
	}
	if hasDelayFields {
		buffer = wire.AppendBool(wire.AppendUvarint(buffer, uint64(t.SignedAfter)), t.MayHaveWaited)
		buffer = wire.AppendBool(buffer, t.IsBarrier)
	}
	if t.HasLevel3 {
		buffer = wire.AppendBool(append(buffer, t.InvocationID[:]...), t.IsRetry)
	}
	return buffer
}

// EncodeTicketFence returns the encoding of WriteRequest.TicketFence. A Timing must follow it.
func EncodeTicketFence(fence Fence) []byte { return fence.Append([]byte{ticketFenceTag}) }

// readTrailer reads what EncodeTicketFence and Timing.Append wrote. It returns zero for a part that is absent.
func readTrailer(reader *wire.Reader) (ticketFence Fence, timing Timing) {
	if reader.Len() == 0 {
		return Fence{}, Timing{}
	}
	tag := reader.Byte()
	if tag == ticketFenceTag {
		ticketFence, tag = ReadFence(reader), reader.Byte()
	}
	if tag != timingVersion {
		reader.Fail()
	}
	timing = Timing{
		Age: time.Duration(reader.Uvarint()), SignatureAge: time.Duration(reader.Uvarint()),
		StartedAt: time.Duration(reader.Uvarint()), Deadline: time.Duration(reader.Uvarint()), IsLate: reader.Bool(), CallID: reader.Uvarint(),
	}
	if reader.Len() > 0 {
		timing.SignedAt, _ = int64(reader.Uvarint()), reader.Uvarint()
		timing.HasTicket, timing.PrecedesTerm = reader.Bool(), reader.Bool()
	}
	if reader.Len() > 0 {
		timing.HasNonce, timing.ModificationLimit = reader.Bool(), int64(reader.Uvarint())
	}
	if reader.Len() > 0 {
		timing.SignedAfter, timing.MayHaveWaited, timing.IsBarrier = time.Duration(reader.Uvarint()), reader.Bool(), reader.Bool()
	}
	if timing.HasLevel3 = reader.Len() > 0; timing.HasLevel3 {
		copy(timing.InvocationID[:], reader.Raw(len(timing.InvocationID)))
		timing.IsRetry = reader.Bool()
	}
	return ticketFence, timing
}
