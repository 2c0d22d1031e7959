package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/rpc"
)

// spareVoterCount is how many voters a group can lose. Any three of them have a copy of each staged
// payload, so the payloads need no check of their own.
const spareVoterCount = clustermap.VoterCount - clustermap.QuorumSize

// ErrNotHealthy means that no node is safe to stop until the health is HealthOK.
var ErrNotHealthy = errors.New("the health is not ok")

// ErrCannotSeal means that all tiles stay readable, but that too few nodes remain for a stripe. The StopVerdict is valid.
var ErrCannotSeal = errors.New("a shard refuses puts once its staging is full")

// StopVerdict is the result of CheckStop for nodes that are safe to stop.
type StopVerdict struct {
	Nodes []clustermap.NodeID
	// SurvivableFailures is how many more nodes the worst-placed data can lose without them.
	SurvivableFailures int
}

// CheckStop returns an error unless every tile stays readable and writable without the nodes with ids
// and those of racks. That includes the data that is written, split or moved after the check, as long
// as no other node fails, joins or is drained.
func CheckStop(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, addresses []string, ids []clustermap.NodeID, racks []string) (StopVerdict, error) {
	c := newCollector(scheduler, transport)
	source := c.findMap(ctx, addresses)
	if source == nil {
		return StopVerdict{}, c.describeOutage(addresses).explainHealth()
	}
	var err error
	if c.stopped, err = selectNodes(source.Map, ids, racks); err != nil {
		return StopVerdict{}, err
	}
	observed := c.collectView(ctx, source)
	margin, err := observed.checkStop(observed.summarize(nil, scheduler.WallTime()), c.stopped)
	return StopVerdict{Nodes: c.stopped, SurvivableFailures: margin}, err
}

func (s *Status) explainHealth() error {
	problems := strings.Join(s.Problems, "; ")
	if s.IsDenied {
		return errors.New(problems)
	}
	return fmt.Errorf("%w, but %s: %s", ErrNotHealthy, s.Health, problems)
}

// SelectNodes returns the nodes with ids and those of racks.
func (s *Status) SelectNodes(ids []clustermap.NodeID, racks []string) ([]clustermap.NodeID, error) {
	if len(s.Nodes) == 0 {
		return nil, s.explainHealth()
	}
	current := &clustermap.Map{}
	for _, node := range s.Nodes {
		current.Nodes = append(current.Nodes, node.Node)
	}
	return selectNodes(current, ids, racks)
}

func selectNodes(current *clustermap.Map, ids []clustermap.NodeID, racks []string) ([]clustermap.NodeID, error) {
	selected := slices.Clone(ids)
	for _, id := range ids {
		if current.GetNode(id) == nil {
			return nil, fmt.Errorf("the cluster has no node with ID %d", id)
		}
	}
	for _, rack := range racks {
		count := len(selected)
		for _, node := range current.Nodes {
			if clustermap.IsSameRack(node.Rack, rack) && node.State != clustermap.NodeRemoved {
				selected = append(selected, node.ID)
			}
		}
		if len(selected) == count {
			return nil, fmt.Errorf("the cluster has no node in rack %q", rack)
		}
	}
	return clustermap.UniteNodes(selected), nil
}

// checkStop returns the survivable failures without stopped, the nodes that the reports were asked about.
func (v *view) checkStop(summary *Status, stopped []clustermap.NodeID) (int, error) {
	// Shards judge their stripes by the cluster map, which may not show a new failure yet. A full
	// cluster takes no write either way, and must still allow an upgrade.
	if !summary.IsFullyRedundant || !summary.IsOKExceptForLostTiles() && summary.FullShardCount == 0 {
		return 0, summary.explainHealth()
	}
	for _, report := range v.nodes {
		if report.isInService() && len(report.UnresponsiveDevices) > 0 && !slices.Contains(stopped, report.Node) {
			return 0, fmt.Errorf("%w: %s of node %d does not respond", ErrNotHealthy, report.UnresponsiveDevices[0], report.Node)
		}
	}
	if err := v.confirmRemainingNodes(summary, stopped); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotHealthy, err)
	}
	holders := slices.DeleteFunc(slices.Clone(stopped), func(id clustermap.NodeID) bool { return !v.isHolder(summary, id) })
	// This bound holds for any placement.
	worstMargin := summary.SurvivableFailures - len(holders)
	margin, reason := v.findPlacementMargin(summary, stopped, holders)
	fullIDs := summary.listNodeIDs((*Node).hasDataAndFullSSD)
	if count := len(fullIDs) - clustermap.CountCommonNodes(fullIDs, stopped); margin >= 0 && count > 0 {
		margin, reason = margin-count, fmt.Sprintf("the SSD is full on %s, which counts as a failure", formatNodeIDs(fullIDs))
	}
	if margin = max(margin, worstMargin); margin < 0 {
		return 0, errors.New(reason)
	}
	if !control.CanRenewLease(v.clusterMap, func(id clustermap.NodeID) bool {
		return v.clusterMap.GetNode(id).State == clustermap.NodeUp && !slices.Contains(stopped, id)
	}) {
		return 0, errors.New("without them, under half of the nodes run, and those serve no client")
	}
	if index := slices.IndexFunc(fullIDs, func(id clustermap.NodeID) bool { return slices.Contains(stopped, id) }); index >= 0 {
		return 0, fmt.Errorf("every tile stays readable without them, but the SSD of node %d is too full for its next start; free space on it first", fullIDs[index])
	}
	if count := clustermap.CountStorageNodes(v.clusterMap.Nodes, stopped...); count < clustermap.VoterCount {
		return margin, fmt.Errorf("without them, %d nodes can store chunks, but a seal needs %d, so %w", count, clustermap.VoterCount, ErrCannotSeal)
	}
	if summary.FullShardCount > 0 {
		return margin, nil
	}
	return margin, checkSealSpace(v.clusterMap.Nodes, stopped)
}

// checkSealSpace returns ErrCannotSeal if too few nodes have space without stopped. A nearly full node
// counts only if more nodes with space remain than a seal needs, or if the seals depend on one before the stop too.
func checkSealSpace(nodes []clustermap.Node, stopped []clustermap.NodeID) error {
	fullPercent := compaction.PressureFillPercent
	hasSpareNode := stripe.CountNodesWithSpace(nodes, chunkstore.FullPercent, stopped...) > clustermap.VoterCount
	if hasSpareNode || stripe.CountNodesWithSpace(nodes, fullPercent) < clustermap.VoterCount {
		fullPercent = chunkstore.FullPercent
	}
	if count := stripe.CountNodesWithSpace(nodes, fullPercent, stopped...); count < clustermap.VoterCount {
		return fmt.Errorf("without them, %d nodes are under %d%% full and have space on their file systems, but a seal needs %d, so %w", count, fullPercent, clustermap.VoterCount, ErrCannotSeal)
	}
	return checkSealBytes(nodes, stopped)
}

// findPlacementMargin returns the least margin of all present and future data, and what has it.
func (v *view) findPlacementMargin(summary *Status, stopped, holders []clustermap.NodeID) (margin int, reason string) {
	margin = spareVoterCount
	limitMargin := func(limit int, format string, arguments ...any) {
		// The first reason is kept, because present data comes before future data.
		if limit < margin && margin >= 0 {
			margin, reason = limit, fmt.Sprintf(format, arguments...)
		}
	}
	for id, voters := range v.listVoters() {
		count := clustermap.CountCommonNodes(voters, stopped)
		limitMargin(spareVoterCount-count, "%s has %d of its %d voters on them", getGroupName(id), count, clustermap.VoterCount)
	}
	for _, group := range v.clusterMap.Shards {
		if report := v.shards[group.ID]; report.Placement == nil || report.Placement.FutureStopMargin == nil {
			limitMargin(-1, "node %d runs an earlier release, which reports no placement", report.leader)
		} else {
			limitMargin(report.Placement.StopMargin, "a segment of shard %d has more chunks on them than parity chunks", group.ID)
		}
	}
	for _, node := range summary.Nodes {
		if node.hasUnfinishedDrain() {
			limitMargin(-1, "the drain of node %d may move replicas and chunks to them", node.ID)
		}
	}
	plannedCount := cmp.Or(v.nodes[v.controlLeader-1].PlannedVoterCount, new(len(holders)))
	limitMargin(spareVoterCount-*plannedCount, "a split or a move can put %d voters of one shard on them", *plannedCount)
	limitMargin(stripe.PredictMargin(v.clusterMap.Nodes, func(node *clustermap.Node) bool { return slices.Contains(holders, node.ID) }),
		"the present data can do without them, but the next stripe can have more chunks on them than parity chunks")
	for _, group := range v.clusterMap.Shards {
		if placement := v.shards[group.ID].Placement; placement != nil && placement.FutureStopMargin != nil {
			limitMargin(*placement.FutureStopMargin, "a move or an unfinished write can leave a segment of shard %d with more chunks on them than parity chunks", group.ID)
		}
	}
	return margin, reason
}

func getGroupName(id clustermap.ShardID) string {
	if id == clustermap.ControlShard {
		return "the control group"
	}
	return fmt.Sprint("shard ", id)
}

// listVoters yields each group with the nodes that vote in it or are meant to. The cluster must be fully redundant.
func (v *view) listVoters() iter.Seq2[clustermap.ShardID, []clustermap.NodeID] {
	return func(yield func(clustermap.ShardID, []clustermap.NodeID) bool) {
		for _, group := range slices.Concat([]clustermap.Shard{v.clusterMap.Control}, v.clusterMap.Shards, v.clusterMap.PendingShards) {
			var voters []clustermap.NodeID
			if report := v.shards[group.ID]; report.Report != nil {
				voters = report.Voters
			} else if group.ID == clustermap.ControlShard {
				voters = v.control.Voters
			} else {
				voters = v.findGroup(group.ID).Voters
			}
			if !yield(group.ID, clustermap.UniteNodes(group.Nodes, voters)) {
				return
			}
		}
	}
}

// survivesRackLoss reports whether the present data can do without any one rack. The cluster must be fully redundant.
func (v *view) survivesRackLoss() bool {
	for _, group := range v.clusterMap.Shards {
		if placement := v.shards[group.ID].Placement; placement == nil || placement.RackMargin < 0 {
			return false
		}
	}
	isRackChecked := map[string]bool{}
	for _, failed := range v.clusterMap.Nodes {
		isRunning := func(id clustermap.NodeID) bool {
			node := v.clusterMap.GetNode(id)
			return node.State == clustermap.NodeUp && node.Rack != failed.Rack
		}
		if !isRackChecked[failed.Rack] && !control.CanRenewLease(v.clusterMap, isRunning) {
			return false
		}
		isRackChecked[failed.Rack] = true
	}
	for _, voters := range v.listVoters() {
		if v.clusterMap.CountLargestRack(voters) > spareVoterCount {
			return false
		}
	}
	return true
}

// survivesFutureRackLoss reports whether the limits of findPlacementMargin for future data hold for every rack. It requires survivesRackLoss.
func (v *view) survivesFutureRackLoss(summary *Status) bool {
	holders := summary.listNodeIDs(func(node *Node) bool { return v.isHolder(summary, node.ID) })
	if v.clusterMap.CountLargestRack(holders) <= summary.SurvivableFailures {
		return true // This bound holds for any placement.
	}
	for _, group := range v.clusterMap.Shards {
		if margin := v.shards[group.ID].Placement.FutureRackMargin; margin == nil || *margin < 0 {
			return false
		}
	}
	plannedCount := v.nodes[v.controlLeader-1].PlannedRackVoterCount
	return plannedCount != nil && *plannedCount <= spareVoterCount &&
		len(summary.listNodeIDs((*Node).hasUnfinishedDrain)) == 0 && stripe.PredictRackMargin(v.clusterMap.Nodes) >= 0
}

// isHolder reports whether the node with id may have data that a fully redundant cluster counts on.
func (v *view) isHolder(summary *Status, id clustermap.NodeID) bool {
	return v.countReachable([]clustermap.NodeID{id}) > 0 && !summary.getNode(id).IsDrained
}

func (n *Node) hasUnfinishedDrain() bool {
	return n.IsDraining && n.State != clustermap.NodeRemoved && !n.IsDrained
}
