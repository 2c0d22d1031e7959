package stripe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

func (s *store) ChooseGeometry(cause device.Cause) (segment.Geometry, error) {
	nodes := s.getMap().Nodes
	if cause == device.CauseRebalance {
		isEligible := func(node *clustermap.Node) bool { return s.health.getWriteRank(node, cause) <= rankDemoted }
		geometry := s.GetGroups().Geometry
		if geometry.DataCount > 0 && countDestinations(nodes, getRackLimit(nodes, chunkstore.FullPercent), isEligible) >= geometry.GetWidth() {
			return geometry, nil
		}
	}
	// If too few nodes are healthy, the write is a retry on those that failed.
	for _, worstRank := range []writeRank{rankDemoted, rankFailing} {
		if geometry, isPossible := s.fitGeometry(nodes, cause, worstRank); isPossible {
			return geometry, nil
		}
	}
	// A node with disks but no space counts as full, unless that ends with its rebuild.
	upCount := countDestinations(nodes, noRackLimit, func(node *clustermap.Node) bool {
		return node.State == clustermap.NodeUp && node.CanStoreChunks() && !node.IsRebuilding
	})
	if _, isPossible := segment.ChooseGeometry(countMembers(nodes), upCount); isPossible {
		return segment.Geometry{}, fmt.Errorf("%w: %w", ErrTooFewNodes, chunkstore.ErrFull)
	}
	for index := range nodes {
		if node := &nodes[index]; node.State == clustermap.NodeUp && !node.CanStoreChunks() {
			return segment.Geometry{}, fmt.Errorf("%w: node %d has no capacity disk in service", ErrTooFewNodes, node.ID)
		}
	}
	return segment.Geometry{}, ErrTooFewNodes
}

// fitGeometry returns the geometry for the nodes up to worstRank. A stripe is wasted if a node that it
// cannot do without is full, so its width counts on nearly full nodes only as a last resort.
func (s *store) fitGeometry(nodes []clustermap.Node, cause device.Cause, worstRank writeRank) (segment.Geometry, bool) {
	memberCount, rackLimit := countMembers(nodes), getRackLimit(nodes, chunkstore.FullPercent)
	isEligible := func(node *clustermap.Node) bool { return s.health.getWriteRank(node, cause) <= worstRank }
	fillLimits := []int{nearlyFullPercent, 100}
	if clustermap.GetFillPercent(nodes) >= nearlyFullClusterPercent {
		fillLimits = fillLimits[1:]
	}
	for _, fillLimit := range fillLimits {
		hasCapacity := func(node *clustermap.Node) bool {
			return node.FillPercent < fillLimit && isEligible(node) && !s.health.wasFull(node, cause)
		}
		if widest, isPossible := segment.ChooseGeometry(memberCount, countDestinations(nodes, rackLimit, hasCapacity)); isPossible {
			return newFreeSpace(nodes, hasCapacity).narrowGeometry(memberCount, widest), true
		}
	}
	// Only a write shows which of the nodes that were full have space again.
	return segment.ChooseGeometry(memberCount, min(countDestinations(nodes, rackLimit, isEligible), clustermap.VoterCount))
}

// anyPosition marks a destination that holds no chunk of the segment.
const anyPosition = -1

type destination struct {
	node *clustermap.Node
	rank writeRank
	// wasFull means that the node has refused a chunk as full, and has stored none since.
	wasFull bool
	// sortKey is lower for a node near the start of the placement group, and for one with more free bytes.
	sortKey float64
	// rackQuota is the number of chunks beyond which other racks are preferred to the node's.
	rackQuota int
	// position is the only one that the node may take, or anyPosition.
	position int
}

// placement hands out distinct nodes for the chunks of one segment.
type placement struct {
	mutex        sync.Mutex
	destinations []destination
	racks        *rackCounter
	// prefersRacks takes a slow node before it exceeds a rack's quota, so that a demotion costs no redundancy.
	prefersRacks bool
}

// newPlacement returns the destinations for the chunks of layout at positions. A node that layout
// names can take only its own position again.
func (s *store) newPlacement(layout *segment.Layout, positions []int, cause device.Cause, rackLimit int) *placement {
	result := &placement{racks: newRackCounter(rackLimit)}
	nodes := s.getMap().Nodes
	shares := newNodeShares(nodes, layout.Geometry, func(node *clustermap.Node) bool { return s.health.getWriteRank(node, cause) != rankIneligible })
	candidates := make([]*clustermap.Node, 0, len(nodes))
	for index := range nodes {
		if node := &nodes[index]; s.health.getWriteRank(node, cause) != rankIneligible || findPosition(layout, node.ID) != anyPosition {
			candidates = append(candidates, node)
		}
	}
	var holders []clustermap.Node
	for _, node := range candidates {
		if position := findPosition(layout, node.ID); position != anyPosition && !slices.Contains(positions, position) {
			holders = append(holders, *node)
		}
	}
	offset := convertToOffset(s.Scheduler.Random())
	for distance, node := range orderOnRing(candidates, layout, s.Scheduler.Random()) {
		position := findPosition(layout, node.ID)
		if position != anyPosition && !slices.Contains(positions, position) {
			result.racks.addChunk(node)
			continue
		}
		rank := s.health.getWriteRank(node, cause)
		if rank == rankIneligible || position != anyPosition && cause == device.CauseRebalance {
			continue
		}
		added := shares.newDestination(node, (float64(distance)+offset)/float64(len(candidates)))
		added.rank, added.wasFull, added.position = rank, s.health.wasFull(node, cause), position
		// In a nearly full cluster, the only other space may be what the chunks of another replaced disk need.
		if position != anyPosition && clustermap.GetFillPercent(holders) >= nearlyFullClusterPercent {
			added.sortKey, added.rackQuota = math.Inf(-1), layout.GetWidth()
		}
		result.destinations = append(result.destinations, added)
	}
	return result
}

// convertToOffset returns a number above 0 and below 1.
func convertToOffset(random uint64) float64 { return (float64(random>>32) + 0.5) / (1 << 32) }

// newDestination returns a healthy destination. uniform is described at computeSortKey.
func (s *nodeShares) newDestination(node *clustermap.Node, uniform float64) destination {
	return destination{node: node, position: anyPosition, sortKey: computeSortKey(s.getProbability(node), uniform), rackQuota: s.getRackQuota(node)}
}

// takeNode removes and returns the best node for position, or nil.
func (p *placement) takeNode(position int) *clustermap.Node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bestIndex := p.findBest(position)
	if bestIndex < 0 || !p.racks.addChunk(p.destinations[bestIndex].node) {
		return nil
	}
	node := p.destinations[bestIndex].node
	p.destinations = slices.Delete(p.destinations, bestIndex, bestIndex+1)
	return node
}

// takeNodeInRack removes and returns a healthy node of rack, or nil. It ignores the rack's limit, so the node must
// compete for a chunk with another one of that rack.
func (p *placement) takeNodeInRack(rack string) *clustermap.Node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.destinations, func(entry destination) bool {
		return entry.node.Rack == rack && entry.rank == rankHealthy && entry.position == anyPosition
	})
	if index < 0 {
		return nil
	}
	node := p.destinations[index].node
	p.destinations = slices.Delete(p.destinations, index, index+1)
	p.racks.mutex.Lock()
	defer p.racks.mutex.Unlock()
	p.racks.counts[rack]++
	return node
}

func (p *placement) isEmpty() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.destinations) == 0
}

// hasHealthyNode reports whether takeNode would return a node that is neither slow nor failing.
func (p *placement) hasHealthyNode(position int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bestIndex := p.findBest(position)
	return bestIndex >= 0 && p.destinations[bestIndex].rank == rankHealthy
}

// probeBest makes the best destination the last choice if it is unresponsive. A second unresponsive node is thus found
// together with the first, and not after it.
func (p *placement) probeBest(position int, getUnresponsiveDuration func(*clustermap.Node) time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if bestIndex := p.findBest(position); bestIndex >= 0 && getUnresponsiveDuration(p.destinations[bestIndex].node) >= probeHedgeDelay {
		p.destinations[bestIndex].rank = rankFailing
	}
}

// findBest returns the index of the best destination for position within the rack limit, or -1: the
// healthiest, then the one whose rack is least over its quota, then the lowest sortKey. It requires
// the mutex.
func (p *placement) findBest(position int) int {
	p.racks.mutex.Lock()
	defer p.racks.mutex.Unlock()
	bestIndex, bestExcess := -1, 0
	for index, entry := range p.destinations {
		count := p.racks.counts[entry.node.Rack]
		if entry.position != anyPosition && entry.position != position || count >= p.racks.limit {
			continue
		}
		excess := max(count+1-entry.rackQuota, 0)
		best := &p.destinations[max(bestIndex, 0)]
		order := cmp.Compare(entry.rank, best.rank)
		if p.prefersRacks && excess != bestExcess && max(entry.rank, best.rank) < rankFailing {
			order = 0
		}
		if bestIndex < 0 || cmp.Or(order, excess-bestExcess, cmp.Compare(entry.sortKey, best.sortKey)) < 0 {
			bestIndex, bestExcess = index, excess
		}
	}
	return bestIndex
}

// assignNodes returns a write for each of positions that has a node. Positions that cannot return
// to their own node choose first.
func (p *placement) assignNodes(positions []int) []chunkWrite {
	var first, last []int
	for _, position := range positions {
		if slices.ContainsFunc(p.destinations, func(entry destination) bool { return entry.position == position }) {
			last = append(last, position)
		} else {
			first = append(first, position)
		}
	}
	var writes []chunkWrite
	for _, position := range append(first, last...) {
		if node := p.takeNode(position); node != nil {
			writes = append(writes, chunkWrite{position: position, node: node})
		}
	}
	return writes
}

func listPositions(layout *segment.Layout) []int {
	positions := make([]int, layout.GetWidth())
	for position := range positions {
		positions[position] = position
	}
	return positions
}
