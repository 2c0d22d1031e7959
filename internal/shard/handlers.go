package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// caller is the authenticated sender of a request.
type caller struct {
	clusterMap *clustermap.Map
	// accessKey is empty for a node.
	accessKey string
	// source is the IP address of a client.
	source string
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
type shardHandler func(shard clustermap.ShardID, origin rpc.Sender, reader *wire.Reader) [][]byte

func (s *Service) addHandlers() {
	s.handlers = map[rpc.Method]shardHandler{}
	getLeader := func(current *leader) *leader { return current }
	getReader := func(current *leader) *tileReader { return current.reader }
	getWriter := func(current *leader) *tileWriter { return current.writer }
	handle(s, rpc.MethodWrite, getWriter, (*tileWriter).write)
	handle(s, rpc.MethodWriteDirect, getWriter, (*tileWriter).writeDirect)
	s.addReadHandlers()
	handle(s, rpc.MethodScan, getReader, (*tileReader).scanWithinMemory)
	handle(s, rpc.MethodScanCatalog, getLeader, (*leader).scanCatalog)
	handle(s, rpc.MethodDeletePrefix, getWriter, (*tileWriter).deletePrefix)
	handle(s, rpc.MethodDeleteLocalities, getWriter, (*tileWriter).deleteLocalities)
	handle(s, rpc.MethodFencePrefix, getWriter, (*tileWriter).fencePrefix)
	handle(s, rpc.MethodFenceBucket, getWriter, (*tileWriter).fenceBucket)
	handle(s, rpc.MethodFenceLegalHolds, getWriter, (*tileWriter).fenceLegalHolds)
	handle(s, rpc.MethodRestore, func(current *leader) restorer { return restorer{current.writer} }, restorer.restore)
	handle(s, rpc.MethodListRetained, getLeader, (*leader).listRetained)
	handle(s, rpc.MethodFindManifest, getLeader, (*leader).findManifest)
	handle(s, rpc.MethodPurge, getLeader, (*leader).purge)
	handle(s, rpc.MethodCheckPurge, getLeader, (*leader).servePurgeCheck)
	handle(s, rpc.MethodFindDirectory, getLeader, (*leader).findDirectory)
	handle(s, rpc.MethodChangeCatalog, getLeader, (*leader).changeCatalog)
	handle(s, rpc.MethodFindOrphans, getLeader, (*leader).serveOrphanQuery)
	handle(s, rpc.MethodGetReferencedDigest, getLeader, serveDigestQuery)
	handle(s, rpc.MethodSplitStep, getLeader, (*leader).serveSplitStep)
	handle(s, rpc.MethodImport, getLeader, (*leader).serveImport)
	handle(s, rpc.MethodGetLayouts, getLeader, (*leader).getLayouts)
	handle(s, rpc.MethodCompactShared, getLeader, serveSharedCompaction)
	handle(s, rpc.MethodTakeBudget, getLeader, serveBudgetRequest)
	handle(s, rpc.MethodRefreshLayouts, getLeader, serveLayoutRefresh)
	handle(s, rpc.MethodUnregister, getLeader, (*leader).serveUnregister)
	handle(s, rpc.MethodAttribution, getLeader, (*leader).serveAttribution)
	handle(s, rpc.MethodFindPrefixDelete, getLeader, (*leader).servePrefixQuery)
	handle(s, rpc.MethodListUnreadable, getLeader, (*leader).listUnreadable)
	handle(s, rpc.MethodRecomputeDetails, getLeader, (*leader).recomputeDetails)
	s.ordering = ordering.NewNode(s.shared, s.Server, func(shard clustermap.ShardID) (replication.Replica, state.View) {
		if hosted := s.findReplica(shard); hosted != nil {
			return hosted.raft, hosted.state
		}
		return nil, state.View{}
	})
	handle(s, rpc.MethodRequireCheckpoint, getLeader, (*leader).requireCheckpoint)
	handle(s, rpc.MethodReconcile, getLeader, (*leader).serveReconcile)
	handle(s, rpc.MethodFindSegments, getLeader, (*leader).findSegments)
	handle(s, rpc.MethodCheckSearch, getLeader, (*leader).checkSearch)
	s.addFeedHandlers()
	s.addRelayHandlers()
}

// handle adds a method that the leader of the addressed shard serves.
func handle[Server, T any, Request decodable[T]](s *Service, method rpc.Method, getServer func(*leader) Server, serve func(Server, caller, Request) (codec.Encodable, error)) {
	handler := func(shard clustermap.ShardID, origin rpc.Sender, reader *wire.Reader) [][]byte {
		current, sender, refusal := s.findLeader(shard, origin, method)
		if current == nil && method == rpc.MethodWrite && refusal.Status == protocol.StatusNotLeader {
			return encodeResponse(refusal, protocol.NoTermResponse{})
		} else if current == nil {
			return encodeResponse(refusal, nil)
		}
		sender.body = reader.GetSource()
		request := Request(new(T))
		var response codec.Encodable
		var err error = codec.ErrMalformedRequest
		request.Decode(reader)
		if reader.Err() == nil {
			response, err = serve(getServer(current), sender, request)
			s.recordRequest(sender, method, request, response, err)
		}
		header := current.describeOutcome(err)
		if err != nil {
			response = nil
		}
		if method == rpc.MethodWrite || method == rpc.MethodWriteDirect {
			s.refusals.recordResponse(&header, s.Scheduler)
		}
		return encodeResponse(header, response)
	}
	s.handlers[method] = handler
	s.Server.Handle(method, func(incoming rpc.Request) ([][]byte, error) {
		reader := wire.NewReader(incoming.Body)
		return handler(clustermap.ShardID(reader.Uvarint()), incoming.GetSender(), reader), nil
	})
}

// findLeader returns this node's leader of shard, or nil and the header of the refusal.
func (s *Service) findLeader(shard clustermap.ShardID, origin rpc.Sender, method rpc.Method) (*leader, caller, protocol.Header) {
	hosted := s.findReplica(shard)
	sender := caller{clusterMap: s.Maps.GetMap(), accessKey: origin.AccessKey, source: origin.Source}
	if hosted == nil || sender.clusterMap == nil {
		return nil, sender, protocol.Header{Status: protocol.StatusNotLeader, Message: "node has no replica of the shard"}
	}
	current := hosted.leader.Load()
	if current == nil {
		return nil, sender, describeError(hosted.raft, replication.ErrNotLeader)
	}
	if method&rpc.Public != 0 && hosted.isUnfilledChild(sender.clusterMap) {
		return nil, sender, describeError(hosted.raft, codec.ErrWrongShard)
	}
	// Without a lease, even a refreshed map may be that of a control group which a forced recovery has replaced.
	if (sender.accessKey != "" || method == rpc.MethodReadChanges) && !s.HasCurrentCredentials() {
		return nil, sender, protocol.Header{Status: protocol.StatusUnavailable, Message: clustermap.StaleCredentialsMessage}
	}
	sender.keys = hosted.state.GetRange()
	if err := current.jobs.Splitter.CheckRange(sender.clusterMap, sender.keys); err != nil {
		return nil, sender, describeError(hosted.raft, err)
	}
	return current, sender, protocol.Header{}
}

// describeOutcome returns the header of a response. Unless err is nil, it may block.
func (l *leader) describeOutcome(err error) (header protocol.Header) {
	if errors.Is(err, codec.ErrWrongShard) {
		l.jobs.Splitter.WaitForHandoff()
	} else if errors.Is(err, replication.ErrNotLeader) {
		l.waitForTransfer()
	}
	if err != nil {
		header = describeError(l.term.Replica, err)
	}
	header.Fence = l.term.Sequencer.GetFence()
	return header
}

// waitForTransfer delays a refusal while the replica transfers its leadership. The sender could only repeat its request here.
func (l *leader) waitForTransfer() {
	deadline := l.term.Now() + maxTransferWait
	for l.term.Now() < deadline && l.term.Replica.GetStatus().IsTransferring {
		sched.Sleep(l.term.Scheduler, leaderPollInterval)
	}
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
	return chooseRefusal(c.checkRouting(bucket, routingKey), c.authorize(verb, bucket, key))
}

// chooseRefusal prefers a denial to codec.ErrWrongShard, because a client's map cannot route the keys outside its scope.
func chooseRefusal(routingError, denial error) error {
	if routingError == nil || denial != nil && errors.Is(routingError, codec.ErrWrongShard) {
		return denial
	}
	return routingError
}

// maskBoundary returns boundary as the caller's map has it from clustermap.Level4 on.
func (c caller) maskBoundary(boundary tile.RoutingKey) tile.RoutingKey {
	if c.accessKey == "" {
		return boundary
	}
	credential := c.clusterMap.Credentials[c.accessKey]
	return credential.MaskBoundary(boundary)
}

func (c caller) checkRouting(bucket string, routingKey tile.RoutingKey) error {
	if err := validateBucket(bucket); err != nil {
		return err
	}
	if !c.keys.Contains(routingKey) {
		return codec.ErrWrongShard
	}
	return nil
}

// serveOrphanQuery serves MethodFindOrphans.
func (l *leader) serveOrphanQuery(_ caller, query *jobs.OrphanQuery) (codec.Encodable, error) {
	return l.jobs.Reclaimer.FindOrphans(query)
}

// serveDigestQuery serves MethodGetReferencedDigest.
func serveDigestQuery(l *leader, _ caller, query *jobs.DigestQuery) (codec.Encodable, error) {
	digest, err := l.jobs.Reclaimer.GetReferencedDigest(query)
	return rawResponse(digest.Append(nil)), err
}

// GetReferencedDigest is that of chunkstore.Config.
func (s *Service) GetReferencedDigest(shard clustermap.ShardID) (chunkstore.Digest, error) {
	return jobs.QueryReferencedDigest(s.Router, shard, s.NodeID)
}

// emptyRequest is a request without fields.
type emptyRequest struct{}

// Decode reads nothing.
func (*emptyRequest) Decode(*wire.Reader) {}

// checkSearch serves MethodCheckSearch.
func (l *leader) checkSearch(sender caller, _ *emptyRequest) (codec.Encodable, error) {
	isFinished := !l.jobs.IsSearchingOrphans(sender.clusterMap)
	return rawResponse(wire.AppendBool(nil, isFinished)), l.term.ReadConfirmed(func() error { return nil })
}

// FindOrphans is a chunkstore.OrphanFinder.
func (s *Service) FindOrphans(shard clustermap.ShardID, node clustermap.NodeID, ids []chunkstore.ChunkID) (orphans, undecided []int, err error) {
	orphans, undecided, err = jobs.QueryOrphans(s.Router, shard, node, ids)
	clusterMap := s.Maps.GetMap()
	mayBeUndone := func(index int) bool {
		return clusterMap.MayBeUndoneShard(shard, clustermap.GetGeneration(ids[index].Segment.Term))
	}
	if slices.ContainsFunc(orphans, mayBeUndone) && !jobs.AreSearchesFinished(s.Router) {
		return nil, append(undecided, orphans...), err
	}
	return orphans, undecided, err
}
