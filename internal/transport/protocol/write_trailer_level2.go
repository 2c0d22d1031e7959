package protocol

import (
	"stripeseal/internal/base/wire"
)

// This file has the WriteTrailer of feature level 2, which nodes and Go clients of version 2.1 send and read. It has no
// field for two purposes, so their requests are writes that cannot succeed: PurposeResolve has an empty first key, and
// PurposeFindCopy has CopyProbeMD5. Nor has it one for Call.IsRetry, Call.Digest, Call.ReadsSource or Call.NeedsLogEntry, or for
// Signature.IsUnique without an invocation ID.

// CopyProbeMD5 is the MD5 of no tile. It is the ExpectedMD5 of a put that stands for PurposeFindCopy.
var CopyProbeMD5 = [16]byte([]byte("\x00copy probe\x00\x00\x00\x00\x00"))

func (t *WriteTrailer) appendLevel2(buffer []byte) []byte {
	if t.TicketFence != (Fence{}) {
		buffer = t.TicketFence.Append(append(buffer, ticketFenceTag))
	}
	buffer = appendDurations(append(buffer, level2TrailerTag), t.Timing.Age, t.Signature.Age, t.Timing.StartedAt, t.Timing.Deadline)
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, t.Timing.IsLate), t.Call.ConnectionID)
	buffer = append(wire.AppendUvarint(buffer, uint64(t.Signature.SignedAt)), 0) // Version 2.1 may send a fence's age.
	buffer = wire.AppendBool(wire.AppendBool(buffer, t.Call.HasTicket), t.Timing.PrecedesTerm)
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, t.Call.InvocationID.IsSet()), uint64(t.ModificationLimit))
	buffer = wire.AppendBool(appendDurations(buffer, t.Signature.SignedAfter), t.Signature.MayHaveWaited)
	return wire.AppendBool(buffer, t.Purpose == PurposeBarrier)
}

// readLevel2Trailer reads what appendLevel2 wrote after tag. Version 2.1 omits the last groups of fields if they are zero.
func (r *WriteRequest) readLevel2Trailer(reader *wire.Reader, tag byte) {
	if tag == ticketFenceTag {
		r.TicketFence, tag = ReadFence(reader), reader.Byte()
	}
	if tag != level2TrailerTag {
		reader.Fail()
	}
	readDurations(reader, &r.Timing.Age, &r.Signature.Age, &r.Timing.StartedAt, &r.Timing.Deadline)
	r.Timing.IsLate, r.Call.ConnectionID = reader.Bool(), reader.Uvarint()
	var hasInvocationID, isBarrier bool
	if reader.Len() > 0 {
		r.Signature.SignedAt, _ = int64(reader.Uvarint()), reader.Uvarint()
		r.Call.HasTicket, r.Timing.PrecedesTerm = reader.Bool(), reader.Bool()
	}
	if reader.Len() > 0 {
		hasInvocationID, r.ModificationLimit = reader.Bool(), int64(reader.Uvarint())
	}
	if reader.Len() > 0 {
		readDurations(reader, &r.Signature.SignedAfter)
		r.Signature.MayHaveWaited, isBarrier = reader.Bool(), reader.Bool()
	}
	if hasInvocationID && !r.Call.HasTicket {
		r.Call.InvocationID = r.ID.GetShortInvocationID()
	}
	switch {
	case isBarrier:
		r.Purpose = PurposeBarrier
	case len(r.Mutations) > 0 && r.Mutations[0].Key == "":
		r.Purpose = PurposeResolve
	case len(r.Mutations) == 1 && r.Mutations[0].ExpectedMD5 == CopyProbeMD5:
		r.Purpose = PurposeFindCopy
	}
}
