package protocol

import (
	"time"

	"stripeseal/internal/base/wire"
)

const (
	// MaxFreshSignatureAge is the greatest Signature.Age of a request that has not waited, and
	// whose signer's clock is right. X-Amz-Date is rounded down to a second.
	MaxFreshSignatureAge = 1100 * time.Millisecond
	// MaxReadDelay is the greatest time from a request's deadline to its read by a gateway that does not count as a wait.
	MaxReadDelay = 50 * time.Millisecond
)

// The first byte of an encoded WriteTrailer.
const (
	level2TrailerTag = 1
	ticketFenceTag   = 2
	trailerTag       = 3
)

// WritePurpose selects what a leader does with a WriteRequest.
type WritePurpose uint8

// The purposes. Only PurposeApply changes a key.
const (
	// PurposeApply applies the mutations. Without any, the leader answers with its fence and its clock.
	PurposeApply WritePurpose = iota
	// PurposeBarrier has no mutation. Its answer waits until each write that the leader has accepted has its result.
	PurposeBarrier
	// PurposeResolve gets the result of the write with the same ID, or else stops all its attempts with at most that fence.
	PurposeResolve
	// PurposeFindCopy gets what the write would get as a copy of an earlier one, or else OutcomeConditionFailed.
	PurposeFindCopy
)

// WriteTrailer is what a router adds to each attempt of a WriteRequest.
type WriteTrailer struct {
	// HasLevel3 selects the encoding, which needs feature level 3. PurposeResolve and PurposeFindCopy are sent only with it.
	HasLevel3 bool
	Purpose   WritePurpose
	Call      Call
	Timing    Timing
	Signature Signature
	// TicketFence, unless zero, is an earlier fence of the same term that must hold too. It can be much older than
	// the request's fence, because it does not serve to find earlier attempts.
	TicketFence Fence
	// ModificationLimit, unless 0, fails the condition of a write of one key whose tile was modified after it.
	// It is in Unix milliseconds.
	ModificationLimit int64
	// MayWait lets the leader delay the write until the next aligned round. It is sent only with HasLevel3.
	MayWait bool
	// PrecedesUpload asks, without any mutation, for a fence that the put of a new slide can use. Version 3.0 ignores it.
	PrecedesUpload bool
}

// Call identifies the call on whose behalf a gateway writes.
type Call struct {
	InvocationID InvocationID
	// Digest replaces any InvocationID. It ends the trailer, where version 3.0 ignores it.
	Digest RequestDigest
	// IsRetry means that the SDK may have made an earlier attempt.
	IsRetry bool
	// IsUnnumbered means that IsRetry is set in the first attempt too, so that a fingerprint must not stop the write.
	IsUnnumbered bool
	// NeedsLogEntry means that nothing may supersede the write, because other requests depend on finding it.
	NeedsLogEntry bool
	// ReadsSource means that each attempt reads the content from another key, so that their contents can differ.
	ReadsSource bool
	// HasTicket means that the call changes each key at most once, and that its first attempt has the fence of its ticket.
	HasTicket bool
	// ConnectionID is equal only in the writes of one connection, which sends those of a key one after the other.
	// It is 0 without a gateway.
	ConnectionID uint64
}

// IsKnownRetry reports whether the write is refused if the history may have forgotten an earlier attempt.
func (c *Call) IsKnownRetry() bool { return c.IsRetry && !c.IsUnnumbered }

// Timing says when the caller of a write was waiting for it.
type Timing struct {
	// Age is the least time from the start of the call to the attempt. A leader uses only that of a gateway.
	Age time.Duration
	// The call began by StartedAt, and the caller was still waiting at Deadline. Both are on the monotonic
	// clock of the leader of the fence's term. IsLate means that the fence may be from after Deadline.
	StartedAt, Deadline time.Duration
	IsLate              bool
	// PrecedesTerm means that the receiver has sent a NoTermResponse since the write began, and so all its fences since.
	PrecedesTerm bool
}

// Signature describes the signature in the headers of an S3 request. It is zero for any other write.
type Signature struct {
	// SignedAt is X-Amz-Date in Unix seconds, and Age the time from then until the gateway read the request.
	SignedAt int64
	Age      time.Duration
	// SignedAfter, unless 0, is a lower bound of the start of the call minus Age, on the clock of Timing.StartedAt.
	SignedAfter time.Duration
	// MayHaveWaited means that the request exceeds MaxReadDelay, so that Age says nothing about its signer's clock.
	MayHaveWaited bool
	// IsUnique means that a request with the same signature counts as a copy, however fresh that is.
	IsUnique bool
}

// IsOld reports whether the request may have waited before it reached the gateway.
func (s *Signature) IsOld() bool { return s.Age > MaxFreshSignatureAge }

// MayBeAbandoned reports whether the write's fence is no evidence that its caller was waiting.
func (t *WriteTrailer) MayBeAbandoned() bool { return t.Timing.IsLate || t.Signature.IsOld() }

// listFlags returns the fields that are encoded as bits, from the lowest.
func (t *WriteTrailer) listFlags(hasInvocationID, hasDigest *bool) [15]*bool {
	return [...]*bool{
		hasInvocationID, &t.Call.IsRetry, &t.Call.HasTicket, &t.Timing.IsLate, &t.Timing.PrecedesTerm,
		&t.Signature.MayHaveWaited, &t.Signature.IsUnique, &t.Call.NeedsLogEntry, &t.MayWait, hasDigest, &t.Call.ReadsSource,
		&t.Call.Digest.HasUnknownClient, &t.Call.Digest.IsFromCommand, &t.PrecedesUpload, &t.Call.IsUnnumbered,
	}
}

// Append appends the encoding of the trailer.
func (t *WriteTrailer) Append(buffer []byte) []byte {
	if !t.HasLevel3 && t.Purpose <= PurposeBarrier {
		return t.appendLevel2(buffer)
	}
	hasInvocationID, hasDigest, flags := t.Call.InvocationID.IsSet(), t.Call.Digest.IsSet(), 0
	for bit, flag := range t.listFlags(&hasInvocationID, &hasDigest) {
		if *flag {
			flags |= 1 << bit
		}
	}
	buffer = wire.AppendUvarint(append(buffer, trailerTag, byte(t.Purpose)), flags)
	if hasInvocationID {
		buffer = append(buffer, t.Call.InvocationID[:]...)
	}
	buffer = appendDurations(buffer, t.Timing.Age, t.Timing.StartedAt, t.Timing.Deadline, t.Signature.Age, t.Signature.SignedAfter)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, t.Call.ConnectionID), uint64(t.Signature.SignedAt))
	buffer = wire.AppendUvarint(t.TicketFence.Append(buffer), uint64(t.ModificationLimit))
	if hasDigest {
		buffer = t.Call.Digest.append(buffer)
	}
	return buffer
}

// readTrailer reads what WriteTrailer.Append wrote, if anything.
func (r *WriteRequest) readTrailer(reader *wire.Reader) {
	if reader.Len() == 0 {
		return
	}
	if tag := reader.Byte(); tag != trailerTag {
		r.readLevel2Trailer(reader, tag)
		return
	}
	r.HasLevel3, r.Purpose = true, WritePurpose(reader.Int(int(PurposeFindCopy)))
	hasInvocationID, hasDigest, flags := false, false, reader.Uvarint()
	for bit, flag := range r.listFlags(&hasInvocationID, &hasDigest) {
		*flag = flags>>bit&1 != 0
	}
	if hasInvocationID {
		copy(r.Call.InvocationID[:], reader.Raw(len(r.Call.InvocationID)))
	}
	readDurations(reader, &r.Timing.Age, &r.Timing.StartedAt, &r.Timing.Deadline, &r.Signature.Age, &r.Signature.SignedAfter)
	r.Call.ConnectionID, r.Signature.SignedAt = reader.Uvarint(), int64(reader.Uvarint())
	r.TicketFence, r.ModificationLimit = ReadFence(reader), int64(reader.Uvarint())
	if hasDigest {
		r.Call.Digest.read(reader)
	}
}

func appendDurations(buffer []byte, durations ...time.Duration) []byte {
	for _, duration := range durations {
		buffer = wire.AppendUvarint(buffer, uint64(duration))
	}
	return buffer
}

func readDurations(reader *wire.Reader, durations ...*time.Duration) {
	for _, duration := range durations {
		*duration = time.Duration(reader.Uvarint())
	}
}
