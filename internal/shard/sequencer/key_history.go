package sequencer

import (
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/replication"
	"stripeseal/internal/router"
	"stripeseal/internal/wire"
)

// KeyHistory is what is known about the changes of one key. Its times are on this node's monotonic clock.
type KeyHistory struct {
	// The call of every change has started by StartedBy, which is Never if there is none.
	StartedBy time.Duration
	// WaitingAt and CallID are those of the last change's ChangeOrigin.
	WaitingAt time.Duration
	CallID    uint32
}

// merge combines two descriptions of the same changes.
func (h KeyHistory) merge(other KeyHistory) KeyHistory {
	if other.WaitingAt > h.WaitingAt {
		h.WaitingAt, h.CallID = other.WaitingAt, other.CallID
	}
	h.StartedBy = min(h.StartedBy, other.StartedBy)
	return h
}

// Append appends the times as ages, which mean the same on another node.
func (h KeyHistory) Append(buffer []byte, now time.Duration) []byte {
	for _, value := range [...]time.Duration{h.StartedBy, h.WaitingAt} {
		buffer = wire.AppendUvarint(buffer, uint64(now-value))
	}
	return wire.AppendUvarint(buffer, uint64(h.CallID))
}

// ReadKeyHistory reads what another node has appended between sentAt and receivedAt. Each time errs on its safe side.
func ReadKeyHistory(reader *wire.Reader, sentAt, receivedAt time.Duration) KeyHistory {
	startAge, waitAge := time.Duration(reader.Uvarint()), time.Duration(reader.Uvarint())
	return KeyHistory{
		StartedBy: receivedAt - startAge + startAge.Abs()/router.ClockDriftDivisor,
		WaitingAt: max(sentAt-waitAge-waitAge.Abs()/router.ClockDriftDivisor, Never),
		CallID:    uint32(reader.Uvarint()),
	}
}

// History is what a replica knows about the changes of some keys, and what other replicas have added.
type History struct {
	// Keys has the best description of each key.
	Keys []KeyHistory
	// A replica of the same shard describes the same changes once it has applied the log through Position.
	Position replication.LogPosition
	// Parent, unless 0, is the shard that had the keys before a split. Its changes of them started by ImportedBy.
	Parent     clustermap.ShardID
	ImportedBy time.Duration
	// own is the changes since that split.
	own []KeyHistory
}

func (h *History) add(own KeyHistory, importedBy time.Duration) {
	h.own, h.ImportedBy = append(h.own, own), max(h.ImportedBy, importedBy)
	own.StartedBy = max(own.StartedBy, importedBy)
	h.Keys = append(h.Keys, own)
}

// MergePeer adds the description of the key at index by a replica of the same shard.
func (h *History) MergePeer(index int, peer KeyHistory) { h.Keys[index] = h.Keys[index].merge(peer) }

// MergeParent adds the description of the key at index by a replica of Parent that has handed it off.
func (h *History) MergeParent(index int, parent KeyHistory) {
	if own := h.own[index]; own.StartedBy != Never {
		parent = KeyHistory{max(own.StartedBy, parent.StartedBy), own.WaitingAt, own.CallID}
	}
	h.MergePeer(index, parent)
}
