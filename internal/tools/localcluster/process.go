package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// A node process inherits an flock on its PID file. The kernel releases the lock when the process
// exits, so a zombie counts as stopped and a recycled process ID is never signaled.

const (
	pollInterval = 20 * time.Millisecond
	// exitTimeout bounds the wait for a process that has received SIGTERM or SIGKILL.
	exitTimeout   = 10 * time.Second
	listenTimeout = 30 * time.Second
)

func (c *Cluster) getRunPath(index int, extension string) string {
	return filepath.Join(c.Options.Directory, "run", fmt.Sprintf("node-%d.%s", index, extension))
}

// lockFile opens path and applies the flock operation. Closing the file releases the lock.
func lockFile(path string, operation int) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// lockCluster serializes the starts of nodes and the updates of cluster.json.
func lockCluster(directory string) (*os.File, error) {
	return lockFile(filepath.Join(directory, "run", "cluster.lock"), syscall.LOCK_EX)
}

// waitUntil polls condition and reports whether it held before timeout elapsed or ctx was done.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// IsRunning reports whether the process of a node exists. A paused process counts as running.
func (c *Cluster) IsRunning(index int) bool {
	file, err := lockFile(c.getRunPath(index, "pid"), syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		file.Close()
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

// readPID returns the process ID that was started last, or 0.
func (c *Cluster) readPID(index int) int {
	content, _ := os.ReadFile(c.getRunPath(index, "pid"))
	pid, _ := strconv.Atoi(string(content))
	return pid
}

func (c *Cluster) checkIndex(index int) error {
	if index < 0 || index >= len(c.Nodes) {
		return fmt.Errorf("node index %d is out of range: the cluster has nodes 0 to %d", index, len(c.Nodes)-1)
	}
	return nil
}

// listNodes returns the indexes of the running nodes, or of the stopped nodes.
func (c *Cluster) listNodes(isRunning bool) []int {
	var indexes []int
	for index := range c.Nodes {
		if c.IsRunning(index) == isRunning {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
