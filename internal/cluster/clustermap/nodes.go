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
