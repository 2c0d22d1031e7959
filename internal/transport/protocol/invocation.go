package protocol

import (
	"crypto/sha256"
	"encoding/binary"

	"stripeseal/internal/base/wire"
)

// InvocationID is equal in all attempts of one call of an SDK, on any gateway, and differs between calls. A shard
// applies at most one mutation of a key with it, and answers the others with the result of that one.
// The zero value identifies nothing.
type InvocationID [16]byte

// At feature level 2, a log entry has space for only the first shortInvocationIDLength bytes, in its RequestID.
const (
	shortInvocationIDOffset = 4
	shortInvocationIDLength = 8
)

// NewInvocationID returns the ID of the call that description identifies.
func NewInvocationID(description []byte) InvocationID {
	digest := sha256.Sum256(description)
	return InvocationID(digest[:])
}

// IsSet reports whether the ID identifies a call.
func (id InvocationID) IsSet() bool { return id != InvocationID{} }

// DeriveStepID returns the ID for one step of a call that may change a key in several steps. That of step 0 is id.
func (id InvocationID) DeriveStepID(step uint64) InvocationID {
	if !id.IsSet() || step == 0 {
		return id
	}
	return NewInvocationID(wire.AppendUint64(id[:], step))
}

// GetShortID returns the part of the ID that every feature level logs.
func (id InvocationID) GetShortID() uint64 { return binary.LittleEndian.Uint64(id[:]) }

func (id InvocationID) shorten() InvocationID {
	clear(id[shortInvocationIDLength:])
	return id
}

// Matches reports whether the IDs are equal, or one is the short form of the other.
func (id InvocationID) Matches(other InvocationID) bool {
	return id == other || id == other.shorten() || id.shorten() == other
}

// SetInvocationID makes the ID carry the short form of invocationID. number must differ between the writes of one process.
func (id *RequestID) SetInvocationID(invocationID InvocationID, number uint32) {
	copy(id[shortInvocationIDOffset:], invocationID[:shortInvocationIDLength])
	binary.LittleEndian.PutUint32(id[shortInvocationIDOffset+shortInvocationIDLength:], number)
}

// GetShortInvocationID returns what SetInvocationID has stored, or else random bytes.
func (id *RequestID) GetShortInvocationID() (invocationID InvocationID) {
	copy(invocationID[:shortInvocationIDLength], id[shortInvocationIDOffset:])
	return invocationID
}

// GetCallHash returns the part of the ID that is equal for all copies of a request with a header signature or a ticket.
func (id *RequestID) GetCallHash() uint32 { return binary.LittleEndian.Uint32(id[:]) }

// SetCallHash sets the result of GetCallHash.
func (id *RequestID) SetCallHash(hash uint32) { binary.LittleEndian.PutUint32(id[:], hash) }
