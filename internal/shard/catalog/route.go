package catalog

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// probeInterval is the least time between two probes of a catalog shard.
const probeInterval = 100 * time.Millisecond

// routeTable sends a leader's calls to the catalog's shards. Once a shard has been unreachable for a whole timeout, its
// calls fail at once, because waiting puts would fill their senders' windows. That lasts until a probe
// reaches the shard, from this node or from another node of the leader's shard, which then forwards the calls.
type routeTable struct {
	term      *leadership.Term
	transport rpc.Transport

	mutex    sync.Mutex
	indirect map[clustermap.ShardID]*indirectRoute
}

// indirectRoute is the state of a shard that this node cannot reach.
type indirectRoute struct {
	// address is the node that forwards calls. While it is empty, they fail with err.
	address     string
	err         error
	nextProbeAt time.Duration
}

// callShard sends an idempotent request.
func (t *routeTable) callShard(shard clustermap.ShardID, method rpc.Method, body []byte) (*wire.Reader, error) {
	address, err := t.chooseAddress(shard)
	if err != nil {
		return nil, err
	}
	reader, err := leadership.RunWhileLeading(t.term, func() (*wire.Reader, error) { return t.callThrough(address, shard, method, body) })
	if isUnreachable(err) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.indirect[shard] == nil {
			t.indirect[shard] = &indirectRoute{}
		}
		if route := t.indirect[shard]; route.address == address || route.address == "" {
			route.address, route.err = "", err
		}
	}
	return reader, err
}

func isUnreachable(err error) bool {
	failure, hasStatus := errors.AsType[*protocol.Error](err)
	return hasStatus && (failure.Status == protocol.StatusUnavailable || failure.Status == protocol.StatusInterrupted)
}

// chooseAddress returns the node that forwards a call, or "" for a direct call. It starts a probe if one is due.
func (t *routeTable) chooseAddress(shard clustermap.ShardID) (string, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	route := t.indirect[shard]
	if route == nil {
		return "", nil
	}
	if t.term.Now() >= route.nextProbeAt {
		route.nextProbeAt = sched.Forever
		t.term.Scheduler.Go(func() { t.probeShard(shard, route) })
	}
	if route.address == "" {
		return "", route.err
	}
	return route.address, nil
}

// probeShard asks for the layouts of no segments, which only a leader with a quorum answers.
func (t *routeTable) probeShard(shard clustermap.ShardID, route *indirectRoute) {
	clusterMap, addresses := t.term.Maps.GetMap(), []string{""}
	if own := clusterMap.GetShard(t.term.ID); own != nil {
		for _, id := range own.Nodes {
			addresses = append(addresses, clusterMap.GetNode(id).Address)
		}
	}
	sched.RunParallel(t.term.Scheduler, len(addresses), func(index int) {
		if _, err := t.callThrough(addresses[index], shard, rpc.MethodGetLayouts, wire.AppendUvarint(nil, 0)); isUnreachable(err) {
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if route.address = addresses[index]; route.address == "" {
			delete(t.indirect, shard)
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	route.nextProbeAt = t.term.Now() + probeInterval
}

// callThrough calls shard from the node at address, or from this one if address is empty.
func (t *routeTable) callThrough(address string, shard clustermap.ShardID, method rpc.Method, body []byte) (*wire.Reader, error) {
	if address == "" {
		return t.term.Router.CallAfterPing(context.Background(), shard, method, catalogTimeout, body)
	}
	target := wire.AppendUvarint(wire.AppendUvarint(nil, shard), method)
	response, err := t.transport.Call(context.Background(), address, rpc.MethodForwardCatalogCall, catalogTimeout+rpc.SilenceTimeout, target, body)
	if err != nil {
		return nil, protocol.NewError(protocol.ClassifyCallError(err), "forward through %s: %v", address, err)
	}
	reader := wire.NewReader(response)
	if header := protocol.ReadHeader(reader); header.Status != protocol.StatusOK {
		return nil, &protocol.Error{Status: header.Status, Message: header.Message}
	}
	return reader, reader.Err()
}

// ServeForwardedCalls adds rpc.MethodForwardCatalogCall to server.
func ServeForwardedCalls(server rpc.Server, shards *router.Router) {
	server.Handle(rpc.MethodForwardCatalogCall, func(incoming rpc.Request) ([][]byte, error) {
		request := wire.NewReader(incoming.Body)
		shard, method := clustermap.ShardID(request.Uvarint()), rpc.Method(request.Int(math.MaxUint16))
		if request.Err() != nil {
			return nil, request.Err()
		}
		response, err := shards.CallAfterPing(context.Background(), shard, method, catalogTimeout, request.Rest())
		if failure, hasStatus := errors.AsType[*protocol.Error](err); hasStatus {
			return [][]byte{(&protocol.Header{Status: failure.Status, Message: failure.Message}).Append(nil)}, nil
		} else if err != nil {
			return nil, err
		}
		return [][]byte{new(protocol.Header).Append(nil), response.Rest()}, nil
	})
}
