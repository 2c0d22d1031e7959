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

	"stripeseal/internal/cluster/control"
)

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
// runtime's monitor thread otherwise polls every 20 µs; see journal/measurements/idle-cost.md.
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

// IsRemoved reports whether a stopped node has exited because it was removed from the cluster.
func (c *Cluster) IsRemoved(index int) bool {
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
