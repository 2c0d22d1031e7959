package router

import (
	"context"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// While a gateway's write waits for a failed leader, later calls can reach the next leader first. A replica that
// answers meanwhile that it does not lead proves, without a clock, that the write precedes any term in which it
// leads afterwards. See protocol.Timing.PrecedesTerm.

const leaderWatchInterval = 25 * time.Millisecond

// leaderWatch collects those answers for one shard. Writes are numbered in the order of their starts.
type leaderWatch struct {
	mutex        sync.Mutex
	lastNumber   uint64
	runningCount int
	isWatching   bool
	// precedingNumbers has, for an address, the last write that had started when its node was found not to lead.
	precedingNumbers map[string]uint64
}

// watchedWrite is a running write. Its zero value is not watched.
type watchedWrite struct {
	watch  *leaderWatch
	number uint64
}

// watchLeader registers a write that has just started. endWrite must follow.
func (r *Router) watchLeader(shard clustermap.ShardID) watchedWrite {
	stored, isKnown := r.leaderWatches.Load(shard)
	if !isKnown {
		stored, _ = r.leaderWatches.LoadOrStore(shard, &leaderWatch{precedingNumbers: map[string]uint64{}})
	}
	watch := stored.(*leaderWatch)
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	watch.lastNumber++
	watch.runningCount++
	if !watch.isWatching {
		watch.isWatching = true
		r.scheduler.Go(func() { r.runLeaderWatch(shard, watch) })
	}
	return watchedWrite{watch, watch.lastNumber}
}

func (w watchedWrite) endWrite() {
	w.watch.mutex.Lock()
	defer w.watch.mutex.Unlock()
	w.watch.runningCount--
}

// precedesTerm reports whether the node at address has not led at some time since the start of the write.
func (w watchedWrite) precedesTerm(address string) bool {
	if w.watch == nil {
		return false
	}
	w.watch.mutex.Lock()
	defer w.watch.mutex.Unlock()
	return w.number <= w.watch.precedingNumbers[address]
}

// runLeaderWatch asks the replicas at most once for each write, and only while the shard has no leader that answers.
func (r *Router) runLeaderWatch(shard clustermap.ShardID, watch *leaderWatch) {
	for askedNumber := uint64(0); ; {
		sched.Sleep(r.scheduler, leaderWatchInterval)
		watch.mutex.Lock()
		lastNumber, isWatching := watch.lastNumber, watch.runningCount > 0
		watch.isWatching = isWatching
		watch.mutex.Unlock()
		if !isWatching {
			return
		}
		clusterMap := r.maps.GetMap()
		if lastNumber == askedNumber || clusterMap == nil || clusterMap.GetShard(shard) == nil || r.hasResponsiveLeader(clusterMap, shard) {
			continue
		}
		askedNumber = lastNumber
		for _, id := range clusterMap.GetShard(shard).Nodes {
			if node := clusterMap.GetNode(id); node != nil {
				r.scheduler.Go(func() { r.askReplica(shard, node.Address, watchedWrite{watch, lastNumber}) })
			}
		}
	}
}

func (r *Router) hasResponsiveLeader(clusterMap *clustermap.Map, shard clustermap.ShardID) bool {
	state := r.getShardState(shard)
	r.mutex.Lock()
	leader, isConfirmed := clusterMap.GetNode(state.leader), state.isLeaderConfirmed
	r.mutex.Unlock()
	return leader != nil && isConfirmed && r.WaitForPing(leader)
}

// askReplica records whether the writes through last precede the next term of the node at address.
func (r *Router) askReplica(shard clustermap.ShardID, address string, last watchedWrite) {
	response, err := r.transport.Call(context.Background(), address, rpc.MethodWrite, rpc.SilenceTimeout, prependShardID(shard, encodeFenceRequest(""))...)
	if reader := wire.NewReader(response); err == nil && protocol.ReadHeader(reader).Status == protocol.StatusNotLeader && protocol.IsNoTermResponse(reader) {
		last.watch.mutex.Lock()
		defer last.watch.mutex.Unlock()
		last.watch.precedingNumbers[address] = max(last.watch.precedingNumbers[address], last.number)
	}
}
