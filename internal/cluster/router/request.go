package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	minBackoff = 500 * time.Microsecond
	maxBackoff = 50 * time.Millisecond
	// maxOrderedBackoff bounds the time between the arrivals of waiting writes at a new leader.
	maxOrderedBackoff      = 5 * time.Millisecond
	orderedBackoffDuration = 3 * rpc.SilenceTimeout
	// A read is refused when a disk queue holds a second of work, so faster retries only cost CPU.
	minRefusedReadBackoff = 10 * time.Millisecond
	maxRefusedReadBackoff = 800 * time.Millisecond
	// mapRefreshDelay is how long a request fails before it suspects the map.
	mapRefreshDelay = 300 * time.Millisecond
	// denialQuorum is the number of nodes that must reject a credential. Fewer may have an old map.
	denialQuorum = clustermap.QuorumSize
)

// request is the retry state of one call or write.
type request struct {
	router    *Router
	ctx       context.Context
	shardID   clustermap.ShardID
	shard     *shardState
	startedAt time.Duration
	timeout   time.Duration

	isRead     bool
	hasStarted bool
	// isOrdered marks a gateway's small write. It is refused if a later one reaches a new leader first.
	isOrdered bool
	// delay precedes the next attempt, and backoff is the upper bound of the last delay.
	delay, backoff time.Duration
	// requiresPing restricts attempts to the nodes that have recently answered a ping.
	requiresPing  bool
	wasRedirected bool
	nextNodeIndex int
	denyingNodes  []clustermap.NodeID
	// isRelayed sends the next attempt as a rpc.MethodRelay.
	isRelayed bool
	// search is nil, or ends the next delay. With isQuery, the request is the one that runs it.
	search  *leaderSearch
	isQuery bool
	// lastFailure is the cause that a timeout reports.
	lastFailure protocol.Header
	// refusalTime is 0, or how long the last attempt of a read has waited at an overloaded leader. A retry needs as long.
	// It is 0 after the first refusal, whose wait may have been a pause of the leader.
	refusalTime time.Duration
	// lastRefusal is the message of the last response with StatusUnavailable, which refusingNode has sent.
	lastRefusal  string
	refusingNode clustermap.NodeID
	// isLate means that the last attempt timed out on a node that answers pings.
	isLate bool
	// wasInterrupted means that an attempt of the call or write may have run.
	wasInterrupted bool
	// transferCount is the number of calls whose time was excluded from timeout.
	transferCount int
	// lastTransferTime is the excluded time of the last attempt.
	lastTransferTime time.Duration
	isInUploadWindow bool
}

// result is the outcome of one attempt. Transport errors are mapped to statuses.
type result struct {
	protocol.Header
	reader *wire.Reader
}

func (r *result) getError() error { return &protocol.Error{Status: r.Status, Message: r.Message} }

func (r *Router) newRequest(ctx context.Context, shard clustermap.ShardID, timeout time.Duration) request {
	return request{router: r, ctx: ctx, shardID: shard, shard: r.getShardState(shard), startedAt: r.scheduler.Now(), timeout: timeout}
}

func (r *request) getRemainingTime() time.Duration {
	return r.timeout - (r.router.scheduler.Now() - r.startedAt)
}

func (r *request) increaseBackoff() {
	if r.isRead && r.lastFailure.Status == protocol.StatusOverloaded {
		r.backoff = min(max(4*r.backoff, minRefusedReadBackoff), maxRefusedReadBackoff)
	} else {
		r.backoff = min(max(2*r.backoff, minBackoff), maxBackoff)
	}
	r.delay = r.backoff/2 + time.Duration(r.router.scheduler.Random()%uint64(r.backoff/2))
}

func (r *request) getDelay() time.Duration {
	isLeadersRefusal := r.lastFailure.Status == protocol.StatusOverloaded || r.lastFailure.Status == protocol.StatusUnavailable && r.lastFailure.Fence.Term != 0
	if r.isOrdered && !isLeadersRefusal && r.timeout-r.getRemainingTime() < orderedBackoffDuration {
		return min(r.delay, maxOrderedBackoff)
	}
	return r.delay
}

// waitForNode waits out the backoff, and returns the node for the next attempt.
func (r *request) waitForNode() (*clustermap.Node, error) {
	for {
		if r.delay > 0 {
			if r.timeout-r.getRemainingTime() > mapRefreshDelay && r.lastFailure.Status != protocol.StatusOverloaded {
				r.router.startMapRefresh()
			}
			if delay := min(r.getDelay(), r.getRemainingTime()); r.search != nil {
				r.search.found.Wait(r.ctx, r.router.scheduler, delay)
			} else {
				r.router.scheduler.NewSignal().Wait(r.ctx, delay)
			}
			r.delay = 0
		}
		if err := r.ctx.Err(); err != nil {
			return nil, err
		}
		if r.hasStarted {
			if err := r.checkTimeout(); err != nil {
				return nil, err
			}
		}
		r.hasStarted = true
		if node := r.chooseNode(r.router.maps.GetMap()); node != nil {
			return node, nil
		}
		r.increaseBackoff()
	}
}

// checkTimeout returns an error once the request's timeout has passed, or outageTimeout during an
// outage of its shard.
func (r *request) checkTimeout() error {
	clusterMap, now := r.router.maps.GetMap(), r.router.scheduler.Now()
	elapsed := now - r.startedAt + r.refusalTime
	if elapsed < min(r.timeout, outageTimeout) {
		return nil
	}
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	isOverloaded := r.lastFailure.Status == protocol.StatusOverloaded || r.isLate
	isLeaderless := !isOverloaded && !r.shard.isLeaderConfirmed
	if elapsed < r.timeout && (!isLeaderless || now >= r.shard.outageUntil) {
		return nil
	}
	if r.isInUploadWindow {
		r.router.timeoutCount++
	}
	r.shard.timeoutCount++
	status, cause := protocol.StatusUnavailable, cmp.Or(r.lastFailure.Message, "no leader is reachable")
	if isOverloaded {
		status = protocol.StatusOverloaded
	}
	if count := r.countUnreachable(clusterMap, now); isLeaderless && count >= clustermap.QuorumSize {
		r.shard.outageUntil, cause = now+outageLinger, fmt.Sprintf("%d of its %d nodes are unreachable", count, clustermap.VoterCount)
	}
	return protocol.NewError(status, "shard %d did not serve the request within %v: %s", r.shardID, min(elapsed.Round(100*time.Millisecond), r.timeout), cause)
}

// countUnreachable counts the shard's nodes. It requires the router's mutex.
func (r *request) countUnreachable(clusterMap *clustermap.Map, now time.Duration) (count int) {
	if clusterMap == nil || clusterMap.GetShard(r.shardID) == nil {
		return 0
	}
	for _, id := range clusterMap.GetShard(r.shardID).Nodes {
		if node := clusterMap.GetNode(id); r.router.getNodeState(id).isUnreachable(now) || node != nil && node.State != clustermap.NodeUp {
			count++
		}
	}
	return count
}

// chooseNode returns the cached leader or its relay if that is eligible, a guess if nothing is known, or nil.
func (r *request) chooseNode(clusterMap *clustermap.Map) *clustermap.Node {
	if clusterMap == nil {
		return nil
	}
	now := r.router.scheduler.Now()
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	r.requiresPing, r.isRelayed, r.search = r.requiresPing || now < r.router.requiresPingUntil, false, nil
	switch leader := clusterMap.GetNode(r.shard.leader); {
	case r.shard.isLeaderMissing:
	case leader == nil:
		return r.guessLeader(clusterMap, now)
	case r.checkEligibility(leader, now):
		return leader
	case !r.router.getNodeState(leader.ID).isUnreachable(now):
		return nil
	default:
		if relay := clusterMap.GetNode(r.shard.relay); relay != nil && r.checkEligibility(relay, now) {
			r.isRelayed = true
			return relay
		}
	}
	r.joinSearch(now)
	return nil
}

// guessLeader returns the next eligible replica, or nil. It requires the router's mutex.
func (r *request) guessLeader(clusterMap *clustermap.Map, now time.Duration) (chosen *clustermap.Node) {
	shard := clusterMap.GetShard(r.shardID)
	if shard == nil {
		return nil
	}
	firstIndex := r.nextNodeIndex
	for offset := range shard.Nodes {
		node := clusterMap.GetNode(shard.Nodes[(firstIndex+offset)%len(shard.Nodes)])
		if node == nil {
			continue
		}
		r.requiresPing = r.requiresPing || node.State != clustermap.NodeUp
		if r.checkEligibility(node, now) && chosen == nil {
			chosen, r.nextNodeIndex = node, firstIndex+offset+1
			if !r.requiresPing {
				break
			}
		}
	}
	return chosen
}

// checkEligibility reports whether node may get the next attempt, and pings it if it may not.
// It requires the router's mutex.
func (r *request) checkEligibility(node *clustermap.Node, now time.Duration) bool {
	state := r.router.getNodeState(node.ID)
	if !state.isSuspect && (!r.requiresPing || now < state.responsiveUntil) {
		return true
	}
	r.requiresPing = true
	r.router.startPing(node)
	return false
}

// send makes one attempt, updates the caches and sets the delay before the next one. After an
// error the request cannot be retried, and the handler may have run.
func (r *request) send(node *clustermap.Node, method rpc.Method, timeout time.Duration, body [][]byte) (result, error) {
	method, body = r.wrapIfRelayed(method, body)
	sentAt := r.router.scheduler.Now()
	response, err := r.router.transport.Call(r.ctx, node.Address, method, timeout, body...)
	return r.finishAttempt(node, sentAt, timeout, response, err)
}

// finishAttempt is the part of send that follows the transport's call.
func (r *request) finishAttempt(node *clustermap.Node, sentAt, timeout time.Duration, response []byte, err error) (result, error) {
	if errors.Is(err, rpc.ErrTimeout) && timeout <= rpc.SilenceTimeout && r.lastFailure.Status == protocol.StatusOverloaded {
		r.isLate = true // The attempt was too short to say more than the one before.
	} else {
		r.isLate = errors.Is(err, rpc.ErrTimeout) && timeout > rpc.SilenceTimeout
	}
	r.lastTransferTime, r.refusalTime = 0, 0
	if err != nil {
		if lost, isLost := errors.AsType[*rpc.TransferError](err); isLost {
			r.excludeTransferTime(lost.Duration)
		}
		header, err := r.classifyError(node.ID, err)
		r.lastFailure = header
		r.increaseBackoff()
		return result{Header: header}, err
	}
	reader := wire.NewReader(response)
	header := protocol.ReadHeader(reader)
	if reader.Err() != nil {
		return result{}, rpc.RemoteError(fmt.Sprintf("node %d sent a malformed response header", node.ID))
	}
	r.recordResponse(node.ID, header, sentAt)
	if r.router.link != nil && isProgress(header) {
		r.excludeTransferTime(r.router.scheduler.Now() - sentAt)
	}
	if isRetryable(header.Status) {
		if r.isRead && header.Status == protocol.StatusOverloaded && r.lastFailure.Status == protocol.StatusOverloaded {
			r.refusalTime = r.router.scheduler.Now() - sentAt
		}
		r.lastFailure = header
		if header.Status == protocol.StatusUnavailable {
			r.lastRefusal, r.refusingNode = header.Message, node.ID
		} else if header.Status == protocol.StatusNotLeader && header.Leader != 0 && header.Leader == r.refusingNode {
			r.lastFailure.Message = r.lastRefusal
		}
		// Two consecutive redirects may be a cycle of old hints, so the second one is delayed.
		r.wasRedirected = !r.wasRedirected && header.Leader != 0 && header.Leader != node.ID
		if !r.wasRedirected {
			r.increaseBackoff()
		}
		if header.Status == protocol.StatusNotLeader && !r.wasRedirected && !r.isQuery {
			r.router.mutex.Lock()
			r.shard.isLeaderMissing = !r.shard.isLeaderConfirmed
			r.router.mutex.Unlock()
		}
	}
	return result{header, reader}, nil
}

// wrapIfRelayed requires that the first slice of body is the shard's ID.
func (r *request) wrapIfRelayed(method rpc.Method, body [][]byte) (rpc.Method, [][]byte) {
	if !r.isRelayed {
		return method, body
	}
	body = slices.Concat(body[:1], [][]byte{wire.AppendUvarint(nil, method)}, body[1:])
	if method&rpc.Bulk != 0 {
		return rpc.MethodRelayBulk, body
	}
	return rpc.MethodRelay, body
}

func (r *request) classifyError(node clustermap.NodeID, err error) (protocol.Header, error) {
	header := protocol.Header{Message: fmt.Sprintf("node %d: %v", node, err)}
	switch {
	case errors.Is(err, rpc.ErrOverloaded):
		header.Status = protocol.StatusOverloaded
		return header, nil
	case errors.Is(err, rpc.ErrDenied):
		if !slices.Contains(r.denyingNodes, node) {
			r.denyingNodes = append(r.denyingNodes, node)
		}
		header.Status = protocol.StatusUnavailable
		if len(r.denyingNodes) >= denialQuorum {
			header.Status = protocol.StatusDenied
		}
	case errors.Is(err, rpc.ErrNotSent):
		header.Status = protocol.StatusUnavailable
	case errors.Is(err, rpc.ErrConnectionLost), errors.Is(err, rpc.ErrTimeout):
		header.Status = protocol.StatusInterrupted
	default:
		return header, err
	}
	r.requiresPing = true
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	// Each failed attempt renews the period, so that the next step of its caller cannot wait for a second unresponsive node.
	if !r.isLate {
		r.router.getNodeState(node).isSuspect = true
		r.router.requiresPingUntil = r.router.scheduler.Now() + pingPeriod
	}
	// After a failed relay the leader is unknown, so the next attempt is not relayed.
	if r.shard.leader == node || r.isRelayed {
		r.shard.leader, r.shard.isLeaderConfirmed = 0, false
		r.shard.isLeaderMissing = !r.isQuery && !errors.Is(err, rpc.ErrDenied)
	}
	return header, nil
}

func (r *request) recordResponse(node clustermap.NodeID, header protocol.Header, sentAt time.Duration) {
	now := r.router.scheduler.Now()
	r.router.mutex.Lock()
	defer r.router.mutex.Unlock()
	shard := r.shard
	shard.fences.add(header.Fence, sentAt, now)
	if r.requiresPing {
		r.router.getNodeState(node).responsiveUntil = now + pingValidity
	}
	if shard.relay == node {
		shard.relay, shard.isLeaderConfirmed = 0, false
	}
	switch {
	case !isRetryable(header.Status), header.Status == protocol.StatusOverloaded:
		shard.leader, shard.isLeaderConfirmed, shard.isLeaderMissing, shard.outageUntil = node, true, false, 0
		shard.answerValidUntil = now + answerValidity
		if r.isRelayed && header.Leader != 0 {
			shard.leader, shard.relay = header.Leader, node
		}
	case header.Leader != 0 && header.Leader != node:
		if header.Leader != shard.leader {
			shard.leader, shard.isLeaderConfirmed = header.Leader, false
		}
	case shard.leader == node:
		shard.leader, shard.isLeaderConfirmed = 0, false
	default:
		shard.isLeaderConfirmed = shard.isLeaderConfirmed && !r.isRelayed
	}
}
