package shard

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"unicode/utf8"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// tileWriter serves the writes of one term.
type tileWriter struct {
	service   *Service
	changeLog *sequencer.ChangeLog
	term      *leadership.Term
	catalog   *catalog.Registry
	jobs      *jobs.Set
	uploads   uploadLocks
	running   sequencer.RunningWrites
	holds     holdGate
	// lastBackdatingAt is the ModifiedAt of this term's last write that gave a tile an earlier one.
	lastBackdatingAt atomic.Int64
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
		if request.Timing.IsBarrier {
			w.term.Sequencer.WaitForWrites(func(*sequencer.WritePrecondition) bool { return true })
		}
		return &protocol.WriteResponse{ModifiedAt: int64(w.term.Now())}, nil
	}
	precondition := sequencer.NewPrecondition(request, w.term.Sequencer)
	w.correctSignatureAge(precondition)
	result, err := w.commitRequest(sender, request, maxBytes, precondition, commit)
	if err != nil {
		result, err = w.term.Sequencer.Refuse(precondition, err)
	}
	if err == nil && request.Fence.Term < w.term.Number {
		w.changeLog.AddRetriedWrite(precondition)
	}
	if !errors.Is(err, sequencer.ErrStaleFence) {
		w.running.EndAttempt(request.ID, false, w.term.Now())
	} else {
		defer func() { w.running.EndAttempt(request.ID, err != nil, w.term.Now()) }()
	}
	switch {
	case len(request.Mutations) != 1 || len(precondition.Keys) != 1:
	case errors.Is(err, replication.ErrNotLeader):
		// After a handover that fails, the write returns with the same fence and needs its reservation.
	case errors.Is(err, sequencer.ErrStaleFence):
		result, err = w.resolveOrReserve(sender, &request.Mutations[0], precondition)
	case errors.Is(err, sequencer.ErrDelayed):
		result, err = w.resolveDelayedWrite(sender, &request.Mutations[0], precondition)
	default:
		w.term.Sequencer.Reservations.Release(precondition)
	}
	w.paceDeletes(result.DeletedCount)
	if err != nil {
		return nil, w.qualifyRefusal(request.Mutations, precondition, err)
	}
	if slices.ContainsFunc(result.Outcomes, isConditionFailure) && w.isDetectedCopy(request.Mutations, precondition) {
		return nil, sequencer.ErrPossibleCopy
	}
	result.Outcomes = w.checkUnchangedPuts(request, result.Outcomes)
	return newWriteResponse(request, result, precondition.LegalHolds)
}

func (w *tileWriter) commitRequest(sender caller, request *protocol.WriteRequest, maxBytes int, precondition *sequencer.WritePrecondition, commit committer) (_ state.WriteResult, err error) {
	precondition.Keys, err = validateWrite(sender, request, maxBytes)
	if err != nil {
		return state.WriteResult{}, err
	}
	w.jobs.Splitter.WaitForCopy(precondition.Keys)
	// A protection acts as a condition, also for a write that BeginAttempt refuses.
	protectMutations(sender, request, nil)
	precondition.IsOverwrite = isOverwrite(request.Mutations)
	if err := w.running.BeginAttempt(precondition, w.term.Sequencer); err != nil {
		return state.WriteResult{}, err
	}
	if err := w.checkCallCopy(request.Mutations, precondition); err != nil {
		return state.WriteResult{}, err
	}
	for _, key := range precondition.Keys {
		w.jobs.Splitter.RecordWrite(key)
	}
	write := &state.WriteOperation{ID: request.ID, Bucket: request.Bucket, Mutations: request.Mutations}
	putKeys := selectPutKeys(write.Mutations, precondition.Keys)
	if len(putKeys) > 0 {
		if !w.term.Replica.HasSSDSpace() {
			return state.WriteResult{}, protocol.NewError(protocol.StatusFull, "shard %d: %v", w.term.ID, replication.ErrSSDsFull)
		}
		if err := w.checkBucket(sender.clusterMap, request.Bucket, putKeys[0]); err != nil {
			return state.WriteResult{}, err
		}
	} else if err := checkBucketExists(w.term, sender.clusterMap, request.Bucket); err != nil {
		return state.WriteResult{}, err
	}
	precondition.LegalHolds, err = w.holds.getHolds(sender.clusterMap)
	if err != nil {
		return state.WriteResult{}, err
	}
	protectMutations(sender, request, precondition.LegalHolds)
	precondition.IsOverwrite = isOverwrite(request.Mutations)
	// A ticket is from a time when the caller waited, whatever any clock shows.
	if precondition.Timing.MayBeAbandoned() && !precondition.Timing.HasTicket && request.Fence.Term == w.term.Number {
		if err := w.checkDelayedWrite(sender, write, precondition); err != nil {
			return state.WriteResult{}, err
		}
	}
	if request.TicketFence != (protocol.Fence{}) {
		if err := w.checkTicketFence(precondition); err != nil {
			return state.WriteResult{}, err
		}
	}
	if err := w.checkModificationLimit(precondition); err != nil {
		return state.WriteResult{}, err
	}
	precondition.PutLocalities, err = w.catalog.PinLocalities(putKeys)
	defer w.catalog.Unpin(precondition.PutLocalities)
	if err != nil {
		return state.WriteResult{}, err
	}
	return commit(write, precondition)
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

// validateWrite returns the routing key of each mutation.
func validateWrite(sender caller, request *protocol.WriteRequest, maxBytes int) ([]tile.RoutingKey, error) {
	keys := make([]tile.RoutingKey, len(request.Mutations))
	maxTileSize := sender.clusterMap.Settings.GetMaxTileSize()
	contentBytes, headerBytes := 0, 0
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
		switch {
		case mutation.Key == "" || len(mutation.Key) > tile.GetMaxKeyLength(request.Bucket):
			return nil, protocol.NewError(protocol.StatusInvalid, "key of mutation %d has %d bytes, expected 1 to %d", index, len(mutation.Key), tile.GetMaxKeyLength(request.Bucket))
		case mutation.Kind == protocol.MutationPut && !utf8.ValidString(mutation.Key) && !tile.IsInternalBucket(request.Bucket):
			return nil, protocol.NewError(protocol.StatusInvalid, "key of mutation %d is not valid UTF-8", index)
		case len(mutation.Data) > maxTileSize:
			return nil, protocol.NewError(protocol.StatusInvalid, "tile of %d bytes exceeds the limit of %d", len(mutation.Data), maxTileSize)
		case mutation.Kind == protocol.MutationPut && wire.Checksum(mutation.Data) != mutation.Info.Checksum:
			return nil, protocol.NewError(protocol.StatusInvalid, "content of mutation %d does not match its checksum", index)
		}
		contentBytes += len(mutation.Data)
		headerBytes += len(mutation.Key) + len(mutation.Info.Attributes)
	}
	if contentBytes > maxBytes || headerBytes > protocol.MaxWriteHeaderBytes {
		return nil, protocol.NewError(protocol.StatusInvalid, "request has %d content bytes and %d key and attribute bytes; the limits are %d and %d",
			contentBytes, headerBytes, maxBytes, protocol.MaxWriteHeaderBytes)
	}
	return keys, nil
}

// submitWrite commits a write, and stages the puts that have no placement.
func (w *tileWriter) submitWrite(write *state.WriteOperation, precondition *sequencer.WritePrecondition) (result state.WriteResult, isDuplicate bool, err error) {
	var payload [][]byte
	isBackdated := false
	for index := range write.Mutations {
		isBackdated = isBackdated || write.Mutations[index].IsBackdated
		if data := write.Mutations[index].Data; len(data) > 0 && write.GetPlacement(index).SegmentNumber == 0 {
			payload = append(payload, data)
		}
	}
	w.checkInsert(write, precondition)
	if !write.IsInsert {
		defer w.term.Index.Prefetch(precondition.Keys).Release()
	}
	deadline := w.term.Now() + sequencer.AdmissionTimeout
	if len(payload) > 0 {
		if err := w.jobs.Sealer.WaitForStagingCapacity(deadline); err != nil {
			return state.WriteResult{}, false, err
		}
	}
	for {
		var now clock.Reading
		now, err = w.term.ReadClusterTime()
		if err != nil {
			return state.WriteResult{}, false, err
		}
		write.ModifiedAt = now.Timestamp.UnixMilli()
		if isBackdated {
			w.lastBackdatingAt.Store(write.ModifiedAt)
		}
		result, isDuplicate, err = w.submitInWindow(write, &sequencer.Submission{Payload: payload, Precondition: precondition, Deadline: deadline})
		if errors.Is(err, sequencer.ErrReserved) {
			w.term.Sequencer.Reservations.RunWhenFree(w.term.Scheduler, precondition.IsBlockedBy, deadline, func() {})
			continue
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
	return w.term.Sequencer.Submit(write, submitted)
}
