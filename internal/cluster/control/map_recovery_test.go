package control

import (
	"encoding/json"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestMapRecoveryIgnoresAPartialControlState(t *testing.T) {
	header, err := json.Marshal(delta{Format: clustermap.Level1, ClusterID: "cluster", Version: 5})
	if err != nil {
		t.Fatal(err)
	}
	store := kv.NewMemory().Attach(sched.Real{})
	batch := store.NewBatch()
	batch.Set([]byte{keyOwner, kindHeader}, header)
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	agent := new(Agent)
	agent.config.Store, agent.config.Disk = store, device.NewMemoryDisk().Attach(sched.Real{})
	if latest, err := agent.findLatestStoredMap(); err != nil || latest.Version != 0 {
		t.Errorf("findLatestStoredMap returned %+v and error %v, expected an empty map", latest, err)
	}
}
