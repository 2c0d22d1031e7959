package stripe

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// CountNodesWithSpace is clustermap.CountStorageNodes without the nodes that have reached fullPercent, or whose file systems are full.
func CountNodesWithSpace(nodes []clustermap.Node, fullPercent int, excluded ...clustermap.NodeID) int {
	return clustermap.CountStorageNodes(slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool {
		return !node.IsRebuilding && (node.IsFileSystemFull || node.FillPercent >= fullPercent)
	}), excluded...)
}
