package shard

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/kv"
)

// The recovered log may lack the fence of a hold, so its map version proves nothing.
func TestRecoveredLeaderTakesNoHoldsFromAMapBeforeItsRecovery(t *testing.T) {
	machine := state.NewMachine(sched.Real{}, kv.NewMemory().Attach(sched.Real{}), clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		t.Fatal(err)
	}
	gate := &holdGate{term: &leadership.Term{ID: 1, Number: clustermap.Generation(1).GetStart(), State: machine.GetView()}}
	for generation, expected := range []bool{false, true} {
		record := clustermap.Shard{ID: 1, Recovery: clustermap.Recovery{Generation: clustermap.Generation(generation)}}
		if gate.isRecent(&clustermap.Map{Version: 9, Shards: []clustermap.Shard{record}}) != expected {
			t.Errorf("isRecent is not %v for a map with generation %d", expected, generation)
		}
	}
}
