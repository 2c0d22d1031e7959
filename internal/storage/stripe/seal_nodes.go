package stripe

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

// CountNodesWithSpace is clustermap.CountStorageNodes without the nodes that have reached fullPercent, or whose file systems are full.
func CountNodesWithSpace(nodes []clustermap.Node, fullPercent int, excluded ...clustermap.NodeID) int {
	return clustermap.CountStorageNodes(slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool {
		return !node.IsRebuilding && (node.IsFileSystemFull || node.FillPercent >= fullPercent)
	}), excluded...)
}

// MeasureSealSpace returns the capacity bytes that each chunk position of the narrowest stripes can take while the
// nodes stopped are down. It is 0 if the rack limit leaves too few nodes with space.
func MeasureSealSpace(nodes []clustermap.Node, stopped ...clustermap.NodeID) int64 {
	nodes = slices.Clone(nodes)
	for index := range nodes {
		if node := &nodes[index]; slices.Contains(stopped, node.ID) {
			node.State = clustermap.NodeDown
		}
	}
	hasSpace := func(node *clustermap.Node) bool {
		return node.State == clustermap.NodeUp && !node.IsDraining && !node.IsFileSystemFull && node.FillPercent < chunkstore.FullPercent
	}
	if countDestinations(nodes, getRackLimit(nodes, chunkstore.FullPercent), hasSpace) < clustermap.VoterCount {
		return 0
	}
	nodeLimit, _, _ := newFreeSpace(nodes, hasSpace).measureUsable(clustermap.VoterCount)
	return int64(nodeLimit)
}
