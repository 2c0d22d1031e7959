// Package clustertest starts local clusters of real processes for tests.
package clustertest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/tools/localcluster"
)

// buildExecutable builds into the user's cache directory, where the test binaries of one checkout
// share the result. The go command replaces the file only if it is out of date. It may do so by
// copying, so a lock keeps one test binary from running the file while another builds it.
var buildExecutable = sync.OnceValues(func() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	executable := filepath.Join(cacheDirectory, "stripeseal-test", fmt.Sprintf("%.8x", sha256.Sum256(moduleFile)), "stripeseal")
	if err := os.MkdirAll(filepath.Dir(executable), 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(filepath.Dir(executable))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "stripeseal/cmd/stripeseal").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return executable, nil
})

// GetExecutable returns the path of the stripeseal binary: STRIPESEAL_TEST_EXECUTABLE if that is set,
// or else one that it builds on the first call.
func GetExecutable(t testing.TB) string {
	t.Helper()
	if executable := os.Getenv("STRIPESEAL_TEST_EXECUTABLE"); executable != "" {
		return executable
	}
	executable, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

// Start runs a cluster until the test ends. Without options it has 5 nodes and 5 shards, in a
// temporary directory and on free ports.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Executable == "" {
		options.Executable = GetExecutable(t)
	}
	options.NodeCount = cmp.Or(options.NodeCount, 5)
	options.ShardCount = cmp.Or(options.ShardCount, options.NodeCount)
	cluster, err := localcluster.Up(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Down(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			printLogs(t, cluster)
		}
	})
	return cluster
}

func printLogs(t testing.TB, cluster *localcluster.Cluster) {
	const maxLogBytes = 4096
	for index, node := range cluster.Nodes {
		content, _ := os.ReadFile(node.LogFile)
		t.Logf("end of the log of node %d:\n%s", index, content[max(0, len(content)-maxLogBytes):])
	}
}

// WaitForHealth returns the first status with the expected health, or fails the test after timeout.
func WaitForHealth(t testing.TB, cluster *localcluster.Cluster, expected status.Health, timeout time.Duration) *status.Status {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		current, err := cluster.GetStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if current.Health == expected {
			return current
		}
		if time.Now().After(deadline) {
			t.Fatalf("health is %s after %v, expected %s: %s", current.Health, timeout, expected, strings.Join(current.Problems, "; "))
		}
	}
}
