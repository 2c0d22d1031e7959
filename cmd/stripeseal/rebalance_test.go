package main

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestRebalanceWidensAGrownClusterThroughAPowerFailure(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 9, ChunkSize: 128 << 10, IsVolatile: true})
	directory := cluster.Options.Directory
	run := func(expected string, arguments ...string) {
		t.Helper()
		if output := requireSuccess(t, append(arguments, "--dir", directory)...); !strings.Contains(output, expected) {
			t.Fatalf("%v printed %q, expected %q", arguments, output, expected)
		}
	}
	// The old stripes are those of six nodes, because the others are draining.
	for _, id := range []string{"7", "8", "9"} {
		run("is draining", "node", "drain", id)
	}
	data := []string{"--seed", "1", "--size", "60MiB", "--slide-tiles", "500"}
	run("wrong answers: 0", append([]string{"bench", "get", "--duration", "10ms"}, data...)...)
	run("No stripe needs", "rebalance")
	requireFailure(t, "no rebalance is running", "rebalance", "--cancel", "--dir", directory)
	for _, id := range []string{"7", "8", "9"} {
		run("is not draining", "node", "undrain", id)
	}
	before := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
	run("segments, to 5+2", "rebalance")
	if readStatus(t, directory).Settings.Rebalance.Number != 0 {
		t.Fatal("the plan has started a rebalance")
	}
	run("has started", "rebalance", "--yes")
	waitUntil(t, "a stripe is rewritten", func() bool { return readStatus(t, directory).CapacityBytesWritten["rebalance"] > 0 })
	for _, index := range []int{0, 8} {
		requireNoError(t, cluster.SignalNode(index, syscall.SIGKILL))
		waitUntil(t, "the node has exited", func() bool { return !cluster.IsRunning(index) })
		requireNoError(t, cluster.StartNode(index))
	}
	waitUntil(t, "the old stripes are freed", func() bool {
		current := readStatus(t, directory)
		return current.Health == status.HealthOK && current.FormatRebalance() == "complete" && current.StoredBytes < before.StoredBytes*9/10
	})
	run("wrong answers: 0", append([]string{"bench", "verify", "--preloaded"}, data...)...)
}
