package stripe

import (
	"cmp"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/segment"
)

// The repair of a node lasts as long as its busiest source works, and that is its neighbour on several rings. A stripe
// has more chunks than a decode needs, so a rebuild leaves out those on the closest neighbours. See
// journal/decisions/repair-spread.md.

// estimateSharedStripes returns a number for each position of layout. It is proportional to the stripes that the node
// of that position shares with the nodes of lostPositions. It is nil if the cluster is too small for these to differ.
func (g *Groups) estimateSharedStripes(layout *segment.Layout, lostPositions []int) []int {
	nodeCount, width := len(g.rings[0]), layout.GetWidth()
	if nodeCount < candidateFactor*width {
		return nil
	}
	shared := make([]int, width)
	for ring, order := range g.rings {
		for _, lostPosition := range lostPositions {
			// The lost node is no longer on the ring.
			lostIndex, _ := slices.BinarySearchFunc(order, hashPair(uint64(ring), uint64(layout.Chunks[lostPosition].Node)),
				func(node *clustermap.Node, hash uint64) int {
					return cmp.Compare(hashPair(uint64(ring), uint64(node.ID)), hash)
				})
			for position, chunk := range layout.Chunks {
				if index, isMember := g.ringIndexes[ring][chunk.Node]; isMember {
					distance := (index - lostIndex + nodeCount) % nodeCount
					shared[position] += max(width-1-min(distance, nodeCount-1-distance), 0)
				}
			}
		}
	}
	return shared
}
