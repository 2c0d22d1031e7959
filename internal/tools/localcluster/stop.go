package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"stripeseal/internal/base/sched"
)

// SignalNode sends a signal, such as SIGSTOP or SIGCONT, to a node if it is running.
func (c *Cluster) SignalNode(index int, signal syscall.Signal) error {
	if err := c.checkIndex(index); err != nil || !c.IsRunning(index) {
		return err
	}
	pid := c.readPID(index)
	if pid <= 0 {
		return fmt.Errorf("node %d is running, but %s has no process ID", index, c.getRunPath(index, "pid"))
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %v to node %d with pid %d: %w", signal, index, pid, err)
	}
	return nil
}

func (c *Cluster) waitUntilStopped(index int) bool {
	return waitUntil(context.Background(), exitTimeout, func() bool { return !c.IsRunning(index) })
}

// KillNode sends SIGKILL to a node, and returns once its process has exited.
func (c *Cluster) KillNode(index int) error {
	if err := c.SignalNode(index, syscall.SIGKILL); err != nil {
		return err
	}
	if !c.waitUntilStopped(index) {
		return fmt.Errorf("node %d has not exited %v after SIGKILL", index, exitTimeout)
	}
	return nil
}

func (c *Cluster) stopNodes(indexes []int) error {
	failures := make([]error, len(indexes))
	sched.RunParallel(sched.Real{}, len(indexes), func(position int) {
		index := indexes[position]
		err := errors.Join(c.SignalNode(index, syscall.SIGTERM), c.SignalNode(index, syscall.SIGCONT))
		if err != nil || !c.waitUntilStopped(index) {
			failures[position] = c.KillNode(index)
		}
	})
	return errors.Join(failures...)
}

// Down stops all nodes, and returns once their processes have exited. Their data stays.
func (c *Cluster) Down() error {
	lock, err := lockCluster(c.Options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.stopNodes(c.listNodes(true)); err != nil {
		return err
	}
	return os.WriteFile(c.getDownMarkerPath(), nil, 0o600)
}

// getDownMarkerPath returns a file that exists from Down until the next start of a node.
func (c *Cluster) getDownMarkerPath() string {
	return filepath.Join(c.Options.Directory, "run", "down")
}

// WaitUntilDown returns once ctx is done or any process has called Down.
func (c *Cluster) WaitUntilDown(ctx context.Context) {
	const markerPollInterval = 250 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(markerPollInterval) {
		if _, err := os.Stat(c.getDownMarkerPath()); err == nil {
			return
		}
	}
}
