package status

import (
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

func (n *Node) isLost() bool { return n.State == clustermap.NodeLost }

// IsUnresponsive reports a member of the cluster that has not answered.
func (n *Node) IsUnresponsive() bool { return !n.IsReachable && n.State != clustermap.NodeRemoved }

func (n *Node) hasFailedDevice() bool {
	return slices.ContainsFunc(n.Devices, func(drive Device) bool { return drive.Failure != "" })
}

func (n *Node) hasWornDevice() bool {
	return slices.ContainsFunc(n.Devices, func(drive Device) bool { return drive.IsWorn() })
}

// NeedsAttention reports whether the node, its clock or one of its drives is not in normal service.
func (n *Node) NeedsAttention() bool {
	return n.State != clustermap.NodeRemoved && (!n.IsReachable || !n.IsInNormalService() || n.Refusal != "" || n.IsRebuilding || n.IsDraining ||
		n.ClockErrorSeconds != 0 || len(n.SetAside) > 0 || n.hasFailedDevice() || n.hasWornDevice())
}

// ListNextSteps returns what an operator should do, the most urgent step first.
func (s *Status) ListNextSteps() (steps []string) {
	if len(s.Nodes) == 0 {
		return []string{"Check that the nodes run and that the network reaches them."}
	}
	addNodeStep := func(matches func(*Node) bool, format string) {
		if ids := s.listNodeIDs(matches); len(ids) > 0 {
			steps = append(steps, fmt.Sprintf(format, formatNodeIDs(ids)))
		}
	}
	if s.SurvivableFailures <= 0 {
		steps = append(steps, "Stop all maintenance. Do not stop or remove a node, or erase a disk.")
	}
	urgentCount := len(steps)
	if s.IsServing() {
		addNodeStep(func(node *Node) bool { return node.IsUnresponsive() && !node.isLost() && node.HoldTime == 0 },
			"Check the network and `journalctl -u stripeseal` of %s, and start what has stopped. Otherwise repair begins after the repair delay; `stripeseal node hold` postpones it.")
		addNodeStep(func(node *Node) bool { return node.IsUnresponsive() && !node.isLost() && node.HoldTime > 0 },
			"Start %s before the hold ends, and then run `stripeseal node release`.")
	} else {
		addNodeStep((*Node).IsUnresponsive, "Bring back %s with the same disks. Only if they are permanently lost, use `stripeseal recover` and `stripeseal unreadable`.")
	}
	addNodeStep(func(node *Node) bool { return node.IsDemoted() && !node.IsSlow() },
		"Check the MTU, the firewall and the link of %s, and whether the process keeps restarting.")
	addNodeStep((*Node).IsSlow, "Check the processor load, the link and the SSD of %s. Requests avoid a slow node, and `stripeseal node drain ID` moves its data.")
	addNodeStep((*Node).hasSlowDisk, "Drain and replace the slow capacity disk of %s.")
	addNodeStep((*Node).hasFailedDevice, "Bring back or replace the failed drives of %s.")
	isLost := func(node *Node) bool { return node.IsUnresponsive() && node.isLost() }
	switch {
	case s.IsFullyRedundant:
		addNodeStep(isLost, "The data of %s is rebuilt. Start each again, or run `stripeseal node remove ID`.")
	case s.IsServing():
		addNodeStep(isLost, "Start %s if you can, or wait for the repair before `stripeseal node remove`. Add nodes if the degraded segments do not decrease.")
	}
	switch {
	case s.IsFullyRedundant || len(steps) > urgentCount:
	case s.Health == HealthUnavailable:
		steps = append(steps, "If this lasts, `stripeseal unreadable` lists the affected slides, and `stripeseal recover` prints a plan for shards without a quorum.")
	default:
		steps = append(steps, "Wait for the nodes to catch up and repair. If this lasts, search their logs for `background job failed`.")
	}
	if s.hasLostTiles() {
		steps = append(steps, "Upload the slides that `stripeseal unreadable` lists again, or delete their lost tiles.")
	}
	if s.FullShardCount > 0 {
		steps = append(steps, s.formatSpaceStep())
	}
	addNodeStep(func(node *Node) bool { return node.Refusal != "" }, "Remove the cause of the refusals on %s. Clients can retry the refused writes.")
	addNodeStep((*Node).hasWornDevice, "Replace the worn drives of %s, one node at a time. `stripeseal wear` lists them first.")
	return append(steps, s.listDrainSteps()...)
}
