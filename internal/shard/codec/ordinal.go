package codec

import (
	"stripeseal/internal/transport/protocol"
)

// Ordinal is a counter within a term. It has the order and the encoding of a protocol.Fence, and Kind
// keeps the ordinals of different counters from being compared.
type Ordinal[Kind any] protocol.Fence

type (
	// CatalogGeneration orders the additions and removals of one catalog record.
	CatalogGeneration = Ordinal[struct{ catalogGeneration int }]
	// SplitAttempt identifies one copy of a shard's index by one of its leaders.
	SplitAttempt = Ordinal[struct{ splitAttempt int }]
	// DeletionPosition is a position in a leader's log of prefix deletes.
	DeletionPosition = Ordinal[struct{ deletionPosition int }]
)

// IsBefore reports whether o is earlier than other.
func (o Ordinal[Kind]) IsBefore(other Ordinal[Kind]) bool {
	return protocol.Fence(o).IsBefore(protocol.Fence(other))
}

// Append appends the encoding of the ordinal.
func (o Ordinal[Kind]) Append(buffer []byte) []byte { return protocol.Fence(o).Append(buffer) }
