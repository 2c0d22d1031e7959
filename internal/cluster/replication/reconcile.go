package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// minLiveTicks is how long a node must be live before it is handed a leadership.
	minLiveTicks = 10
	// transferTimeoutTicks bounds each phase of a transfer; transferRetryTicks follows a failed one.
	transferTimeoutTicks = 4
	transferRetryTicks   = 30
	// maxDeferralTicks bounds the wait for the state machine's work before a transfer.
	maxDeferralTicks = 30
	// A leader whose records wait for more than minSlowSyncLag and three hedge delays at
	// slowSyncTicks more ticks than not hands over, and declines leadership for slowDiskTicks.
	minSlowSyncLag = 30 * time.Millisecond
	slowSyncTicks  = 5
	slowDiskTicks  = 300
	// minStalledSyncLag frees that handover from the budget for optional transfers.
	minStalledSyncLag = time.Second
)

// transferState is a handover of leadership. The target first gets entries without delay. Then
// proposals are refused until the pending ones are applied, so that none has an unknown outcome.
type transferState struct {
	// target is the first healthy voter of nodes, which is chosen again until proposals are blocked.
	target              *follower
	nodes               []clustermap.NodeID
	startTick           int64
	phaseTick           int64
	isBlockingProposals bool
	isStarted           bool
	retryTick           int64
	slowSyncCount       int
}

// nodeView is what the leader knows about a node. incarnation is 0 unless the node is live.
type nodeView struct {
	incarnation uint64
	address     string
}

// membershipPlan is the input of planChange.
type membershipPlan struct {
	current    *membership
	placement  []clustermap.NodeID
	mapVersion uint64
	getNode    func(clustermap.NodeID) nodeView
	caughtUp   memberSet
}

// isIntended reports whether m is on a node of the placement, and not of a replaced incarnation.
func (p *membershipPlan) isIntended(m member) bool {
	incarnation := p.getNode(m.id.getNode()).incarnation
	return slices.Contains(p.placement, m.id.getNode()) && (incarnation == 0 || incarnation == m.incarnation)
}

// planChange returns the next step towards the placement and the voter that it replaces, or nil.
func (p *membershipPlan) planChange() (change *raftpb.ConfChangeV2, replaced replicaID) {
	members := p.current.members
	finishChange := func(next *membership, change *raftpb.ConfChangeV2) *raftpb.ConfChangeV2 {
		next.placement, next.mapVersion = p.placement, p.mapVersion
		change.Context = next.appendTo([]byte{formatVersion})
		return change
	}
	cloneCurrent := func() *membership {
		return &membership{members: slices.Clone(members), nextSequence: p.current.nextSequence}
	}
	if p.current.selectMembers(isOutgoing) != 0 {
		next := cloneCurrent()
		next.members = slices.DeleteFunc(next.members, func(m member) bool { return m.isOutgoing && !m.isVoter })
		for index := range next.members {
			next.members[index].isOutgoing = false
		}
		return finishChange(next, &raftpb.ConfChangeV2{}), 0
	}
	for index, m := range members {
		if m.isLearner() && !p.isIntended(m) {
			next := cloneCurrent()
			next.members = slices.Delete(next.members, index, index+1)
			return finishChange(next, newChange(raftpb.ConfChangeRemoveNode, m.id)), 0
		}
	}
	for _, node := range p.placement {
		view := p.getNode(node)
		if view.incarnation != 0 && !slices.ContainsFunc(members, func(m member) bool { return m.id.getNode() == node && p.isIntended(m) }) {
			next := cloneCurrent()
			next.addMember(node, member{incarnation: view.incarnation, address: view.address})
			return finishChange(next, newChange(raftpb.ConfChangeAddLearnerNode, next.members[len(members)].id)), 0
		}
	}
	for index, m := range members {
		if !m.isLearner() || !p.caughtUp.contains(index) {
			continue
		}
		if replacedIndex := p.selectReplaced(m.id.getNode()); replacedIndex >= 0 {
			next := cloneCurrent()
			for other := range next.members {
				next.members[other].isOutgoing = next.members[other].isVoter
			}
			next.members[index].isVoter, next.members[replacedIndex].isVoter = true, false
			replaced, change = members[replacedIndex].id, newChange(raftpb.ConfChangeAddNode, m.id)
			change.Changes = append(change.Changes, newChange(raftpb.ConfChangeRemoveNode, replaced).Changes...)
			change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
			return finishChange(next, change), replaced
		}
	}
	return nil, 0
}

// selectReplaced prefers the voter on the learner's own node, so that no node has two, and then one
// that is not caught up.
func (p *membershipPlan) selectReplaced(learnerNode clustermap.NodeID) int {
	selected := -1
	for index, m := range p.current.members {
		if m.isVoter && m.id.getNode() == learnerNode {
			return index
		}
		if m.isVoter && !slices.Contains(p.placement, m.id.getNode()) && (selected < 0 || !p.caughtUp.contains(index)) {
			selected = index
		}
	}
	return selected
}

func newChange(changeType raftpb.ConfChangeType, id replicaID) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: new(uint64(id))}}}
}

// getPlacement returns the newest intended placement that the replica knows.
func (r *replica) getPlacement(current *clustermap.Map) ([]clustermap.NodeID, uint64) {
	table := r.table.Load()
	if current != nil && current.Version > table.mapVersion {
		if r.placementMap != current {
			r.placementMap, r.placementShard = current, current.GetShard(r.key.shard)
		}
		if shard := r.placementShard; shard != nil && len(shard.Nodes) == clustermap.VoterCount {
			return shard.Nodes, current.Version
		}
	}
	return table.placement, table.mapVersion
}

func (h *Host) getNodeView(node clustermap.NodeID) nodeView {
	p := h.getPeer(node)
	view := nodeView{address: p.getAddress()}
	if p == h.self {
		view.incarnation = h.config.Incarnation
	} else if p.isLive.Load() {
		view.incarnation = p.incarnation.Load()
	}
	return view
}

// reconcileGroup takes one step towards the intended membership and leader.
func (r *replica) reconcileGroup(current *clustermap.Map, tick int64) {
	l, table := r.leader, r.table.Load()
	if l.transfer.target != nil {
		r.pollTransfer(tick)
		return
	}
	plan := membershipPlan{current: table.membership, getNode: r.host.getNodeView, caughtUp: table.self}
	plan.placement, plan.mapVersion = r.getPlacement(current)
	for _, node := range plan.placement {
		r.host.getPeer(node).markNeeded(tick)
	}
	for _, f := range l.followers {
		if r.isCaughtUp(f) {
			plan.caughtUp |= 1 << f.memberIndex
		}
	}
	switch {
	case r.host.mustHandOver():
		r.startHandover(current, plan.placement, tick)
	case l.transfer.slowSyncCount < slowSyncTicks:
	case tick < r.host.stalledSSDTick.Load():
		r.startTransfer(r.host.listOptionalTargets(clustermap.RankLeaders(plan.placement, r.key.shard)), tick)
	default:
		r.startOptionalTransfer(clustermap.RankLeaders(plan.placement, r.key.shard), tick)
	}
	if l.transfer.target != nil || r.applied.index < l.pendingConfigIndex {
		return
	}
	switch change, replaced := plan.planChange(); {
	case replaced != 0 && table.isLive(table.findIndex(replaced)) && l.redundancyCheck.getMinCopies(table) < clustermap.PayloadCopyCount:
		// The redundancy check must first restore the copies that earlier voters have taken with them.
	case replaced == r.key.id:
		// No voter may be in the placement yet.
		r.startTransfer(slices.Concat(plan.placement, table.listNodes()), tick)
	case change != nil:
		r.proposeChange(change)
	case plan.placement[0] != r.host.config.NodeID && (tick >= r.election.holdTick || r.host.hasExcessLeaders()):
		r.moveToBetterLeader(current, plan.placement, tick)
	}
}

func (r *replica) proposeChange(change *raftpb.ConfChangeV2) {
	if r.node.ProposeConfChange(change) == nil {
		r.leader.pendingConfigIndex = r.log.getLastIndex() + 1
		r.logger.Debug("proposed a membership change", "index", r.leader.pendingConfigIndex)
		r.processReady()
	}
}

// measureSyncLag is called once per tick.
func (r *replica) measureSyncLag(tick int64) {
	t := &r.leader.transfer
	if r.getSyncLag() <= max(minSlowSyncLag, 3*r.getHedgeDelay()) {
		t.slowSyncCount = max(0, t.slowSyncCount-1)
	} else if t.slowSyncCount = min(t.slowSyncCount+1, 2*slowSyncTicks); t.slowSyncCount >= slowSyncTicks {
		r.host.noteSlowSSD(tick, r.getSyncLag() >= minStalledSyncLag)
	}
	// The node's other groups share the SSD, and need not each stall a request to find that out.
	if tick < r.host.slowSSDTick.Load() {
		t.slowSyncCount = max(t.slowSyncCount, slowSyncTicks)
	}
}

// startTransfer hands over to the first of nodes that has a healthy voter.
func (r *replica) startTransfer(nodes []clustermap.NodeID, tick int64) {
	if target, t := r.findTransferTarget(nodes, tick), &r.leader.transfer; target != nil {
		t.target, t.nodes, t.startTick, t.phaseTick = target, nodes, tick, tick
		r.dispatchAppends()
	}
}

func (r *replica) findTransferTarget(nodes []clustermap.NodeID, tick int64) *follower {
	t := &r.leader.transfer
	for _, node := range nodes {
		for _, f := range r.leader.followers {
			if p := f.peer; p.node == node && f.isVoter && r.isCaughtUp(f) && tick >= max(t.retryTick, f.slowTick) &&
				tick-p.livenessTick.Load() >= minLiveTicks && !p.declinesLeadership.Load() {
				return f
			}
		}
	}
	return nil
}

func (r *replica) DeferHandover(term uint64, isForClient bool) (func(), error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	l := r.leader
	if l == nil || l.term != term || l.transfer.target != nil && (!isForClient || l.backgroundDeferralCount == 0 || l.transfer.isBlockingProposals) {
		return nil, ErrNotLeader
	}
	backgroundCount := 1
	if isForClient {
		backgroundCount = 0
	}
	l.deferralCount++
	l.backgroundDeferralCount += backgroundCount
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		l.deferralCount--
		l.backgroundDeferralCount -= backgroundCount
	}, nil
}

func (r *replica) pollTransfer(tick int64) {
	t := &r.leader.transfer
	// A new leader starts a transfer before all followers have answered. A worse target would hand over once more.
	if !t.isBlockingProposals {
		t.target = cmp.Or(r.findTransferTarget(t.nodes, tick), t.target)
	}
	switch {
	case r.leader.deferralCount > 0 && t.slowSyncCount < slowSyncTicks && tick-t.startTick < maxDeferralTicks:
		t.phaseTick = tick - 1
	case tick-t.phaseTick >= transferTimeoutTicks:
		*t = transferState{retryTick: tick + transferRetryTicks, slowSyncCount: t.slowSyncCount}
		r.node.TransferLeader(uint64(r.key.id)) // This aborts Raft's transfer.
	case !t.isBlockingProposals && tick > t.phaseTick && t.target.match >= r.leader.recentCommits[1]:
		t.isBlockingProposals, t.phaseTick = true, tick
		r.advanceTransfer()
	}
}

// advanceTransfer does not wait for a slow SSD to apply the pending proposals.
func (r *replica) advanceTransfer() {
	t, lastIndex := &r.leader.transfer, r.log.getLastIndex()
	if t.isBlockingProposals && !t.isStarted && (r.applied.index == lastIndex || t.slowSyncCount >= slowSyncTicks && r.commit == lastIndex) {
		t.isStarted = true
		r.node.TransferLeader(uint64(t.target.id))
		r.processReady()
	}
}
