package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/tools/localcluster"
)

func TestRepeatedInitKeepsTheSettingsOfTheFirst(t *testing.T) {
	const bootstrapNodeCount = 5
	basePort, err := localcluster.FindFreePorts(2 * bootstrapNodeCount)
	requireNoError(t, err)
	var addresses []string
	for index := range bootstrapNodeCount {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", basePort+2*index))
	}
	directory := t.TempDir()
	requireSuccess(t, "init", "--authority", directory, "--no-wait", "--nodes", strings.Join(addresses, ","), "--shards", "3", "--chunk-size", "256KiB", "--repair-delay", "1m")
	for index, address := range addresses {
		startJoinedNode(t, readText(t, filepath.Join(directory, "tokens", address)), basePort+2*index+1)
	}
	requireSuccess(t, "init", "--authority", directory, "--repair-delay", "2m")
	for line := range strings.Lines(readText(t, filepath.Join(directory, "admin.env"))) {
		name, value, _ := strings.Cut(line, "=")
		t.Setenv(name, strings.Trim(value, "'\n"))
	}
	var current status.Status
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "status", "--json")), &current))
	if current.ShardCount != 3 || current.Settings.ChunkSize != 256<<10 || current.Settings.RepairDelay != 2*time.Minute {
		t.Errorf("the cluster has %d shards and the settings %+v", current.ShardCount, current.Settings)
	}
}
