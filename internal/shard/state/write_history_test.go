package state

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/kv"
)

// A replica that restarts before its first flush opens with the range of a map that already has the split.
func TestReplicaHasHandedOffOnlyWhatItsLogHas(t *testing.T) {
	store, kept := kv.NewMemory().Attach(sched.Real{}), tile.Range{End: "m"}
	machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1, Range: kept})
	if _, err := machine.Load(0); err != nil || machine.GetView().HasHandedOff(kept.End) {
		t.Fatalf("Load returned %v, or the empty replica has handed off a key", err)
	}
	handoff := &SplitOperation{Step: StepHandOff, Target: RangeState{Keys: kept, Phase: PhaseHandingOff, Peer: 2}}
	command := encodeCommand(Command{version: framedCommandVersion, Operations: []Operation{handoff}, payloadSizes: []int{0}})
	_, err := machine.Apply([]replication.Entry{{Index: 1, Command: command}}, store.NewBatch(), nil)
	if err != nil || !machine.GetView().HasHandedOff(kept.End) {
		t.Fatalf("Apply returned %v, or the replica has not handed off the key", err)
	}
}
