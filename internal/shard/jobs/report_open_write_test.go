package jobs

import (
	"slices"
	"testing"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

// newReportingSet returns the jobs of an empty shard, under a map with version 2.
func newReportingSet(t *testing.T, nodes []clustermap.Node) (*Set, *planningEnvironment) {
	fake := &planningEnvironment{clusterMap: clustermap.Map{Version: 2, Nodes: nodes}}
	machine := state.NewMachine(fake, kv.NewMemory().Attach(fake), clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		t.Fatal(err)
	}
	services := &leadership.Node{Scheduler: fake, Maps: fake, Stripes: fake, Clock: clock.Start(clock.Config{Scheduler: fake, Maps: fake, Server: &clock.Server{}})}
	term := &leadership.Term{Node: services, ID: 1, Number: 2, Replica: fake, State: machine.GetView()}
	return NewSet(NewNode(fake, nil, 0, 0), term, catalog.NewRegistry(term, nil)), fake
}

func TestOpenWriteWithoutARackLimitLowersTheStopMargin(t *testing.T) {
	nodes := newRackNodes(28, 4)
	for index := range nodes {
		nodes[index].State = clustermap.NodeUp
	}
	// Without the last rack, a full stripe needs four chunks in one of the others.
	earlierNodes := slices.Clone(nodes)
	for index := 24; index < len(nodes); index++ {
		earlierNodes[index].State = clustermap.NodeLost
	}
	analyzer := NewPlacementAnalyzer(nodes, []clustermap.NodeID{1, 2, 3, 4})
	jobs, fake := newReportingSet(t, nodes)
	for expected, writeNodes := range map[int][]clustermap.Node{0: nodes, -1: earlierNodes} {
		jobs.locks.openWrites[chunkstore.WriteID{Term: 2}] = &clustermap.Map{Version: 1, Nodes: writeNodes}
		if report := jobs.BuildReport(&fake.clusterMap, analyzer).Placement; *report.FutureStopMargin != expected || *report.FutureRackMargin != expected {
			t.Errorf("FutureStopMargin is %d and FutureRackMargin %d, expected %d", *report.FutureStopMargin, *report.FutureRackMargin, expected)
		}
	}
	relabeledNodes := slices.Clone(nodes)
	relabeledNodes[0].Rack, relabeledNodes[4].Rack = nodes[4].Rack, nodes[0].Rack
	jobs.locks.openWrites[chunkstore.WriteID{Term: 2}] = &clustermap.Map{Version: 1, Nodes: relabeledNodes}
	if margin := *jobs.BuildReport(&fake.clusterMap, analyzer).Placement.FutureRackMargin; margin != -1 {
		t.Errorf("FutureRackMargin is %d for a write under earlier rack labels, expected -1", margin)
	}
}
