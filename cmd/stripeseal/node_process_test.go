package main

import (
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// startClusterWithCustomNode runs node 0 after shellSetup, with standardError, and waits until it serves.
func startClusterWithCustomNode(t *testing.T, shellSetup string, standardError *os.File) *localcluster.Cluster {
	cluster := clustertest.Start(t, localcluster.Options{ChunkSize: 128 << 10, CapacitySize: 64 << 20})
	requireNoError(t, cluster.KillNode(0))
	clustertest.WaitForHealth(t, cluster, status.HealthDegraded, time.Minute)
	command := exec.CommandContext(t.Context(), "sh", "-c", shellSetup+` && exec "$@"`, "sh",
		clustertest.GetExecutable(t), "node", "--config", filepath.Join(cluster.Options.Directory, "run", "node-0.toml"))
	command.Stderr = standardError
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills the node.
	waitForStatusCode(t, http.StatusOK, nil, cluster.Nodes[0].S3Endpoint+"/_stripeseal/ready")
	clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
	return cluster
}

func TestNodeServesWithAClosedLogStream(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	startClusterWithCustomNode(t, "true", writer)
}

func TestNodeServesWithABlockedLogStream(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := writer.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
		t.Fatalf("the write that fills the pipe returned %v, expected a timeout", err)
	}
	startClusterWithCustomNode(t, "true", writer)
}

func TestUnresponsiveConnectionsDoNotExhaustTheOpenFileLimit(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer logFile.Close()
	cluster := startClusterWithCustomNode(t, "ulimit -n 512", logFile)
	endpoint, err := url.Parse(cluster.Nodes[0].S3Endpoint)
	requireNoError(t, err)
	for _, address := range []string{endpoint.Host, cluster.GetClientConfig().Addresses[0]} {
		for range 600 {
			connection, err := net.Dial("tcp", address)
			requireNoError(t, err)
			defer connection.Close()
		}
	}
	// A new credential makes each node save the map, which needs a descriptor.
	requireSuccess(t, "credential", "create", "--dir", cluster.Options.Directory, "--verbs", "read")
	clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
}
