package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"stripeseal/internal/control"
	"stripeseal/internal/sched"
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

// spawnNode starts a process in a session of its own. The caller holds the cluster's lock.
func (c *Cluster) spawnNode(index int) error {
	// A process that has just received SIGKILL holds the lock until it has exited.
	const lockTimeout = 3 * time.Second
	var pidFile *os.File
	var err error
	if !waitUntil(context.Background(), lockTimeout, func() bool {
		pidFile, err = lockFile(c.getRunPath(index, "pid"), syscall.LOCK_EX|syscall.LOCK_NB)
		return !errors.Is(err, syscall.EWOULDBLOCK)
	}) {
		return fmt.Errorf("node %d is already running with pid %d", index, c.readPID(index))
	}
	if err != nil {
		return err
	}
	defer pidFile.Close()
	// An exiting process can close its sockets just after it has released the lock.
	if !waitUntil(context.Background(), time.Second, func() bool {
		err = checkPorts(c.Options.getPort(index), 2)
		return err == nil
	}) {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	configPath, logPath := c.getRunPath(index, "toml"), c.Nodes[index].LogFile
	if err := errors.Join(pidFile.Truncate(0), c.buildNodeConfig(index).Save(configPath), os.MkdirAll(filepath.Dir(logPath), 0o700)); err != nil {
		return err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	executable := c.Options.Executable
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return err
		}
	}
	command := exec.Command(executable, "node", "--config", configPath)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{pidFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := c.startProcess(command); err != nil {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	// Wait only reaps the process. The reason for an exit is in the log file.
	go func() { _ = command.Wait() }()
	_, err = pidFile.WriteString(strconv.Itoa(command.Process.Pid))
	return err
}

// startProcess gives the nodes of a crowded machine a timer slack. After each disk call, the Go
// runtime's monitor thread otherwise polls every 20 µs; see journal/idle-cost.md.
func (c *Cluster) startProcess(command *exec.Cmd) error {
	const timerSlack = 2 * time.Millisecond
	if isCrowded(len(c.Nodes)) {
		return runWithTimerSlack(timerSlack, command.Start)
	}
	return command.Start()
}

// describeExit returns an error with the last line of the log of a node that has exited.
func (c *Cluster) describeExit(index int) error {
	content, _ := os.ReadFile(c.Nodes[index].LogFile)
	text := strings.TrimSpace(string(content))
	return fmt.Errorf("node %d exited; the last line of %s is: %s", index, c.Nodes[index].LogFile, text[strings.LastIndexByte(text, '\n')+1:])
}

// isRemoved reports whether a stopped node has exited because it was removed from the cluster.
func (c *Cluster) isRemoved(index int) bool {
	_, err := os.Stat(c.Nodes[index].Directory)
	return err == nil && strings.Contains(c.describeExit(index).Error(), control.ErrRemoved.Error())
}

func (c *Cluster) waitUntilListening(ctx context.Context, index int) error {
	isListening := false
	waitUntil(ctx, listenTimeout, func() bool {
		// A node binds its S3 port last.
		if connection, err := net.Dial("tcp", formatAddress(c.Options.getPort(index)+1)); err == nil {
			connection.Close()
			isListening = true
		}
		return isListening || !c.IsRunning(index)
	})
	switch {
	case !c.IsRunning(index):
		return c.describeExit(index)
	case !isListening:
		return errors.Join(ctx.Err(), fmt.Errorf("node %d is not listening; see %s", index, c.Nodes[index].LogFile))
	}
	return nil
}

// startNodes starts stopped nodes, and returns once they listen on their ports.
func (c *Cluster) startNodes(ctx context.Context, indexes []int) error {
	lock, err := lockCluster(c.Options.Directory)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		if err = c.spawnNode(index); err != nil {
			break
		}
	}
	if err := errors.Join(err, os.RemoveAll(c.getDownMarkerPath()), c.save(), lock.Close()); err != nil {
		return err
	}
	for _, index := range indexes {
		if err := c.waitUntilListening(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

// StartNode starts a stopped node, an empty one if its directory is gone.
func (c *Cluster) StartNode(index int) error {
	if err := c.checkIndex(index); err != nil {
		return err
	}
	return c.startNodes(context.Background(), []int{index})
}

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
