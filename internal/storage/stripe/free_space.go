package stripe

import (
	"math"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// A stripe has one chunk on each of its nodes, so a node cannot take more than one part in width of
// all writes. Free space beyond that share is stranded once the other nodes are full. See
// journal/decisions/uneven-capacity.md.

// maxStrandedShare of the raw capacity may be stranded before stripes narrow.
const maxStrandedShare = 0.02

// freeSpace describes the nodes that can take chunks. It does no I/O.
type freeSpace struct {
	// defaultCapacity replaces the capacity of a node that has not reported one.
	defaultCapacity float64
	// totalCapacity includes the full nodes.
	totalCapacity float64
	// descending has the free bytes of each node that can take chunks.
	descending []float64
	totalFree  float64
}

func newFreeSpace(nodes []clustermap.Node, isSelected func(node *clustermap.Node) bool) *freeSpace {
	space := &freeSpace{defaultCapacity: clustermap.GetMeanCapacity(nodes), descending: make([]float64, 0, len(nodes))}
	for index := range nodes {
		node := &nodes[index]
		if node.State == clustermap.NodeUp && !node.IsDraining {
			space.totalCapacity += node.GetCapacity(space.defaultCapacity)
		}
		if isSelected(node) {
			freeBytes := space.getFreeBytes(node)
			space.descending = append(space.descending, freeBytes)
			space.totalFree += freeBytes
		}
	}
	slices.Sort(space.descending)
	slices.Reverse(space.descending)
	return space
}

// getFreeBytes returns the space for seals. The reserve counts a tenth, to weight the writes that may use it.
func (s *freeSpace) getFreeBytes(node *clustermap.Node) float64 {
	freePercent := max(float64(chunkstore.FullPercent-node.FillPercent), float64(100-node.FillPercent)/10)
	return node.GetCapacity(s.defaultCapacity) * freePercent / 100
}

// measureUsable returns the most bytes that one node can receive from stripes of width, the number of
// nodes that have more than that free, and their excess.
func (s *freeSpace) measureUsable(width int) (nodeLimit float64, oversizeCount int, strandedBytes float64) {
	width, restBytes := min(width, len(s.descending)), s.totalFree
	for oversizeCount < width-1 && s.descending[oversizeCount]*float64(width-oversizeCount) > restBytes {
		restBytes -= s.descending[oversizeCount]
		oversizeCount++
	}
	nodeLimit = restBytes / float64(max(width-oversizeCount, 1))
	return nodeLimit, oversizeCount, s.totalFree - nodeLimit*float64(width)
}

// narrowGeometry returns the widest geometry, up to widest, that strands little space. Each further
// stripe adds a chunk on every oversize node and costs its parity chunks, so with fewer such nodes than
// that, a narrower stripe would fill more of the disks with fewer tiles.
func (s *freeSpace) narrowGeometry(memberCount int, widest segment.Geometry) segment.Geometry {
	for {
		_, oversizeCount, strandedBytes := s.measureUsable(widest.GetWidth())
		narrower, isPossible := segment.ChooseGeometry(memberCount, widest.GetWidth()-1)
		if !isPossible || strandedBytes <= maxStrandedShare*s.totalCapacity || oversizeCount < widest.ParityCount {
			return widest
		}
		widest = narrower
	}
}

// nodeShares has the probability of each node to get a chunk of a stripe. It is proportional to the
// node's free bytes, so that all nodes become full together.
type nodeShares struct {
	space       *freeSpace
	nodeLimit   float64
	parityCount int
	// rackShares has the expected chunk count of each rack. It is empty while the rack limit applies.
	rackShares map[string]float64
}

func newNodeShares(nodes []clustermap.Node, geometry segment.Geometry, isSelected func(node *clustermap.Node) bool) *nodeShares {
	shares := &nodeShares{space: newFreeSpace(nodes, isSelected), parityCount: geometry.ParityCount, rackShares: map[string]float64{}}
	shares.nodeLimit, _, _ = shares.space.measureUsable(geometry.GetWidth())
	if getRackLimit(nodes, chunkstore.FullPercent) == noRackLimit {
		for index := range nodes {
			if node := &nodes[index]; isSelected(node) {
				shares.rackShares[node.Rack] += shares.getProbability(node)
			}
		}
	}
	return shares
}

func (s *nodeShares) getProbability(node *clustermap.Node) float64 {
	return min(s.space.getFreeBytes(node)/s.nodeLimit, 1)
}

// getRackQuota returns the share of the node's rack, rounded up, or the parity count if that is more.
func (s *nodeShares) getRackQuota(node *clustermap.Node) int {
	const roundingError = 1e-6
	return max(int(math.Ceil(s.rackShares[node.Rack]-roundingError)), s.parityCount)
}

// computeSortKey orders nodes by Pareto sampling: the nodes with the lowest keys form a sample that
// includes each with about its probability. uniform is random, above 0 and below 1.
func computeSortKey(probability, uniform float64) float64 {
	return uniform / (1 - uniform) * (1 - probability) / probability
}
