package shard

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

const (
	// maxBatchedLocalitySize is the number of tiles above which a locality gets requests of its own.
	maxBatchedLocalitySize = 64
	// maxBatchRefusalCount is the number of refusals after which all localities of a batch do, because
	// only such a request can reserve its keys against other writes.
	maxBatchRefusalCount = 3
)

// deleteLocalities serves protocol.MethodDeleteLocalities.
func (l *leader) deleteLocalities(sender caller, request *protocol.DeleteLocalitiesRequest) (encodable, error) {
	checked := &guard{id: request.ID, fence: request.Fence, isLocalityBatch: true}
	response, err := l.deleteBatch(sender, request, checked)
	if err != nil {
		result, err := l.proposer.refuse(checked, err)
		return &protocol.DeleteLocalitiesResponse{DeletedCount: result.deletedCount}, err
	}
	l.paceDeletes(response.DeletedCount)
	return response, nil
}

func (l *leader) deleteBatch(sender caller, request *protocol.DeleteLocalitiesRequest, checked *guard) (*protocol.DeleteLocalitiesResponse, error) {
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
	if request.ModifiedBefore == 0 {
		l.proposer.fenceLocalities(localities...)
	}
	maxLocalitySize := maxBatchedLocalitySize
	if l.proposer.countRefusals(checked) >= maxBatchRefusalCount {
		maxLocalitySize = 0
	}
	slice := newDeleteSlice(request.ModifiedBefore)
	response := &protocol.DeleteLocalitiesResponse{}
	var empty []tile.RoutingKey
	err := l.readForCaller(sender, func() error {
		for ; response.VisitedCount < len(scans) && !slice.isFull(); response.VisitedCount++ {
			before := slice
			cursor, err := l.collectDeletes(sender, scans[response.VisitedCount], &slice, func() bool { return slice.visitCount-before.visitCount >= maxLocalitySize })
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
	if err != nil {
		return nil, err
	}
	l.catalog.noteShrunk(empty, l.now())
	result, isDuplicate, err := l.commitDeletes(request.Bucket, &slice, checked)
	if isDuplicate {
		// The localities of the earlier attempt are not known.
		return &protocol.DeleteLocalitiesResponse{DeletedCount: result.deletedCount}, err
	}
	response.DeletedCount, response.OldestKeptAt = result.deletedCount, slice.oldestKeptAt
	return response, err
}
