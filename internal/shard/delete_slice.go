package shard

import (
	"math"

	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

const (
	// deleteSliceCount and deleteSliceBytes bound the keys that one request of a prefix delete removes.
	deleteSliceCount = 1024
	deleteSliceBytes = 96 << 10
	// deleteSliceVisitCount bounds the tiles that it examines.
	deleteSliceVisitCount = 16 * deleteSliceCount
)

// deleteSlice is the tiles that one request of a prefix delete removes.
type deleteSlice struct {
	modifiedBefore       int64
	keys                 []tile.RoutingKey
	keyBytes, visitCount int
	// oldestKeptAt is the least ModifiedAt of the examined tiles that stay.
	oldestKeptAt int64
}

func newDeleteSlice(modifiedBefore int64) deleteSlice {
	return deleteSlice{modifiedBefore: modifiedBefore, oldestKeptAt: math.MaxInt64}
}

func (s *deleteSlice) isFull() bool {
	return len(s.keys) >= deleteSliceCount || s.keyBytes >= deleteSliceBytes || s.visitCount >= deleteSliceVisitCount
}

// collectDeletes adds the tiles of scan to slice, until isDone.
func (l *leader) collectDeletes(sender caller, scan keyScan, slice *deleteSlice, isDone func() bool) (protocol.Cursor, error) {
	return l.scanKeys(sender, scan, func(index *indexReader, key string) (string, bool) {
		if isDone() {
			return "", true
		}
		slice.visitCount++
		if slice.modifiedBefore != 0 {
			if modifiedAt := index.decodeEntry(index.iterator.Value()).info.ModifiedAt; modifiedAt >= slice.modifiedBefore {
				slice.oldestKeptAt = min(slice.oldestKeptAt, modifiedAt)
				return "", false
			}
		}
		slice.keys = append(slice.keys, scan.base+tile.RoutingKey(key))
		slice.keyBytes += len(key)
		return "", false
	})
}

// commitDeletes is submitWrite for slice. An empty slice needs no log entry.
func (l *leader) commitDeletes(bucket string, slice *deleteSlice, checked *guard) (result writeResult, isDuplicate bool, err error) {
	checked.keys = slice.keys
	if isKnown, _ := l.proposer.precheck(checked); len(slice.keys) == 0 && !isKnown {
		return writeResult{}, false, nil
	}
	write := &writeOperation{id: checked.id, bucket: bucket, modifiedBefore: slice.modifiedBefore, mutations: make([]protocol.Mutation, len(slice.keys))}
	for index, routingKey := range slice.keys {
		_, key := routingKey.Split()
		write.mutations[index] = protocol.Mutation{Kind: protocol.MutationDelete, Key: key}
	}
	return l.submitWrite(write, checked)
}
