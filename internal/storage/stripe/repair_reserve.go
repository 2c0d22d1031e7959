package stripe

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/segment"
)

// mayRepairIntoReserve reports whether the chunk at position returns to target, which then gets no fuller than it was.
// A target that is smaller than the contents of half of the stripe's other nodes may have lost capacity. Its chunks
// would then take the space that compaction needs, and still not fit.
func mayRepairIntoReserve(clusterMap *clustermap.Map, layout *segment.Layout, position int, target *clustermap.Node) bool {
	largerCount := 0
	for _, chunk := range layout.Chunks {
		node := clusterMap.GetNode(chunk.Node)
		if node != nil && node.CapacityBytes/100*int64(node.FillPercent) > target.CapacityBytes {
			largerCount++
		}
	}
	return layout.Chunks[position].Node == target.ID && 2*largerCount < layout.GetWidth()-1
}
