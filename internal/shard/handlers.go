package shard

import (
	"errors"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// The methods that only nodes call.
const (
	methodChangeCatalog rpc.Method = 128
	methodFindOrphans   rpc.Method = 129
	methodSplitStep     rpc.Method = 130
	methodImport                   = 131 | rpc.Bulk
	methodGetLayouts    rpc.Method = 132
	methodUnregister    rpc.Method = 133
	methodShare         rpc.Method = 134
	// methodFindPrefixDelete needs feature level 2.
	methodFindPrefixDelete rpc.Method = 150
	// methodRelayed is what a follower makes of a protocol.MethodRelay.
	methodRelayed     rpc.Method = 158
	methodRelayedBulk            = 159 | rpc.Bulk
)

var (
	errWrongShard       = protocol.NewError(protocol.StatusWrongShard, "key is outside the shard's range")
	errMalformedRequest = protocol.NewError(protocol.StatusInvalid, "request is malformed or exceeds a limit")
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

type encodable interface{ Encode() [][]byte }

// shardHandler serves the request in reader, which is positioned after the shard's ID.
type shardHandler func(shard clustermap.ShardID, accessKey string, reader *wire.Reader) [][]byte

func (s *Service) addHandlers() {
	s.handlers = map[rpc.Method]shardHandler{}
	handle(s, protocol.MethodWrite, (*leader).write)
	handle(s, protocol.MethodWriteDirect, (*leader).writeDirect)
	handle(s, protocol.MethodRead, (*leader).read)
	s.Server.HandleInline(protocol.MethodRead, s.readInline)
	handle(s, protocol.MethodScan, (*leader).scan)
	handle(s, protocol.MethodScanCatalog, (*leader).scanCatalog)
	handle(s, protocol.MethodDeletePrefix, (*leader).deletePrefix)
	handle(s, protocol.MethodDeleteLocalities, (*leader).deleteLocalities)
	handle(s, protocol.MethodFenceBucket, (*leader).fenceBucket)
	handle(s, protocol.MethodPurge, (*leader).purge)
	handle(s, protocol.MethodFindDirectory, (*leader).findDirectory)
	handle(s, methodChangeCatalog, (*leader).changeCatalog)
	handle(s, methodFindOrphans, (*leader).findOrphans)
	handle(s, methodSplitStep, (*leader).serveSplitStep)
	handle(s, methodImport, (*leader).serveImport)
	handle(s, methodGetLayouts, (*leader).getLayouts)
	handle(s, methodUnregister, (*leader).serveUnregister)
	handle(s, methodShare, (*leader).serveShare)
	handle(s, methodFindPrefixDelete, (*leader).servePrefixQuery)
	s.addRelayHandlers()
}

// handle adds a method that the leader of the addressed shard serves.
func handle[T any, Request decodable[T]](s *Service, method rpc.Method, serve func(*leader, caller, Request) (encodable, error)) {
	handler := func(shard clustermap.ShardID, accessKey string, reader *wire.Reader) [][]byte {
		machine := s.getStateMachine(shard)
		sender := caller{clusterMap: s.Maps.GetMap(), accessKey: accessKey}
		if machine == nil || sender.clusterMap == nil {
			return encodeResponse(protocol.Header{Status: protocol.StatusNotLeader, Message: "node has no replica of the shard"}, nil)
		}
		current := machine.leader.Load()
		if current == nil {
			return encodeResponse(machine.describeError(replication.ErrNotLeader), nil)
		}
		sender.keys = machine.getRange()
		sender.body = reader.GetSource()
		request := Request(new(T))
		var response encodable
		var err error = errMalformedRequest
		request.Decode(reader)
		switch {
		case method&rpc.Public != 0 && machine.isImporting():
			err = errWrongShard
		case reader.Err() == nil:
			response, err = serve(current, sender, request)
		}
		if errors.Is(err, errWrongShard) {
			current.waitForHandoff()
		}
		var header protocol.Header
		if err != nil {
			header, response = machine.describeError(err), nil
		}
		if method == protocol.MethodWrite || method == protocol.MethodWriteDirect {
			s.refusals.recordResponse(&header, s.Scheduler)
		}
		header.Fence = current.proposer.getFence()
		return encodeResponse(header, response)
	}
	s.handlers[method] = handler
	s.Server.Handle(method, func(incoming rpc.Request) ([][]byte, error) {
		reader := wire.NewReader(incoming.Body)
		return handler(clustermap.ShardID(reader.Uvarint()), incoming.AccessKey, reader), nil
	})
}

// isImporting reports that the shard is a child whose index is incomplete, so that it must serve no client.
func (m *stateMachine) isImporting() bool { return m.lineage.Load().phase == phaseImporting }

func encodeResponse(header protocol.Header, response encodable) [][]byte {
	encodedHeader := header.Append(make([]byte, 0, 16+len(header.Message)))
	if response == nil {
		return [][]byte{encodedHeader}
	}
	parts := response.Encode()
	return append(append(make([][]byte, 0, 1+len(parts)), encodedHeader), parts...)
}

func (m *stateMachine) describeError(err error) protocol.Header {
	header := protocol.Header{Status: protocol.StatusUnavailable, Message: err.Error()}
	var statusError *protocol.Error
	switch {
	case errors.As(err, &statusError):
		header.Status = statusError.Status
	case errors.Is(err, replication.ErrNotLeader):
		header.Status, header.Leader = protocol.StatusNotLeader, m.replica.GetStatus().Leader
	case errors.Is(err, replication.ErrOverloaded), errors.Is(err, replication.ErrStagingFull):
		header.Status = protocol.StatusOverloaded
	}
	return header
}

func validateBucket(bucket string) error {
	const maxBucketLength = 63
	isValid := bucket != "" && len(bucket) <= maxBucketLength
	for index := range len(bucket) {
		isValid = isValid && bucket[index] > ' '
	}
	if !isValid {
		return protocol.NewError(protocol.StatusInvalid, "bucket name must have 1 to %d printable bytes", maxBucketLength)
	}
	return nil
}

// readForCaller is readConfirmed for a read of the index, which a split may have emptied meanwhile.
func (l *leader) readForCaller(sender caller, read func() error) error {
	err := l.readConfirmed(read)
	if err == nil && l.getRange() != sender.keys {
		return errWrongShard
	}
	return err
}

// checkAccess checks that the caller may apply verb to key, and that this shard holds routingKey.
func (c caller) checkAccess(verb clustermap.Verb, bucket, key string, routingKey tile.RoutingKey) error {
	if err := validateBucket(bucket); err != nil {
		return err
	}
	if !c.keys.Contains(routingKey) {
		return errWrongShard
	}
	return c.authorize(verb, bucket, key)
}
