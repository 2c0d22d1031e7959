package simtest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

var (
	background  = context.Background()
	errInjected = errors.New("injected device error")
)

// coverage counts events by name.
type coverage map[string]int

// machineState is what the faults have done to a machine.
type machineState struct {
	// hasLostData is set from a fault that can destroy data until health is ok.
	hasLostData bool
	// hasLatentDamage is a loss that only a restart or a scrub finds.
	hasLatentDamage bool
	// mayWipeSSD is set while the SSD is corrupt or an old copy.
	mayWipeSSD    bool
	mayBeDraining bool
	mayBeRemoved  bool
	// With hasNewAddress, an empty machine at its earlier address may have taken its node ID.
	hasNewAddress bool
	// unreadableLabelDisks are replaced at the end of the round.
	unreadableLabelDisks []*device.MemoryDisk
	// With hasLostSSD, nothing may show the owner of one of corruptedDisks. Both last until the machine runs with health ok.
	corruptedDisks []*device.MemoryDisk
	hasLostSSD     bool
}

// trial is one simulated cluster and the record of its clients. It implements simcluster.Observer.
type trial struct {
	*simcluster.Cluster
	random  *rand.Rand
	content *rand.ChaCha8
	// observer is a client that no fault affects directly.
	observer *caller
	// idleReader is a client that only faults use.
	idleReader *caller
	operations []history.Operation
	// keys has every key that was put, in the order of its first put.
	keys          []string
	lastPuts      map[string][16]byte
	contentStarts map[history.Value]contentStart
	// undeleteContentStarts has the contents of the slides in undeleteBucket, which only a purge of that bucket erases.
	undeleteContentStarts map[history.Value]contentStart
	states                map[*simcluster.Machine]*machineState
	coverage              coverage
	events                []string
	onStep                func(step simcluster.Step)
	traceHash             uint64
	// backgroundPuts has an event for each put of startSeal, which is set when it returns.
	backgroundPuts []*sched.Event
	// lastDeliveryAt is when the messages with a long delay have arrived.
	lastDeliveryAt time.Duration
	// maxWrongClockCount is the most machines whose wall clocks have been wrong at once.
	maxWrongClockCount int
	// hasUnmountedDisks is set by the first unmountDisks.
	hasUnmountedDisks bool
	// hasShutDown is set once no machine has been running.
	hasShutDown bool
	// isFull means that the cluster has no space to replace a machine.
	isFull bool
	// With hasLifecycleRules, only the machines of wrongClocks may have a wrong clock.
	hasLifecycleRules bool
	wrongClocks       []*simcluster.Machine
}

// runTrial calls scenario with a healthy cluster. After a failure it prints the injected faults.
func runTrial(t testing.TB, options simcluster.Options, scenario func(r *trial)) *trial {
	t.Helper()
	r := &trial{
		lastPuts: map[string][16]byte{}, contentStarts: map[history.Value]contentStart{},
		undeleteContentStarts: map[history.Value]contentStart{},
		states:                map[*simcluster.Machine]*machineState{}, coverage: coverage{},
	}
	defer func() {
		if t.Failed() {
			t.Logf("events:\n%s", strings.Join(r.events, "\n"))
		}
	}()
	options.Observer = r
	configure := options.Configure
	options.Configure = func(config *node.Config) {
		// The segment tables of four seeds in five become paged.
		config.SegmentCacheCount = [...]int{0, 1, 2, 4, 16}[options.Seed%5]
		// Even seeds have the default code, which gives the small tiles of most tests no fragments.
		config.StagingCode = [...]replication.StagingCode{0, 3}[options.Seed%2]
		if configure != nil {
			configure(config)
		}
	}
	r.traceHash = simcluster.Run(t, options, func(c *simcluster.Cluster) {
		r.Cluster, r.random = c, c.World.Rand
		r.content = rand.NewChaCha8([32]byte{byte(options.Seed), byte(options.Seed >> 8), byte(options.Seed >> 16)})
		r.observer = &caller{trial: r, process: c.Main, client: c.Initialize()}
		scenario(r)
	})
	return r
}

func (r *trial) getState(machine *simcluster.Machine) *machineState {
	if r.states[machine] == nil {
		r.states[machine] = &machineState{}
	}
	return r.states[machine]
}

func (r *trial) logEvent(format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	r.events = append(r.events, fmt.Sprintf("%v %s", r.World.Now(), text))
	r.NewLogger("test").Info("event", "text", text)
}

func (r *trial) ObserveStep(step simcluster.Step) {
	if r.onStep != nil {
		r.onStep(step)
	}
}

func (r *trial) ObserveLog(record slog.Record) {
	name := record.Message
	for attribute := range record.Attrs {
		if attribute.Key == "job" {
			name += ": " + attribute.Value.String()
		} else if demotion, isDemotion := attribute.Value.Any().(clustermap.Demotion); isDemotion {
			name += ": " + string(demotion.Fault)
		} else if attribute.Key == "child_count" && attribute.Value.Int64() > 1 {
			r.coverage["split into several parts"]++
		}
	}
	r.coverage[name]++
}

// ObserveFailure requires that a fault explains why the node has stopped.
func (r *trial) ObserveFailure(machine *simcluster.Machine, err error) {
	r.logEvent("%s has stopped: %v", machine.Address, err)
	state := r.getState(machine)
	switch {
	case errors.Is(err, errInjected), errors.Is(err, device.ErrNoSpace):
	case state.mayWipeSSD && errors.Is(err, syscall.EIO) && !node.RequiresSetAside(err):
		r.coverage["read a bad sector of an SSD"]++
	case state.mayBeRemoved && (errors.Is(err, control.ErrRemoved) || errors.Is(err, chunkstore.ErrIncompatible)):
		machine.Destroy()
		machine.Start()
	case !node.RequiresSetAside(err):
		r.Fatalf("%s has stopped without a device error: %v", machine.Address, err)
	case state.hasNewAddress && strings.Contains(err.Error(), "the SSD has incarnation"):
		r.coverage["displaced a node"]++
	case !state.mayWipeSSD:
		r.Fatalf("%s has set aside an intact SSD: %v", machine.Address, err)
	case errors.Is(err, replication.ErrRolledBack):
		r.coverage["detected a rollback"]++
	default:
		r.coverage["detected a corrupt SSD"]++
	}
	if node.RequiresSetAside(err) {
		state.mayWipeSSD, state.hasLostSSD = false, true
	}
}

// waitForStep returns the first step that matches, or false after timeout.
func (r *trial) waitForStep(timeout time.Duration, matches func(step simcluster.Step) bool) (found simcluster.Step, isFound bool) {
	signal := r.Main.NewSignal()
	r.onStep = func(step simcluster.Step) {
		if matches(step) {
			found, r.onStep = step, nil
			signal.Notify()
		}
	}
	isFound = signal.Wait(background, timeout)
	r.onStep = nil
	return found, isFound
}

// waitUntil polls findProblem until it returns nil, and fails the test after convergenceTimeout.
func (r *trial) waitUntil(findProblem func() error) {
	r.T.Helper()
	for deadline := r.World.Now() + convergenceTimeout; ; r.Sleep(time.Second) {
		err := findProblem()
		if err == nil {
			return
		}
		if r.World.Now() > deadline {
			r.Fatalf("after %v: %v", convergenceTimeout, err)
		}
	}
}

func (r *trial) runParallel(tasks ...func()) {
	sched.RunParallel(r.Main, len(tasks), func(index int) { tasks[index]() })
}

func (r *trial) drawBool(probability float64) bool { return r.random.Float64() < probability }

// drawDuration returns a duration up to limit, or up to a tenth or a hundredth of it.
func (r *trial) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + r.random.Int64N(int64(limit)/choose[int64](r.random, 1, 1, 10, 100)))
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// chooseMachines returns count distinct machines.
func (r *trial) chooseMachines(count int) (machines []*simcluster.Machine) {
	for _, index := range r.random.Perm(len(r.Machines))[:count] {
		machines = append(machines, r.Machines[index])
	}
	return machines
}

// findShard returns the leader of a random shard, and then its other voters in random order.
func (r *trial) findShard() []*simcluster.Machine {
	for _, leader := range r.chooseMachines(len(r.Machines)) {
		if !leader.IsRunning() || leader.Node == nil || len(leader.Node.Shards.GetReports()) == 0 {
			continue
		}
		voters, current := []*simcluster.Machine{leader}, leader.Node.Agent.GetMap()
		report := choose(r.random, leader.Node.Shards.GetReports()...)
		for _, machine := range r.chooseMachines(len(r.Machines)) {
			if machine != leader && slices.ContainsFunc(current.Nodes, func(member clustermap.Node) bool {
				return member.Address == machine.Address && slices.Contains(report.Voters, member.ID)
			}) {
				voters = append(voters, machine)
			}
		}
		if len(voters) == clustermap.VoterCount {
			return voters
		}
	}
	return nil
}

// isolateMachines cuts the links between machines and all other machines. Clients reach both sides.
func (r *trial) isolateMachines(machines ...*simcluster.Machine) {
	inside := listAddresses(machines)
	r.logEvent("isolate %v", inside)
	r.Network.Partition(inside, slices.DeleteFunc(r.GetAddresses(), func(address string) bool { return slices.Contains(inside, address) }))
}

func listAddresses(machines []*simcluster.Machine) (addresses []string) {
	for _, machine := range machines {
		addresses = append(addresses, machine.Address)
	}
	return addresses
}

func (r *trial) killAll() {
	r.hasShutDown = true
	for _, machine := range r.Machines {
		machine.Kill()
	}
}

func startIfStopped(machines ...*simcluster.Machine) {
	for _, machine := range machines {
		if !machine.IsRunning() {
			machine.Start()
		}
	}
}
