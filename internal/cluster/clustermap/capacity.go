package clustermap

import (
	"math"
	"slices"
)

// CanStoreChunks reports whether the node is a member with a capacity disk in service, which may be full.
func (n *Node) CanStoreChunks() bool {
	return n.IsMember() && (n.CapacityBytes > 0 || n.FillPercent < 100 || n.IsRebuilding)
}

// CountStorageNodes returns the number of nodes that can store chunks, apart from excluded. A seal needs VoterCount.
func CountStorageNodes(nodes []Node, excluded ...NodeID) (count int) {
	for index := range nodes {
		if node := &nodes[index]; node.CanStoreChunks() && !slices.Contains(excluded, node.ID) {
			count++
		}
	}
	return count
}

// GetCapacity returns CapacityBytes, or defaultCapacity if the node has not reported it.
func (n *Node) GetCapacity(defaultCapacity float64) float64 {
	if n.CapacityBytes == 0 {
		return defaultCapacity
	}
	return float64(n.CapacityBytes)
}

// GetMeanCapacity returns the mean CapacityBytes of the nodes that have reported it, or 1 if none has.
func GetMeanCapacity(nodes []Node) float64 {
	totalBytes, count := 0.0, 0
	for index := range nodes {
		if node := &nodes[index]; node.CapacityBytes > 0 && node.State != NodeRemoved {
			totalBytes += float64(node.CapacityBytes)
			count++
		}
	}
	if count == 0 {
		return 1
	}
	return totalBytes / float64(count)
}

// GetFillPercent returns the allocated share of the capacity of the nodes that are up and not draining.
func GetFillPercent(nodes []Node) int {
	defaultCapacity := GetMeanCapacity(nodes)
	var totalBytes, weightedPercent float64
	for index := range nodes {
		if node := &nodes[index]; node.State == NodeUp && !node.IsDraining {
			capacity := node.GetCapacity(defaultCapacity)
			totalBytes += capacity
			weightedPercent += capacity * float64(node.FillPercent)
		}
	}
	return int(math.Round(weightedPercent / max(totalBytes, 1)))
}
