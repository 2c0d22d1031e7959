package control

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/tile"
)

// maxShardsPerNode bounds the splits of a cluster.
const maxShardsPerNode = 64

// splitRequest reserves a child of Shard for Keys, or, without Keys, publishes the child Shard.
type splitRequest struct {
	Shard clustermap.ShardID `json:"shard"`
	Keys  *tile.Range        `json:"keys,omitempty"`
}

// ReserveShard implements shard.SplitRegistry.
func (a *Agent) ReserveShard(parent clustermap.ShardID, keys tile.Range) error {
	return a.requestSplit(splitRequest{Shard: parent, Keys: &keys})
}

// PublishShard implements shard.SplitRegistry.
func (a *Agent) PublishShard(child clustermap.ShardID) error {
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
	if request.Keys != nil {
		return planReservation(current, record, *request.Keys)
	}
	changes := current.newDelta()
	if record.Parent != 0 {
		parent := current.shardRecords[record.Parent]
		parent.Range.End, record.Parent = record.Range.Start, 0
		changes.setShard(parent)
		changes.setShard(record)
	}
	return changes, nil
}

// planReservation places the child at the node that is the home of the fewest shards. The change is
// empty if the parent has a pending child, or has split since its leader chose keys.
func planReservation(current *state, parent shardRecord, keys tile.Range) (*delta, error) {
	changes := current.newDelta()
	homeCounts := make([]int, len(current.Nodes)+1)
	for _, record := range current.shardRecords[1:] {
		if homeCounts[record.Home]++; record.Parent == parent.ID {
			return changes, nil
		}
	}
	if parent.Parent != 0 || keys.End != parent.Range.End || keys.Start <= parent.Range.Start || !parent.Range.Contains(keys.Start) {
		return changes, nil
	}
	if len(current.shardRecords) > maxShardsPerNode*len(current.Nodes) {
		return nil, newInvalidError("the cluster has reached the limit of %d shards for each node", maxShardsPerNode)
	}
	nodes := buildRing(current.nodeRecords)
	start := -1
	for offset := range nodes {
		// The stride, a prime above maxNodeCount, spreads the children of equally loaded nodes.
		index := (offset*2053 + len(current.shardRecords)*clustermap.VoterCount) % len(nodes)
		node := &nodes[index]
		if node.State == clustermap.NodeUp && !node.IsDraining && (start < 0 || homeCounts[node.ID] < homeCounts[nodes[start].ID]) {
			start = index
		}
	}
	child := shardRecord{Shard: clustermap.Shard{ID: clustermap.ShardID(len(current.shardRecords)), Range: keys, Parent: parent.ID}}
	if child.Nodes = nodes.findTarget(max(start, 0), nil); len(child.Nodes) < clustermap.VoterCount {
		return nil, newInvalidError("a split needs %d nodes that are up, but there are %d", clustermap.VoterCount, len(child.Nodes))
	}
	child.Home = child.Nodes[0]
	for _, id := range child.Nodes {
		child.Founders = append(child.Founders, clustermap.Founder{Node: id, Incarnation: current.GetNode(id).Incarnation})
	}
	changes.setShard(child)
	return changes, nil
}
