package shard

import (
	"cmp"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxBatchedLocalitySize is the number of tiles above which a locality gets requests of its own.
	maxBatchedLocalitySize = 64
	// maxBatchRefusalCount is the number of refusals after which all localities of a batch do, because
	// only such a request can reserve its keys against other writes.
	maxBatchRefusalCount = 3
)

// deleteLocalities serves rpc.MethodDeleteLocalities.
func (w *tileWriter) deleteLocalities(sender caller, request *protocol.DeleteLocalitiesRequest) (codec.Encodable, error) {
	precondition := &sequencer.WritePrecondition{ID: request.ID, Fence: request.Fence, IsLocalityBatch: true}
	response, err := w.deleteBatch(sender, request, precondition)
	if err != nil {
		result, err := w.term.Sequencer.Refuse(precondition, err)
		if err != nil {
			return nil, err
		}
		response = &protocol.DeleteLocalitiesResponse{}
		w.recentDeletes.restoreSliceEnd(request.ID, &result, func(keys []string) codec.Encodable {
			return describeLocalitySlice(request.LocalityPrefixes, keys)
		})
		err = decodeSliceEnd(request.ID, result, response.Decode)
		response.DeletedCount = result.DeletedCount
		return response, err
	}
	w.paceDeletes(response.DeletedCount)
	return response, nil
}

func (w *tileWriter) deleteBatch(sender caller, request *protocol.DeleteLocalitiesRequest, precondition *sequencer.WritePrecondition) (*protocol.DeleteLocalitiesResponse, error) {
	scans := make([]keyScan, len(request.LocalityPrefixes))
	localities := make([]tile.RoutingKey, len(scans))
	for index, localityPrefix := range request.LocalityPrefixes {
		selection := protocol.Selection{LocalityPrefix: localityPrefix, Prefix: request.Prefix}
		if err := sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, selection.GetStart(request.Bucket)); err != nil {
			return nil, err
		}
		scans[index] = newTileScan(request.Bucket, selection)
		localities[index] = scans[index].base + tile.RoutingKey(localityPrefix)
	}
	if len(scans) == 0 {
		return &protocol.DeleteLocalitiesResponse{}, nil
	}
	slice, err := w.admitPrefixDelete(sender, request.Bucket, request.Prefix, request.ModifiedBefore, precondition)
	if err != nil {
		return nil, err
	}
	if request.ModifiedBefore == 0 {
		w.catalog.FenceLocalities(localities...)
	}
	maxLocalitySize := maxBatchedLocalitySize
	if w.term.Sequencer.CountRefusals(precondition) >= maxBatchRefusalCount {
		maxLocalitySize = 0
	}
	response := &protocol.DeleteLocalitiesResponse{}
	var empty []tile.RoutingKey
	err = w.term.ReadInRange(sender.keys, func() error {
		for ; response.VisitedCount < len(scans) && !slice.isFull(); response.VisitedCount++ {
			before := slice
			cursor, err := w.collectDeletes(sender, scans[response.VisitedCount], &slice, func() bool { return slice.visitCount-before.visitCount >= maxLocalitySize })
			switch {
			case err != nil:
				return err
			case cursor.HasMore:
				slice = before
				response.Skipped = append(response.Skipped, response.VisitedCount)
			case slice.visitCount == before.visitCount:
				empty = append(empty, localities[response.VisitedCount])
			}
		}
		return nil
	})
	var pins writePins
	defer pins.releaseKeys()
	if err == nil {
		err = w.dateIndexedTiles(sender, &slice, &pins)
	}
	if err != nil {
		return nil, err
	}
	w.catalog.NoteShrunk(empty, w.term.Now())
	response.OldestKeptAt = slice.oldestKeptAt
	result, isDuplicate, err := w.commitDeletes(&slice, response, precondition)
	if isDuplicate {
		return nil, cmp.Or[error](err, errUnknownSliceEnd) // Sequencer.Refuse returns the result.
	}
	w.service.recordDeletes(sender, request.Bucket, &slice, result.DeletedCount, err)
	response.DeletedCount = result.DeletedCount
	return response, err
}
