package main

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestInspectDiskReportsADestroyedChunkHeader(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, "slide/")
	requireNoError(t, cluster.Down())
	chunkRow := regexp.MustCompile(`(?m)^\d+-\d+-\d+ +\d+ +(\d+) +\d+ +not read$`)
	for _, path := range cluster.Nodes[0].CapacityDevices {
		match := chunkRow.FindStringSubmatch(requireSuccess(t, "inspect", "disk", path))
		if match == nil {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(t, err)
		defer file.Close()
		offset, err := strconv.ParseInt(match[1], 10, 64)
		requireNoError(t, err)
		_, err = file.WriteAt([]byte("corruption"), offset)
		requireNoError(t, err)
		requireFailure(t, "has no valid chunk header", "inspect", "disk", "--verify", path)
		return
	}
	t.Fatal("no capacity disk lists a chunk")
}
