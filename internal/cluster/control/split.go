package control

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// splitRequest reserves a child of Shard for each of Ranges, or, without Ranges, publishes the child
// Shard and its siblings.
type splitRequest struct {
	Shard  clustermap.ShardID `json:"shard"`
	Ranges []tile.Range       `json:"ranges,omitempty"`
}

// ReserveShards implements jobs.SplitRegistry.
func (a *Agent) ReserveShards(parent clustermap.ShardID, ranges []tile.Range) error {
	return a.requestSplit(splitRequest{Shard: parent, Ranges: ranges})
}

// PublishShards implements jobs.SplitRegistry.
func (a *Agent) PublishShards(child clustermap.ShardID) error {
	return a.requestSplit(splitRequest{Shard: child})
}

func (a *Agent) requestSplit(request splitRequest) error {
	if _, failure := a.callLeader(leaderRequest{Split: &request}, changeTimeout); failure != nil {
		return failure
	}
	return nil
}

func planSplit(current *state, request *splitRequest) (*delta, error) {
	if request.Shard == clustermap.ControlShard || int(request.Shard) >= len(current.shardRecords) {
		return nil, newInvalidError("the cluster has no data shard with ID %d", request.Shard)
	}
	record := current.shardRecords[request.Shard]
	if len(request.Ranges) > 0 {
		return planReservation(current, record, request.Ranges)
	}
	changes := current.newDelta()
	if record.Parent == 0 {
		return changes, nil
	}
	parent := current.shardRecords[record.Parent]
	children := slices.DeleteFunc(slices.Clone(current.shardRecords), func(other shardRecord) bool { return other.Parent != parent.ID })
	parent.Range.End = children[0].Range.Start
	changes.setShard(parent)
	for _, child := range children {
		child.Parent = 0
		changes.setShard(child)
	}
	return changes, nil
}

// planReservation gives the children ascending IDs, and each the node that is the home of the fewest
// shards. The change is empty if the parent has pending children, if it has split since its leader
// chose ranges, or if a bucket's setting has since forbidden one of them.
func planReservation(current *state, parent shardRecord, ranges []tile.Range) (*delta, error) {
	changes := current.newDelta()
	homeCounts := make([]int, len(current.Nodes)+1)
	for _, record := range current.shardRecords[1:] {
		if homeCounts[record.Home]++; record.Parent == parent.ID {
			return changes, nil
		}
	}
	rest := parent.Range
	for _, keys := range slices.Backward(ranges) {
		if parent.Parent != 0 || keys.End != rest.End || keys.Start <= rest.Start || !rest.Contains(keys.Start) || !current.PermitsBoundary(keys.Start) {
			return changes, nil
		}
		rest.End = keys.Start
	}
	nodes := buildRing(current.nodeRecords)
	for _, keys := range ranges {
		id := clustermap.ShardID(len(current.shardRecords) + len(changes.Shards))
		child := shardRecord{Shard: clustermap.Shard{ID: id, Range: keys, Parent: parent.ID}}
		if child.Nodes = nodes.findTarget(nodes.chooseHome(id, parent.Home, homeCounts), nil); len(child.Nodes) < clustermap.VoterCount {
			return nil, newInvalidError("a split needs %d nodes that are up, but there are %d", clustermap.VoterCount, len(child.Nodes))
		}
		child.Home = child.Nodes[0]
		child.SplitFrom = parent.ID
		// A recovery may have lost an earlier shard with this ID, whose chunks must differ from the child's.
		if generation := current.Control.Recovery.Generation; generation > 0 {
			child.Recovery = clustermap.Recovery{Generation: generation, IsReported: true}
		}
		homeCounts[child.Home]++
		for _, id := range child.Nodes {
			child.BootstrapNodes = append(child.BootstrapNodes, clustermap.NodeIncarnation{Node: id, Incarnation: current.GetNode(id).Incarnation})
		}
		changes.setShard(child)
	}
	return changes, nil
}

// chooseHome returns the ring index of a usable node with the lowest of homeCounts, so that
// balanceHomes has nothing to move afterwards. The parent keeps a part of the load, so its home is the
// last choice among equals.
func (r ring) chooseHome(child clustermap.ShardID, parentHome clustermap.NodeID, homeCounts []int) int {
	getRank := func(id clustermap.NodeID) int {
		if id == parentHome {
			return 2*homeCounts[id] + 1
		}
		return 2 * homeCounts[id]
	}
	// The stride spreads the children of equally loaded nodes. It is a prime, and must not divide the ring's length.
	best, stride := -1, 2053
	if len(r)%stride == 0 {
		stride = 1
	}
	for offset := range r {
		index := (offset*stride + int(child)*clustermap.VoterCount) % len(r)
		if node := &r[index]; node.IsInNormalService() && !node.IsDraining && (best < 0 || getRank(node.ID) < getRank(r[best].ID)) {
			best = index
		}
	}
	return max(best, 0)
}
