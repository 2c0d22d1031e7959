package status

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

const (
	estimateTimeout = 30 * time.Second
	// estimateAttemptCount bounds the rounds that meet a change of leader.
	estimateAttemptCount = 5
	// A node below newNodeRatio of the mean fill level holds less than its share.
	newNodeRatio = 0.9
)

// NodeEstimate is the work of the shards that a node leads.
type NodeEstimate struct {
	Geometry segment.Geometry                               `json:"geometry"`
	Shards   map[clustermap.ShardID]shard.RebalanceEstimate `json:"shards"`
}

// RebalancePlan is what a rebalance of the cluster would do now.
type RebalancePlan struct {
	shard.RebalanceEstimate
	Goal     clustermap.RebalanceGoal
	Geometry segment.Geometry
	status   *Status
}

// PlanRebalance asks the leaders of all shards, and changes nothing.
func PlanRebalance(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, current *Status, keepsGeometry bool) (*RebalancePlan, error) {
	if !current.IsServing() {
		return nil, fmt.Errorf("the cluster does not serve: %s", strings.Join(current.Problems, "; "))
	}
	plan := &RebalancePlan{Goal: clustermap.RebalanceGoal{KeepsGeometry: keepsGeometry, FirstNewNode: current.findFirstNewNode()}, status: current}
	estimates := map[clustermap.ShardID]shard.RebalanceEstimate{}
	for attempt := 0; len(estimates) < current.ShardCount; attempt++ {
		if attempt == estimateAttemptCount {
			return nil, fmt.Errorf("only %d of %d shards have sent an estimate; try again", len(estimates), current.ShardCount)
		}
		sched.Sleep(scheduler, time.Duration(attempt)*2*settleInterval)
		answers := make([]*NodeEstimate, len(current.Nodes))
		sched.RunParallel(scheduler, len(answers), func(index int) {
			if node := &current.Nodes[index]; node.IsReachable {
				answers[index], _ = rpc.CallJSON[*NodeEstimate](ctx, transport, node.Address, rpc.MethodEstimateRebalance, estimateTimeout, plan.Goal) // Its shards are then missing.
			}
		})
		for _, answer := range answers {
			if answer != nil {
				plan.Geometry = answer.Geometry
				maps.Copy(estimates, answer.Shards)
			}
		}
	}
	for _, estimate := range estimates {
		plan.Add(estimate)
	}
	return plan, nil
}

// GetCapacityUsage returns the totals of the node's capacity disks.
func (n *Node) GetCapacityUsage() (usedBytes, sizeBytes int64) {
	for _, drive := range n.Devices {
		if drive.Kind == DeviceCapacity {
			usedBytes, sizeBytes = usedBytes+drive.UsedBytes, sizeBytes+drive.SizeBytes
		}
	}
	return usedBytes, sizeBytes
}

// findFirstNewNode returns clustermap.RebalanceGoal.FirstNewNode.
func (s *Status) findFirstNewNode() (first clustermap.NodeID) {
	members := slices.DeleteFunc(slices.Clone(s.Nodes), func(node Node) bool { return !node.IsMember() || !node.IsReachable })
	var totalUsed, totalSize float64
	for _, node := range members {
		usedBytes, sizeBytes := node.GetCapacityUsage()
		totalUsed, totalSize = totalUsed+float64(usedBytes), totalSize+float64(sizeBytes)
	}
	for _, node := range slices.Backward(members) {
		if usedBytes, sizeBytes := node.GetCapacityUsage(); float64(usedBytes)*totalSize > newNodeRatio*totalUsed*float64(sizeBytes) {
			break
		}
		first = node.ID
	}
	return first
}

// Print writes the plan for an operator.
func (p *RebalancePlan) Print(output io.Writer) error {
	table := newTable(output)
	fmt.Fprintf(table, "Widen:\t%d segments, to %d+%d\n", p.WidenedSegmentCount, p.Geometry.DataCount, p.Geometry.ParityCount)
	fmt.Fprintf(table, "Move:\tchunks of %d segments\n", p.MovedSegmentCount)
	fmt.Fprintf(table, "Capacity bytes to write:\t%v, %s of the stored bytes\n", bytesize.Size(p.WrittenBytes), FormatPercent(p.WrittenBytes, p.status.StoredBytes))
	fmt.Fprintf(table, "Capacity bytes to read:\t%v\n", bytesize.Size(p.ReadBytes))
	fmt.Fprintf(table, "Wear:\t%s\n", p.formatWear())
	fmt.Fprintf(table, "Stored bytes:\t%v now, %v afterwards\n", bytesize.Size(p.status.StoredBytes), bytesize.Size(p.status.StoredBytes+p.WrittenBytes-p.FreedBytes))
	return table.Flush()
}

// formatWear compares reads and writes with the ratings of the disks that have one, at the mean for each disk.
func (p *RebalancePlan) formatWear() string {
	var diskCount, ratedCount, ratedBytes int64
	for _, drive := range p.status.ListDrivesByLife() {
		if drive.Kind == DeviceCapacity && drive.Node.IsMember() && drive.SizeBytes > 0 {
			diskCount, ratedCount, ratedBytes = diskCount+1, ratedCount+min(drive.EnduranceBytes, 1), ratedBytes+drive.EnduranceBytes
		}
	}
	meanBytes := (p.ReadBytes + p.WrittenBytes) / max(diskCount, 1)
	text := fmt.Sprintf("%v read and written on the mean capacity disk", bytesize.Size(meanBytes))
	if ratedCount > 0 {
		text += fmt.Sprintf(", %.2g%% of its rating", 100*float64(meanBytes)*float64(ratedCount)/float64(ratedBytes))
	}
	return text
}

// addRebalanceProgress sets RebalanceRemainingBytes once every shard has planned its part.
func (s *Status) addRebalanceProgress(v *view) {
	var remainingBytes int64
	for _, group := range v.clusterMap.Shards {
		report := v.shards[group.ID]
		if report.Report == nil || report.RebalanceRemainingBytes == nil {
			return
		}
		remainingBytes += *report.RebalanceRemainingBytes
	}
	s.RebalanceRemainingBytes = &remainingBytes
}

// FormatRebalance returns the state of the last request and of leveling, or "" if there is neither.
func (s *Status) FormatRebalance() string {
	switch mode, remaining := s.Settings.Rebalance, s.RebalanceRemainingBytes; {
	case mode.IsRequested && remaining == nil:
		return "running; some shards are planning their part"
	case mode.IsRequested:
		totalBytes := max(mode.PlannedBytes, *remaining, 1)
		return fmt.Sprintf("running, %s done, %v left to write", FormatPercent(totalBytes-*remaining, totalBytes), bytesize.Size(*remaining))
	case mode.IsLeveling:
		return "fill levels are uneven, so chunks move as the write budget allows; `stripeseal rebalance` is not limited by it"
	case mode.IsCanceled:
		return "canceled"
	case mode.Number > 0:
		return "complete"
	}
	return ""
}
