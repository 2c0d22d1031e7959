package shard

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
)

const (
	// maxLookupCount bounds how often a read follows a tile that is relocated under it.
	maxLookupCount = 4
	// readAdmissionTimeout is how long a read waits for memory before it is refused.
	readAdmissionTimeout = time.Second
	// unmeteredReadBytes is the size of a read that the limit on running handlers bounds well enough.
	unmeteredReadBytes = 64 << 10
	// stagedReadConcurrency limits the journal reads of one request or job.
	stagedReadConcurrency = 8
)

var errReadMemory = protocol.NewError(protocol.StatusOverloaded, "too many bytes are being read")

// tileRead is one key of a read request.
type tileRead struct {
	key    tile.RoutingKey
	result *protocol.ReadResult
	// location is where the last lookup found the tile.
	location location
	// entry is the result of the current lookup, or nil if the tile does not exist.
	entry *indexEntry
}

// read serves protocol.MethodRead.
func (l *leader) read(sender caller, request *protocol.ReadRequest) (encodable, error) {
	response := &protocol.ReadResponse{IsInfoOnly: request.IsInfoOnly, Results: make([]protocol.ReadResult, len(request.Keys))}
	reads := make([]tileRead, len(request.Keys))
	for index, key := range request.Keys {
		reads[index] = tileRead{key: tile.NewRoutingKey(request.Bucket, key), result: &response.Results[index]}
		if err := sender.checkAccess(clustermap.VerbRead, request.Bucket, key, reads[index].key); err != nil {
			return nil, err
		}
		l.load.record(reads[index].key, 1, l.service.Scheduler.Random)
	}
	account := sender.getReadAccount(request.Origin)
	if err := l.service.checkReadRate(sender, account, request); err != nil {
		return nil, err
	}
	return response, l.readForCaller(sender, func() error {
		for range maxLookupCount {
			var err error
			if reads, err = l.lookUpTiles(reads, request.IsInfoOnly); err != nil || len(reads) == 0 {
				return err
			}
			if reads, err = l.readContents(account.reader, reads); err != nil || len(reads) == 0 {
				return err
			}
		}
		return nil
	})
}

// lookUpTiles sets each result from the index, and returns the reads that need their content. It
// leaves out a read that has already failed at the tile's current location.
func (l *leader) lookUpTiles(reads []tileRead, isInfoOnly bool) ([]tileRead, error) {
	if err := l.findEntries(reads); err != nil {
		return nil, err
	}
	remaining, totalBytes := reads[:0], 0
	for _, read := range reads {
		entry := read.entry
		if entry == nil {
			*read.result = protocol.ReadResult{Outcome: protocol.OutcomeNotFound}
			continue
		}
		totalBytes += len(entry.info.Attributes)
		switch {
		case isInfoOnly || entry.info.Size == 0:
			*read.result = protocol.ReadResult{Info: entry.info}
		case entry.location == read.location:
		case len(remaining) > 0 && totalBytes+entry.info.Size > protocol.MaxReadBytes:
			read.result.Outcome = protocol.OutcomeDeferred
		default:
			*read.result = protocol.ReadResult{Outcome: protocol.OutcomeUnavailable, Info: entry.info}
			read.location = entry.location
			remaining, totalBytes = append(remaining, read), totalBytes+entry.info.Size
		}
	}
	return remaining, nil
}

// findEntries sets the entry of each read. It opens the index only if one is not cached.
func (l *leader) findEntries(reads []tileRead) error {
	hasMiss := false
	for index := range reads {
		reads[index].entry = l.entries.findEntry(reads[index].key)
		hasMiss = hasMiss || reads[index].entry == nil
	}
	if !hasMiss {
		return nil
	}
	version := l.entries.getVersion()
	var loaded []*cachedEntry
	err := l.readIndex(allKeys, func(reader *indexReader) {
		for index := range reads {
			if read := &reads[index]; read.entry == nil {
				if entry, isFound := reader.findEntry(read.key); isFound {
					added := &cachedEntry{key: read.key, entry: entry}
					read.entry, loaded = &added.entry, append(loaded, added)
				}
			}
		}
	})
	if err == nil {
		l.entries.addEntries(version, loaded)
	}
	return err
}

func (r *tileRead) getTileRead(holder *sealedSegment) stripe.TileRead {
	e := r.entry
	return stripe.TileRead{Key: r.key, Layout: holder.layout, Offset: e.location.offset, Size: e.info.Size, Checksum: e.info.Checksum}
}

// readSealedTiles returns as soon as leadership ends. A leader that is cut off would wait for its
// peers once for each round of chunk reads. After an error, reads may still change.
func (l *leader) readSealedTiles(reader stripe.Reader, reads []stripe.TileRead) error {
	if l.service.Stripes.ReadCached(reader, reads) {
		return nil
	}
	if l.stopped.IsSet() {
		return replication.ErrNotLeader
	}
	_, err := runWhileLeading(l, func() (struct{}, error) {
		l.service.Stripes.ReadTiles(reader, reads)
		return struct{}{}, nil
	})
	return err
}

// readContents completes the reads that it can, and returns the others.
func (l *leader) readContents(reader stripe.Reader, reads []tileRead) ([]tileRead, error) {
	totalBytes := 0
	for _, read := range reads {
		if read.location.isStaged() { // stripe.Store meters the others.
			totalBytes += read.result.Info.Size
		}
	}
	if totalBytes > unmeteredReadBytes {
		if !l.service.readMemory.Acquire(background, int64(totalBytes), readAdmissionTimeout) {
			return nil, errReadMemory
		}
		defer l.service.readMemory.Release(int64(totalBytes))
	}

	type stagedRead struct {
		tileRead
		ref replication.PayloadRef
	}
	var stagedReads []stagedRead
	var sealedReads []stripe.TileRead
	var sealedResults []*protocol.ReadResult
	for _, read := range reads {
		if read.location.isStaged() {
			read.result.Data = l.cache.find(read.location, read.result.Info.Checksum)
		}
	}
	l.mutex.RLock()
	for index, read := range reads {
		if read.location.isSealed() {
			if holder := l.segments[read.location.segment]; holder != nil {
				if sealedReads == nil {
					sealedReads, sealedResults = make([]stripe.TileRead, 0, len(reads)-index), make([]*protocol.ReadResult, 0, len(reads)-index)
				}
				sealedReads = append(sealedReads, read.getTileRead(holder))
				sealedResults = append(sealedResults, read.result)
			}
		} else if read.result.Data == nil {
			if holder := l.payloads[read.location.payloadIndex]; holder != nil {
				stagedReads = append(stagedReads, stagedRead{tileRead: read, ref: holder.ref})
			}
		}
	}
	l.mutex.RUnlock()

	if len(stagedReads) > 0 {
		sched.RunLimited(l.service.Scheduler, len(stagedReads), stagedReadConcurrency, func(index int) {
			read := stagedReads[index]
			if data, err := l.replica.ReadPayload(read.ref, read.location.offset, read.result.Info.Size, read.result.Info.Checksum, device.CauseRead); err == nil {
				read.result.Data = data
			}
		})
	}
	if len(sealedReads) > 0 {
		if err := l.readSealedTiles(reader, sealedReads); err != nil {
			return nil, err
		}
		for index, read := range sealedReads {
			if read.Err == nil {
				sealedResults[index].Data = read.Data
			}
		}
		if len(sealedReads) == len(reads) && !slices.ContainsFunc(sealedReads, func(read stripe.TileRead) bool { return !errors.Is(read.Err, chunkstore.ErrBusy) }) {
			return nil, protocol.NewError(protocol.StatusOverloaded, "%v", chunkstore.ErrBusy)
		}
	}

	failed := reads[:0]
	for _, read := range reads {
		if read.result.Data == nil {
			failed = append(failed, read)
		} else {
			read.result.Outcome = protocol.OutcomeOK
		}
	}
	return failed, nil
}
