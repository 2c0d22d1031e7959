package replication

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
)

// FindPart returns the tag of the journal's part of a payload, and how many parts with distinct tags
// decode the payload. dataCount is 1 for a whole copy, and 0 if the journal has no part.
func (h *Host) FindPart(shard clustermap.ShardID, reference PayloadRef) (tag uint8, dataCount int) {
	found := h.getLocalTag(journal.PayloadID{Shard: shard, Term: reference.Term, Index: reference.Index})
	if found == noPart {
		return 0, 0
	}
	return uint8(found), found.getDataCount()
}

// ReadAppliedIndex returns the last index whose effects store has for shard, or 0 unless HasCompleteState.
func ReadAppliedIndex(store kv.Reader, shard clustermap.ShardID) (uint64, error) {
	stored, err := readDescriptor(store, shard)
	if stored.state != stateActive {
		return 0, err
	}
	return stored.applied.index, err
}
