package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/command"
	"stripeseal/internal/tools/localcluster"
)

func executeProgram(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...).CombinedOutput()
	return string(output), err
}

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := executeProgram(t, arguments...)
	if err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
	return output
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := executeProgram(t, arguments...); err == nil || !strings.Contains(output, expected) {
		t.Errorf("%v: error is %v with output %q, expected a failure with %q", arguments, err, output, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readStatus(t *testing.T, directory string) (current status.Status) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "status", "--dir", directory, "--json")), &current))
	return current
}

func loadCluster(t *testing.T, directory string) *localcluster.Cluster {
	t.Helper()
	cluster, err := localcluster.Load(directory)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Down()) })
	return cluster
}

func TestClusterCommandsFollowTheContract(t *testing.T) {
	t.Parallel()
	directory, capacityDirectory := t.TempDir(), t.TempDir()
	requireSuccess(t, "cluster", "up", "--dir", directory, "--detach", "--nodes", "6", "--shards", "6", "--chunk-size", "128KiB",
		"--capacity-dir", capacityDirectory, "--capacity-size", "256MiB", "--volatile-writes")
	cluster := loadCluster(t, directory)
	if info, err := os.Stat(filepath.Join(directory, "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json is %v with error %v, expected mode 0600", info, err)
	}
	if files, _ := filepath.Glob(filepath.Join(capacityDirectory, "*", "*", "*")); len(files) != 24 || files[0] != cluster.Nodes[0].CapacityDevices[0] {
		t.Errorf("the capacity directory holds %v, expected the 24 capacity devices", files)
	}
	connected, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	defer connected.Close()
	requireNoError(t, connected.CreateBucket(t.Context(), "slides"))
	content := bytes.Repeat([]byte("tile"), 64<<10)
	for index := range 20 {
		_, err := connected.Put(t.Context(), "slides", client.Tile{Key: fmt.Sprint("slide/", index), Data: content})
		requireNoError(t, err)
	}
	before := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
	requireFailure(t, "already running", "cluster", "start-node", "--dir", directory, "0")
	requireFailure(t, "out of range", "cluster", "start-node", "--dir", directory, "6")
	requireFailure(t, "--nodes", "cluster", "up", "--dir", directory, "--detach", "--nodes", "7")

	requireNoError(t, cluster.KillNode(1))
	requireNoError(t, os.RemoveAll(cluster.Nodes[1].Directory))
	if killed := readStatus(t, directory); killed.Health != status.HealthDegraded || killed.SSDBytesWritten.GetTotal() < before.SSDBytesWritten.GetTotal() {
		t.Errorf("after a kill, health is %s %q and SSD bytes went from %v to %v", killed.Health, killed.Problems, before.SSDBytesWritten, killed.SSDBytesWritten)
	}
	requireSuccess(t, "cluster", "start-node", "--dir", directory, "1")
	if pid := loadCluster(t, directory).Nodes[1].PID; pid == cluster.Nodes[1].PID || syscall.Kill(pid, 0) != nil {
		t.Errorf("cluster.json has pid %d, which is not the new process", pid)
	}
	clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)

	requireSuccess(t, "cluster", "down", "--dir", directory)
	if stopped := readStatus(t, directory); stopped.Health != status.HealthUnavailable || stopped.LogicalBytesWritten != before.LogicalBytesWritten {
		t.Errorf("a stopped cluster has the health %s and %d logical bytes, expected %d", stopped.Health, stopped.LogicalBytesWritten, before.LogicalBytesWritten)
	}
	requireNoError(t, os.RemoveAll(cluster.Nodes[2].Directory))
	requireNoError(t, os.RemoveAll(filepath.Join(capacityDirectory, "node-2")))
	requireNoError(t, os.WriteFile(filepath.Join(cluster.Nodes[3].Directory, "state", "identity"), []byte("corrupt content"), 0o600))
	requireSuccess(t, "cluster", "up", "--dir", directory, "--detach")
	after := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
	if after.LogicalBytesWritten != 20*int64(len(content)) || after.SSDBytesWritten.GetTotal() < before.SSDBytesWritten.GetTotal() || len(after.Nodes) != 6 {
		t.Errorf("after the restart, status is %+v", after)
	}
	for index := range 20 {
		if data, _, err := connected.Get(t.Context(), "slides", fmt.Sprint("slide/", index)); err != nil || !bytes.Equal(data, content) {
			t.Errorf("tile %d has %d bytes with error %v", index, len(data), err)
		}
	}
}

func TestForegroundClusterServesAdminCommandsAndStopsOnInterrupt(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	foreground := exec.Command(clustertest.GetExecutable(t), "cluster", "up", "--dir", directory, "--nodes", "5", "--shards", "5")
	output, err := foreground.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, foreground.Start())
	firstLine, err := bufio.NewReader(output).ReadString('\n')
	cluster := loadCluster(t, directory)
	if err != nil || !strings.Contains(firstLine, "serves") {
		t.Fatalf("the first line is %q with error %v", firstLine, err)
	}
	created := requireSuccess(t, "credential", "create", "--dir", directory, "--verbs", "read,list", "--bucket", "slides")
	accessKey := strings.TrimPrefix(strings.Fields(created)[0], command.AccessKeyVariable+"=")
	if listed := requireSuccess(t, "credential", "list", "--dir", directory); !strings.Contains(listed, accessKey+"  read,list") {
		t.Errorf("the list lacks %s:\n%s", accessKey, listed)
	}
	requireSuccess(t, "credential", "revoke", "--dir", directory, accessKey)
	requireFailure(t, "last cluster-wide admin", "credential", "revoke", "--dir", directory, cluster.AccessKey)
	requireFailure(t, "add a node first", "node", "drain", "--dir", directory, "1")
	requireFailure(t, "may still hold data", "node", "remove", "--dir", directory, "1")
	configPath := filepath.Join(directory, "run", "node-0.toml")
	requireSuccess(t, "node", "--config", configPath, "--check")
	requireFailure(t, "in use by another node process", "node", "--config", configPath)
	if repeated := requireSuccess(t, "init", "--config", configPath); !strings.Contains(repeated, cluster.AccessKey) {
		t.Errorf("a repeated init printed %q, expected the existing credential", repeated)
	}
	if wear := requireSuccess(t, "wear", "--dir", directory); strings.Count(wear, "capacity 3") != 5 {
		t.Errorf("wear lacks a drive:\n%s", wear)
	}
	requireNoError(t, foreground.Process.Signal(os.Interrupt))
	requireNoError(t, foreground.Wait())
	for index := range cluster.Nodes {
		if cluster.IsRunning(index) {
			t.Errorf("node %d still runs", index)
		}
	}
}

func TestClusterUpRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	directory := t.TempDir()
	for flag, expected := range map[string]string{
		"--nodes=4":                "needs 5 to",
		"--nodes=0":                "must be positive",
		"--shards=100000":          "--shards",
		"--chunk-size=100000":      "multiple of 4.0 KiB",
		"--capacity-size=1MiB":     "below the minimum",
		"--cache-size=plenty":      "is not a size",
		"--journal-size=1MiB":      "below the minimum",
		"--capacity-dir=/dev/null": "not a directory",
		"--base-port=65530":        "within 1 to 65535",
		fmt.Sprint("--base-port=", listener.Addr().(*net.TCPAddr).Port): "address already in use",
	} {
		requireFailure(t, expected, "cluster", "up", "--dir", directory, "--detach", flag)
	}
	requireFailure(t, "holds no cluster", "status", "--dir", directory)
}
