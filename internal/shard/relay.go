package shard

import (
	"context"
	"math"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A sender that cannot reach a shard's leader asks a follower to relay its request. The follower
// adds the sender's access key, and the leader serves the request as if it had come directly.

const (
	// relayTimeout exceeds the timeout of any sender.
	relayTimeout = time.Minute
	// maxLeaderWait limits how long a replica holds a request that waits for a change of the leader. Two replicas may
	// be cut off from the others, and the sender may ask both first.
	maxLeaderWait = 100 * time.Millisecond
	// maxTransferWait is that limit for a leader that transfers its leadership.
	maxTransferWait    = 300 * time.Millisecond
	leaderPollInterval = 5 * time.Millisecond
)

func (s *Service) addRelayHandlers() {
	catalog.ServeForwardedCalls(s.Server, s.Router)
	for public, relayed := range map[rpc.Method]rpc.Method{rpc.MethodRelay: rpc.MethodRelayed, rpc.MethodRelayBulk: rpc.MethodRelayedBulk} {
		s.Server.Handle(public, func(incoming rpc.Request) ([][]byte, error) { return s.relayRequest(incoming, relayed) })
		s.Server.Handle(relayed, func(incoming rpc.Request) ([][]byte, error) {
			reader := wire.NewReader(incoming.Body)
			return s.serveRelayed(readRelayedSender(reader), reader), nil
		})
	}
}

// sourceSeparator precedes a client's address in the access key of a relayed request. No access key has it.
const sourceSeparator = "@"

func (s *Service) encodeRelayedSender(origin rpc.Sender) []byte {
	if origin.Source == "" {
		return wire.AppendBytes(nil, origin.AccessKey)
	}
	return wire.AppendBytes(nil, origin.AccessKey+sourceSeparator+origin.Source)
}

func readRelayedSender(reader *wire.Reader) (origin rpc.Sender) {
	origin.AccessKey, origin.Source, _ = strings.Cut(reader.Text(), sourceSeparator)
	return origin
}

// serveRelayed serves the body of a rpc.MethodRelay on this node.
func (s *Service) serveRelayed(origin rpc.Sender, reader *wire.Reader) [][]byte {
	shard, method := clustermap.ShardID(reader.Uvarint()), rpc.Method(reader.Int(math.MaxUint16))
	handler := s.handlers[method]
	switch {
	case reader.Err() != nil || handler == nil:
		return encodeResponse(protocol.Header{Status: protocol.StatusInvalid, Message: "relayed method is unknown"}, nil)
	case origin.AccessKey != "" && method&rpc.Public == 0:
		return encodeResponse(protocol.Header{Status: protocol.StatusDenied, Message: "only nodes may use the relayed method"}, nil)
	}
	size, isAdmitted := s.relayedMemory.Reserve(method, 0)
	if !isAdmitted {
		return encodeResponse(protocol.Header{Status: protocol.StatusOverloaded, Message: "too many relayed calls of the method are running"}, nil)
	}
	defer s.relayedMemory.Release(method, size)
	return handler(shard, origin, reader)
}

// findReachableLeader returns the leader of shard if it is another node and has just answered.
func (s *Service) findReachableLeader(shard clustermap.ShardID) *clustermap.Node {
	hosted, clusterMap := s.findReplica(shard), s.Maps.GetMap()
	if hosted == nil || clusterMap == nil || hosted.leader.Load() != nil {
		return nil
	}
	node := clusterMap.GetNode(hosted.raft.GetStatus().Leader)
	if node == nil || node.ID == s.NodeID || !s.Router.WaitForPing(node) {
		return nil
	}
	return node
}

// waitForReachableLeader repeats findReachableLeader, while this node has a replica that does not lead.
// One in a minority hears of no leader, so the sender must ask the next at once.
func (s *Service) waitForReachableLeader(shard clustermap.ShardID) *clustermap.Node {
	for deadline := s.Scheduler.Now() + maxLeaderWait; ; sched.Sleep(s.Scheduler, leaderPollInterval) {
		node, hosted := s.findReachableLeader(shard), s.findReplica(shard)
		if node != nil || hosted == nil || hosted.leader.Load() != nil || s.Scheduler.Now() >= deadline || hosted.raft.GetStatus().IsInMinority {
			return node
		}
	}
}

// relayRequest serves rpc.MethodRelay.
func (s *Service) relayRequest(incoming rpc.Request, method rpc.Method) ([][]byte, error) {
	request, findLeader := wire.NewReader(incoming.Body), s.findReachableLeader
	shard := clustermap.ShardID(request.Uvarint())
	if request.Uvarint() == uint64(rpc.MethodWrite) && protocol.IsLeaderQuery(request.Raw(request.Len())) {
		findLeader = s.waitForReachableLeader
	}
	node := findLeader(shard)
	if node == nil {
		return s.serveRelayed(incoming.GetSender(), wire.NewReader(incoming.Body)), nil
	}
	response, err := s.Transport.Call(context.Background(), node.Address, method, relayTimeout, s.encodeRelayedSender(incoming.GetSender()), incoming.Body)
	if err != nil {
		return encodeResponse(protocol.Header{Status: protocol.ClassifyCallError(err), Message: "relay to the leader: " + err.Error()}, nil), nil
	}
	reader := wire.NewReader(response)
	header := protocol.ReadHeader(reader)
	if header.Status != protocol.StatusNotLeader {
		header.Leader = node.ID
	}
	return [][]byte{header.Append(nil), reader.Raw(reader.Len())}, reader.Err()
}
