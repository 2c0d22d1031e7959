package main

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// readDiskLabel returns the block of a capacity disk that holds the recorded journal position.
func readDiskLabel(t *testing.T, path string) []byte {
	t.Helper()
	file, err := os.Open(path)
	requireNoError(t, err)
	defer file.Close()
	label := make([]byte, device.BlockSize)
	_, err = file.ReadAt(label, 0)
	requireNoError(t, err)
	return label
}

// While two voters are down, a running node records its journal position on one capacity disk, and a clean stop on all.
// TestRecentCopyOfAnSSDIsDetectedUnlessItsNodeCrashesAtOnce checks the effect of that record.
func TestCleanStopRecordsTheJournalPositionOnEveryDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, ShardCount: 1, IsVolatile: true})
	disks := cluster.Nodes[0].CapacityDevices
	requireNoError(t, cluster.KillNode(3))
	requireNoError(t, cluster.KillNode(4))
	// One record can be left from the start of the cluster.
	for range 3 {
		previous := readDiskLabel(t, disks[0])
		waitUntil(t, "the node records a journal position", func() bool { return !bytes.Equal(readDiskLabel(t, disks[0]), previous) })
	}
	var runningLabels [][]byte
	for _, path := range disks {
		runningLabels = append(runningLabels, readDiskLabel(t, path))
	}
	requireNoError(t, cluster.SignalNode(0, syscall.SIGTERM))
	waitUntil(t, "the node has exited", func() bool { return !cluster.IsRunning(0) })
	for index, path := range disks {
		if bytes.Equal(readDiskLabel(t, path), runningLabels[index]) {
			t.Errorf("the clean stop has not changed the label of %s, expected the final journal position", path)
		}
	}
}
