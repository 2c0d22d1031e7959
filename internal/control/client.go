package control

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
)

// leaderClient finds and calls the leader of the control group.
type leaderClient struct {
	scheduler sched.Scheduler
	transport rpc.Transport
	seeds     []string
	// leaderAddress is the address that last answered as the leader or for it, or nil.
	leaderAddress atomic.Pointer[string]
	// unreachable is the last leader that did not answer, or nil. Its followers relay requests.
	unreachable atomic.Pointer[unreachableLeader]
}

// relayPeriod is the time after which an unreachable leader is called directly again.
const relayPeriod = 10 * time.Second

type unreachableLeader struct {
	address string
	until   time.Duration
}

func (c *leaderClient) getUnreachableAddress() string {
	if leader := c.unreachable.Load(); leader != nil && c.scheduler.Now() < leader.until {
		return leader.address
	}
	return ""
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
	deadline := c.scheduler.Now() + timeout
	status, reason := protocol.StatusUnavailable, "no leader is elected"
	address, attempt, backoff := c.getLeaderAddress(), c.scheduler.Random(), minBackoff
	for c.scheduler.Now() < deadline && ctx.Err() == nil {
		request.UnreachableAddress = c.getUnreachableAddress()
		isHinted := address != "" && address != request.UnreachableAddress
		if !isHinted {
			attempt++
			if address = c.chooseAddress(known, attempt); address == request.UnreachableAddress {
				attempt++
				address = c.chooseAddress(known, attempt)
			}
		}
		response, err := rpc.CallJSON[leaderResponse](ctx, c.transport, address, methodCallLeader, deadline-c.scheduler.Now(), request)
		switch {
		case err != nil:
			reason = address + ": " + err.Error()
			if protocol.ClassifyCallError(err) == protocol.StatusInterrupted {
				status = protocol.StatusInterrupted
			}
			if isHinted && (errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrConnectionLost)) {
				c.unreachable.Store(&unreachableLeader{address: address, until: c.scheduler.Now() + relayPeriod})
			}
		case response.Status == protocol.StatusOK:
			c.leaderAddress.Store(&address)
			return response, nil
		case response.Status == protocol.StatusInvalid:
			return response, protocol.NewError(response.Status, "%s", response.Message)
		case response.Status == protocol.StatusInterrupted:
			status = response.Status
		}
		if address == c.getLeaderAddress() {
			c.leaderAddress.Store(nil)
		}
		address, reason = response.LeaderAddress, cmp.Or(response.Message, reason)
		if isHinted || address == "" {
			sched.Sleep(c.scheduler, backoff)
			backoff = min(2*backoff, maxBackoff)
		}
	}
	return leaderResponse{}, protocol.NewError(status, "the control group is unavailable: %s", reason)
}
