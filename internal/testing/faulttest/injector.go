package faulttest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/tools/localcluster"
)

// injector applies one fault at a time to a local cluster. After the first error its methods do nothing.
type injector struct {
	*session
	ctx     context.Context
	cluster *localcluster.Cluster
	random  *rand.Rand
	err     error

	name  string
	fault history.Fault
	// isDown marks the nodes that the injector has stopped or paused.
	isDown []bool
	// executables has the binary with which each node starts.
	executables []string
	// isFull means that a scenario has filled the cluster.
	isFull bool
}

// RunFaults runs the workload on cluster, injects the named faults, and checks the record. It
// shuffles the faults, injects each once, and repeats that until options.Duration has passed. A
// fault starts only when health is ok. The cluster must have a CapacityDirectory and at least 8 nodes.
func RunFaults(ctx context.Context, cluster *localcluster.Cluster, faultNames []string, options Options) (*Report, error) {
	return runInjector(ctx, cluster, faultNames, options, func(i *injector) { i.injectFaults(faultNames, options.Duration, func() {}) })
}

// runInjector calls inject while the workload runs, and checks the record.
func runInjector(ctx context.Context, cluster *localcluster.Cluster, faultNames []string, options Options, inject func(*injector)) (*Report, error) {
	for _, name := range faultNames {
		if faultsByName[name] == nil {
			return nil, fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
	}
	i, err := newInjector(ctx, cluster, options)
	if err != nil {
		return nil, err
	}
	stopWorkload := i.startWorkload()
	inject(i)
	stopWorkload()
	if i.err != nil {
		i.recorder.addFailure(fmt.Errorf("%s of nodes %v: %w", i.name, i.fault.Nodes, i.err))
	}
	return i.finish()
}

// injectFaults injects each fault at least once, and calls afterFault after each.
func (i *injector) injectFaults(faultNames []string, duration time.Duration, afterFault func()) {
	end := i.recorder.getTime() + duration
	for round := 0; i.err == nil && (round == 0 || i.recorder.getTime() < end); round++ {
		for _, index := range i.random.Perm(len(faultNames)) {
			if i.err == nil && (round == 0 || i.recorder.getTime() < end) {
				i.wait(500*time.Millisecond, 2*time.Second)
				i.name = faultNames[index]
				faultsByName[i.name](i)
				afterFault()
			}
		}
	}
}

// ListFaultNames returns the names that RunFaults accepts.
func ListFaultNames() []string { return slices.Sorted(maps.Keys(faultsByName)) }

func getTarget(cluster *localcluster.Cluster) Target {
	target := Target{Client: cluster.GetClientConfig()}
	for _, node := range cluster.Nodes {
		target.S3Addresses = append(target.S3Addresses, strings.TrimPrefix(node.S3Endpoint, "http://"))
	}
	return target
}

func newInjector(ctx context.Context, cluster *localcluster.Cluster, options Options) (*injector, error) {
	s, err := openSession(ctx, getTarget(cluster), options)
	if err != nil {
		return nil, err
	}
	return &injector{
		session: s, ctx: ctx, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 0)), isDown: make([]bool, len(cluster.Nodes)),
		executables: slices.Repeat([]string{cluster.Options.Executable}, len(cluster.Nodes)),
	}, nil
}

// chooseNodes returns the indexes of count nodes that are up. Two times in three they are close on
// the placement ring, so that they share shards.
func (i *injector) chooseNodes(count int) []int {
	nodeCount := len(i.cluster.Nodes)
	order := i.random.Perm(nodeCount)
	if i.random.IntN(3) != 0 {
		first := order[0]
		for position := range order {
			order[position] = (first + position) % nodeCount
		}
		i.random.Shuffle(min(count+1, nodeCount), func(a, b int) { order[a], order[b] = order[b], order[a] })
	}
	return slices.DeleteFunc(order, func(index int) bool { return i.isDown[index] })[:count]
}

// beginFault opens a fault in which nodes fail together. Nodes that are already down are added to
// its Nodes, but not to its FailureCount.
func (i *injector) beginFault(nodes []int) {
	i.fault = history.Fault{Name: i.name, FailureCount: len(nodes), Start: i.recorder.getTime()}
	for index, isDown := range i.isDown {
		if isDown || slices.Contains(nodes, index) {
			i.fault.Nodes = append(i.fault.Nodes, index+1)
		}
	}
}

// endFault waits for full redundancy and until all running nodes answer, and records the fault. A full
// cluster recovers from a fault although it still refuses writes.
func (i *injector) endFault() {
	i.fault.End = i.recorder.getTime()
	i.waitUntil("full redundancy", func(current *status.Status) bool {
		isRecovered := isHealthy(current) || i.isFull && current.IsFullyRedundant
		return isRecovered && !slices.ContainsFunc(current.Nodes, func(node status.Node) bool { return !node.IsReachable && !i.isDown[node.ID-1] })
	})
	i.fault.Recovered = i.recorder.getTime()
	i.recorder.addFault(i.fault)
	i.printProgress("%s of nodes %v: lasted %.1f s, recovery took %.1f s", i.name, i.fault.Nodes, (i.fault.End - i.fault.Start).Seconds(), (i.fault.Recovered - i.fault.End).Seconds())
}

// waitUntil waits for a status, and fails early if a node has exited by itself.
func (i *injector) waitUntil(description string, isExpected func(*status.Status) bool) {
	if i.err != nil {
		return
	}
	var exitErr error
	_, err := i.waitForStatus(i.ctx, description, func(current *status.Status) bool {
		for index, isDown := range i.isDown {
			if !isDown && !i.cluster.IsRunning(index) {
				exitErr = fmt.Errorf("the node with index %d exited by itself; see %s", index, i.cluster.Nodes[index].LogFile)
			}
		}
		return exitErr != nil || isExpected(current)
	})
	i.err = errors.Join(err, exitErr)
}

// wait sleeps for a random duration from shortest to longest.
func (i *injector) wait(shortest, longest time.Duration) {
	if i.err == nil && !sleep(i.ctx, shortest+time.Duration(i.random.Int64N(int64(longest-shortest)+1))) {
		i.err = i.ctx.Err()
	}
}

func (i *injector) forEachNode(nodes []int, action func(index int) error) {
	for _, index := range nodes {
		if i.err == nil {
			i.err = action(index)
		}
	}
}

func (i *injector) signalNodes(nodes []int, signal syscall.Signal) {
	i.forEachNode(nodes, func(index int) error {
		i.isDown[index] = signal != syscall.SIGCONT
		return i.cluster.SignalNode(index, signal)
	})
}

// killNodes signals all nodes before it waits for any, so that they fail at the same time.
func (i *injector) killNodes(nodes []int) {
	i.signalNodes(nodes, syscall.SIGKILL)
	i.forEachNode(nodes, i.cluster.KillNode)
}

// terminateNode sends SIGTERM, and waits until the node has exited.
func (i *injector) terminateNode(index int) {
	i.signalNodes([]int{index}, syscall.SIGTERM)
	for deadline := time.Now().Add(recoveryTimeout); i.err == nil && i.cluster.IsRunning(index); i.wait(0, 20*time.Millisecond) {
		if time.Now().After(deadline) {
			i.err = fmt.Errorf("the node with index %d did not exit within %v of SIGTERM", index, recoveryTimeout)
		}
	}
}

func (i *injector) startNodes(nodes []int) {
	i.forEachNode(nodes, func(index int) error {
		i.isDown[index] = false
		i.cluster.Options.Executable = i.executables[index]
		return i.cluster.StartNode(index)
	})
}

func (i *injector) changeDisks(nodes []int, disks diskSet, change func(localcluster.Node, diskSet) error) {
	i.forEachNode(nodes, func(index int) error { return change(i.cluster.Nodes[index], disks) })
}

// GetClusterOptions returns the options of a cluster in directory for RunFaults. Its stripes,
// caches and delays are small, so that seals, compaction, repair and disk reads never stop.
func GetClusterOptions(directory string, nodeCount int) localcluster.Options {
	return localcluster.Options{
		Directory: filepath.Join(directory, "cluster"), CapacityDirectory: filepath.Join(directory, "capacity"),
		NodeCount: nodeCount, ShardCount: 2 * nodeCount, ChunkSize: 128 << 10,
		CapacitySize: 1 << 30, CacheSize: 8 << 20, JournalSize: 128 << 20,
		IsVolatile: true, RepairDelay: 8 * time.Second, ReclaimTime: 20 * time.Second,
	}
}
