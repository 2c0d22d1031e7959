package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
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
	// stagedReadConcurrency limits the journal reads of one request.
	stagedReadConcurrency = 8
)

var errReadMemory = protocol.NewError(protocol.StatusOverloaded, "too many bytes are being read")

// tileReader serves the reads and listings of one term.
type tileReader struct {
	service *Service
	term    *leadership.Term
	catalog *catalog.Registry
	jobs    *jobs.Set
}

// tileRead is one key of a read request.
type tileRead struct {
	key    tile.RoutingKey
	result *protocol.ReadResult
	// location is where the last lookup found the tile.
	location tileindex.Location
	// entry is the result of the current lookup, or nil if the tile does not exist.
	entry *tileindex.Entry
}

// read serves protocol.MethodRead.
func (r *tileReader) read(sender caller, request *protocol.ReadRequest) (codec.Encodable, error) {
	response := &protocol.ReadResponse{IsInfoOnly: request.IsInfoOnly, Results: make([]protocol.ReadResult, len(request.Keys))}
	reads := make([]tileRead, len(request.Keys))
	for index, key := range request.Keys {
		reads[index] = tileRead{key: tile.NewRoutingKey(request.Bucket, key), result: &response.Results[index]}
		if err := sender.checkAccess(clustermap.VerbRead, request.Bucket, key, reads[index].key); err != nil {
			return nil, err
		}
		r.jobs.Splitter.RecordRead(reads[index].key)
	}
	account := sender.getReadAccount(request.Origin)
	if err := r.service.checkReadRate(sender, account, request); err != nil {
		return nil, err
	}
	return response, r.term.ReadInRange(sender.keys, func() error {
		for range maxLookupCount {
			var err error
			reads, err = r.lookUpTiles(reads, request.IsInfoOnly)
			if err != nil || len(reads) == 0 {
				return err
			}
			reads, err = r.readContents(account.reader, reads)
			if err != nil || len(reads) == 0 {
				return err
			}
		}
		return nil
	})
}

// lookUpTiles sets each result from the index, and returns the reads that need their content. It
// leaves out a read that has already failed at the tile's current location.
func (r *tileReader) lookUpTiles(reads []tileRead, isInfoOnly bool) ([]tileRead, error) {
	if err := r.findEntries(reads); err != nil {
		return nil, err
	}
	remaining, totalBytes := reads[:0], 0
	for _, read := range reads {
		entry := read.entry
		if entry == nil {
			*read.result = protocol.ReadResult{Outcome: protocol.OutcomeNotFound}
			continue
		}
		totalBytes += len(entry.Info.Attributes)
		switch {
		case isInfoOnly || entry.Info.Size == 0:
			*read.result = protocol.ReadResult{Info: entry.Info}
		case entry.IsLost():
			*read.result = protocol.ReadResult{Outcome: protocol.OutcomeLost}
		case entry.Location == read.location:
		case len(remaining) > 0 && totalBytes+entry.Info.Size > protocol.MaxReadBytes:
			read.result.Outcome = protocol.OutcomeDeferred
		default:
			*read.result = protocol.ReadResult{Outcome: protocol.OutcomeUnavailable, Info: entry.Info}
			read.location = entry.Location
			remaining = append(remaining, read)
			totalBytes += entry.Info.Size
		}
	}
	return remaining, nil
}

// findEntries sets the entry of each read. It opens the index only if one is not cached.
func (r *tileReader) findEntries(reads []tileRead) error {
	hasMiss := false
	for index := range reads {
		reads[index].entry = r.term.Caches.Entries.FindEntry(reads[index].key)
		hasMiss = hasMiss || reads[index].entry == nil
	}
	if !hasMiss {
		return nil
	}
	version := r.term.Caches.Entries.GetVersion()
	var loaded []*tileindex.CachedEntry
	err := r.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for index := range reads {
			if read := &reads[index]; read.entry == nil {
				if entry, isFound := reader.FindEntry(read.key); isFound {
					added := &tileindex.CachedEntry{Key: read.key, Entry: entry}
					read.entry = &added.Entry
					loaded = append(loaded, added)
				}
			}
		}
	})
	if err == nil {
		r.term.Caches.Entries.AddEntries(version, loaded)
	}
	return err
}

func (r *tileRead) getTileRead(holder *state.Segment) stripe.TileRead {
	e := r.entry
	return stripe.TileRead{Key: r.key, Layout: holder.Layout, Offset: e.Location.Offset, Size: e.Info.Size, Checksum: e.Info.Checksum}
}

// readSealedTiles returns as soon as leadership ends. A leader that is cut off would wait for its
// peers once for each round of chunk reads. After an error, reads may still change.
func (r *tileReader) readSealedTiles(reader stripe.Reader, reads []stripe.TileRead) error {
	if r.term.Stripes.ReadCached(reader, reads) {
		return nil
	}
	if r.term.IsStopped() {
		return replication.ErrNotLeader
	}
	_, err := leadership.RunWhileLeading(r.term, func() (struct{}, error) {
		r.term.Stripes.ReadTiles(reader, reads)
		return struct{}{}, nil
	})
	return err
}

// readContents completes the reads that it can, and returns the others.
func (r *tileReader) readContents(reader stripe.Reader, reads []tileRead) ([]tileRead, error) {
	totalBytes := 0
	for _, read := range reads {
		if read.location.IsStaged() { // stripe.Store meters the others.
			totalBytes += read.result.Info.Size
		}
	}
	if totalBytes > unmeteredReadBytes {
		if !r.term.ReadMemory.Acquire(context.Background(), int64(totalBytes), readAdmissionTimeout) {
			return nil, errReadMemory
		}
		defer r.term.ReadMemory.Release(int64(totalBytes))
	}

	type stagedRead struct {
		tileRead
		ref replication.PayloadRef
	}
	var stagedReads []stagedRead
	var sealedReads []stripe.TileRead
	var sealedResults []*protocol.ReadResult
	for _, read := range reads {
		if read.location.IsStaged() {
			read.result.Data = r.term.Payloads.Find(read.location, read.result.Info.Checksum)
		}
	}
	r.term.State.RLock()
	for index, read := range reads {
		if read.location.IsSealed() {
			if holder := r.term.State.FindSegment(read.location.Segment); holder != nil {
				if sealedReads == nil {
					sealedReads, sealedResults = make([]stripe.TileRead, 0, len(reads)-index), make([]*protocol.ReadResult, 0, len(reads)-index)
				}
				sealedReads = append(sealedReads, read.getTileRead(holder))
				sealedResults = append(sealedResults, read.result)
			}
		} else if read.result.Data == nil {
			if ref, isStaged := r.term.State.FindPayloadRef(read.location.PayloadIndex); isStaged {
				stagedReads = append(stagedReads, stagedRead{tileRead: read, ref: ref})
			}
		}
	}
	r.term.State.RUnlock()

	if len(stagedReads) > 0 {
		sched.RunLimited(r.term.Scheduler, len(stagedReads), stagedReadConcurrency, func(index int) {
			read := stagedReads[index]
			if data, err := r.term.Replica.ReadPayload(read.ref, read.location.Offset, read.result.Info.Size, read.result.Info.Checksum, device.CauseRead); err == nil {
				read.result.Data = data
			}
		})
	}
	if len(sealedReads) > 0 {
		if err := r.readSealedTiles(reader, sealedReads); err != nil {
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
