package shard

import (
	"cmp"
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/protocol"
)

// deletePrefix serves rpc.MethodDeletePrefix.
func (w *tileWriter) deletePrefix(sender caller, request *protocol.DeletePrefixRequest) (codec.Encodable, error) {
	precondition := &sequencer.WritePrecondition{ID: request.ID, Fence: request.Fence}
	response, err := w.deleteNextSlice(sender, request, precondition)
	if err == nil {
		w.term.Sequencer.Reservations.Release(precondition)
		w.paceDeletes(min(response.DeletedCount, len(precondition.Keys)+jobs.BlockDeleteCost*len(precondition.DeletedBlocks)))
		return response, nil
	}
	result, err := w.term.Sequencer.Refuse(precondition, err)
	if errors.Is(err, sequencer.ErrStaleFence) {
		w.term.Sequencer.Reservations.Reserve(w.term.Scheduler, precondition, w.term.Sequencer.CountRefusals(precondition))
	} else {
		w.term.Sequencer.Reservations.Release(precondition)
	}
	if err != nil {
		return nil, err
	}
	response = &protocol.DeletePrefixResponse{}
	w.recentDeletes.restoreSliceEnd(request.ID, &result, describePrefixSlice)
	err = decodeSliceEnd(request.ID, result, response.Decode)
	response.DeletedCount = result.DeletedCount
	return response, err
}

// admitPrefixDelete checks what protects the tiles under prefix, sets precondition.LegalHolds, and returns an empty slice.
func (w *tileWriter) admitPrefixDelete(
	sender caller, bucket, prefix string, modifiedBefore int64, precondition *sequencer.WritePrecondition,
) (deleteSlice, error) {
	holds, err := w.holds.checkPrefixDelete(sender, bucket, prefix, modifiedBefore)
	if err != nil {
		return deleteSlice{}, err
	}
	if err := w.service.checkPieceDelete(sender, bucket, prefix); err != nil {
		return deleteSlice{}, err
	}
	slice, err := w.planDeleteSlice(sender, bucket, modifiedBefore, holds)
	if err == nil {
		precondition.LegalHolds = holds
	}
	return slice, err
}

func (w *tileWriter) deleteNextSlice(sender caller, request *protocol.DeletePrefixRequest, precondition *sequencer.WritePrecondition) (*protocol.DeletePrefixResponse, error) {
	if err := sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, request.GetStart(request.Bucket)); err != nil {
		return nil, err
	}
	if err := checkBucketExists(w.term, sender.clusterMap, request.Bucket); err != nil {
		return nil, err
	}
	slice, err := w.admitPrefixDelete(sender, request.Bucket, request.Prefix, request.ModifiedBefore, precondition)
	if err != nil {
		return nil, err
	}
	scan := newTileScan(request.Bucket, request.Selection)
	// One of the two prefixes starts with the other.
	precondition.DeletedPrefix = scan.base + tile.RoutingKey(max(request.Prefix, request.LocalityPrefix))
	w.term.Sequencer.Reservations.BeginAttempt(w.term.Scheduler, precondition)
	// A late put is newer than ModifiedBefore. Only this shard's first slice needs to fence it.
	if request.ModifiedBefore == 0 && (request.From == "" || request.GetStart(request.Bucket) == sender.keys.Start) {
		w.catalog.FenceLocalities(scan.base + tile.RoutingKey(request.LocalityPrefix))
	}
	var cursor protocol.Cursor
	var pins writePins
	defer pins.releaseKeys()
	err = w.term.ReadInRange(sender.keys, func() (err error) {
		if cursor, err = w.collectSlide(sender, request, precondition, &slice, &pins); err == nil && len(slice.blocks) == 0 {
			cursor, err = w.collectDeletes(sender, scan, &slice, slice.isFull)
		}
		return err
	})
	if len(slice.blocks) > 0 {
		w.term.Logger.Debug("deleting blocks of a slide index", "shard", w.term.ID, "count", len(slice.blocks))
		if keepsVersions(slice.holds, request.Bucket) {
			w.term.Logger.Debug("retaining blocks", "shard", w.term.ID)
		}
	} else if err == nil {
		err = w.dateIndexedTiles(sender, &slice, &pins)
	}
	if err != nil {
		return nil, err
	}
	response := &protocol.DeletePrefixResponse{Cursor: cursor, OldestKeptAt: slice.oldestKeptAt}
	result, isDuplicate, err := w.commitDeletes(&slice, response, precondition)
	if isDuplicate {
		return nil, cmp.Or[error](err, errUnknownSliceEnd) // Sequencer.Refuse returns the result.
	}
	w.service.recordDeletes(sender, request.Bucket, &slice, result.DeletedCount, err)
	response.DeletedCount = result.DeletedCount
	return response, err
}
