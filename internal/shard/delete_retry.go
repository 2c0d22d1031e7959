package shard

import (
	"errors"
	"math"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// The result of a slice of a prefix delete lacks the slice's end. If the response was lost, the delete must continue
// after that end, or it could delete a key for the second time. It continues at the first tile that is left, if none
// before the end is newer than the slice. A tile that the slice would have deleted is evidence of the end.

// maxPendingTime bounds the age of a put that outlasts a slice, because it was not applied yet during the scan.
const maxPendingTime = 10 * time.Second

// errUnknownSliceEnd makes the outcome of the call unknown to a sender that has lost a response.
var errUnknownSliceEnd = protocol.NewError(protocol.StatusFenceExpired, "a response of the prefix delete was lost, and its keys have been written or moved since")

// earlierSlice is a request of a prefix delete of which an earlier attempt was applied with result.
type earlierSlice struct {
	bucket, prefix string
	selections     []protocol.Selection
	modifiedBefore int64
	result         state.WriteResult
}

// findRemainders returns, for each selection, the cursor at the first tile that earlier has left to delete.
func (earlier earlierSlice) findRemainders(w *tileWriter, sender caller, maxVisitCount int) (cursors []protocol.Cursor, oldestKeptAt int64, err error) {
	holds, err := w.holds.checkPrefixDelete(sender, earlier.bucket, earlier.prefix, earlier.modifiedBefore)
	if err != nil {
		return nil, 0, convertToUndecided(err)
	}
	cursors, oldestKeptAt = make([]protocol.Cursor, len(earlier.selections)), math.MaxInt64
	err = w.term.ReadInRange(sender.keys, func() (err error) {
		for index, selection := range earlier.selections {
			if err := sender.checkPrefixAccess(clustermap.VerbDelete, earlier.bucket, earlier.prefix, selection.GetStart(earlier.bucket)); err != nil {
				return err
			}
			scan, slice := newTileScan(earlier.bucket, selection), newDeleteSlice(earlier.bucket, earlier.modifiedBefore, holds)
			slice.tracksTime = true
			isUndecided := false
			if cursors[index], err = w.collectDeletes(sender, scan, &slice, func() bool {
				if len(slice.keys) == 0 {
					return slice.visitCount >= maxVisitCount
				}
				age := earlier.result.ModifiedAt - slice.lastModifiedAt
				mayHaveBeenPending := age > 0 && age <= maxPendingTime.Milliseconds()
				isUndecided = mayHaveBeenPending && slice.visitCount >= deleteSliceVisitCount
				return !mayHaveBeenPending || isUndecided
			}); err != nil {
				return err
			}
			if len(slice.keys) > 0 {
				if isUndecided || max(slice.lastModifiedAt, w.lastBackdatingAt.Load()+maxPendingTime.Milliseconds()) >= earlier.result.ModifiedAt {
					return errUnknownSliceEnd
				}
				cursors[index] = protocol.Cursor{HasMore: true, From: string(slice.keys[0][len(scan.base):])}
			}
			oldestKeptAt = min(oldestKeptAt, slice.oldestKeptAt)
		}
		return nil
	})
	return cursors, oldestKeptAt, convertToUndecided(err)
}

// convertToUndecided replaces an error that the sender would take for a refusal of all attempts.
func convertToUndecided(err error) error {
	if err == nil || errors.Is(err, replication.ErrNotLeader) {
		return err
	}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Status != protocol.StatusUnavailable {
		return errUnknownSliceEnd
	}
	return protocol.NewError(protocol.StatusInterrupted, "%v", err)
}

// describeEarlierDelete is the response to a repeated request whose earlier attempt had result.
func (w *tileWriter) describeEarlierDelete(sender caller, request *protocol.DeletePrefixRequest, result state.WriteResult) (codec.Encodable, error) {
	earlier := earlierSlice{request.Bucket, request.Prefix, []protocol.Selection{request.Selection}, request.ModifiedBefore, result}
	cursors, oldestKeptAt, err := earlier.findRemainders(w, sender, deleteSliceVisitCount)
	if err != nil {
		return nil, err
	}
	return &protocol.DeletePrefixResponse{DeletedCount: result.DeletedCount, Cursor: cursors[0], OldestKeptAt: oldestKeptAt}, nil
}

// describeEarlierBatch is describeEarlierDelete for a batch of localities. It skips those that have a remainder.
func (w *tileWriter) describeEarlierBatch(sender caller, request *protocol.DeleteLocalitiesRequest, result state.WriteResult) (codec.Encodable, error) {
	earlier := earlierSlice{bucket: request.Bucket, prefix: request.Prefix, modifiedBefore: request.ModifiedBefore, result: result}
	for _, localityPrefix := range request.LocalityPrefixes {
		earlier.selections = append(earlier.selections, protocol.Selection{LocalityPrefix: localityPrefix, Prefix: request.Prefix})
	}
	cursors, oldestKeptAt, err := earlier.findRemainders(w, sender, maxBatchedLocalitySize)
	response := &protocol.DeleteLocalitiesResponse{DeletedCount: result.DeletedCount, VisitedCount: len(cursors), OldestKeptAt: oldestKeptAt}
	for index, cursor := range cursors {
		if cursor.HasMore {
			response.Skipped = append(response.Skipped, index)
		}
	}
	return response, err
}
