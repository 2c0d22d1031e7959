package shard

import (
	"errors"
	"time"
	"unicode/utf8"

	"stripeseal/internal/clock"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

const (
	// admissionTimeout is how long a write waits for room before it is refused.
	admissionTimeout = time.Second
	// admissionRetryDelay is the pause before a write that replication has refused is proposed again.
	admissionRetryDelay = 5 * time.Millisecond
)

// write serves protocol.MethodWrite.
func (l *leader) write(sender caller, request *protocol.WriteRequest) (encodable, error) {
	return l.serveWrite(sender, request, protocol.MaxWriteBytes, func(write *writeOperation, checked *guard) (writeResult, error) {
		if result, isKnown, err := l.proposer.waitForAttempt(checked); isKnown || err != nil {
			return result, err
		}
		result, _, err := l.submitWrite(write, checked)
		return result, err
	})
}

// committer commits a valid write, through staging or by direct seal.
type committer func(*writeOperation, *guard) (writeResult, error)

func (l *leader) serveWrite(sender caller, request *protocol.WriteRequest, maxBytes int, commit committer) (encodable, error) {
	if len(request.Mutations) == 0 {
		return &protocol.WriteResponse{ModifiedAt: int64(l.now())}, nil
	}
	checked := &guard{id: request.ID, fence: request.Fence, bucket: request.Bucket, timing: request.Timing, receivedAt: l.now()}
	result, err := l.commitRequest(sender, request, maxBytes, checked, commit)
	if err != nil {
		result, err = l.proposer.refuse(checked, err)
	}
	switch {
	case len(checked.keys) != 1:
	case errors.Is(err, replication.ErrNotLeader):
		// After a handover that fails, the write returns with the same fence and needs its reservation.
	case errors.Is(err, errStaleFence):
		result, err = l.resolveOrReserve(sender, &request.Mutations[0], checked)
	case errors.Is(err, errDelayed):
		result, err = l.resolveDelayedWrite(sender, &request.Mutations[0], checked)
	default:
		l.proposer.reservations.release(checked)
	}
	l.paceDeletes(result.deletedCount)
	return &protocol.WriteResponse{ModifiedAt: result.modifiedAt, Outcomes: result.outcomes}, err
}

func (l *leader) commitRequest(sender caller, request *protocol.WriteRequest, maxBytes int, checked *guard, commit committer) (_ writeResult, err error) {
	if checked.keys, err = validateWrite(sender, request, maxBytes); err != nil {
		return writeResult{}, err
	}
	l.splitting.pacer.waitForTurn(l.service.Scheduler, checked.keys)
	l.proposer.reservations.beginAttempt(l.service.Scheduler, checked)
	var putKeys []tile.RoutingKey
	for index, key := range checked.keys {
		l.load.record(key, writeLoad, l.service.Scheduler.Random)
		if request.Mutations[index].Kind == protocol.MutationPut {
			putKeys = append(putKeys, key)
		}
	}
	if len(putKeys) > 0 {
		if err := l.checkBucket(sender.clusterMap, request.Bucket, putKeys[0]); err != nil {
			return writeResult{}, err
		}
	}
	checked.isOverwrite = isOverwrite(request.Mutations)
	if err := l.checkDelayedWrite(sender, checked, putKeys); err != nil {
		return writeResult{}, err
	}
	checked.putLocalities, err = l.pinLocalities(putKeys)
	defer l.catalog.unpin(checked.putLocalities)
	if err != nil {
		return writeResult{}, err
	}
	return commit(&writeOperation{id: request.ID, bucket: request.Bucket, mutations: request.Mutations}, checked)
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
		switch {
		case mutation.Key == "":
			return nil, protocol.NewError(protocol.StatusInvalid, "key of mutation %d is empty", index)
		case mutation.Kind == protocol.MutationPut && !utf8.ValidString(mutation.Key):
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
func (l *leader) submitWrite(write *writeOperation, checked *guard) (result writeResult, isDuplicate bool, err error) {
	var payload [][]byte
	for index := range write.mutations {
		if data := write.mutations[index].Data; len(data) > 0 && write.getPlacement(index).segmentNumber == 0 {
			payload = append(payload, data)
		}
	}
	if l.checkInsert(write, checked); !write.isInsert {
		defer l.prefetched.release(l.prefetchCells(checked.keys))
	}
	deadline := l.now() + admissionTimeout
	if len(payload) > 0 {
		if err := l.waitForStagingRoom(deadline); err != nil {
			return writeResult{}, false, err
		}
	}
	for {
		var now clock.Reading
		if now, err = l.readClusterTime(); err != nil {
			return writeResult{}, false, err
		}
		write.modifiedAt = now.Timestamp.UnixMilli()
		result, isDuplicate, err = l.submitInWindow(write, &submission{payload: payload, guard: checked, deadline: deadline})
		if errors.Is(err, errReserved) {
			l.proposer.reservations.runWhenFree(l.service.Scheduler, checked.isBlockedBy, deadline, func() {})
			continue
		}
		if !errors.Is(err, replication.ErrOverloaded) && !errors.Is(err, replication.ErrStagingFull) {
			return result, isDuplicate, err
		}
		if l.now() >= deadline {
			if errors.Is(err, replication.ErrStagingFull) {
				err = l.explainFullStaging()
			}
			return result, isDuplicate, err
		}
		if err := l.sleep(admissionRetryDelay); err != nil {
			return writeResult{}, false, err
		}
	}
}

// submitInWindow is proposer.submit once the payload fits the node's staging window. Excess load
// waits here in arrival order. In the journals' queues it would make healthy replicas look slow.
func (l *leader) submitInWindow(write *writeOperation, submitted *submission) (result writeResult, isDuplicate bool, err error) {
	if size := int64(wire.SumLengths(submitted.payload)); size > 0 {
		if !l.service.stagingWindow.Acquire(background, size, submitted.deadline-l.now()) {
			return writeResult{}, false, replication.ErrOverloaded
		}
		defer l.service.stagingWindow.Release(size)
	}
	return l.proposer.submit(write, submitted)
}
