package stripe

import (
	"math"
	"sync"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// If the racks allow it, a new stripe has at most its parity count of chunks in each, so that it
// survives the loss of one. It narrows or fails before it exceeds that limit. A rebuild only prefers
// it. See journal/decisions/racks.md.

const (
	noRackLimit = math.MaxInt
	// nearlyFullPercent is the fill level from which a prediction counts a node as full.
	nearlyFullPercent = 90
	// From nearlyFullClusterPercent, most nodes of an even cluster are about to be nearly full.
	nearlyFullClusterPercent = 85
)

// rackCounter counts the chunks of a stripe in each rack.
type rackCounter struct {
	limit  int
	mutex  sync.Mutex
	counts map[string]int
}

func newRackCounter(limit int) *rackCounter {
	return &rackCounter{limit: limit, counts: map[string]int{}}
}

// addChunk counts a chunk on node. It returns false, and does nothing, if the rack is at the limit.
func (c *rackCounter) addChunk(node *clustermap.Node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts[node.Rack] >= c.limit {
		return false
	}
	c.counts[node.Rack]++
	return true
}

func (c *rackCounter) removeChunk(node *clustermap.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[node.Rack]--
}

// countDestinations returns the most chunks of a stripe that the selected nodes can take.
func countDestinations(nodes []clustermap.Node, rackLimit int, isSelected func(node *clustermap.Node) bool) (count int) {
	counter := newRackCounter(rackLimit)
	for index := range nodes {
		if node := &nodes[index]; isSelected(node) && (rackLimit == noRackLimit || counter.addChunk(node)) {
			count++
		}
	}
	return count
}

// countMembers returns the cluster size that determines the full geometry.
func countMembers(nodes []clustermap.Node) int {
	return countDestinations(nodes, noRackLimit, func(node *clustermap.Node) bool { return node.State != clustermap.NodeRemoved && !node.IsDraining })
}

// getRackLimit returns the parity count if, within that limit, a full stripe fits the nodes that are
// up or expected back, and a narrow one those that are up. Nodes from maxFillPercent do not count.
func getRackLimit(nodes []clustermap.Node, maxFillPercent int) int {
	memberCount := countMembers(nodes)
	full, isPossible := segment.ChooseGeometry(memberCount, memberCount)
	if !isPossible {
		return noRackLimit
	}
	count := func(other clustermap.NodeState) int {
		return countDestinations(nodes, full.ParityCount, func(node *clustermap.Node) bool {
			return (node.State == clustermap.NodeUp || node.State == other) && !node.IsDraining && node.FillPercent < maxFillPercent
		})
	}
	if count(clustermap.NodeDown) < full.GetWidth() {
		return noRackLimit
	}
	if narrow, _ := segment.ChooseGeometry(memberCount, count(clustermap.NodeUp)); narrow.ParityCount < full.ParityCount {
		return noRackLimit
	}
	return full.ParityCount
}

// CheckRackLimit reports whether the racks of the members allow a rack limit, and whether only lost nodes prevent one.
func CheckRackLimit(nodes []clustermap.Node) (hasLimit, isLiftedByLoss bool) {
	leveled := levelNodes(nodes)
	if getRackLimit(leveled, chunkstore.FullPercent) != noRackLimit {
		return true, false
	}
	for index := range leveled {
		if leveled[index].State == clustermap.NodeLost {
			leveled[index].State = clustermap.NodeUp
		}
	}
	return false, getRackLimit(leveled, chunkstore.FullPercent) != noRackLimit
}

// getMoveRackLimit returns the rack limit of the placement groups of geometry. A stripe from before the cluster
// grew has fewer parity chunks than a new one. nodes is a result of levelNodes.
func getMoveRackLimit(nodes []clustermap.Node, geometry segment.Geometry) int {
	limit := getRackLimit(nodes, chunkstore.FullPercent)
	if limit != noRackLimit && countDestinations(nodes, geometry.ParityCount, (*clustermap.Node).IsMember) >= geometry.GetWidth() {
		return min(limit, geometry.ParityCount)
	}
	return limit
}

// PredictMoveMargin is PredictMargin for a stripe of geometry that a rebalance or leveling moves.
func PredictMoveMargin(nodes []clustermap.Node, geometry segment.Geometry, isStopped func(node *clustermap.Node) bool) int {
	return geometry.ParityCount - countDestinations(nodes, getMoveRackLimit(levelNodes(nodes), geometry), isStopped)
}

// PredictMargin returns the fewest parity chunks that a stripe has left without the stopped nodes, if
// it is written before the map changes. It is negative if such a stripe could be unreadable.
func PredictMargin(nodes []clustermap.Node, isStopped func(node *clustermap.Node) bool) int {
	hasCapacity := func(node *clustermap.Node) bool {
		return node.State == clustermap.NodeUp && !node.IsDraining && node.FillPercent < nearlyFullPercent
	}
	// The narrowest stripe has the fewest parity chunks.
	memberCount := countMembers(nodes)
	widest, _ := segment.ChooseGeometry(memberCount, max(countDestinations(nodes, noRackLimit, hasCapacity), clustermap.VoterCount))
	geometry := newFreeSpace(nodes, hasCapacity).narrowGeometry(memberCount, widest)
	return geometry.ParityCount - countDestinations(nodes, getRackLimit(nodes, nearlyFullPercent), isStopped)
}

// PredictRackMargin returns the least PredictMargin of the members of any rack.
func PredictRackMargin(nodes []clustermap.Node) int {
	return PredictMargin(nodes, selectLargestRack(nodes))
}

// PredictRackMoveMargin returns the least PredictMoveMargin of the members of any rack.
func PredictRackMoveMargin(nodes []clustermap.Node, geometry segment.Geometry) int {
	return PredictMoveMargin(nodes, geometry, selectLargestRack(nodes))
}

// selectLargestRack returns a predicate for the members of the rack that has the most.
func selectLargestRack(nodes []clustermap.Node) func(node *clustermap.Node) bool {
	sizes, largest := map[string]int{}, ""
	for index := range nodes {
		if node := &nodes[index]; node.IsMember() {
			if sizes[node.Rack]++; sizes[node.Rack] > sizes[largest] {
				largest = node.Rack
			}
		}
	}
	return func(node *clustermap.Node) bool { return node.IsMember() && node.Rack == largest }
}
