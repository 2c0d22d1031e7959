package clustermap

// CountLargestRack returns the most nodes of ids that share a rack, or len(ids) if the map lacks one of them.
func (m *Map) CountLargestRack(ids []NodeID) (maxCount int) {
	counts := map[string]int{}
	for _, id := range ids {
		node := m.GetNode(id)
		if node == nil {
			return len(ids)
		}
		counts[node.Rack]++
		maxCount = max(maxCount, counts[node.Rack])
	}
	return maxCount
}
