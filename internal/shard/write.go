package shard

import (
	"cmp"
	"context"
	"errors"
	"unicode/utf8"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// errResolved refuses a protocol.PurposeResolve. As with any refusal, Orderer.Finish prefers the result of another attempt.
var errResolved = protocol.NewError(protocol.StatusInvalid, "the write was not applied, and its attempts are stopped")

// tileWriter serves the writes of one term.
type tileWriter struct {
	service        *Service
	orderer        *ordering.Orderer
	term           *leadership.Term
	catalog        *catalog.Registry
	jobs           *jobs.Set
	spanningSlides *feed.SpanningSlides
	publisher      *feed.Publisher
	uploads        uploadLocks
	holds          holdGate
	// recentDeletes is that of the replica.
	recentDeletes *recentDeletes
}

// write serves rpc.MethodWrite.
func (w *tileWriter) write(sender caller, request *protocol.WriteRequest) (codec.Encodable, error) {
	return w.serveWrite(sender, request, protocol.MaxWriteBytes, func(write *state.WriteOperation, precondition *sequencer.WritePrecondition) (state.WriteResult, error) {
		if result, isKnown, err := w.term.Sequencer.WaitForAttempt(precondition); isKnown || err != nil {
			return result, err
		}
		result, _, err := w.submitWrite(write, precondition)
		return result, err
	})
}

// committer commits a valid write, through staging or by direct seal.
type committer func(*state.WriteOperation, *sequencer.WritePrecondition) (state.WriteResult, error)

func (w *tileWriter) serveWrite(sender caller, request *protocol.WriteRequest, maxBytes int, commit committer) (codec.Encodable, error) {
	if len(request.Mutations) == 0 {
		if request.Purpose == protocol.PurposeBarrier {
			w.term.Sequencer.WaitForWrites(func(*sequencer.WritePrecondition) bool { return true })
		}
		if request.PrecedesUpload {
			w.catalog.RefreshCursor(request.Bucket)
		}
		return &protocol.WriteResponse{ModifiedAt: int64(w.term.Now())}, nil
	}
	write := w.orderer.NewWrite(request, sender.keys)
	var pins writePins
	defer pins.releaseKeys()
	result, err := w.runStages(sender, request, &write, &pins, maxBytes, commit)
	result, err = w.orderer.Finish(&write, result, err)
	w.paceDeletes(result.DeletedCount)
	if err != nil {
		return nil, err
	}
	result.Outcomes = w.checkUnchangedPuts(request, result.Outcomes)
	return newWriteResponse(request, result, write.LegalHolds)
}

// runStages validates, authorizes, orders, admits and commits one attempt of request.
func (w *tileWriter) runStages(
	sender caller, request *protocol.WriteRequest, write *ordering.Write, pins *writePins, maxBytes int, commit committer,
) (none state.WriteResult, err error) {
	if request.Purpose == protocol.PurposeResolve {
		return none, errResolved
	}
	if err := validateWrite(request, sender.clusterMap.Settings.GetMaxTileSize(), maxBytes); err != nil {
		return none, err
	}
	if write.Keys, err = authorizeWrite(sender, request); err != nil {
		return none, err
	}
	write.PutKeys = selectPutKeys(write.Mutations, write.Keys)
	if err := w.waitForIndexes(len(write.PutKeys)); err != nil {
		return none, err
	}
	w.jobs.Splitter.WaitForCopy(write.Keys)
	if earlier, err := w.orderer.Begin(write); err != nil {
		return none, err
	} else if earlier != nil {
		return *earlier, nil
	}
	if err := checkQuota(sender.clusterMap, request); err != nil {
		return none, err
	}
	if err := w.admitWrite(sender, request, write); err != nil {
		return none, err
	}
	if err := failSecondCommit(w.term, &w.service.removedUploads, write); err != nil {
		return none, err
	}
	if err := w.expandTargets(sender, write, pins); err != nil {
		return none, err
	}
	if err := w.orderer.Check(write); err != nil {
		return none, err
	}
	write.PutLocalities, err = w.catalog.PinLocalities(write.PutKeys)
	defer w.catalog.Unpin(write.PutLocalities)
	if err != nil {
		return none, err
	}
	return commit(&state.WriteOperation{ID: request.ID, Bucket: request.Bucket, Mutations: request.Mutations}, write.WritePrecondition)
}

// admitWrite checks the shard's space and the bucket, and protects the keys that are under a legal hold or a retention.
func (w *tileWriter) admitWrite(sender caller, request *protocol.WriteRequest, write *ordering.Write) (err error) {
	for _, key := range write.Keys {
		w.jobs.Splitter.RecordWrite(key)
	}
	switch {
	case len(write.PutKeys) == 0:
		err = checkBucketExists(w.term, sender.clusterMap, request.Bucket)
	case !w.term.Replica.HasSSDSpace():
		err = protocol.NewError(protocol.StatusFull, "shard %d: %v", w.term.ID, replication.ErrSSDsFull)
	default:
		err = w.checkBucket(sender.clusterMap, request.Bucket, write.PutKeys[0])
	}
	if err == nil {
		write.LegalHolds, err = w.holds.getHolds(sender.clusterMap)
	}
	if err == nil {
		protectMutations(sender, request, write.LegalHolds)
		err = w.protectYoungTiles(sender, request, write.LegalHolds)
	}
	return err
}

// selectPutKeys returns the keys whose mutations may create a tile.
func selectPutKeys(mutations []protocol.Mutation, keys []tile.RoutingKey) (putKeys []tile.RoutingKey) {
	for index, key := range keys {
		if mutations[index].Kind == protocol.MutationPut {
			putKeys = append(putKeys, key)
		}
	}
	return putKeys
}

// authorizeWrite returns the routing key of each mutation. It protects the keys that the sender may only create.
func authorizeWrite(sender caller, request *protocol.WriteRequest) ([]tile.RoutingKey, error) {
	keys := make([]tile.RoutingKey, len(request.Mutations))
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		verb := clustermap.VerbWrite
		if mutation.Kind == protocol.MutationDelete {
			verb = clustermap.VerbDelete
		}
		keys[index] = tile.NewRoutingKey(request.Bucket, mutation.Key)
		if err := sender.checkAccess(verb, request.Bucket, mutation.Key, keys[index]); err != nil {
			return nil, err
		}
		if err := checkBackdating(sender, request.Bucket, mutation); err != nil {
			return nil, err
		}
	}
	protectMutations(sender, request, nil)
	return keys, nil
}

// validateWrite checks the limits and the checksums of request.
func validateWrite(request *protocol.WriteRequest, maxTileSize, maxBytes int) error {
	contentBytes, headerBytes := 0, 0
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		switch {
		case mutation.Key == "" || len(mutation.Key) > tile.GetMaxKeyLength(request.Bucket):
			return protocol.NewError(protocol.StatusInvalid, "key of mutation %d has %d bytes, expected 1 to %d", index, len(mutation.Key), tile.GetMaxKeyLength(request.Bucket))
		case mutation.Kind == protocol.MutationPut && !utf8.ValidString(mutation.Key) && !tile.IsInternalBucket(request.Bucket):
			return protocol.NewError(protocol.StatusInvalid, "key of mutation %d is not valid UTF-8", index)
		case len(mutation.Data) > maxTileSize:
			return protocol.NewError(protocol.StatusInvalid, "tile of %d bytes exceeds the limit of %d", len(mutation.Data), maxTileSize)
		// No quota counts the record of an upload.
		case len(mutation.Data) > 0 && tile.IsInternalBucket(request.Bucket) && !tile.IsObjectContent(request.Bucket, mutation.Key):
			return protocol.NewError(protocol.StatusInvalid, "mutation %d is the record of an upload or a part, and has %d bytes of content, expected 0", index, len(mutation.Data))
		case mutation.Kind == protocol.MutationPut && wire.Checksum(mutation.Data) != mutation.Info.Checksum:
			return protocol.NewError(protocol.StatusInvalid, "content of mutation %d does not match its checksum", index)
		}
		contentBytes += len(mutation.Data)
		headerBytes += len(mutation.Key) + len(mutation.Info.Attributes)
	}
	if contentBytes > maxBytes || headerBytes > protocol.MaxWriteHeaderBytes {
		return protocol.NewError(protocol.StatusInvalid, "request has %d content bytes and %d key and attribute bytes; the limits are %d and %d",
			contentBytes, headerBytes, maxBytes, protocol.MaxWriteHeaderBytes)
	}
	return nil
}

// submitWrite commits a write, and stages the puts that have no placement.
func (w *tileWriter) submitWrite(write *state.WriteOperation, precondition *sequencer.WritePrecondition) (result state.WriteResult, isDuplicate bool, err error) {
	var payload [][]byte
	for index := range write.Mutations {
		if data := write.Mutations[index].Data; len(data) > 0 && write.GetPlacement(index).SegmentNumber == 0 {
			payload = append(payload, data)
		}
	}
	if err := (markerWriter{w}).prepareMarkers(write, precondition, false); err != nil {
		return state.WriteResult{}, false, err
	}
	var pins writePins
	defer pins.releaseKeys()
	if err := w.prepareWrite(write, precondition, &pins); err != nil {
		return state.WriteResult{}, false, err
	}
	if !write.IsInsert {
		defer w.term.Index.Prefetch(precondition.Keys).Release()
	}
	deadline := w.term.Now() + sequencer.AdmissionTimeout
	if err = w.jobs.Sealer.CheckRecordCapacity(write); err == nil && len(payload) > 0 {
		err = w.jobs.Sealer.WaitForStagingCapacity(write.Bucket, deadline)
	}
	if err != nil {
		return state.WriteResult{}, false, err
	}
	for {
		var now clock.Reading
		now, err = w.term.ReadClusterTime()
		if err != nil {
			return state.WriteResult{}, false, err
		}
		write.ModifiedAt = now.Timestamp.UnixMilli()
		w.orderer.SetOrigin(write, precondition)
		result, isDuplicate, err = w.submitInWindow(write, &sequencer.Submission{Payload: payload, Precondition: precondition, Deadline: deadline})
		if errors.Is(err, sequencer.ErrReserved) {
			w.term.Sequencer.Reservations.RunWhenFree(w.term.Scheduler, precondition.IsBlockedBy, deadline, func() {})
			continue
		}
		if errors.Is(err, sequencer.ErrSlideChanged) {
			if err = (markerWriter{w}).checkMarkers(write, precondition, nil); err == nil && w.term.Now() < deadline {
				continue
			}
			return state.WriteResult{}, false, cmp.Or[error](err, sequencer.ErrStaleFence)
		}
		if !errors.Is(err, replication.ErrOverloaded) && !errors.Is(err, replication.ErrStagingFull) {
			return result, isDuplicate, err
		}
		if w.term.Now() >= deadline {
			if errors.Is(err, replication.ErrStagingFull) {
				err = w.jobs.Sealer.ExplainFullStaging()
			}
			return result, isDuplicate, err
		}
		if err := w.term.Sleep(sequencer.AdmissionRetryDelay); err != nil {
			return state.WriteResult{}, false, err
		}
	}
}

// submitInWindow is sequencer.submit once the payload fits the node's staging window. Excess load
// waits here in arrival order. In the journals' queues it would make healthy replicas look slow.
func (w *tileWriter) submitInWindow(write *state.WriteOperation, submitted *sequencer.Submission) (result state.WriteResult, isDuplicate bool, err error) {
	if size := int64(wire.SumLengths(submitted.Payload)); size > 0 {
		if !w.service.stagingWindow.Acquire(context.Background(), size, submitted.Deadline-w.term.Now()) {
			return state.WriteResult{}, false, replication.ErrOverloaded
		}
		defer w.service.stagingWindow.Release(size)
	}
	if write.Versioning != nil {
		defer w.term.DatedWrites.Add(submitted.Precondition)()
		w.dateVersions(write)
	}
	if !write.HasOrigin {
		defer w.term.State.GetHistory().SetPendingOrigin(write.ID, write.Origin)()
	}
	return w.term.Sequencer.Submit(write, submitted)
}
