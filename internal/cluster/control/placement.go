package control

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"reflect"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// A shard's target placement is its home node and the next usable nodes on the ring, so each node
// shares Raft groups with about 8 others at any cluster size. journal/decisions/control-group.md has the
// alternatives.

// maxIncomingReplicas limits the replicas that one node receives at a time, except to replace a lost node.
const maxIncomingReplicas = 4

// GroupReport is what the leader of a Raft group reports about its membership.
type GroupReport struct {
	Shard             clustermap.ShardID  `json:"shard"`
	Term              uint64              `json:"term"`
	Voters            []clustermap.NodeID `json:"voters"`
	HealthyVoterCount int                 `json:"healthy_voter_count"`
	// CompletedRebalance is the clustermap.Rebalance.Number for which the leader has nothing left to do.
	CompletedRebalance uint64 `json:"completed_rebalance,omitempty"`
	// LoadTotal is the work for clients in Term, in tile reads.
	LoadTotal int64 `json:"load_total,omitempty"`
}

// NewGroupReport returns the report of a replica that leads in term.
func NewGroupReport(id clustermap.ShardID, term uint64, replica replication.Replica) GroupReport {
	status := replica.GetStatus()
	return GroupReport{Shard: id, Term: term, Voters: status.Voters, HealthyVoterCount: status.HealthyVoterCount}
}

// divideEvenly returns index/count of 2^64.
func divideEvenly(index, count int) uint64 {
	quotient, _ := bits.Div64(uint64(index), 0, uint64(count))
	return quotient
}

// getRange returns range number index of count equal ranges.
func getRange(index, count int) (keys tile.Range) {
	if index > 0 {
		keys.Start = tile.RoutingKey(binary.BigEndian.AppendUint64(nil, divideEvenly(index, count)))
	}
	if index+1 < count {
		keys.End = tile.RoutingKey(binary.BigEndian.AppendUint64(nil, divideEvenly(index+1, count)))
	}
	return keys
}

// interleaveRacks sets the ring positions so that the nodes of each rack are evenly spaced. records is sorted by ID.
func interleaveRacks(records []nodeRecord) {
	rackSizes, placedCounts := map[string]int{}, map[string]int{}
	for _, record := range records {
		rackSizes[record.Rack]++
	}
	for index := range records {
		rack := records[index].Rack
		records[index].RingPosition = divideEvenly(2*placedCounts[rack]+1, 2*rackSizes[rack])
		placedCounts[rack]++
	}
	for position, record := range buildRing(records) {
		index, _ := slices.BinarySearchFunc(records, record.ID, func(other nodeRecord, id clustermap.NodeID) int { return cmp.Compare(other.ID, id) })
		records[index].RingPosition = divideEvenly(position, len(records))
	}
}

// ring is the nodes in placement order. It includes removed nodes, which are never chosen.
type ring []nodeRecord

func buildRing(records []nodeRecord) ring {
	return slices.SortedFunc(slices.Values(records), func(a, b nodeRecord) int {
		return cmp.Or(cmp.Compare(a.RingPosition, b.RingPosition), cmp.Compare(a.Rack, b.Rack), cmp.Compare(a.ID, b.ID))
	})
}

// listIndexes returns the ring index of the node with ID n at index n.
func (r ring) listIndexes() []int {
	indexes := make([]int, len(r)+1)
	for index := range r {
		indexes[r[index].ID] = index
	}
	return indexes
}

// choosePosition returns the ring position for a new node: the middle of the widest gap among
// those that are farthest from the other nodes of rack.
func (r ring) choosePosition(rack string) uint64 {
	bestCost, bestWidth, bestPosition := math.MaxInt, uint64(0), uint64(0)
	for index := range r {
		cost := 0
		for distance := range clustermap.VoterCount - 1 {
			for _, neighbor := range []int{index + len(r) - distance, index + 1 + distance} {
				if record := &r[neighbor%len(r)]; record.Rack == rack && record.State != clustermap.NodeRemoved {
					cost += clustermap.VoterCount - distance
				}
			}
		}
		width := r[(index+1)%len(r)].RingPosition - r[index].RingPosition
		if cost < bestCost || (cost == bestCost && width > bestWidth) {
			bestCost, bestWidth, bestPosition = cost, width, r[index].RingPosition+width/2
		}
	}
	return bestPosition
}

// findTarget returns up to VoterCount nodes from the ring index start onward. A node that is down
// keeps its replicas but gets no new one. A draining node is used only if no other is left, and only then does
// a demoted node get a new replica.
func (r ring) findTarget(start int, current []clustermap.NodeID) []clustermap.NodeID {
	target := make([]clustermap.NodeID, 0, clustermap.VoterCount)
	for _, isLastResort := range []bool{false, true} {
		for offset := 0; offset < len(r) && len(target) < clustermap.VoterCount; offset++ {
			node := &r[(start+offset)%len(r)]
			isUsable := node.State == clustermap.NodeUp || (node.State == clustermap.NodeDown && slices.Contains(current, node.ID))
			isAvoided := node.IsDraining || node.IsDemoted() && !slices.Contains(current, node.ID)
			if isUsable && isAvoided == isLastResort {
				target = append(target, node.ID)
			}
		}
	}
	return target
}

// placeInitialShards returns the control group and shardCount data shards, spread over the ring.
func placeInitialShards(records []nodeRecord, shardCount int) []shardRecord {
	nodes := buildRing(records)
	shards := make([]shardRecord, shardCount+1)
	for id := range shards {
		start := 0
		if id > 0 {
			shards[id].Range = getRange(id-1, shardCount)
			start = (id - 1) * len(nodes) / shardCount
		}
		shards[id].ID, shards[id].Home, shards[id].Nodes = clustermap.ShardID(id), nodes[start].ID, nodes.findTarget(start, nil)
	}
	if control := &shards[clustermap.ControlShard]; len(nodes) >= clustermap.MinLargeNodeCount {
		control.Home = chooseControlHome(records, control.Home, shards[1].Home)
		control.Nodes = nodes.findTarget(nodes.listIndexes()[control.Home], nil)
	}
	return shards
}

func isFailed(node *clustermap.Node) bool {
	return node.State == clustermap.NodeLost || node.State == clustermap.NodeRemoved
}

// balanceHomes returns the home of each shard. It moves data shards from draining and removed
// nodes, and from nodes that have two more than another. A lost node stays the home of its
// shards, so it gets the same replicas back when it returns.
func balanceHomes(current *state) []clustermap.NodeID {
	homes := make([]clustermap.NodeID, len(current.shardRecords))
	homeCounts := make([]int, len(current.Nodes)+1)
	for id, record := range current.shardRecords {
		homes[id] = record.Home
		if id > 0 {
			homeCounts[record.Home]++
		}
	}
	findLeastLoaded := func() (least clustermap.NodeID) {
		for index := range current.Nodes {
			node := &current.Nodes[index]
			if node.IsInNormalService() && !node.IsDraining && (least == 0 || homeCounts[node.ID] < homeCounts[least]) {
				least = node.ID
			}
		}
		return least
	}
	least, isLarge, logShard := findLeastLoaded(), current.IsLarge(), current.GetChangeLogShard()
	for least != 0 {
		// The control group stays: findTarget skips a home that is not usable.
		source, sourceLoad := 0, homeCounts[least]+1
		for id := 1; id < len(homes); id++ {
			load := homeCounts[homes[id]]
			if home := current.GetNode(homes[id]); home.IsDraining || home.State == clustermap.NodeRemoved {
				load = math.MaxInt
			} else if isLarge && id == int(logShard) {
				continue
			}
			if load > sourceLoad {
				source, sourceLoad = id, load
			}
		}
		if source == 0 {
			break
		}
		homeCounts[homes[source]]--
		homeCounts[least]++
		homes[source], least = least, findLeastLoaded()
	}
	if isLarge {
		homes[clustermap.ControlShard] = chooseControlHome(current.nodeRecords, homes[clustermap.ControlShard], homes[logShard])
	}
	return homes
}

// planPlacement returns the next step of each reported group toward its target placement.
func planPlacement(current *state, reports map[clustermap.ShardID]GroupReport, loads *loadSurvey) *delta {
	nodes := buildRing(current.nodeRecords)
	ringIndexes := nodes.listIndexes()
	incomingCounts := make([]int, len(nodes)+1)
	for _, record := range current.shardRecords {
		report, isReported := reports[record.ID]
		for _, id := range record.Nodes {
			if isReported && !slices.Contains(report.Voters, id) {
				incomingCounts[id]++
			}
		}
	}
	homes, placements := balanceHomes(current), make([][]clustermap.NodeID, len(current.shardRecords))
	for id, home := range homes {
		record := current.shardRecords[id]
		placement := record.Nodes
		if report, isReported := reports[record.ID]; isReported {
			target := spreadLeader(nodes.findTarget(ringIndexes[home], placement), home, record.ID)
			placement = stepPlacement(&current.Map, placement, target, report, incomingCounts)
			if len(target) > 0 && !slices.Contains(placement, target[0]) && clustermap.CountCommonNodes(placement, record.Nodes) == len(placement) {
				placement = record.Nodes // The leader stays until its successor has a replica.
			}
		}
		placements[id] = placement
	}
	balanceLeaders(current, placements, reports, loads)
	changes := current.newDelta()
	for id, record := range current.shardRecords {
		if homes[id] != record.Home || !slices.Equal(placements[id], record.Nodes) {
			record.Home, record.Nodes = homes[id], placements[id]
			changes.setShard(record)
		}
	}
	return changes
}

// addPlacement adds to changes the placement that follows from them. With a version of its own, a leadership could move twice.
func addPlacement(current *state, changes *delta, reports map[clustermap.ShardID]GroupReport, loads *loadSurvey) error {
	next, err := current.apply(changes)
	if err != nil {
		return err
	}
	// A new ring order waits for the rackSeparator, so only leaders change here.
	for _, record := range planPlacement(next, reports, loads).Shards {
		if isReordering(&current.shardRecords[record.ID], &record) {
			changes.setShard(record)
		}
	}
	return nil
}

// isReordering reports whether next differs from previous only in the order of its nodes.
func isReordering(previous, next *shardRecord) bool {
	reordered := *previous
	reordered.Nodes, reordered.Version = next.Nodes, next.Version
	return reflect.DeepEqual(&reordered, next) && clustermap.CountCommonNodes(previous.Nodes, next.Nodes) == len(previous.Nodes)
}

// CountPlannedVoters returns the most voters that a group can get on the nodes ids, by the moves and
// splits that may follow while no node changes.
func (a *Agent) CountPlannedVoters(ids []clustermap.NodeID) int {
	return countPlannedVoters(a.state.Load(), a.getGroupReports(), ids)
}

func countPlannedVoters(current *state, reports map[clustermap.ShardID]GroupReport, ids []clustermap.NodeID) int {
	return findPlannedMaximum(current, reports, func(voters []clustermap.NodeID) int { return clustermap.CountCommonNodes(voters, ids) })
}

// CountPlannedRackVoters returns the largest CountPlannedVoters of any rack.
func (a *Agent) CountPlannedRackVoters() int {
	current := a.state.Load()
	return findPlannedMaximum(current, a.getGroupReports(), current.CountLargestRack)
}

// getGroupReports returns nil unless this node leads the control group.
func (a *Agent) getGroupReports() map[clustermap.ShardID]GroupReport {
	if current := a.getLeader(); current != nil {
		return current.getRecentReports()
	}
	return nil
}

// findPlannedMaximum returns the maximum of countVoters over the sets of nodes from which a group can get its voters.
func findPlannedMaximum(current *state, reports map[clustermap.ShardID]GroupReport, countVoters func(voters []clustermap.NodeID) int) (maxCount int) {
	records := slices.Clone(current.nodeRecords)
	for _, moved := range new(rackSeparator).planPositions(current).Nodes {
		records[moved.ID-1] = moved
	}
	nodes := buildRing(records)
	ringIndexes := nodes.listIndexes()
	// A split can give its child any home.
	for index := range nodes {
		maxCount = max(maxCount, countVoters(nodes.findTarget(index, nil)))
	}
	// A move passes through mixtures of the reported voters, the placement and the target.
	for id, home := range balanceHomes(current) {
		placement := current.shardRecords[id].Nodes
		target := nodes.findTarget(ringIndexes[home], placement)
		maxCount = max(maxCount, countVoters(clustermap.UniteNodes(reports[clustermap.ShardID(id)].Voters, placement, target)))
	}
	return maxCount
}

// spreadLeader rotates the target of a shard whose home is not usable. Otherwise the next node on
// the ring would lead all the shards of its lost neighbors.
func spreadLeader(target []clustermap.NodeID, home clustermap.NodeID, id clustermap.ShardID) []clustermap.NodeID {
	if len(target) == 0 || target[0] == home {
		return target
	}
	first := int(id) % len(target)
	return slices.Concat(target[first:], target[:first])
}

// stepPlacement replaces failed nodes at once, and one other node only while the group is healthy
// and matches its placement. A quorum of the reported voters always stays.
func stepPlacement(current *clustermap.Map, placement, target []clustermap.NodeID, report GroupReport, incomingCounts []int) []clustermap.NodeID {
	if slices.Equal(placement, target) {
		return placement
	}
	// Sorting by rank puts the preferred leader first and the next node to replace last.
	getRank := func(id clustermap.NodeID) int {
		node := current.GetNode(id)
		switch index := slices.Index(target, id); {
		case index >= 0:
			return index
		case isFailed(node) && !slices.Contains(report.Voters, id):
			return len(target) + 3
		case isFailed(node):
			return len(target) + 2
		case node.IsDraining:
			return len(target) + 1
		}
		return len(target)
	}
	sortByRank := func(ids []clustermap.NodeID) []clustermap.NodeID {
		return slices.SortedStableFunc(slices.Values(ids), func(a, b clustermap.NodeID) int { return getRank(a) - getRank(b) })
	}
	placement = sortByRank(placement)
	last := len(placement) - 1
	replaceLast := func(candidate clustermap.NodeID) []clustermap.NodeID {
		return slices.Concat(placement[:last], []clustermap.NodeID{candidate})
	}
	keepsRackLimit := func(candidate clustermap.NodeID) bool {
		return current.CountLargestRack(replaceLast(candidate)) <= maxRackVoterCount
	}
	candidates := slices.DeleteFunc(slices.Clone(target), func(id clustermap.NodeID) bool { return slices.Contains(placement, id) })
	for len(candidates) > 0 {
		// If both placement and target are within the rack limit, one of the candidates keeps it.
		index := max(slices.IndexFunc(candidates, keepsRackLimit), 0)
		candidate := candidates[index]
		candidates = slices.Delete(candidates, index, index+1)
		isSettled := report.HealthyVoterCount >= clustermap.VoterCount && clustermap.CountCommonNodes(placement, report.Voters) == clustermap.VoterCount
		mayReplace := isFailed(current.GetNode(placement[last])) || (isSettled && incomingCounts[candidate] < maxIncomingReplicas)
		replaced := replaceLast(candidate)
		if mayReplace && clustermap.CountCommonNodes(replaced, report.Voters) >= clustermap.QuorumSize {
			placement = sortByRank(replaced)
			incomingCounts[candidate]++
		}
	}
	return placement
}
