package control

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/router"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
)

// bucketRetryTime is the time after which a change of a bucket gets no new attempt. This node may be
// cut off, and the client repeats the change through one that reaches the leader.
const bucketRetryTime = 250 * time.Millisecond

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
// sent only then, so that silent nodes cost it at most one rpc.SilenceTimeout.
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

// call retries until the leader answers or timeout elapses. Its error has StatusInvalid,
// StatusUnavailable if the request had no effect, or StatusInterrupted if it may have had one.
func (c *leaderClient) call(ctx context.Context, known *clustermap.Map, request leaderRequest, timeout time.Duration) (leaderResponse, *protocol.Error) {
	const minBackoff, maxBackoff = 10 * time.Millisecond, 250 * time.Millisecond
	request.Format, request.ClusterID, request.KnownVersion = formatVersion, known.ClusterID, known.Version
	startedAt := c.scheduler.Now()
	deadline := startedAt + timeout
	retryDeadline := deadline
	if request.Bucket != nil {
		retryDeadline = startedAt + bucketRetryTime
	}
	status, reason := protocol.StatusUnavailable, "no leader is elected"
	leader, attempt := c.getLeaderAddress(), c.scheduler.Random()
	// Nobody waits for a heartbeat, and pings would double the leader's load.
	isTrusted := request.Heartbeat != nil && c.isLeaderConfirmed.Load()
	for hasFailed := false; c.scheduler.Now() < retryDeadline && ctx.Err() == nil; isTrusted = false {
		address := leader
		isDirect := leader != "" && !hasFailed && (isTrusted || c.isResponsive(known, leader))
		if request.UnreachableAddress, hasFailed = "", false; !isDirect {
			attempt++
			address, request.UnreachableAddress = c.chooseAddress(known, attempt), leader
			if address == leader || !c.isResponsive(known, address) {
				reason = address + " does not answer"
				sched.Sleep(c.scheduler, max(minBackoff, min((c.scheduler.Now()-startedAt)/32, maxBackoff)))
				continue
			}
		}
		response, err := rpc.CallJSON[leaderResponse](ctx, c.transport, address, methodCallLeader, max(deadline-c.scheduler.Now(), minBackoff), request)
		c.isLeaderConfirmed.Store(isDirect && err == nil && response.Status == protocol.StatusOK)
		switch {
		case err != nil:
			reason, hasFailed = address+": "+err.Error(), isDirect
			if protocol.ClassifyCallError(err) == protocol.StatusInterrupted {
				status = protocol.StatusInterrupted
			}
		case response.Status == protocol.StatusOK:
			c.leaderAddress.Store(new(cmp.Or(response.LeaderAddress, address)))
			return response, nil
		case response.Status == protocol.StatusInvalid:
			return response, protocol.NewError(response.Status, "%s", response.Message)
		case response.Status == protocol.StatusInterrupted:
			status = response.Status
		}
		previous := leader
		if reason = cmp.Or(response.Message, reason); err == nil && (isDirect || response.LeaderAddress != "") {
			if leader = response.LeaderAddress; address == c.getLeaderAddress() {
				c.leaderAddress.Store(nil)
			}
		}
		if !hasFailed && (isDirect || leader == previous) {
			sched.Sleep(c.scheduler, max(minBackoff, min((c.scheduler.Now()-startedAt)/8, maxBackoff)))
		}
	}
	return leaderResponse{}, protocol.NewError(status, "the control group is unavailable: %s", reason)
}
