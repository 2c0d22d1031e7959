package router

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// While a shard's leader is unreachable or unknown, its requests wait in the router, and one task sends relayed leader
// queries to the replicas in turn. A replica holds a query until it reaches a leader, or for a limited time. So neither
// the number of waiting requests nor their size adds to the load (journal/decisions/leader-search.md).
const (
	// minQueryInterval paces the queries that are answered at once, as all are by a node of level 3.
	minQueryInterval = 10 * time.Millisecond
	queryTimeout     = 2 * rpc.SilenceTimeout
	// A search ends once no request has needed it for searchLinger.
	searchLinger = 2 * maxBackoff
)

// leaderSearch is the running search of one shard.
type leaderSearch struct {
	// found is set when a leader has answered.
	found sched.Event
	// The router's mutex guards neededUntil.
	neededUntil time.Duration
}

// joinSearch makes the request's next delay end with the search of its shard. It requires the router's mutex.
func (r *request) joinSearch(now time.Duration) {
	if r.shard.search == nil {
		r.shard.search = &leaderSearch{}
		query := &request{router: r.router, ctx: context.Background(), shardID: r.shardID, shard: r.shard, search: r.shard.search, isQuery: true}
		r.router.scheduler.Go(query.runSearch)
	}
	r.search, r.shard.search.neededUntil = r.shard.search, now+searchLinger
}

func (r *request) runSearch() {
	scheduler, body := r.router.scheduler, prependShardID(r.shardID, protocol.EncodeLeaderQuery())
	for {
		node, isNeeded := r.chooseQueriedNode()
		if !isNeeded {
			return
		}
		if node == nil {
			r.increaseBackoff()
			sched.Sleep(scheduler, min(r.delay, minQueryInterval))
			continue
		}
		sentAt := scheduler.Now()
		r.hasStarted = true
		answer, err := r.send(node, rpc.MethodWrite, queryTimeout, body)
		if err == nil && answer.Status == protocol.StatusOK {
			r.endSearch()
			r.search.found.Set()
			return
		}
		sched.Sleep(scheduler, max(sentAt+minQueryInterval-scheduler.Now(), 0))
		if r.backoff = 0; err != nil || answer.Status != protocol.StatusNotLeader {
			r.endSearch() // The requests must meet such a failure themselves, in order to report it.
			return
		}
	}
}

func (r *request) endSearch() {
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	r.shard.search, r.shard.isLeaderMissing = nil, false
}

// chooseQueriedNode returns nil while it waits for a ping. It ends a search that is not needed.
func (r *request) chooseQueriedNode() (node *clustermap.Node, isNeeded bool) {
	clusterMap, now := r.router.maps.GetMap(), r.router.scheduler.Now()
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	if now >= r.search.neededUntil {
		r.shard.search, r.shard.isLeaderMissing = nil, false
		return nil, false
	}
	r.requiresPing, r.isRelayed = true, true
	shard := clusterMap.GetShard(r.shardID)
	if shard == nil {
		return nil, true
	}
	// After the first query the order is strict, or two replicas that are cut off from the others could get all queries: an answer counts as a ping.
	isWaiting, firstIndex := false, r.shard.nextQueriedIndex
	for offset := range shard.Nodes {
		replica := clusterMap.GetNode(shard.Nodes[(firstIndex+offset)%len(shard.Nodes)])
		switch {
		case replica == nil:
		case !r.checkEligibility(replica, now):
			isWaiting = isWaiting || r.hasStarted && !r.router.getNodeState(replica.ID).isUnreachable(now)
		case node == nil && !isWaiting:
			node, r.shard.nextQueriedIndex = replica, firstIndex+offset+1
		}
	}
	return node, true
}
