package stripe

import (
	"cmp"
	"slices"
	"sync"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// candidateFactor times the width is the number of neighbours from which a group is chosen, unless
// the rack limit needs more.
const candidateFactor = 4

// Groups has the placement groups that stripes would use if all nodes were equally full. They do
// not depend on fill levels or health, so a stripe that is moved to one stays there. Its methods do no
// I/O, but the first for each geometry takes up to a second. See journal/decisions/rebalance.md.
type Groups struct {
	// Geometry is that of a new stripe, or zero if there are too few nodes.
	Geometry segment.Geometry
	// strandedShare is the part of the raw capacity that such stripes cannot use.
	strandedShare float64
	// nodes is the result of levelNodes.
	nodes []clustermap.Node
	rings [ringCount][]*clustermap.Node
	// ringIndexes has the index in rings of each member.
	ringIndexes [ringCount]map[clustermap.NodeID]int

	mutex  sync.Mutex
	tables map[segment.Geometry]*groupTable
}

// groupTable has the groups of one geometry.
type groupTable struct {
	// byStart is indexed like Groups.rings. A group is nil if too few nodes or racks exist.
	byStart [ringCount][][]clustermap.NodeID
	// hashes has the hashGroup of every group.
	hashes map[uint64]struct{}
}

// ChunkMove is a new node for the chunk at Position.
type ChunkMove struct {
	Position int
	Node     clustermap.NodeID
}

// levelNodes returns the nodes as if the members were up and empty, and the others lost.
func levelNodes(nodes []clustermap.Node) []clustermap.Node {
	leveled := make([]clustermap.Node, len(nodes))
	for index, node := range nodes {
		leveled[index] = clustermap.Node{ID: node.ID, Rack: node.Rack, State: node.State, IsDraining: node.IsDraining, CapacityBytes: node.CapacityBytes}
		if node.State == clustermap.NodeDown {
			leveled[index].State = clustermap.NodeUp
		}
	}
	return leveled
}

// cachedGroups has the Groups of clusterMap. The jobs of every shard ask for them several times a second.
type cachedGroups struct {
	clusterMap *clustermap.Map
	groups     *Groups
}

func (s *store) GetGroups() *Groups {
	clusterMap, cached := s.getMap(), s.groups.Load()
	if cached != nil && cached.clusterMap == clusterMap {
		return cached.groups
	}
	nodes, updated := levelNodes(clusterMap.Nodes), &cachedGroups{clusterMap: clusterMap}
	if cached != nil && slices.Equal(cached.groups.nodes, nodes) {
		updated.groups = cached.groups
	} else {
		updated.groups = newGroups(nodes)
	}
	s.groups.Store(updated)
	return updated.groups
}

// NewGroups is Store.GetGroups without a cache.
func NewGroups(nodes []clustermap.Node) *Groups { return newGroups(levelNodes(nodes)) }

func newGroups(nodes []clustermap.Node) *Groups {
	g := &Groups{nodes: nodes, tables: map[segment.Geometry]*groupTable{}}
	var members []*clustermap.Node
	for index := range nodes {
		if nodes[index].IsMember() {
			members = append(members, &nodes[index])
		}
	}
	for ring := range g.rings {
		g.rings[ring], g.ringIndexes[ring] = sortOnRing(members, uint64(ring)), make(map[clustermap.NodeID]int, len(members))
		for index, node := range g.rings[ring] {
			g.ringIndexes[ring][node.ID] = index
		}
	}
	memberCount, rackLimit := countMembers(nodes), getRackLimit(nodes, chunkstore.FullPercent)
	if widest, isPossible := segment.ChooseGeometry(memberCount, countDestinations(nodes, rackLimit, (*clustermap.Node).IsMember)); isPossible {
		space := newFreeSpace(nodes, (*clustermap.Node).IsMember)
		g.Geometry = space.narrowGeometry(memberCount, widest)
		_, _, strandedBytes := space.measureUsable(g.Geometry.GetWidth())
		g.strandedShare = max(strandedBytes/space.totalFree, 0)
	}
	return g
}

func (g *Groups) getTable(geometry segment.Geometry) *groupTable {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.tables[geometry] != nil {
		return g.tables[geometry]
	}
	table := &groupTable{hashes: map[uint64]struct{}{}}
	shares, rackLimit, width := newNodeShares(g.nodes, geometry, (*clustermap.Node).IsMember), getMoveRackLimit(g.nodes, geometry), geometry.GetWidth()
	for ring, order := range g.rings {
		for start := range order {
			group := g.chooseGroup(uint64(ring), start, width, candidateFactor*width, shares, rackLimit)
			if group == nil {
				group = g.chooseGroup(uint64(ring), start, width, len(order), shares, rackLimit)
			}
			table.byStart[ring] = append(table.byStart[ring], group)
			table.hashes[hashGroup(uint64(ring), group)] = struct{}{}
		}
	}
	g.tables[geometry] = table
	return table
}

// chooseGroup returns the nodes that a seal would take among the candidateCount from start, or nil.
func (g *Groups) chooseGroup(ring uint64, start, width, candidateCount int, shares *nodeShares, rackLimit int) []clustermap.NodeID {
	order, candidates := g.rings[ring], &placement{racks: newRackCounter(rackLimit)}
	offset := convertToOffset(hashPair(ringCount+ring, uint64(order[start].ID)))
	for distance := range min(candidateCount, len(order)) {
		uniform := (float64(distance) + offset) / float64(len(order))
		candidates.destinations = append(candidates.destinations, shares.newDestination(order[(start+distance)%len(order)], uniform))
	}
	group := make([]clustermap.NodeID, width)
	for index := range group {
		node := candidates.takeNode(anyPosition)
		if node == nil {
			return nil
		}
		group[index] = node.ID
	}
	return group
}

// hashGroup does not depend on the order of nodes.
func hashGroup(ring uint64, nodes []clustermap.NodeID) (sum uint64) {
	for _, id := range nodes {
		sum += hashPair(ring, uint64(id))
	}
	return sum
}

// GetUsableShare returns the part of the raw capacity that stripes can fill. It is below 1 if a few nodes are
// larger than one chunk of every stripe.
func (g *Groups) GetUsableShare() float64 { return 1 - g.strandedShare }

// IsNarrow reports whether a new stripe has more chunks than layout, and no fewer parity chunks.
func (g *Groups) IsNarrow(layout *segment.Layout) bool {
	return layout.GetWidth() < g.Geometry.GetWidth() && layout.ParityCount <= g.Geometry.ParityCount
}

// PlanMoves returns the moves that put a stripe on a group that overlaps its nodes, or nil if it is on one.
// isNew selects the nodes that hold less than their share. Stripes that have none of them may shift to those nearby.
func (g *Groups) PlanMoves(layout *segment.Layout, isNew func(clustermap.NodeID) bool) []ChunkMove {
	ring, table := chooseRing(layout.ID), g.getTable(layout.Geometry)
	order, holders := g.rings[ring], make([]clustermap.NodeID, len(layout.Chunks))
	for position, chunk := range layout.Chunks {
		holders[position] = chunk.Node
	}
	first, ownLength := g.findStripeArc(layout)
	_, isGroup := table.hashes[hashGroup(ring, holders)]
	if ownLength == 0 || isGroup && slices.ContainsFunc(holders, isNew) {
		return nil
	}
	length := ownLength
	for length < len(order) && isNew(order[(first+length)%len(order)].ID) {
		length++
	}
	for length < len(order) && isNew(order[(first+len(order)-1)%len(order)].ID) {
		first, length = (first+len(order)-1)%len(order), length+1
	}
	if isGroup && length == ownLength {
		return nil
	}
	// Every group within the arc is equally likely, which gives each of its nodes an equal share.
	startCount := max(length-layout.GetWidth()+1, 1)
	if length == len(order) && ownLength < length {
		startCount = length
	}
	start := (first + int(hashSegment(layout.ID)/ringCount%uint64(startCount))) % len(order)
	return listMoves(layout, table.byStart[ring][start])
}

// ListShifts returns the moves to each group that starts at the stripe's first node or next to it.
func (g *Groups) ListShifts(layout *segment.Layout) (shifts [][]ChunkMove) {
	groups := g.getTable(layout.Geometry).byStart[chooseRing(layout.ID)]
	first, length := g.findStripeArc(layout)
	for offset := -1; offset <= 1 && length > 0; offset++ {
		shifts = append(shifts, listMoves(layout, groups[(first+offset+len(groups))%len(groups)]))
	}
	return shifts
}

// findStripeArc is findArc for the members that have a chunk. Without any, length is 0.
func (g *Groups) findStripeArc(layout *segment.Layout) (first, length int) {
	ringIndexes := g.ringIndexes[chooseRing(layout.ID)]
	var indexes []int
	for _, chunk := range layout.Chunks {
		if index, isMember := ringIndexes[chunk.Node]; isMember {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return 0, 0
	}
	slices.Sort(indexes)
	return findArc(indexes, len(ringIndexes))
}

// listMoves gives the nodes of group that have no chunk those that are outside it.
func listMoves(layout *segment.Layout, group []clustermap.NodeID) (moves []ChunkMove) {
	unused := slices.DeleteFunc(slices.Clone(group), func(id clustermap.NodeID) bool { return findPosition(layout, id) != anyPosition })
	// The order keeps the data chunks, which take all reads, off any preferred node.
	seed := hashSegment(layout.ID)
	slices.SortFunc(unused, func(a, b clustermap.NodeID) int {
		return cmp.Compare(hashPair(seed, uint64(a)), hashPair(seed, uint64(b)))
	})
	for position, chunk := range layout.Chunks {
		if len(moves) < len(unused) && !slices.Contains(group, chunk.Node) {
			moves = append(moves, ChunkMove{Position: position, Node: unused[len(moves)]})
		}
	}
	return moves
}

// getGroup returns one of the groups for a new stripe, or nil.
func (g *Groups) getGroup(layout *segment.Layout) []clustermap.NodeID {
	groups := g.getTable(layout.Geometry).byStart[chooseRing(layout.ID)]
	if len(groups) == 0 {
		return nil
	}
	return groups[hashSegment(layout.ID)/ringCount%uint64(len(groups))]
}

// preferGroup makes the nodes of group the first choice among those that are not failing.
func (p *placement) preferGroup(group []clustermap.NodeID) {
	for index := range p.destinations {
		if entry := &p.destinations[index]; entry.rank <= rankSlow && slices.Contains(group, entry.node.ID) {
			entry.rank, entry.sortKey, entry.rackQuota = rankHealthy, -1, len(group)
		}
	}
}
