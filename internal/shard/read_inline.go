package shard

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// inlineRead is a read of one cached tile that waits for its confirmation without a task.
type inlineRead struct {
	rpc.Responder
	leader *leader
	sender caller
	// isInfoOnly, entry and data are the result. All are immutable.
	isInfoOnly bool
	entry      *indexEntry
	data       []byte
	// parts and buffer hold the usual response without another allocation.
	parts  [2][]byte
	buffer [80]byte
}

// readInline serves a protocol.MethodRead of one tile whose entry and content are both cached. It
// leaves every other request, and every refusal, to leader.read. See journal/read-path.md.
//
// It looks the tile up before it starts the confirmation. If that succeeds, no later term had a
// leader at the time of the lookup either.
func (s *Service) readInline(incoming rpc.Request, responder rpc.Responder) bool {
	reader := wire.NewReader(incoming.Body)
	machine := s.getStateMachine(clustermap.ShardID(reader.Uvarint()))
	bucket, key, isInfoOnly, isSingle := protocol.DecodeSingleRead(reader)
	clusterMap := s.Maps.GetMap()
	if !isSingle || machine == nil || clusterMap == nil {
		return false
	}
	current, routingKey := machine.leader.Load(), tile.NewRoutingKey(bucket, key)
	sender := caller{clusterMap: clusterMap, accessKey: incoming.AccessKey, keys: machine.getRange()}
	if current == nil || sender.checkAccess(clustermap.VerbRead, bucket, key, routingKey) != nil {
		return false
	}
	entry := current.entries.findEntry(routingKey)
	if entry == nil {
		return false
	}
	var data []byte
	if !isInfoOnly {
		if data = current.findCachedContent(entry); data == nil {
			return false
		}
	}
	current.load.record(routingKey, 1, s.Scheduler.Random)
	current.replica.NotifyConfirmation(current.term, &inlineRead{
		Responder: responder, leader: current, sender: sender, isInfoOnly: isInfoOnly, entry: entry, data: data,
	})
	return true
}

// findCachedContent returns nil if the tile is large or not cached, or if an apply holds the mutex.
func (l *leader) findCachedContent(entry *indexEntry) []byte {
	switch {
	case entry.info.Size > unmeteredReadBytes:
		return nil
	case entry.location.isStaged():
		return l.cache.find(entry.location)
	case !l.mutex.TryRLock():
		return nil
	}
	defer l.mutex.RUnlock()
	holder := l.segments[entry.location.segment]
	if holder == nil {
		return nil
	}
	data, _ := l.service.Stripes.ReadCached(stripe.TileRead{Layout: holder.layout, Offset: entry.location.offset, Size: entry.info.Size, Checksum: entry.info.Checksum})
	return data
}

// SetResult implements replication.ConfirmationListener.
func (r *inlineRead) SetResult(err error) {
	l := r.leader
	switch {
	case err != nil:
	case l.stopped.IsSet():
		err = replication.ErrNotLeader
	case l.getRange() != r.sender.keys:
		err = errWrongShard
	default:
		response := protocol.ReadResponse{IsInfoOnly: r.isInfoOnly, Results: []protocol.ReadResult{{Info: r.entry.info, Data: r.data}}}
		header := protocol.Header{Fence: l.proposer.getFence()}
		r.QueueResponse(response.AppendParts(r.parts[:0], header.Append(r.buffer[:0])))
		return
	}
	header := l.describeError(err)
	header.Fence = l.proposer.getFence()
	r.QueueResponse(encodeResponse(header, nil))
}
