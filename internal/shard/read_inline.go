package shard

import (
	"sync"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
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
	leader *leader
	keys   tile.Range
	// parts is the response, whose first slice is for the header.
	parts [][]byte
	// The arrays hold the usual response for one tile without another allocation.
	partArray   [3][]byte
	headerArray [16]byte
	infoArray   [56]byte
}

// readInline serves a protocol.MethodRead whose entries and contents are all cached. It leaves every
// other request, and every refusal, to leader.read. See journal/cached-reads.md.
//
// It looks the tiles up before it starts the confirmation. If that succeeds, no later term had a
// leader at the time of the lookup either.
func (s *Service) readInline(incoming rpc.Request, responder rpc.Responder) rpc.Starter {
	reader := wire.NewReader(incoming.Body)
	machine := s.getStateMachine(clustermap.ShardID(reader.Uvarint()))
	bucket, isInfoOnly, count := protocol.DecodeReadStart(reader)
	clusterMap := s.Maps.GetMap()
	if count == 0 || count > maxInlineReadCount || machine == nil || clusterMap == nil {
		return nil
	}
	current := machine.leader.Load()
	if current == nil || machine.isImporting() {
		return nil
	}
	sender := caller{clusterMap: clusterMap, accessKey: incoming.AccessKey, keys: machine.getRange()}
	scratch := inlineScratches.Get().(*inlineScratch)
	defer scratch.release(count)
	reads := scratch.reads[:count]
	key, totalBytes := "", 0
	for index := range reads {
		read := &reads[index]
		key = reader.Key(key)
		read.key = tile.NewRoutingKey(bucket, key)
		if read.entry = current.entries.findEntry(read.key); read.entry == nil || sender.checkAccess(clustermap.VerbRead, bucket, key, read.key) != nil {
			return nil
		}
		totalBytes += read.entry.info.Size
	}
	response := protocol.ReadResponse{IsInfoOnly: isInfoOnly, Results: scratch.results[:count]}
	account := sender.getReadAccount(protocol.DecodeReadOrigin(reader))
	if reader.Err() != nil || !isInfoOnly && (totalBytes > maxInlineReadBytes || account.rate > 0 || !current.findCachedContents(account.reader, scratch, count)) {
		return nil
	}
	for index := range reads {
		response.Results[index].Info = reads[index].entry.info
		current.load.record(reads[index].key, 1, s.Scheduler.Random)
	}
	waiting := &inlineRead{Responder: responder, leader: current, keys: sender.keys}
	waiting.parts = response.AppendParts(waiting.partArray[:1], waiting.infoArray[:0])
	return current.replica.NotifyConfirmation(current.term, waiting)
}

// findCachedContents sets the Data of count results. It fails unless all is cached and the mutex is free.
func (l *leader) findCachedContents(reader stripe.Reader, scratch *inlineScratch, count int) bool {
	if !l.mutex.TryRLock() {
		return false
	}
	reads, results, sealedReads, isCached := scratch.reads[:count], scratch.results[:count], scratch.sealedReads[:0], true
	for index := range reads {
		if entry := reads[index].entry; entry.location.isStaged() {
			results[index].Data = l.cache.find(entry.location, entry.info.Checksum)
			isCached = isCached && results[index].Data != nil
		} else if holder := l.segments[entry.location.segment]; holder != nil {
			sealedReads = append(sealedReads, reads[index].getTileRead(holder))
		} else {
			isCached = false
		}
	}
	l.mutex.RUnlock()
	if !isCached || len(sealedReads) > 0 && !l.service.Stripes.ReadCached(reader, sealedReads) {
		return false
	}
	for index := range reads {
		if !reads[index].entry.location.isStaged() {
			results[index].Data, sealedReads = sealedReads[0].Data, sealedReads[1:]
		}
	}
	return true
}

// SetResult implements replication.ConfirmationListener.
func (r *inlineRead) SetResult(err error) {
	l := r.leader
	var header protocol.Header
	if err == nil && l.stopped.IsSet() {
		err = replication.ErrNotLeader
	} else if err == nil && l.getRange() != r.keys {
		err = errWrongShard
	}
	if err != nil {
		header, r.parts = l.describeError(err), r.parts[:1]
	}
	header.Fence = l.proposer.getFence()
	r.parts[0] = header.Append(r.headerArray[:0])
	r.QueueResponse(r.parts)
}
