// Package router sends requests to shard leaders. It caches each shard's leader and latest fence,
// retries across failovers, and tracks whether a write may have been applied.
//
// A node that fails a request is suspect, and gets no request until it answers a ping. A request
// that meets a suspect node pings the shard's other nodes in parallel and continues only with
// those that answer. Any number of unresponsive nodes therefore costs it one rpc.SilenceTimeout.
// Machines often fail together, so for a moment after a node becomes unresponsive, all requests do so.
//
// A request whose leader is unreachable or unknown waits for one search of its shard. It goes to a follower
// only if that has relayed the search's query.
package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// DefaultTimeout is the usual time for which a request is retried. It covers several elections.
	DefaultTimeout = 5 * time.Second

	pingInterval       = 25 * time.Millisecond
	pingValidity       = 250 * time.Millisecond
	mapRefreshInterval = time.Second
	// pingPeriod is how long all requests need a ping after a node has become suspect.
	pingPeriod = 500 * time.Millisecond

	// Once a shard has had no reachable leader for a whole timeout, requests are retried for only
	// outageTimeout. That ends with an answer, or after outageLinger without a failure.
	outageTimeout = 500 * time.Millisecond
	outageLinger  = time.Second
)

// Router is safe for concurrent use.
type Router struct {
	// Governor, unless nil, is told how long small writes take. It is set before the first call.
	Governor *admission.Governor
	// Clock is nil outside a node. It is set before the first call.
	Clock *clock.Clock

	scheduler sched.Scheduler
	transport rpc.Transport
	maps      clustermap.Source

	// link is nil in a node.
	link         *clientLink
	uploadWindow *sched.Window
	// uploadBacklog is the bytes that wait for uploadWindow.
	uploadBacklog atomic.Int64
	// longDelayCount is the calls of WaitForSlowSigner that exceed longSignatureDelay.
	longDelayCount atomic.Int32
	// invocationNumber is the last argument of protocol.RequestID.SetInvocationID.
	invocationNumber atomic.Uint32
	// leaderWatches maps a clustermap.ShardID to a *leaderWatch.
	leaderWatches sync.Map
	watchQueue    watchQueue
	// writeDetectors is indexed by CallerTiming.ClientHash.
	writeDetectors [1 << 8]rounds.Detector

	mutex             sync.Mutex
	shards            map[clustermap.ShardID]*shardState
	nodes             map[clustermap.NodeID]*nodeState
	windows           map[windowKey]*sched.Window
	isRefreshingMap   bool
	nextMapRefresh    time.Duration
	requiresPingUntil time.Duration
	// A request waits for pingTimeout before it searches for another leader. writeTimeout is that of the watched writes.
	pingTimeout, writeTimeout adaptiveTimeout
	// timeoutCount is the number of requests that have timed out in uploadWindow. That of a shardState counts all of its requests.
	timeoutCount int
}

type shardState struct {
	leaderCache
	// search is nil unless one is running.
	search *leaderSearch
	// burst has its own mutex.
	burst readBurst
}

// leaderCache is the part of a shardState that may be discarded at any time, so no request may wait in it.
type leaderCache struct {
	leader clustermap.NodeID
	// isLeaderConfirmed is false if leader is only another node's hint.
	isLeaderConfirmed bool
	// answerValidUntil is answerValidity after the last answer of leader.
	answerValidUntil time.Duration
	fences           fenceCache
	clock            leaderClock
	// uploadTerm is the last term whose leader has answered a request with protocol.WriteTrailer.PrecedesUpload.
	uploadTerm uint64
	// relay is the follower that has last reached leader for this router, or 0.
	relay        clustermap.NodeID
	outageUntil  time.Duration
	timeoutCount int
	// isLeaderMissing means that an attempt has found no leader, so requests wait for search instead of guessing.
	isLeaderMissing  bool
	nextQueriedIndex int
}

type nodeState struct {
	isSuspect bool
	isPinging bool
	// The running ping is late from pingDueAt.
	pingDueAt, nextPing time.Duration
	// responsiveUntil is when the node's last answer expires.
	responsiveUntil time.Duration
}

// isUnreachable reports whether the node has failed a request, or is late with a ping.
func (s *nodeState) isUnreachable(now time.Duration) bool {
	return s.isSuspect || s.isPinging && now >= s.pingDueAt && now >= s.responsiveUntil
}

// New returns a Router with empty caches.
func New(scheduler sched.Scheduler, transport rpc.Transport, maps clustermap.Source) *Router {
	return &Router{
		scheduler: scheduler,
		transport: transport,
		maps:      maps,
		shards:    map[clustermap.ShardID]*shardState{},
		nodes:     map[clustermap.NodeID]*nodeState{},
		windows:   map[windowKey]*sched.Window{},

		uploadWindow: sched.NewWindow(scheduler, uploadWindowLimits),
	}
}

// Call sends an idempotent request to the leader of shard, and retries until timeout. It prepends
// the shard's ID to body, and returns a reader that is positioned after the protocol.Header.
//
// The error is that of ctx, an rpc.RemoteError, or a *protocol.Error. After the timeout its status
// is StatusInterrupted if an attempt may have run, and else StatusUnavailable or StatusOverloaded.
func (r *Router) Call(ctx context.Context, shard clustermap.ShardID, method rpc.Method, timeout time.Duration, body ...[]byte) (*wire.Reader, error) {
	request := r.newRequest(ctx, shard, timeout)
	return request.call(method, prependShardID(shard, body))
}

// CallAfterPing is Call for a request that may already have waited for a failover. It sends only to
// nodes that have just answered, so it spends a round trip to avoid a second rpc.SilenceTimeout.
func (r *Router) CallAfterPing(ctx context.Context, shard clustermap.ShardID, method rpc.Method, timeout time.Duration, body ...[]byte) (*wire.Reader, error) {
	request := r.newRequest(ctx, shard, timeout)
	request.requiresPing = true
	return request.call(method, prependShardID(shard, body))
}

func (r *request) call(method rpc.Method, body [][]byte) (*wire.Reader, error) {
	for {
		node, err := r.waitForCallNode()
		if err != nil {
			return nil, err
		}
		if reader, err := r.convertResult(r.send(node, method, r.getAttemptTimeout(r.router.scheduler.Now()), body)); reader != nil || err != nil {
			return reader, err
		}
	}
}

// waitForCallNode is waitForNode with the errors of Call.
func (r *request) waitForCallNode() (*clustermap.Node, error) {
	node, err := r.waitForNode()
	if !r.wasInterrupted {
		return node, err
	}
	var failure *protocol.Error
	if errors.As(err, &failure) && failure.Status == protocol.StatusUnavailable {
		failure.Status = protocol.StatusInterrupted
	}
	return node, err
}

func (r *request) getAttemptTimeout(now time.Duration) time.Duration {
	return max(r.timeout-(now-r.startedAt), time.Millisecond)
}

// convertResult returns the outcome of a call after an attempt, or two nils if it must be retried.
func (r *request) convertResult(attempt result, err error) (*wire.Reader, error) {
	switch {
	case err != nil:
		return nil, err
	case attempt.Status == protocol.StatusOK:
		return attempt.reader, nil
	case !isRetryable(attempt.Status):
		return nil, attempt.getError()
	}
	r.wasInterrupted = r.wasInterrupted || attempt.Status == protocol.StatusInterrupted
	return nil, nil
}

// RecordStall is told how long a call to another service took. After one that may have waited for a
// unresponsive node, requests need a ping as they do after a node has become suspect.
func (r *Router) RecordStall(duration time.Duration) {
	if duration >= rpc.SilenceTimeout/2 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.requiresPingUntil = r.scheduler.Now() + pingPeriod
	}
}

// WaitForPing reports whether node has just answered, or does before its ping is late.
func (r *Router) WaitForPing(node *clustermap.Node) bool {
	probe := request{router: r, requiresPing: true}
	for {
		r.mutex.Lock()
		now := r.scheduler.Now()
		isEligible, isUnreachable := probe.checkEligibility(node, now), r.getNodeState(node.ID).isUnreachable(now)
		r.mutex.Unlock()
		if isEligible || isUnreachable {
			return isEligible
		}
		probe.increaseBackoff()
		sched.Sleep(r.scheduler, probe.delay)
	}
}

func prependShardID(shard clustermap.ShardID, body [][]byte) [][]byte {
	return append(append(make([][]byte, 0, 1+len(body)), wire.AppendUvarint(nil, shard)), body...)
}

func isRetryable(status protocol.Status) bool {
	switch status {
	case protocol.StatusNotLeader, protocol.StatusInterrupted, protocol.StatusOverloaded, protocol.StatusUnavailable:
		return true
	default:
		return false
	}
}

func (r *Router) getShardState(id clustermap.ShardID) *shardState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.shards[id]
	if state == nil {
		state = &shardState{}
		r.shards[id] = state
	}
	return state
}

// getNodeState requires r.mutex.
func (r *Router) getNodeState(id clustermap.NodeID) *nodeState {
	state := r.nodes[id]
	if state == nil {
		state = &nodeState{}
		r.nodes[id] = state
	}
	return state
}

// startPing pings node in the background, unless a ping is running or recent. It requires r.mutex.
func (r *Router) startPing(node *clustermap.Node) {
	state, pingedAt := r.getNodeState(node.ID), r.scheduler.Now()
	if state.isPinging || pingedAt < state.nextPing {
		return
	}
	state.isPinging, state.pingDueAt = true, pingedAt+r.pingTimeout.getTimeout(pingedAt)
	r.scheduler.Go(func() {
		_, err := r.transport.Call(context.Background(), node.Address, rpc.MethodPing, 2*rpc.SilenceTimeout)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		state.isPinging = false
		state.isSuspect = err != nil && !errors.Is(err, rpc.ErrOverloaded) && !errors.Is(err, rpc.ErrDenied)
		if now := r.scheduler.Now(); state.isSuspect {
			state.nextPing = now + pingInterval
		} else {
			state.responsiveUntil = now + pingValidity
			r.pingTimeout.addCall(now-pingedAt, now)
		}
	})
}

// startMapRefresh refreshes the map in the background, because the control group may be down
// while the shard is not.
func (r *Router) startMapRefresh() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRefreshingMap || r.scheduler.Now() < r.nextMapRefresh {
		return
	}
	r.isRefreshingMap = true
	r.scheduler.Go(func() {
		_, _ = r.maps.RefreshMap(context.Background()) // Requests report their own timeouts.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isRefreshingMap, r.nextMapRefresh = false, r.scheduler.Now()+mapRefreshInterval
	})
}
