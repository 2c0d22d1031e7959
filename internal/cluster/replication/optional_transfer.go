package replication

import (
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
)

// A transfer is optional if its leader can still serve, and the cluster map does not call for it. Under overload every node
// finds reasons for those, and the few that find none would get all leaderships. See journal/decisions/leader-balance.md.

const (
	// A node declines optional transfers from fullLeaderPercent of its share, and starts them above excessLeaderPercent.
	fullLeaderPercent, excessLeaderPercent = 150, 200
	// In quotaTicks, a node starts only one follower's part of a share as optional transfers to one peer. The peer's
	// heartbeats then include them, even if slow SSDs delay the elections.
	quotaTicks = transferRetryTicks
	// returnDelayTicks follows a timeout of a peer that has not restarted. Its cause often recurs, and each
	// leadership that the peer has regained by then stalls its requests again.
	returnDelayTicks = 50
	// leadershipHoldTicks starts each leadership. The writes that have waited for it would be sent twice more after another
	// change, and while nodes fail, two of them can each take the other for the better leader.
	leadershipHoldTicks = 20
)

// leaderLimits is the numbers of leaderships that follow from one map.
type leaderLimits struct {
	clusterMap                         *clustermap.Map
	fullCount, excessCount, quotaCount int
}

// optionalTransfers is a node's state for its optional transfers.
type optionalTransfers struct {
	limits atomic.Pointer[leaderLimits]
	// declineTick is the tick until which the node declines optional transfers.
	declineTick atomic.Int64
	// mutex is a leaf.
	mutex  sync.Mutex
	quotas map[clustermap.NodeID]transferQuota
}

// transferQuota counts the transfers to one peer until endTick.
type transferQuota struct {
	endTick   int64
	usedCount int
}

// getLeaderLimits returns nil if the node has no map.
func (h *Host) getLeaderLimits() *leaderLimits {
	current, limits := h.config.Maps.GetMap(), h.optional.limits.Load()
	if current != nil && (limits == nil || limits.clusterMap != current) {
		limits = &leaderLimits{
			clusterMap: current, fullCount: current.GetLeaderLimit(fullLeaderPercent), excessCount: current.GetLeaderLimit(excessLeaderPercent),
			quotaCount: max(1, (current.GetLeaderLimit(100)+2)/(clustermap.VoterCount-1)),
		}
		h.optional.limits.Store(limits)
	}
	return limits
}

func (h *Host) countDataLeaders() (count int) {
	for _, r := range h.replicas.list() {
		if r.key.shard != clustermap.ControlShard && r.leadingTerm.Load() != 0 {
			count++
		}
	}
	return count
}

// hasTransferLimits reports whether the heartbeats of all nodes tell optional transfers from others.
func (h *Host) hasTransferLimits() bool {
	current := h.config.Maps.GetMap()
	return current != nil && current.HasLevel(clustermap.Level4)
}

func (h *Host) isFullOfLeaders() bool {
	return h.hasTransferLimits() && h.countDataLeaders() >= h.getLeaderLimits().fullCount
}

func (h *Host) hasExcessLeaders() bool {
	return h.hasTransferLimits() && h.countDataLeaders() > h.getLeaderLimits().excessCount
}

func (h *Host) declinesOptionalTransfers(tick int64) bool {
	return tick < h.optional.declineTick.Load() || h.isFullOfLeaders()
}

// noteSlowSSD makes the node's leaders hand over, and the node decline leadership. Unless isStalled, it soon takes those
// leaderships again for which other nodes have no room.
func (h *Host) noteSlowSSD(tick int64, isStalled bool) {
	raiseTo(&h.slowSSDTick, tick+slowSyncTicks)
	if isStalled {
		raiseTo(&h.stalledSSDTick, tick+slowSyncTicks)
	}
	if isStalled || !h.hasTransferLimits() {
		raiseTo(&h.declineLeadershipTick, tick+slowDiskTicks)
	} else {
		raiseTo(&h.declineLeadershipTick, tick+transferRetryTicks)
		raiseTo(&h.optional.declineTick, tick+slowDiskTicks)
	}
}

// listOptionalTargets returns a copy of nodes without those that decline optional transfers.
func (h *Host) listOptionalTargets(nodes []clustermap.NodeID) []clustermap.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id clustermap.NodeID) bool {
		return h.getPeer(id).declinesOptionalTransfers.Load() || h.getPeer(id).hasJustReturned()
	})
}

func (p *peer) hasJustReturned() bool { return p.host.tick.Load() < p.returnTick.Load() }

// admitOptionalTransfer charges one transfer to the quota of target and to the node's budget, if both have room.
func (h *Host) admitOptionalTransfer(target clustermap.NodeID, tick int64) bool {
	limits, o := h.getLeaderLimits(), &h.optional
	o.mutex.Lock()
	defer o.mutex.Unlock()
	quota := o.quotas[target]
	if tick >= quota.endTick {
		quota = transferQuota{endTick: tick + quotaTicks}
	}
	if limits != nil && quota.usedCount >= limits.quotaCount ||
		!h.config.Avoidance.TakeCredit(admission.AvoidByTransfer, admission.TransferCost, h.scheduler.Now()) {
		return false
	}
	if o.quotas == nil {
		o.quotas = map[clustermap.NodeID]transferQuota{}
	}
	quota.usedCount++
	o.quotas[target] = quota
	return true
}

// startOptionalTransfer is startTransfer within the limits of this node and of the target.
// The control group starts none, because no request waits for it, and all nodes would have to find its next leader.
func (r *replica) startOptionalTransfer(nodes []clustermap.NodeID, tick int64) {
	if r.key.shard == clustermap.ControlShard && r.host.hasTransferLimits() {
		return
	}
	nodes = r.host.listOptionalTargets(nodes)
	if target := r.findTransferTarget(nodes, tick); target != nil && r.host.admitOptionalTransfer(target.peer.node, tick) {
		r.startTransfer(nodes, tick)
	}
}

// startHandover gives up a leadership that this node cannot serve. A node that declines optional transfers takes
// it only if the map says so, or no other does.
func (r *replica) startHandover(current *clustermap.Map, placement []clustermap.NodeID, tick int64) {
	ranked, planned := clustermap.RankLeaders(placement, r.key.shard), current.FindLeader(placement, r.key.shard)
	r.startTransfer(slices.Concat([]clustermap.NodeID{planned}, r.host.listOptionalTargets(ranked), ranked), tick)
}

// acceptsOwnShard reports whether the peer takes a shard that the map assigns to it. One that declines optional transfers
// does so only from a node that has clearly more leaderships.
func (p *peer) acceptsOwnShard() bool {
	switch {
	case !p.isLive.Load() || p.declinesLeadership.Load() || p.hasJustReturned():
		return false
	case p.isFullOfLeaders.Load():
		return p.host.hasExcessLeaders()
	}
	return !p.declinesOptionalTransfers.Load() || p.host.isFullOfLeaders()
}

// moveToBetterLeader hands over to the preferred leader or, while that cannot lead, to a node that ranks before this one.
// An election can go to the successor with the longest log, which would then lead all its shards.
func (r *replica) moveToBetterLeader(current *clustermap.Map, placement []clustermap.NodeID, tick int64) {
	h, planned := r.host, current.FindLeader(placement, r.key.shard)
	for _, id := range [...]clustermap.NodeID{placement[0], planned} {
		if id == h.config.NodeID {
			return
		} else if id != 0 && h.getPeer(id).acceptsOwnShard() {
			r.startTransfer([]clustermap.NodeID{id}, tick)
			return
		}
	}
	ranked := clustermap.RankLeaders(placement, r.key.shard)
	better := ranked[:max(slices.Index(ranked, h.config.NodeID), 0)]
	if !h.getPeer(placement[0]).isLive.Load() {
		// The ranks spread the shards of a dead node evenly, and their new leader must not wait for a quota.
		r.startTransfer(h.listOptionalTargets(better), tick)
	}
	if h.hasExcessLeaders() {
		better = ranked
	}
	if r.leader.transfer.target == nil {
		r.startOptionalTransfer(better, tick)
	}
}
