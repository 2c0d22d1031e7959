package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A node serves data to clients only for credentialLeaseTime after evidence that it has missed no revocation:
// an answer of the control leader, or the answers of half of the lease voters, which are nodes that all nodes choose
// alike. A revocation succeeds only once more than half of the lease voters have it, so the two sets overlap.
//
// The lease also stops the members that a forced recovery has revoked behind a partition. They may be a quorum of the
// control group, so a leader renews leases only while it hears from half of the nodes that are not lost. Unresponsive nodes that
// are draining do not count, because an operator may stop any number of them. Nor do those that have never started.

const (
	credentialLeaseTime = 10 * time.Second
	// leaseVoterPollDelay is the age of the lease from which a node asks the lease voters.
	leaseVoterPollDelay = 3 * time.Second
	maxLeaseVoterCount  = 15
	// firstLeaseInterval is that of the heartbeats of a node that the leader has not given a lease yet.
	firstLeaseInterval = heartbeatInterval / 10
	// LeaseExpiryTime bounds how long nodes serve clients after a partition, unless CanRenewLease is true for them.
	LeaseExpiryTime = downTimeout + credentialLeaseTime
)

// selectsHalf reports whether isSelected accepts at least half of the nodes that isIgnored rejects.
func selectsHalf(nodes []clustermap.Node, isIgnored func(clustermap.Node) bool, isSelected func(clustermap.NodeID) bool) bool {
	balance := 0
	for _, node := range nodes {
		switch {
		case isIgnored(node):
		case isSelected(node.ID):
			balance++
		default:
			balance--
		}
	}
	return balance >= 0
}

// hasNeverStarted reports whether node has joined, and was declared down before the map had one of its heartbeats.
// A later incarnation keeps CapacityBytes.
func hasNeverStarted(node clustermap.Node) bool {
	return node.State == clustermap.NodeDown && node.StorageEpoch == 0 && node.CapacityBytes == 0
}

// canLeaderRenewLease reports whether a control leader that hears from the selected nodes renews leases.
func canLeaderRenewLease(nodes []clustermap.Node, isSelected func(clustermap.NodeID) bool) bool {
	isIgnored := func(node clustermap.Node) bool {
		return isRemoved(node) || node.State == clustermap.NodeLost || (node.IsDraining || hasNeverStarted(node)) && !isSelected(node.ID)
	}
	return selectsHalf(nodes, isIgnored, isSelected)
}

// CanRenewLease reports whether the selected nodes may keep serving clients without all others.
func CanRenewLease(clusterMap *clustermap.Map, isSelected func(clustermap.NodeID) bool) bool {
	return canLeaderRenewLease(clusterMap.Nodes, isSelected) || selectsHalf(listLeaseVoters(clusterMap), isRemoved, isSelected)
}

// majorityEvidence is a time until which the heartbeats so far are those of half of the nodes of one map version.
type majorityEvidence struct {
	version    uint64
	validUntil time.Duration
}

// isInMinority requires l.mutex. It seldom scans the nodes, although each heartbeat calls it.
func (l *leader) isInMinority(current *state) bool {
	now := l.config.Scheduler.Now()
	if l.majority.version == current.Version && now < l.majority.validUntil {
		return false
	}
	hasMajorityAt := func(at time.Duration) bool {
		return canLeaderRenewLease(current.Nodes, func(id clustermap.NodeID) bool {
			observed := l.getSession(current, id)
			return observed.last != nil && at-observed.unresponsiveSince < downTimeout
		})
	}
	if hasMajorityAt(now + heartbeatInterval) {
		l.majority = majorityEvidence{version: current.Version, validUntil: now + heartbeatInterval}
		return false
	}
	return !hasMajorityAt(now)
}

// checkMinorityChange refuses the changes that could turn a minority into a majority, which would then serve beside a
// forced recovery of the other side. The sender repeats the request, because a new leader is briefly in the minority.
func (l *leader) checkMinorityChange(current *state, request *leaderRequest) error {
	isForced := request.HasNodeSecret && request.Admin.CheckedVersion == 0
	if action := request.Admin.Action; action != DrainNode && (action != RemoveNode || isForced) {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isInMinority(current) {
		return nil
	}
	return errors.New("its leader hears from fewer than half of the nodes, and the others may be serving behind a partition; " +
		"start them, or if the node is stopped permanently, run `stripeseal node remove --force` with --config or --authority")
}

// ErrNodeSecretRequired is the refusal of a request that only a node with a lease accepts with an access key.
var ErrNodeSecretRequired error = protocol.NewError(protocol.StatusDenied,
	"this needs the node secret, from --config or --authority, because %s", clustermap.StaleCredentialsMessage)

// AuthorizeWithLease is AuthorizeAdmin for a request that the node answers by itself. Without a lease, the nodes that it
// does not reach may be running behind a partition, and may have revoked the credential.
func (a *Agent) AuthorizeWithLease(accessKey, bucket string) error {
	err := a.AuthorizeAdmin(accessKey, bucket)
	if err == nil && accessKey != "" && !a.HasCurrentCredentials() {
		return ErrNodeSecretRequired
	}
	return err
}

// HasCurrentCredentials reports whether the node's map has every revocation that is older than the lease time.
func (a *Agent) HasCurrentCredentials() bool { return a.getRemainingLease() > 0 }

func (a *Agent) getRemainingLease() time.Duration {
	return time.Duration(a.leaseEnd.Load()) - a.config.Scheduler.Now()
}

// renewLease takes the time at which the requests were sent.
func (a *Agent) renewLease(sentAt time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.leaseEnd.Store(max(a.leaseEnd.Load(), int64(sentAt+credentialLeaseTime)))
}

// listLeaseVoters orders the nodes by a multiplicative hash, which spreads the lease voters over racks of consecutive IDs.
func listLeaseVoters(clusterMap *clustermap.Map) []clustermap.Node {
	const hashMultiplier = 0x9e3779b97f4a7c15
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), isRemoved)
	slices.SortFunc(nodes, func(left, right clustermap.Node) int {
		return cmp.Compare(uint64(left.ID)*hashMultiplier, uint64(right.ID)*hashMultiplier)
	})
	return nodes[:min(len(nodes), maxLeaseVoterCount)]
}

// runLeaseVoterPolls leaves the first lease to the first heartbeat, so that a start opens no connections to the lease voters.
func (a *Agent) runLeaseVoterPolls() {
	for {
		sched.Sleep(a.config.Scheduler, heartbeatInterval)
		if a.getRemainingLease() < credentialLeaseTime-leaseVoterPollDelay {
			a.pollLeaseVoters()
		}
	}
}

// WaitForLease polls the lease voters, and waits until a new leader must have had the heartbeats of all running nodes.
func (a *Agent) WaitForLease() {
	const checkInterval = 5 * time.Millisecond
	scheduler := a.config.Scheduler
	scheduler.Go(a.pollLeaseVoters)
	for deadline := scheduler.Now() + heartbeatInterval + 2*firstLeaseInterval; !a.HasCurrentCredentials() && scheduler.Now() < deadline; {
		sched.Sleep(scheduler, checkInterval)
	}
}

// pollLeaseVoters installs the revocations that the lease voters have.
func (a *Agent) pollLeaseVoters() {
	leaseVoters, sentAt := listLeaseVoters(a.GetMap()), a.config.Scheduler.Now()
	var answerCount atomic.Int64
	sched.RunParallel(a.config.Scheduler, len(leaseVoters), func(index int) {
		if a.fetchRevocations(leaseVoters[index].Address) && 2*int(answerCount.Add(1)) >= len(leaseVoters) {
			a.renewLease(sentAt)
		}
	})
}

func (a *Agent) recordLeaseVoterPoll(sender clustermap.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.votedLeaseEnd[sender] = a.config.Scheduler.Now() + credentialLeaseTime
}

// IsLeaseVoter reports whether the node with id may hold a lease by an answer of this node, even if it accepts no connection.
func (a *Agent) IsLeaseVoter(id clustermap.NodeID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.config.Scheduler.Now() < a.votedLeaseEnd[id]
}

// fetchRevocations reports whether this node then has every revocation that the node at address has.
func (a *Agent) fetchRevocations(address string) bool {
	_, err := a.handleRevokedIncarnationNotice("", address)
	return err == nil
}

// confirmRevocation sends the map change of version to the lease voters, and returns an error unless most have it.
func (a *Agent) confirmRevocation(version uint64) error {
	leaseVoters, changes := listLeaseVoters(a.GetMap()), a.state.Load().getDelta(version-1)
	var informedCount atomic.Int64
	sched.RunParallel(a.config.Scheduler, len(leaseVoters), func(index int) {
		known, err := rpc.CallJSON[uint64](context.Background(), a.config.Transport, leaseVoters[index].Address, rpc.MethodPushDelta, refreshTimeout, changes)
		if err == nil && known >= version {
			informedCount.Add(1)
		}
	})
	if 2*int(informedCount.Load()) <= len(leaseVoters) {
		return fmt.Errorf("the credential is revoked, but only %d of %d sampled nodes confirm it; the unreachable ones may accept it until they reconnect. "+
			"A lost node counts until `node remove`, because it may only be cut off", informedCount.Load(), len(leaseVoters))
	}
	return nil
}
