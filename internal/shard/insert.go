package shard

import (
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

// An insert is a write none of whose keys exists at its position in the log, so that no replica
// needs a lookup to apply it. The leader proves that in two steps (journal/hot-shard.md):
//
//  1. The request's own task finds none of the keys in a keyFilter or the index, in parallel with other requests.
//  2. The proposer finds that no write which that lookup may have missed has any of the keys. Outside
//     an import, only the writes that it has accepted create tiles.

// checkInsert is step 1. It sets write.isInsert and checked.lookupSequence.
func (l *leader) checkInsert(write *writeOperation, checked *guard) {
	isOtherKind := func(mutation protocol.Mutation) bool { return mutation.Kind != protocol.MutationPut }
	if slices.ContainsFunc(write.mutations, isOtherKind) || l.lineage.Load().phase == phaseImporting {
		return
	}
	checked.lookupSequence = l.proposer.appliedSequence.Load()
	if write.isInsert = l.areKeysNew(checked); write.isInsert {
		return
	}
	exists := false
	err := l.readIndex(allKeys, func(index *indexReader) {
		exists = slices.ContainsFunc(checked.keys, func(key tile.RoutingKey) bool {
			_, isFound := index.findValue(key)
			return isFound
		})
	})
	// After an error the apply repeats the lookups, and handles theirs.
	write.isInsert = !exists && err == nil
}

// isLookupCurrent is step 2. It requires the mutex.
func (p *proposer) isLookupCurrent(checked *guard) bool {
	return checked.lastChangeSequence <= checked.lookupSequence && p.changes.covers(protocol.Fence{Term: p.term, Index: checked.lookupSequence})
}
