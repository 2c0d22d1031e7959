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

// answerValidity is how long an answer of the leader saves the watch a ping.
const answerValidity = pingValidity / 2

// getWatchInterval exceeds the time of most writes, because each longer one causes a ping.
func (r *Router) getWatchInterval() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.writeTimeout.getTimeout(r.scheduler.Now()) / 2
}

// recordWriteTime takes the time at which a watched write has sent its successful attempt.
func (r *Router) recordWriteTime(sentAt time.Duration) {
	now := r.scheduler.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeTimeout.addCall(now-sentAt, now)
}

// leaderWatch collects those answers for one shard. Writes are numbered in the order of their starts.
type leaderWatch struct {
	mutex        sync.Mutex
	lastNumber   uint64
	runningCount int
	// isWatching is set while the watch is in the router's watchQueue, or has a task.
	isWatching bool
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
		r.queueWatch(queuedWatch{watch, shard, r.scheduler.Now() + r.getWatchInterval()})
	}
	return watchedWrite{watch, watch.lastNumber}
}

// watchQueue has the watches in their first interval, oldest first. Most end within it, and so need no task or timer of their own.
type watchQueue struct {
	mutex     sync.Mutex
	watches   []queuedWatch
	isRunning bool
}

type queuedWatch struct {
	*leaderWatch
	shard clustermap.ShardID
	dueAt time.Duration
}

func (r *Router) queueWatch(added queuedWatch) {
	queue := &r.watchQueue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.watches = append(queue.watches, added); !queue.isRunning {
		queue.isRunning = true
		r.scheduler.Go(r.runWatchQueue)
	}
}

// takeOldest ends runWatchQueue if there is no watch.
func (q *watchQueue) takeOldest() (oldest queuedWatch, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning = len(q.watches) > 0; q.isRunning {
		oldest, q.watches = q.watches[0], q.watches[1:]
	}
	return oldest, q.isRunning
}

func (r *Router) runWatchQueue() {
	for watch, isFound := r.watchQueue.takeOldest(); isFound; watch, isFound = r.watchQueue.takeOldest() {
		_, isWatching := watch.continueIfRunning()
		if delay := watch.dueAt - r.scheduler.Now(); isWatching && delay > 0 {
			sched.Sleep(r.scheduler, delay)
			_, isWatching = watch.continueIfRunning()
		}
		if isWatching {
			r.scheduler.Go(func() { r.runLeaderWatch(watch.shard, watch.leaderWatch) })
		}
	}
}

// continueIfRunning ends the watch unless a write is running.
func (w *leaderWatch) continueIfRunning() (lastNumber uint64, isWatching bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isWatching = w.runningCount > 0
	return w.lastNumber, w.isWatching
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
	for askedNumber := uint64(0); ; sched.Sleep(r.scheduler, r.getWatchInterval()) {
		lastNumber, isWatching := watch.continueIfRunning()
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
				r.scheduler.Go(func() { r.queryReplica(shard, node.Address, watchedWrite{watch, lastNumber}) })
			}
		}
	}
}

func (r *Router) hasResponsiveLeader(clusterMap *clustermap.Map, shard clustermap.ShardID) bool {
	state := r.getShardState(shard)
	r.mutex.Lock()
	leader, isConfirmed := clusterMap.GetNode(state.leader), state.isLeaderConfirmed
	hasAnswered := r.scheduler.Now() < state.answerValidUntil && !r.getNodeState(state.leader).isSuspect
	r.mutex.Unlock()
	return leader != nil && isConfirmed && (hasAnswered || r.WaitForPing(leader))
}

// queryReplica records whether the writes through last precede the next term of the node at address.
func (r *Router) queryReplica(shard clustermap.ShardID, address string, last watchedWrite) {
	response, err := r.transport.Call(context.Background(), address, rpc.MethodWrite, rpc.SilenceTimeout, prependShardID(shard, encodeFenceRequest(""))...)
	if reader := wire.NewReader(response); err == nil && protocol.ReadHeader(reader).Status == protocol.StatusNotLeader && protocol.IsNoTermResponse(reader) {
		last.watch.mutex.Lock()
		defer last.watch.mutex.Unlock()
		last.watch.precedingNumbers[address] = max(last.watch.precedingNumbers[address], last.number)
	}
}
