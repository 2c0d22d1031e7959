package writehistory

import (
	"cmp"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

// depthShift leaves the lower bits of Position.Term to the Raft term.
const depthShift = 40

// Position is a fence of a shard or of one of its ancestors. Those of an ancestor are the earlier ones.
// The position of a change is after every fence that was given out before the change was accepted.
type Position protocol.Fence

// NewPosition returns the position of fence in a shard with depth ancestors.
func NewPosition(depth uint64, fence protocol.Fence) Position {
	return Position{Term: depth<<depthShift | fence.Term, Index: fence.Index}
}

// GetDepth returns the argument of NewPosition.
func (p Position) GetDepth() uint64 { return p.Term >> depthShift }

// Compare orders positions as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// IsAfter reports whether p is later than other.
func (p Position) IsAfter(other Position) bool { return p.Compare(other) > 0 }

// Append appends the encoding of the position.
func (p Position) Append(buffer []byte) []byte { return protocol.Fence(p).Append(buffer) }

// ReadPosition reads what Position.Append wrote.
func ReadPosition(reader *wire.Reader) Position { return Position(protocol.ReadFence(reader)) }

func getLaterPosition(a, b Position) Position {
	if a.IsAfter(b) {
		return a
	}
	return b
}
