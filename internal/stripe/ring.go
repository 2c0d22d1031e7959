package stripe

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/segment"
)

// A stripe is lost if more of its nodes fail together than it has parity chunks. Random stripes soon
// cover every such set of nodes. So a stripe takes neighbours on one of ringCount fixed orders of the
// nodes: its placement group. More rings spread a repair over more nodes, and raise the chance of a
// loss in proportion. See journal/placement-groups.md.
const ringCount = 8

func hashPair(first, second uint64) uint64 {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], first)
	binary.LittleEndian.PutUint64(key[8:], second)
	return xxh3.Hash(key[:])
}

// orderOnRing sorts nodes by their distance from the start of the stripe's placement group. A new
// stripe starts at the node that random selects. One with chunks starts after their widest gap, so that
// a repair stays in the group.
func orderOnRing(nodes []*clustermap.Node, layout *segment.Layout, random uint64) []*clustermap.Node {
	if len(nodes) == 0 {
		return nil
	}
	type ringEntry struct {
		hash uint64
		node *clustermap.Node
	}
	ring := hashPair(uint64(layout.ID.Shard)<<32^layout.ID.Term, layout.ID.Sequence) % ringCount
	entries := make([]ringEntry, len(nodes))
	for index, node := range nodes {
		entries[index] = ringEntry{hash: hashPair(ring, uint64(node.ID)), node: node}
	}
	slices.SortFunc(entries, func(a, b ringEntry) int { return cmp.Compare(a.hash, b.hash) })
	ordered := make([]*clustermap.Node, len(nodes))
	var holders []int
	for index, entry := range entries {
		ordered[index] = entry.node
		if findPosition(layout, entry.node.ID) != anyPosition {
			holders = append(holders, index)
		}
	}
	start, widestGap := int(random%uint64(len(nodes))), 0
	for position, index := range holders {
		previous := holders[(position+len(holders)-1)%len(holders)]
		if gap := (index-previous+len(nodes)-1)%len(nodes) + 1; gap > widestGap {
			start, widestGap = index, gap
		}
	}
	return slices.Concat(ordered[start:], ordered[:start])
}

// findPosition returns the position of the node's chunk in layout, or anyPosition.
func findPosition(layout *segment.Layout, node clustermap.NodeID) int {
	return slices.IndexFunc(layout.Chunks, func(chunk segment.Chunk) bool { return chunk.Node == node })
}
