package clustermap

// Rebalance says whether shards move old stripes.
type Rebalance struct {
	// Number counts the requests. IsRequested holds until the last is complete or canceled.
	Number      uint64 `json:"number,omitempty"`
	IsRequested bool   `json:"is_requested,omitempty"`
	IsCanceled  bool   `json:"is_canceled,omitempty"`
	// Goal and PlannedBytes, the estimate of its writes, describe the last request.
	Goal         RebalanceGoal `json:"goal,omitzero"`
	PlannedBytes int64         `json:"planned_bytes,omitempty"`
	// IsLeveling means that the fill levels are so uneven that chunks move within the write budget.
	IsLeveling bool `json:"is_leveling,omitempty"`
	// NeedsRackRepair means that lost nodes have lifted the rack limit. A request follows once it holds again.
	NeedsRackRepair bool `json:"needs_rack_repair,omitempty"`
}

// RebalanceGoal is the parameters of a rebalance.
type RebalanceGoal struct {
	// KeepsGeometry moves the chunks of narrow stripes, which are otherwise rewritten.
	KeepsGeometry bool `json:"keeps_geometry,omitempty"`
	// FirstNewNode, unless 0, is the ID from which all nodes hold less than their share.
	FirstNewNode NodeID `json:"first_new_node,omitempty"`
	// IsRackRepair moves only the stripes that cannot lose a rack.
	IsRackRepair bool `json:"is_rack_repair,omitempty"`
}

const (
	// Leveling starts once a node is levelingStartPercent full and another levelingStartGap emptier. It ends at levelingEndGap.
	levelingStartPercent = 60
	levelingStartGap     = 20
	levelingEndGap       = 10
	// LevelingGap is the least difference of fill levels that justifies a move. It is above the error
	// of FillPercent, so that no chunk moves back.
	LevelingGap = 8
)

// IsMember reports whether the node takes chunks, now or once it is back.
func (n *Node) IsMember() bool { return (n.State == NodeUp || n.State == NodeDown) && !n.IsDraining }

// CountMembers returns the number of nodes for which IsMember is true.
func CountMembers(nodes []Node) (count int) {
	for index := range nodes {
		if nodes[index].IsMember() {
			count++
		}
	}
	return count
}

// NeedsLeveling returns the next value of Rebalance.IsLeveling.
func NeedsLeveling(nodes []Node, isLeveling bool) bool {
	lowest, highest := 100, 0
	for index := range nodes {
		if node := &nodes[index]; node.IsMember() && node.CapacityBytes > 0 && !node.IsRebuilding {
			lowest, highest = min(lowest, node.FillPercent), max(highest, node.FillPercent)
		}
	}
	if isLeveling {
		return highest-lowest > levelingEndGap
	}
	return highest >= levelingStartPercent && highest-lowest >= levelingStartGap
}
