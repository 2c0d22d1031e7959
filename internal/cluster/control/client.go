package control

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// bucketRetryTime is the time after which a change of a bucket gets no new attempt. This node may be
// cut off, and the client repeats the change through one that reaches the leader.
const bucketRetryTime = 250 * time.Millisecond

const (
	minCallBackoff, maxCallBackoff = 10 * time.Millisecond, 250 * time.Millisecond
	// The backoff is the call's elapsed time divided by one of these, after a failed attempt or ping.
	attemptBackoffDivisor, pingBackoffDivisor = 8, 32
)

// leaderClient finds and calls the leader of the control group.
type leaderClient struct {
	scheduler sched.Scheduler
	transport rpc.Transport
	seeds     []string
	// pinger is nil until the node has a map.
	pinger *router.Router
	// leaderAddress is the address that last answered as the leader, directly or not, or nil.
	leaderAddress atomic.Pointer[string]
	// isLeaderConfirmed means that it has answered the last attempt directly.
	isLeaderConfirmed atomic.Bool
}

// isResponsive reports whether address answers a ping promptly, or cannot be pinged. A request is
// sent only then, so that unresponsive nodes cost it at most one rpc.SilenceTimeout.
func (c *leaderClient) isResponsive(known *clustermap.Map, address string) bool {
	index := slices.IndexFunc(known.Nodes, func(node clustermap.Node) bool {
		return node.Address == address && node.State != clustermap.NodeRemoved
	})
	return c.pinger == nil || index < 0 || c.pinger.WaitForPing(&known.Nodes[index])
}

func (c *leaderClient) getLeaderAddress() string {
	if address := c.leaderAddress.Load(); address != nil {
		return *address
	}
	return ""
}

// chooseAddress cycles through the cached members of the control group and one random seed or
// node, which knows the leader even if all members have been replaced.
func (c *leaderClient) chooseAddress(known *clustermap.Map, attempt uint64) string {
	members := known.Control.Nodes
	if index := int(attempt % uint64(len(members)+1)); index < len(members) {
		return known.GetNode(members[index]).Address
	}
	index := int(c.scheduler.Random() % uint64(len(c.seeds)+len(known.Nodes)))
	if index < len(c.seeds) {
		return c.seeds[index]
	}
	return known.Nodes[index-len(c.seeds)].Address
}

// call retries until the leader answers or timeout elapses. Its error has StatusInvalid, StatusDenied, StatusPossibleCopy,
// StatusUnavailable if the request had no effect, or StatusInterrupted if it may have had one.
func (c *leaderClient) call(ctx context.Context, known *clustermap.Map, request leaderRequest, timeout time.Duration) (leaderResponse, *protocol.Error) {
	request.Format, request.MaxLevel = requestFormat, clustermap.LatestLevel
	request.ClusterID, request.KnownVersion = known.ClusterID, known.Version
	state := leaderCall{
		leaderClient: c, known: known, request: request, startedAt: c.scheduler.Now(), timeout: timeout,
		leader: c.getLeaderAddress(), relayNumber: c.scheduler.Random(),
		status: protocol.StatusUnavailable, reason: "no leader is elected",
	}
	retryTime := timeout
	if request.Bucket != nil {
		retryTime = bucketRetryTime
	}
	// Nobody waits for a heartbeat, and pings would double the leader's load.
	skipsPing := request.Heartbeat != nil && c.isLeaderConfirmed.Load()
	for ; state.answer == nil && state.getElapsedTime() < retryTime && ctx.Err() == nil; skipsPing = false {
		if state.leader != "" && !state.needsRelay && (skipsPing || c.isResponsive(known, state.leader)) {
			state.callDirectly(ctx)
		} else {
			state.callThroughRelay(ctx)
		}
	}
	switch answer := state.answer; {
	case answer == nil:
		return leaderResponse{}, protocol.NewError(state.status, "the control group is unavailable: %s", state.reason)
	case answer.Status != protocol.StatusOK:
		return *answer, protocol.NewError(answer.Status, "%s", answer.Message)
	default:
		return *answer, nil
	}
}

// leaderCall is the retry state of one leaderClient.call.
type leaderCall struct {
	*leaderClient
	known              *clustermap.Map
	request            leaderRequest
	startedAt, timeout time.Duration

	// leader is the address of the presumed leader, or empty.
	leader string
	// needsRelay means that the last attempt was direct and had no response.
	needsRelay  bool
	relayNumber uint64
	// answer is the response that ends the call. Until then, status and reason describe the failures.
	answer *leaderResponse
	status protocol.Status
	reason string
	// hasRefusal means that a node has given a reason, which says more than the silence of another.
	hasRefusal bool
}

func (c *leaderCall) getElapsedTime() time.Duration { return c.scheduler.Now() - c.startedAt }

// backOff sleeps for a fraction of the elapsed time.
func (c *leaderCall) backOff(divisor time.Duration) {
	sched.Sleep(c.scheduler, max(minCallBackoff, min(c.getElapsedTime()/divisor, maxCallBackoff)))
}

func (c *leaderCall) callDirectly(ctx context.Context) {
	c.request.UnreachableAddress = ""
	response, err := c.sendRequest(ctx, c.leader, true)
	if c.needsRelay = err != nil; err == nil && c.answer == nil {
		c.followRedirect(c.leader, response.LeaderAddress)
		c.backOff(attemptBackoffDivisor)
	}
}

// callThroughRelay sends the request to another node, which forwards it or names the leader.
func (c *leaderCall) callThroughRelay(ctx context.Context) {
	c.relayNumber++
	c.request.UnreachableAddress, c.needsRelay = c.leader, false
	address := c.chooseAddress(c.known, c.relayNumber)
	if address == c.leader || !c.isResponsive(c.known, address) {
		if !c.hasRefusal {
			c.reason = address + " does not answer"
		}
		c.backOff(pingBackoffDivisor)
		return
	}
	response, err := c.sendRequest(ctx, address, false)
	if c.answer != nil {
		return
	}
	previous := c.leader
	if err == nil && response.LeaderAddress != "" {
		c.followRedirect(address, response.LeaderAddress)
	}
	if c.leader == previous {
		c.backOff(attemptBackoffDivisor)
	}
}

// sendRequest makes one attempt, and records its answer or its failure.
func (c *leaderCall) sendRequest(ctx context.Context, address string, isDirect bool) (leaderResponse, error) {
	response, err := rpc.CallJSON[leaderResponse](ctx, c.transport, address, rpc.MethodCallControlLeader, max(c.timeout-c.getElapsedTime(), minCallBackoff), c.request)
	c.isLeaderConfirmed.Store(isDirect && err == nil && response.Status == protocol.StatusOK)
	switch {
	case err != nil:
		c.reason = address + ": " + err.Error()
		if protocol.ClassifyCallError(err) == protocol.StatusInterrupted {
			c.status = protocol.StatusInterrupted
		}
	case response.Status == protocol.StatusOK:
		c.leaderAddress.Store(new(cmp.Or(response.LeaderAddress, address)))
		c.answer = &response
	case response.Status == protocol.StatusInvalid, response.Status == protocol.StatusDenied, response.Status == protocol.StatusPossibleCopy:
		c.answer = &response
	case response.Status == protocol.StatusInterrupted:
		c.status = response.Status
	}
	c.reason, c.hasRefusal = cmp.Or(response.Message, c.reason), c.hasRefusal || response.Message != ""
	return response, err
}

// followRedirect takes the leader that the node at address has named, which may be none.
func (c *leaderCall) followRedirect(address, leader string) {
	if c.leader = leader; address == c.getLeaderAddress() {
		c.leaderAddress.Store(nil)
	}
}
