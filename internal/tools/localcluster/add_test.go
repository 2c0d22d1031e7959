package localcluster_test

import (
	"os/exec"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestAddedNodeReplacesRemovedNode(t *testing.T) {
	const nodeCount, portsPerNode = 6, 3
	basePort, err := localcluster.FindFreePorts(nodeCount * portsPerNode)
	if err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, localcluster.Options{IsProfiled: true, BasePort: basePort})
	index, err := cluster.AddNode(t.Context())
	if err != nil || index != 5 {
		t.Fatalf("AddNode returned index %d and error %v, expected index 5", index, err)
	}
	if output, err := exec.Command(cluster.Options.Executable, "node", "remove", "--dir", cluster.Options.Directory, "--force", "2").CombinedOutput(); err != nil {
		t.Fatalf("node remove: %v\n%s", err, output)
	}
	for deadline := time.Now().Add(time.Minute); cluster.IsRunning(1); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the removed node is still running")
		}
	}
	if err := cluster.Down(); err != nil {
		t.Fatal(err)
	}
	if _, err := localcluster.Up(t.Context(), localcluster.Options{Directory: cluster.Options.Directory, Executable: cluster.Options.Executable}); err != nil {
		t.Fatal(err)
	}
	added := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute).Nodes[index]
	if added.Address != cluster.Nodes[index].Address || added.ReplicaCount == 0 {
		t.Errorf("node ID 6 has address %s and %d replicas, expected %s and at least 1", added.Address, added.ReplicaCount, cluster.Nodes[index].Address)
	}
}
