package shard

import (
	"sync"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// These limit the time for which a read occupies its connection's reader.
const (
	maxInlineReadCount = 64
	maxInlineReadBytes = 256 << 10
)

// inlineScratch is the memory that readInline needs only until it returns.
type inlineScratch struct {
	reads       [maxInlineReadCount]tileRead
	results     [maxInlineReadCount]protocol.ReadResult
	sealedReads [maxInlineReadCount]stripe.TileRead
}

var inlineScratches = sync.Pool{New: func() any { return new(inlineScratch) }}

func (s *inlineScratch) release(count int) {
	clear(s.reads[:count])
	clear(s.results[:count])
	clear(s.sealedReads[:count])
	inlineScratches.Put(s)
}

// inlineRead is a read of cached tiles that waits for its confirmation without a task.
type inlineRead struct {
	rpc.Responder
	term *leadership.Term
	keys tile.Range
	// parts is the response, whose first slice is for the header.
	parts [][]byte
	// The arrays hold the usual response for one tile without another allocation.
	partArray   [3][]byte
	headerArray [16]byte
	infoArray   [56]byte
}

// readInline serves a protocol.MethodRead whose entries and contents are all cached. It leaves every
// other request, and every refusal, to tileReader.read. See journal/cached-reads.md.
//
// It looks the tiles up before it starts the confirmation. If that succeeds, no later term had a
// leader at the time of the lookup either.
func (s *Service) readInline(incoming rpc.Request, responder rpc.Responder) rpc.Starter {
	reader := wire.NewReader(incoming.Body)
	hosted := s.findReplica(clustermap.ShardID(reader.Uvarint()))
	bucket, isInfoOnly, count := protocol.DecodeReadStart(reader)
	clusterMap := s.Maps.GetMap()
	if count == 0 || count > maxInlineReadCount || hosted == nil || clusterMap == nil {
		return nil
	}
	current := hosted.leader.Load()
	if current == nil || hosted.state.IsImporting() {
		return nil
	}
	sender := caller{clusterMap: clusterMap, accessKey: incoming.AccessKey, keys: hosted.state.GetRange()}
	scratch := inlineScratches.Get().(*inlineScratch)
	defer scratch.release(count)
	reads := scratch.reads[:count]
	key, totalBytes := "", 0
	for index := range reads {
		read := &reads[index]
		key = reader.Key(key)
		read.key = tile.NewRoutingKey(bucket, key)
		read.entry = current.term.Caches.Entries.FindEntry(read.key)
		if read.entry == nil || sender.checkAccess(clustermap.VerbRead, bucket, key, read.key) != nil {
			return nil
		}
		totalBytes += read.entry.Info.Size
	}
	response := protocol.ReadResponse{IsInfoOnly: isInfoOnly, Results: scratch.results[:count]}
	account := sender.getReadAccount(protocol.DecodeReadOrigin(reader))
	if reader.Err() != nil || !isInfoOnly && (totalBytes > maxInlineReadBytes || account.rate > 0 || !current.reader.findCachedContents(account.reader, scratch, count)) {
		return nil
	}
	for index := range reads {
		response.Results[index].Info = reads[index].entry.Info
		current.jobs.Splitter.RecordRead(reads[index].key)
	}
	waiting := &inlineRead{Responder: responder, term: current.term, keys: sender.keys}
	waiting.parts = response.AppendParts(waiting.partArray[:1], waiting.infoArray[:0])
	return hosted.raft.NotifyConfirmation(current.term.Number, waiting)
}

// findCachedContents sets the Data of count results. It fails unless all is cached and the mutex is free.
func (r *tileReader) findCachedContents(reader stripe.Reader, scratch *inlineScratch, count int) bool {
	if !r.term.State.TryRLock() {
		return false
	}
	reads, results, sealedReads, isCached := scratch.reads[:count], scratch.results[:count], scratch.sealedReads[:0], true
	for index := range reads {
		if entry := reads[index].entry; entry.Location.IsStaged() {
			results[index].Data = r.term.Payloads.Find(entry.Location, entry.Info.Checksum)
			isCached = isCached && results[index].Data != nil
		} else if holder := r.term.State.FindSegment(entry.Location.Segment); holder != nil {
			sealedReads = append(sealedReads, reads[index].getTileRead(holder))
		} else {
			isCached = false
		}
	}
	r.term.State.RUnlock()
	if !isCached || len(sealedReads) > 0 && !r.term.Stripes.ReadCached(reader, sealedReads) {
		return false
	}
	for index := range reads {
		if !reads[index].entry.Location.IsStaged() {
			results[index].Data, sealedReads = sealedReads[0].Data, sealedReads[1:]
		}
	}
	return true
}

// SetResult implements replication.ConfirmationListener.
func (r *inlineRead) SetResult(err error) {
	var header protocol.Header
	if err == nil && r.term.IsStopped() {
		err = replication.ErrNotLeader
	} else if err == nil && r.term.State.GetRange() != r.keys {
		err = codec.ErrWrongShard
	}
	if err != nil {
		header, r.parts = describeError(r.term.Replica, err), r.parts[:1]
	}
	header.Fence = r.term.Sequencer.GetFence()
	r.parts[0] = header.Append(r.headerArray[:0])
	r.QueueResponse(r.parts)
}
