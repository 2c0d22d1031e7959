package shard

import (
	"errors"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// caller is the authenticated sender of a request.
type caller struct {
	clusterMap *clustermap.Map
	// accessKey is empty for a node.
	accessKey string
	// keys is the shard's range when the request arrived.
	keys tile.Range
	// body is the buffer that the decoded request aliases.
	body []byte
}

func (c caller) authorize(verb clustermap.Verb, bucket, key string) error {
	if c.accessKey == "" {
		return nil
	}
	if credential := c.clusterMap.Credentials[c.accessKey]; !credential.Allows(verb, bucket, key) {
		return protocol.NewError(protocol.StatusDenied, "access key %q may not %s this key in bucket %q", c.accessKey, verb, bucket)
	}
	return nil
}

type decodable[T any] interface {
	*T
	Decode(reader *wire.Reader)
}

// shardHandler serves the request in reader, which is positioned after the shard's ID.
type shardHandler func(shard clustermap.ShardID, accessKey string, reader *wire.Reader) [][]byte

func (s *Service) addHandlers() {
	s.handlers = map[rpc.Method]shardHandler{}
	getLeader := func(current *leader) *leader { return current }
	getReader := func(current *leader) *tileReader { return current.reader }
	getWriter := func(current *leader) *tileWriter { return current.writer }
	handle(s, protocol.MethodWrite, getWriter, (*tileWriter).write)
	handle(s, protocol.MethodWriteDirect, getWriter, (*tileWriter).writeDirect)
	handle(s, protocol.MethodRead, getReader, (*tileReader).read)
	s.Server.HandleInline(protocol.MethodRead, s.readInline)
	handle(s, protocol.MethodScan, getReader, (*tileReader).scan)
	handle(s, protocol.MethodScanCatalog, getLeader, (*leader).scanCatalog)
	handle(s, protocol.MethodDeletePrefix, getWriter, (*tileWriter).deletePrefix)
	handle(s, protocol.MethodDeleteLocalities, getWriter, (*tileWriter).deleteLocalities)
	handle(s, protocol.MethodFenceBucket, getWriter, (*tileWriter).fenceBucket)
	handle(s, protocol.MethodPurge, getLeader, (*leader).purge)
	handle(s, protocol.MethodFindDirectory, getLeader, (*leader).findDirectory)
	handle(s, codec.MethodChangeCatalog, getLeader, (*leader).changeCatalog)
	handle(s, codec.MethodFindOrphans, getLeader, (*leader).serveOrphanQuery)
	handle(s, codec.MethodSplitStep, getLeader, (*leader).serveSplitStep)
	handle(s, codec.MethodImport, getLeader, (*leader).serveImport)
	handle(s, codec.MethodGetLayouts, getLeader, (*leader).getLayouts)
	handle(s, codec.MethodUnregister, getLeader, (*leader).serveUnregister)
	handle(s, codec.MethodAttribution, getLeader, (*leader).serveAttribution)
	handle(s, codec.MethodFindPrefixDelete, getLeader, (*leader).servePrefixQuery)
	handle(s, codec.MethodListUnreadable, getLeader, (*leader).listUnreadable)
	s.addRelayHandlers()
}

// handle adds a method that the leader of the addressed shard serves.
func handle[Server, T any, Request decodable[T]](s *Service, method rpc.Method, getServer func(*leader) Server, serve func(Server, caller, Request) (codec.Encodable, error)) {
	handler := func(shard clustermap.ShardID, accessKey string, reader *wire.Reader) [][]byte {
		hosted := s.findReplica(shard)
		sender := caller{clusterMap: s.Maps.GetMap(), accessKey: accessKey}
		if hosted == nil || sender.clusterMap == nil {
			return encodeResponse(protocol.Header{Status: protocol.StatusNotLeader, Message: "node has no replica of the shard"}, nil)
		}
		current := hosted.leader.Load()
		if current == nil {
			return encodeResponse(describeError(hosted.raft, replication.ErrNotLeader), nil)
		}
		sender.keys = hosted.state.GetRange()
		sender.body = reader.GetSource()
		request := Request(new(T))
		var response codec.Encodable
		var err error = codec.ErrMalformedRequest
		request.Decode(reader)
		switch {
		case method&rpc.Public != 0 && hosted.state.IsImporting():
			err = codec.ErrWrongShard
		case reader.Err() == nil:
			response, err = serve(getServer(current), sender, request)
		}
		if errors.Is(err, codec.ErrWrongShard) {
			current.jobs.Splitter.WaitForHandoff()
		}
		var header protocol.Header
		if err != nil {
			header, response = describeError(hosted.raft, err), nil
		}
		if method == protocol.MethodWrite || method == protocol.MethodWriteDirect {
			s.refusals.recordResponse(&header, s.Scheduler)
		}
		header.Fence = current.term.Sequencer.GetFence()
		return encodeResponse(header, response)
	}
	s.handlers[method] = handler
	s.Server.Handle(method, func(incoming rpc.Request) ([][]byte, error) {
		reader := wire.NewReader(incoming.Body)
		return handler(clustermap.ShardID(reader.Uvarint()), incoming.AccessKey, reader), nil
	})
}

func encodeResponse(header protocol.Header, response codec.Encodable) [][]byte {
	encodedHeader := header.Append(make([]byte, 0, 16+len(header.Message)))
	if response == nil {
		return [][]byte{encodedHeader}
	}
	parts := response.Encode()
	return append(append(make([][]byte, 0, 1+len(parts)), encodedHeader), parts...)
}

func describeError(replica replication.Replica, err error) protocol.Header {
	header := protocol.Header{Status: protocol.StatusUnavailable, Message: err.Error()}
	var statusError *protocol.Error
	switch {
	case errors.As(err, &statusError):
		header.Status = statusError.Status
	case errors.Is(err, replication.ErrNotLeader):
		header.Status, header.Leader = protocol.StatusNotLeader, replica.GetStatus().Leader
	case errors.Is(err, replication.ErrOverloaded), errors.Is(err, replication.ErrStagingFull):
		header.Status = protocol.StatusOverloaded
	}
	return header
}

func validateBucket(bucket string) error {
	const maxBucketLength = 63
	isValid := bucket != "" && len(tile.GetOwnerBucket(bucket)) <= maxBucketLength
	for index := range len(bucket) {
		isValid = isValid && bucket[index] > ' '
	}
	if !isValid {
		return protocol.NewError(protocol.StatusInvalid, "bucket name must have 1 to %d printable bytes", maxBucketLength)
	}
	return nil
}

// checkAccess checks that the caller may apply verb to key, and that this shard holds routingKey.
func (c caller) checkAccess(verb clustermap.Verb, bucket, key string, routingKey tile.RoutingKey) error {
	if err := validateBucket(bucket); err != nil {
		return err
	}
	if !c.keys.Contains(routingKey) {
		return codec.ErrWrongShard
	}
	return c.authorize(verb, bucket, key)
}

// purge serves protocol.MethodPurge.
func (l *leader) purge(sender caller, request *protocol.PurgeRequest) (codec.Encodable, error) {
	if err := sender.authorize(clustermap.VerbAdmin, request.Bucket, request.Prefix); err != nil {
		return nil, err
	}
	if err := l.term.ReadConfirmed(func() error { return nil }); err != nil {
		return nil, err
	}
	return l.jobs.Purger.PollPurge(sender.clusterMap, request)
}

// serveOrphanQuery serves MethodFindOrphans.
func (l *leader) serveOrphanQuery(_ caller, query *jobs.OrphanQuery) (codec.Encodable, error) {
	return l.jobs.Reclaimer.FindOrphans(query)
}

// FindOrphans is a chunkstore.OrphanFinder.
func (s *Service) FindOrphans(shard clustermap.ShardID, node clustermap.NodeID, ids []chunkstore.ChunkID) (orphans, undecided []int, err error) {
	return jobs.QueryOrphans(s.Router, shard, node, ids)
}
