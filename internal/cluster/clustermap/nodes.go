package clustermap

import "slices"

// CountCommonNodes returns how many of a are in b.
func CountCommonNodes(a, b []NodeID) (count int) {
	for _, id := range a {
		if slices.Contains(b, id) {
			count++
		}
	}
	return count
}

// UniteNodes returns the distinct nodes of lists, in ascending order.
func UniteNodes(lists ...[]NodeID) []NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// CountPermanentNodes omits the nodes that are removed or draining. No failure changes it.
func (m *Map) CountPermanentNodes() (count int) {
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.State != NodeRemoved && !node.IsDraining {
			count++
		}
	}
	return count
}

// MinLargeNodeCount is the size from which a cluster limits the work that grows with its number of nodes.
const MinLargeNodeCount = 48

// IsLarge reports whether the cluster has MinLargeNodeCount permanent nodes.
func (m *Map) IsLarge() bool { return m.CountPermanentNodes() >= MinLargeNodeCount }
