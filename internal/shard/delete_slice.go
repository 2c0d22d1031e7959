package shard

import (
	"errors"
	"math"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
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
	bucket               string
	modifiedBefore       int64
	holds                *clustermap.LegalHolds
	keys                 []tile.RoutingKey
	keyBytes, visitCount int
	// blocks is empty unless a whole slide is deleted.
	blocks []*tileindex.LoadedBlock
	// oldestKeptAt is the least ModifiedAt of the examined tiles that stay.
	oldestKeptAt int64
	// deniedBefore, unless 0, is the sender's modifiedBefore, which the retention has lowered.
	deniedBefore int64
}

func newDeleteSlice(bucket string, modifiedBefore int64, holds *clustermap.LegalHolds) deleteSlice {
	return deleteSlice{bucket: bucket, modifiedBefore: modifiedBefore, holds: holds, oldestKeptAt: math.MaxInt64}
}

func (s *deleteSlice) isFull() bool {
	return len(s.keys) >= deleteSliceCount || s.keyBytes >= deleteSliceBytes || s.visitCount >= deleteSliceVisitCount
}

// collectDeletes adds the tiles of scan to slice, until isDone.
func (w *tileWriter) collectDeletes(sender caller, scan keyScan, slice *deleteSlice, isDone func() bool) (protocol.Cursor, error) {
	skipper := expirySkipper{index: w.term.Index, shardKeys: sender.keys, base: scan.base}
	return scanKeys(w.term.Index, sender, scan, func(index *tileindex.Reader, key string) (string, bool) {
		if isDone() {
			return "", true
		}
		slice.visitCount++
		// Held tiles count as the next to expire, so a lifecycle rule returns to them with its next cutoff.
		if end, isHeld := slice.holds.FindHeldEnd(slice.bucket, key); isHeld {
			slice.oldestKeptAt = min(slice.oldestKeptAt, slice.modifiedBefore)
			return end, false
		}
		if slice.modifiedBefore != 0 {
			if modifiedAt := new(index.GetEntry()).GetOldestAt(); modifiedAt >= slice.modifiedBefore {
				slice.oldestKeptAt = min(slice.oldestKeptAt, modifiedAt)
				return skipper.skipYoungTiles(key, slice), false
			}
		}
		slice.keys = append(slice.keys, scan.base+tile.RoutingKey(key))
		slice.keyBytes += len(key)
		return "", false
	})
}

// commitDeletes is submitWrite for slice. An empty slice needs no log entry. response lacks only its count.
func (w *tileWriter) commitDeletes(slice *deleteSlice, response codec.Encodable, precondition *sequencer.WritePrecondition) (result state.WriteResult, isDuplicate bool, err error) {
	if err := slice.checkRetention(); err != nil {
		return state.WriteResult{}, false, err
	}
	precondition.Keys = slice.keys
	for _, block := range slice.blocks {
		precondition.DeletedBlocks = append(precondition.DeletedBlocks, block.LastKey)
	}
	if isKnown, err := w.term.Sequencer.FindAttemptOrRejection(precondition); len(slice.keys)+len(slice.blocks) == 0 && !isKnown {
		// After any other error, an earlier attempt may have deleted the tiles.
		if errors.Is(err, sequencer.ErrStaleFence) {
			err = nil
		}
		return state.WriteResult{}, false, err
	}
	write := &state.WriteOperation{ID: precondition.ID, Bucket: slice.bucket, ModifiedBefore: slice.modifiedBefore, Mutations: make([]protocol.Mutation, len(slice.keys))}
	for index, routingKey := range slice.keys {
		_, key := routingKey.Split()
		write.Mutations[index] = protocol.Mutation{Kind: protocol.MutationDelete, Key: key}
	}
	write.SliceEnd, write.DeletedBlocks = encodeSliceEnd(precondition.ID, response), precondition.DeletedBlocks
	return w.submitWrite(write, precondition)
}
