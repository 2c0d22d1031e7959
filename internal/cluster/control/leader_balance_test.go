package control

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

var slowDemotion = clustermap.Demotion{Fault: clustermap.FaultSlow, Evidence: "test"}

// changeNodes commits the change of the nodes with ids as the monitor does, and returns the converged state.
func changeNodes(t *testing.T, current *state, change func(node *clustermap.Node), ids ...clustermap.NodeID) *state {
	t.Helper()
	changes := current.newDelta()
	for _, id := range ids {
		record := current.nodeRecords[id-1]
		change(&record.Node)
		changes.setNode(record)
	}
	err := addPlacement(current, changes, reportSettled(current), newLoadSurvey(current))
	converged, _ := converge(t, mustApply(t, current)(changes, err))
	return converged
}

// listLeaders is indexed by ShardID.
func listLeaders(current *state) (leaders []clustermap.NodeID) {
	for _, record := range current.shardRecords {
		leaders = append(leaders, current.FindLeader(record.Nodes, record.ID))
	}
	return leaders
}

// countLeaderships is indexed by NodeID, and includes the control group.
func countLeaderships(current *state) []int {
	counts := make([]int, len(current.Nodes)+1)
	for _, leader := range listLeaders(current) {
		counts[leader]++
	}
	return counts
}

func countTransfers(previous, next *state) (count int) {
	leaders := listLeaders(next)
	for id, leader := range listLeaders(previous) {
		if leader != leaders[id] {
			count++
		}
	}
	return count
}

func TestLeadershipsOfAdjacentNodesSpreadOverTheRing(t *testing.T) {
	initial, _ := converge(t, newTestState(t, 600, 15, 4800))
	nodes := buildRing(initial.nodeRecords)
	for name, change := range map[string]func(*clustermap.Node){
		"down":     func(node *clustermap.Node) { node.State = clustermap.NodeDown },
		"lost":     func(node *clustermap.Node) { node.State = clustermap.NodeLost },
		"demoted":  func(node *clustermap.Node) { node.Demotion = slowDemotion },
		"shedding": func(node *clustermap.Node) { node.SheddingEvidence = "test" },
	} {
		ids := []clustermap.NodeID{nodes[100].ID, nodes[101].ID}
		next := changeNodes(t, initial, change, ids...)
		counts, transferCount := countLeaderships(next), countTransfers(initial, next)
		t.Logf("two %s nodes cause %d transfers", name, transferCount)
		if most := slices.Max(counts); most > 10 || counts[ids[0]]+counts[ids[1]] > 0 || transferCount > 32 {
			t.Errorf("with two %s nodes, one leads %d shards after %d transfers, expected at most 10 and 32", name, most, transferCount)
		}
	}
}

func TestRandomVerdictsKeepLeadershipsBoundedAndStable(t *testing.T) {
	const nodeCount, stepCount = 100, 150
	initial, _ := converge(t, newTestState(t, nodeCount, 10, 8*nodeCount))
	restore := func(node *clustermap.Node) { node.Demotion, node.SheddingEvidence = clustermap.Demotion{}, "" }
	for seed := range uint64(4) {
		random, current, transferCount := rand.New(rand.NewPCG(seed, 0)), initial, 0
		var affected []clustermap.NodeID
		for range stepCount {
			id, change := clustermap.NodeID(1+random.IntN(nodeCount)), func(node *clustermap.Node) { node.SheddingEvidence = "test" }
			if len(affected) == nodeCount/10 {
				id, affected, change = affected[0], affected[1:], restore
			} else if affected = append(affected, id); random.IntN(2) == 0 {
				change = func(node *clustermap.Node) { node.Demotion = slowDemotion }
			}
			next := changeNodes(t, current, change, id)
			if most := slices.Max(countLeaderships(next)); most > 12 || next.Version != current.Version+1 {
				t.Fatalf("seed %d: a node leads %d shards after %d versions, expected at most 12 after one", seed, most, next.Version-current.Version)
			}
			current, transferCount = next, transferCount+countTransfers(current, next)
		}
		if t.Logf("seed %d: %d transfers for each verdict", seed, transferCount/stepCount); transferCount > 24*stepCount {
			t.Errorf("seed %d: expected at most 24 transfers for each verdict", seed)
		}
		counts := countLeaderships(changeNodes(t, current, restore, clustermap.UniteNodes(affected)...))
		if unevenCount := len(slices.DeleteFunc(counts[1:], func(count int) bool { return count == 8 })); unevenCount > 14 {
			t.Errorf("seed %d: %d nodes lack their share after the last verdict, expected only the two dedicated ones and their neighbors", seed, unevenCount)
		}
	}
}

func TestLargeClusterDedicatesSeparateNodesToControlAndChangeLog(t *testing.T) {
	grown := newTestState(t, clustermap.MinLargeNodeCount-1, 8, 8*clustermap.MinLargeNodeCount)
	if !slices.Equal(grown.Control.Nodes, grown.Shards[0].Nodes) {
		t.Fatalf("the control group of a small cluster is on %v, expected %v", grown.Control.Nodes, grown.Shards[0].Nodes)
	}
	grown = mustApply(t, grown)(planJoin(grown, &joinRequest{Location: Location{Address: "new:1", Rack: "0"}, Incarnation: 7}))
	for _, current := range []*state{grown, newTestState(t, 600, 15, 4800)} {
		current, _ = converge(t, current)
		for range 2 {
			counts, leaders := countLeaderships(current), listLeaders(current)
			if clustermap.CountCommonNodes(current.Control.Nodes, current.Shards[0].Nodes) > 0 || counts[leaders[0]] != 1 || counts[leaders[1]] != 1 {
				t.Errorf("the groups are on %v and %v, and their leaders have %d and %d leaderships, expected separate nodes with one each",
					current.Control.Nodes, current.Shards[0].Nodes, counts[leaders[0]], counts[leaders[1]])
			}
			current = changeNodes(t, current, func(node *clustermap.Node) { node.State = clustermap.NodeDown }, leaders[:2]...)
		}
	}
}

func TestVerdictIsPushedOnlyToTheNodesAroundIt(t *testing.T) {
	initial, _ := converge(t, newTestState(t, 600, 15, 4800))
	next := changeNodes(t, initial, func(node *clustermap.Node) { node.Demotion = slowDemotion }, 77)
	isRecipient := next.listRecipients(initial.Version)
	if count := len(slices.DeleteFunc(slices.Clone(isRecipient), func(is bool) bool { return !is })); count != 9 || !isRecipient[77] {
		t.Errorf("the version has %d recipients, expected the node and its 8 peers", count)
	}
}

func TestMinorChangesOfALargeClusterShareVersions(t *testing.T) {
	current, batcher, versionCount := newTestState(t, clustermap.MinLargeNodeCount, 8, 8), changeBatcher{}, 0
	changes, record := current.newDelta(), current.nodeRecords[0]
	record.FillPercent = 10
	changes.setNode(record)
	for now := time.Duration(0); now < 10*minorChangeInterval; now += batchDelay {
		if batcher.admitChanges(current, changes, now) {
			versionCount++
		}
	}
	changes.Nodes[0].State = clustermap.NodeDown
	if isAdmitted := batcher.admitChanges(current, changes, 0); versionCount != 10 || !isAdmitted {
		t.Errorf("minor changes take %d versions, and a failure is admitted: %v, expected 10 and true", versionCount, isAdmitted)
	}
}
