package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

const (
	testAccessKey = "ADMINKEY"
	testSecretKey = "0123456789abcdef"
)

func formatAddress(index int) string { return fmt.Sprintf("node-%d:1", index) }

// newTestState returns an initial map in which consecutive nodes share a rack.
func newTestState(t testing.TB, nodeCount, rackCount, shardCount int) *state {
	t.Helper()
	members := make([]membershipResponse, nodeCount)
	for index := range members {
		members[index].Incarnation, members[index].MaxLevel = uint64(100+index), clustermap.LatestLevel
		members[index].Location = Location{Address: formatAddress(index), Rack: fmt.Sprint(index * rackCount / nodeCount)}
	}
	options := BootstrapOptions{ClusterID: "test", ShardCount: shardCount, Settings: DefaultSettings, AccessKey: testAccessKey, SecretKey: testSecretKey}
	return mustApply(t, &state{})(planInitialMap(options, members))
}

// mustApply returns a function that takes the results of a plan function.
func mustApply(t testing.TB, current *state) func(*delta, error) *state {
	return func(changes *delta, err error) *state {
		t.Helper()
		if err == nil {
			current, err = current.apply(changes)
		}
		if err != nil {
			t.Fatal(err)
		}
		return current
	}
}

func setNodeState(t testing.TB, current *state, id clustermap.NodeID, nodeState clustermap.NodeState) *state {
	changes, record := current.newDelta(), current.nodeRecords[id-1]
	record.State = nodeState
	changes.setNode(record)
	return mustApply(t, current)(changes, nil)
}

// reportSettled returns the reports of groups whose voters match their placement.
func reportSettled(current *state) map[clustermap.ShardID]GroupReport {
	reports := map[clustermap.ShardID]GroupReport{}
	for _, record := range current.shardRecords {
		report := GroupReport{Shard: record.ID, Voters: record.Nodes}
		for _, id := range record.Nodes {
			if current.GetNode(id).State == clustermap.NodeUp {
				report.HealthyVoterCount++
			}
		}
		reports[record.ID] = report
	}
	return reports
}

// converge applies placement steps until none is left, and counts the replicas that moved.
func converge(t testing.TB, current *state) (converged *state, movedCount int) {
	t.Helper()
	for range 1000 {
		changes := planPlacement(current, reportSettled(current), newLoadSurvey(current))
		if changes.isEmpty() {
			return current, movedCount
		}
		for _, record := range changes.Shards {
			movedCount += clustermap.VoterCount - clustermap.CountCommonNodes(record.Nodes, current.shardRecords[record.ID].Nodes)
		}
		current = mustApply(t, current)(changes, nil)
	}
	t.Fatal("placement has not converged after 1000 steps")
	return nil, 0
}

func countReplicas(current *state, id clustermap.NodeID) (leaderCount, replicaCount int) {
	for _, shard := range current.Shards {
		if shard.Nodes[0] == id {
			leaderCount++
		}
		replicaCount += clustermap.CountCommonNodes(shard.Nodes, []clustermap.NodeID{id})
	}
	return leaderCount, replicaCount
}

func TestInitialPlacementIsBalancedAndSpreadOverRacks(t *testing.T) {
	current := newTestState(t, 30, 5, 240)
	peers := map[clustermap.NodeID]bool{}
	for _, record := range current.shardRecords {
		racks := map[string]bool{}
		for _, id := range record.Nodes {
			racks[current.GetNode(id).Rack] = true
			if slices.Contains(record.Nodes, 1) && id != 1 {
				peers[id] = true
			}
		}
		if len(racks) != clustermap.VoterCount {
			t.Errorf("shard %d is in %d racks, expected 5", record.ID, len(racks))
		}
	}
	if len(peers) != 8 {
		t.Errorf("node 1 has %d peers, expected 8", len(peers))
	}
	for _, node := range current.Nodes {
		if leaderCount, replicaCount := countReplicas(current, node.ID); leaderCount != 8 || replicaCount != 40 {
			t.Errorf("node %d has %d leaders and %d replicas, expected 8 and 40", node.ID, leaderCount, replicaCount)
		}
	}
	if changes := planPlacement(current, reportSettled(current), newLoadSurvey(current)); !changes.isEmpty() {
		t.Errorf("the initial placement is not stable: %+v", changes.Shards)
	}
}

func TestRangesCoverAllRoutingKeys(t *testing.T) {
	for _, shardCount := range []int{1, 2, 7, 4800} {
		current := newTestState(t, 5, 1, shardCount)
		var end tile.RoutingKey
		for _, shard := range current.Shards {
			if shard.Range.Start != end {
				t.Fatalf("shard %d of %d starts at %x, expected %x", shard.ID, shardCount, shard.Range.Start, end)
			}
			end = shard.Range.End
		}
		if end != "" || len(current.Shards) != shardCount {
			t.Errorf("%d shards end at %x, expected %d without a bound", len(current.Shards), end, shardCount)
		}
	}
}

func TestLostNodeIsReplacedAndGetsItsReplicasBack(t *testing.T) {
	initial := newTestState(t, 12, 1, 96)
	if _, movedCount := converge(t, setNodeState(t, initial, 3, clustermap.NodeDown)); movedCount != 0 {
		t.Errorf("%d replicas moved from a node that is only down", movedCount)
	}
	lost, movedCount := converge(t, setNodeState(t, initial, 3, clustermap.NodeLost))
	if _, replicaCount := countReplicas(lost, 3); replicaCount != 0 || slices.Contains(lost.Control.Nodes, 3) || movedCount != 41 {
		t.Errorf("the lost node has %d replicas after %d moves, expected 0 after 41; control is %v", replicaCount, movedCount, lost.Control.Nodes)
	}
	if leaderCount, _ := countReplicas(lost, 4); leaderCount > 10 {
		t.Errorf("the lost node's successor leads %d shards, expected at most 10", leaderCount)
	}
	returned := setNodeState(t, lost, 3, clustermap.NodeUp)
	if changes := planPlacement(returned, reportSettled(returned), newLoadSurvey(returned)); len(changes.Shards) != maxIncomingReplicas {
		t.Errorf("the first step moves %d replicas, expected %d", len(changes.Shards), maxIncomingReplicas)
	}
	returned, _ = converge(t, returned)
	for id, record := range returned.shardRecords {
		if expected := initial.shardRecords[id].Nodes; !slices.Equal(record.Nodes, expected) {
			t.Errorf("shard %d is on %v, expected %v", id, record.Nodes, expected)
		}
	}
}

func TestLostNodeStaysWithoutASpareNode(t *testing.T) {
	current, movedCount := converge(t, setNodeState(t, newTestState(t, 5, 1, 5), 2, clustermap.NodeLost))
	if leaderCount, replicaCount := countReplicas(current, 2); movedCount != 0 || leaderCount != 0 || replicaCount != 5 {
		t.Errorf("the lost node has %d leaders and %d replicas after %d moves, expected 0, 5 and 0", leaderCount, replicaCount, movedCount)
	}
}

func TestNewNodeGetsItsShareAndDrainedNodeLosesIt(t *testing.T) {
	for _, nodeCount := range []int{12, 600} {
		current := newTestState(t, nodeCount, 6, 8*nodeCount)
		current = mustApply(t, current)(planJoin(current, &joinRequest{Location: Location{Address: "new:1", Rack: "0"}, Incarnation: 7}))
		current, movedCount := converge(t, current)
		added := clustermap.NodeID(nodeCount + 1)
		if leaderCount, replicaCount := countReplicas(current, added); leaderCount != 7 || replicaCount < 35 || movedCount > 80 {
			t.Errorf("node %d has %d leaders and %d replicas after %d moves, expected 7 and 35 or more after at most 80", added, leaderCount, replicaCount, movedCount)
		}
		t.Logf("adding a node to %d moves %d replicas", nodeCount, movedCount)
		current, _ = converge(t, mustApply(t, current)(planNodeChange(current, DrainNode, 1)))
		if _, replicaCount := countReplicas(current, 1); replicaCount != 0 || slices.Contains(current.Control.Nodes, 1) {
			t.Errorf("the drained node has %d replicas; control is %v", replicaCount, current.Control.Nodes)
		}
	}
}

func TestPlacementKeepsAQuorumOfReportedVoters(t *testing.T) {
	nodeStates := []clustermap.NodeState{clustermap.NodeUp, clustermap.NodeUp, clustermap.NodeDown, clustermap.NodeLost}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := newTestState(t, 10, 3, 20)
		reports := reportSettled(current)
		for range 100 {
			id := clustermap.NodeID(1 + random.IntN(len(current.Nodes)))
			current = setNodeState(t, current, id, nodeStates[random.IntN(len(nodeStates))])
			if changes, err := planNodeChange(current, []AdminAction{DrainNode, UndrainNode, UndrainNode}[random.IntN(3)], id); err == nil {
				current = mustApply(t, current)(changes, nil)
			}
			current = mustApply(t, current)(planPlacement(current, reports, newLoadSurvey(current)), nil)
			settled := reportSettled(current)
			for _, record := range current.shardRecords {
				distinct := slices.Compact(slices.Sorted(slices.Values(record.Nodes)))
				if voters := reports[record.ID].Voters; len(distinct) != clustermap.VoterCount || clustermap.CountCommonNodes(record.Nodes, voters) < clustermap.QuorumSize {
					t.Fatalf("seed %d: shard %d is placed on %v with voters %v", seed, record.ID, record.Nodes, voters)
				}
				if random.IntN(4) == 0 {
					reports[record.ID] = settled[record.ID]
				}
			}
		}
	}
}

// The prediction covers every placement on the way to the target, and those of later splits.
func TestPlannedVotersBoundAllLaterPlacements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		current := newTestState(t, 12, 4, 12)
		for index := range 4 {
			current = mustApply(t, current)(planJoin(current, &joinRequest{Location: Location{Address: fmt.Sprint("new:", index), Rack: "4"}, Incarnation: 7}))
		}
		var ids []clustermap.NodeID
		for _, index := range random.Perm(len(current.Nodes))[:4] {
			ids = append(ids, clustermap.NodeID(index+1))
		}
		bound := countPlannedVoters(current, nil, ids)
		for step := range 60 {
			if parent := current.Shards[random.IntN(len(current.Shards))]; step >= 40 {
				current = mustApply(t, current)(planSplit(current, &splitRequest{Shard: parent.ID, Ranges: []tile.Range{{Start: parent.Range.Start + "x", End: parent.Range.End}}}))
				if homes := balanceHomes(current); slices.ContainsFunc(current.shardRecords, func(record shardRecord) bool { return homes[record.ID] != record.Home }) {
					t.Fatal("a split has made the homes unbalanced")
				}
			}
			if changes := planPlacement(current, reportSettled(current), newLoadSurvey(current)); !changes.isEmpty() {
				current = mustApply(t, current)(changes, nil)
			}
			for _, record := range current.shardRecords {
				if count := clustermap.CountCommonNodes(record.Nodes, ids); count > bound {
					t.Fatalf("shard %d has %d voters on %v, expected at most %d", record.ID, count, ids, bound)
				}
			}
		}
	}
}

// The map of a status can be older than the step that replaces a voter.
func TestPlannedVotersIncludeAVoterThatIsBeingReplaced(t *testing.T) {
	current := newTestState(t, 12, 4, 12)
	reports, rack := reportSettled(current), []clustermap.NodeID{1, 2, 3}
	settledCount := countPlannedVoters(current, reports, rack)
	reports[1] = GroupReport{Shard: 1, Voters: []clustermap.NodeID{3, 4, 7, 10, 11}}
	if count := countPlannedVoters(current, reports, rack); settledCount != 2 || count != 3 {
		t.Errorf("the rack can get %d voters, and %d during the replacement, expected 2 and 3", settledCount, count)
	}
}

func BenchmarkPlanPlacement600Nodes(b *testing.B) {
	current := newTestState(b, 600, 20, 4800)
	reports := reportSettled(current)
	for b.Loop() {
		planPlacement(current, reports, newLoadSurvey(current))
	}
}

func BenchmarkCountPlannedVoters600Nodes(b *testing.B) {
	current := newTestState(b, 600, 30, 4800)
	var rack []clustermap.NodeID
	for id := range clustermap.NodeID(20) {
		rack = append(rack, id+1)
	}
	for b.Loop() {
		if count := countPlannedVoters(current, nil, rack); count != 1 {
			b.Fatalf("a rack can get %d voters of one shard, expected 1", count)
		}
	}
}
