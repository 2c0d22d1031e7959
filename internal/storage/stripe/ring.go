package stripe

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// A stripe is lost if more of its nodes fail together than it has parity chunks. Random stripes soon
// cover every such set of nodes. So a stripe takes neighbours on one of ringCount fixed orders of the
// nodes: its placement group. More rings spread a repair over more nodes, and raise the chance of a
// loss in proportion. See journal/decisions/placement-groups.md.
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
	ordered := sortOnRing(nodes, chooseRing(layout.ID))
	var holders []int
	for index, node := range ordered {
		if findPosition(layout, node.ID) != anyPosition {
			holders = append(holders, index)
		}
	}
	start := int(random % uint64(len(nodes)))
	if len(holders) > 0 {
		start, _ = findArc(holders, len(nodes))
	}
	return slices.Concat(ordered[start:], ordered[:start])
}

func hashSegment(id chunkstore.SegmentID) uint64 {
	return hashPair(uint64(id.Shard)<<32^id.Term, id.Sequence)
}

func chooseRing(id chunkstore.SegmentID) uint64 { return hashSegment(id) % ringCount }

func sortOnRing(nodes []*clustermap.Node, ring uint64) []*clustermap.Node {
	type ringEntry struct {
		hash uint64
		node *clustermap.Node
	}
	entries := make([]ringEntry, len(nodes))
	for index, node := range nodes {
		entries[index] = ringEntry{hash: hashPair(ring, uint64(node.ID)), node: node}
	}
	slices.SortFunc(entries, func(a, b ringEntry) int { return cmp.Compare(a.hash, b.hash) })
	ordered := make([]*clustermap.Node, len(nodes))
	for index, entry := range entries {
		ordered[index] = entry.node
	}
	return ordered
}

// findArc returns the shortest part of a ring of nodeCount that has all of the ascending indexes.
func findArc(indexes []int, nodeCount int) (first, length int) {
	widestGap := 0
	for position, index := range indexes {
		previous := indexes[(position+len(indexes)-1)%len(indexes)]
		if gap := (index-previous+nodeCount-1)%nodeCount + 1; gap > widestGap {
			first, widestGap = index, gap
		}
	}
	return first, nodeCount - widestGap + 1
}

// findPosition returns the position of the node's chunk in layout, or anyPosition.
func findPosition(layout *segment.Layout, node clustermap.NodeID) int {
	return slices.IndexFunc(layout.Chunks, func(chunk segment.Chunk) bool { return chunk.Node == node })
}
