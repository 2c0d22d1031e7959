package writehistory

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

const (
	// The highest slideHashBits of a key's hash depend only on its slide.
	slideHashBits = 10
	// A routing key starts with the hash of its slide.
	slideHashLength = 8
	// ageUnit is the resolution of a stored Origin.Age.
	ageUnit = 100 * time.Microsecond
)

func hashKey(key tile.RoutingKey) uint64 {
	slideHash := xxh3.HashString(string(key[:min(len(key), slideHashLength)]))
	return slideHash<<(64-slideHashBits) | xxh3.HashString(string(key))>>slideHashBits
}

func getSlideHash(keyHash uint64) uint16 { return uint16(keyHash >> (64 - slideHashBits)) }

// Origin describes the call that has sent a write.
type Origin struct {
	// Age is the least time from the start of the call, and of each call that it supersedes, to the write's acceptance.
	Age          time.Duration
	InvocationID protocol.InvocationID
	// CallHash is protocol.RequestID.GetCallHash, or 0 without a signature or a ticket. An InvocationID replaces it at level 3.
	CallHash uint32
	// SignedAt is protocol.Signature.SignedAt, or 0 if it is unknown. It is stored only without a CallHash, in that field.
	SignedAt uint32
	// ConnectionID is a part of protocol.Call.ConnectionID.
	ConnectionID uint32
	// SignatureAge is 0 if it is unknown. AgeCorrection is the part of it that the leader has added.
	SignatureAge, AgeCorrection time.Duration
	// MayHaveWaited means that the signature may have aged while the request waited in its gateway's machine.
	MayHaveWaited bool
}

// The flags of an encoded Origin.
const (
	hasInvocationID = 1 << iota
	hasCallHash
	hasConnectionID
	hasAgeCorrection
	mayHaveWaited
	// hasSignedAt follows hasCallHash. Version 3.0 ignores it, and takes the date for a hash that no request has.
	hasSignedAt
)

// Append appends the encoding of the origin.
func (o *Origin) Append(buffer []byte) []byte {
	flagOffset := len(buffer)
	buffer = binary.AppendVarint(wire.AppendUvarint(append(buffer, 0), o.Age/ageUnit), o.SignatureAge.Milliseconds())
	if o.InvocationID.IsSet() {
		buffer[flagOffset] |= hasInvocationID
		buffer = append(buffer, o.InvocationID[:]...)
	}
	if o.CallHash != 0 {
		buffer[flagOffset] |= hasCallHash
		buffer = wire.AppendUint32(buffer, o.CallHash)
	} else if o.SignedAt != 0 {
		buffer[flagOffset] |= hasCallHash | hasSignedAt
		buffer = wire.AppendUint32(buffer, o.SignedAt)
	}
	if o.ConnectionID != 0 {
		buffer[flagOffset] |= hasConnectionID
		buffer = wire.AppendUint32(buffer, o.ConnectionID)
	}
	if o.AgeCorrection != 0 {
		buffer[flagOffset] |= hasAgeCorrection
		buffer = binary.AppendVarint(buffer, o.AgeCorrection.Milliseconds())
	}
	if o.MayHaveWaited {
		buffer[flagOffset] |= mayHaveWaited
	}
	return buffer
}

// ReadOrigin reads what Origin.Append wrote.
func ReadOrigin(reader *wire.Reader) (origin Origin) {
	flags := reader.Byte()
	origin.Age = time.Duration(reader.Uvarint()) * ageUnit
	origin.SignatureAge = time.Duration(readVarint(reader)) * time.Millisecond
	if flags&hasInvocationID != 0 {
		copy(origin.InvocationID[:], reader.Raw(len(origin.InvocationID)))
	}
	if flags&hasSignedAt != 0 {
		origin.SignedAt = reader.Uint32()
	} else if flags&hasCallHash != 0 {
		origin.CallHash = reader.Uint32()
	}
	if flags&hasConnectionID != 0 {
		origin.ConnectionID = reader.Uint32()
	}
	if flags&hasAgeCorrection != 0 {
		origin.AgeCorrection = time.Duration(readVarint(reader)) * time.Millisecond
	}
	origin.MayHaveWaited = flags&mayHaveWaited != 0
	return origin
}

// readVarint reads what binary.AppendVarint wrote.
func readVarint(reader *wire.Reader) int64 {
	value := reader.Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// Write is an applied write.
type Write struct {
	Origin
	Position Position
	// ModifiedAt is in Unix milliseconds.
	ModifiedAt int64
	// ContentHash is the result of HashContent.
	ContentHash uint32
}

// HashContent distinguishes two writes of one key with different contents. It is 0 for a batch, which a retry may divide
// differently.
func HashContent(mutations []protocol.Mutation) uint32 {
	if len(mutations) != 1 {
		return 0
	}
	return binary.LittleEndian.Uint32(mutations[0].Info.MD5[:])
}

// KeyResult is the effect of a Write on one key.
type KeyResult struct {
	keyHash uint64
	outcome protocol.Outcome
	// keepsEntry marks the delete of an absent key, or a put that has kept an equal tile.
	keepsEntry bool
}

const keepsEntryFlag = 0x80

// NewKeyResult describes an applied mutation. keepsEntry means that the key's index entry is unchanged.
func NewKeyResult(key tile.RoutingKey, outcome protocol.Outcome, keepsEntry bool) KeyResult {
	return KeyResult{hashKey(key), outcome, keepsEntry}
}

// NewSlideResult describes the delete of all tiles of the slide of key.
func NewSlideResult(key tile.RoutingKey) KeyResult {
	return NewKeyResult(key.GetHashPrefix(), protocol.OutcomeOK, false)
}

// isChange reports whether the mutation has succeeded, so that an earlier call must not replace it.
func (r KeyResult) isChange() bool {
	return r.outcome == protocol.OutcomeOK || r.outcome == protocol.OutcomeUnchanged
}

// append encodes the write relative to the previous one.
func (w *Write) append(buffer []byte, previous *Write, results []KeyResult) []byte {
	if w.Position.Term == previous.Position.Term {
		buffer = wire.AppendUvarint(buffer, w.Position.Index-previous.Position.Index+1)
	} else {
		buffer = w.Position.Append(append(buffer, 0))
	}
	buffer = w.Append(binary.AppendVarint(buffer, w.ModifiedAt-previous.ModifiedAt))
	if w.IsIdentified() {
		buffer = wire.AppendUint32(buffer, w.ContentHash)
	}
	buffer = wire.AppendUvarint(buffer, len(results))
	for _, result := range results {
		flags := byte(result.outcome)
		if result.keepsEntry {
			flags |= keepsEntryFlag
		}
		buffer = append(wire.AppendUint64(buffer, result.keyHash), flags)
	}
	return buffer
}

// readNext replaces w with the write that follows it, and appends its keys to results.
func (w *Write) readNext(reader *wire.Reader, results []KeyResult) []KeyResult {
	if step := reader.Uvarint(); step == 0 {
		w.Position = ReadPosition(reader)
	} else {
		w.Position.Index += step - 1
	}
	w.ModifiedAt += readVarint(reader)
	w.Origin, w.ContentHash = ReadOrigin(reader), 0
	if w.IsIdentified() {
		w.ContentHash = reader.Uint32()
	}
	for range reader.Count() {
		keyHash, flags := reader.Uint64(), reader.Byte()
		results = append(results, KeyResult{keyHash, protocol.Outcome(flags &^ keepsEntryFlag), flags&keepsEntryFlag != 0})
	}
	return results
}

// IsIdentified reports whether copies of the call can be recognized.
func (o *Origin) IsIdentified() bool { return o.InvocationID.IsSet() || o.CallHash != 0 }
