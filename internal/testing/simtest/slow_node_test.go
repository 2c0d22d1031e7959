package simtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

const (
	// reactionTime after its start, a slow fault must no longer show in the latencies.
	reactionTime      = 10 * time.Second
	maxSlowFaultStall = 1500 * time.Millisecond
)

// slowFault makes a machine half work, until the result of inject is called.
type slowFault struct {
	name   string
	inject func(r *trial, target *simcluster.Machine) (remove func())
	// expectedText follows the node's name in the status.
	expectedText string
}

const slowLinkText = "is slow: its network link"

var slowFaults = []slowFault{
	{"a tenth of a core", (*trial).limitProcessor, "is slow: its process is paused"},
	{"packet loss", newNetworkFault(simnet.NodeFaults{RetransmissionProbability: 0.05}), slowLinkText},
	{"10 Mbit per second", newNetworkFault(simnet.NodeFaults{BytesPerSecond: 1250_000}), slowLinkText},
	{"flapping link", newNetworkFault(simnet.NodeFaults{DownTime: 2 * time.Second, UpTime: 3 * time.Second}), "is flapping"},
	{"slow SSD", func(_ *trial, target *simcluster.Machine) func() {
		target.SSD.InjectDelay(20 * time.Millisecond)
		return func() { target.SSD.InjectDelay(0) }
	}, "is slow: its SSD takes"},
	{"slow hard disk", func(_ *trial, target *simcluster.Machine) func() {
		disk := target.CapacityDisks[0]
		disk.InjectDelay(80 * time.Millisecond)
		return func() { disk.InjectDelay(0) }
	}, "has a slow capacity disk"},
}

func newNetworkFault(faults simnet.NodeFaults) func(*trial, *simcluster.Machine) func() {
	return func(r *trial, target *simcluster.Machine) func() {
		address := target.Address
		r.Network.SetNodeFaults(address, faults)
		return func() { r.Network.SetNodeFaults(address, simnet.NodeFaults{}) }
	}
}

func (r *trial) limitProcessor(target *simcluster.Machine) (remove func()) {
	process, isLimited := target.Process, true
	r.Main.Go(func() {
		for ; isLimited; r.Sleep(10 * time.Millisecond) {
			process.Pause()
			r.Sleep(90 * time.Millisecond)
			process.Resume()
		}
	})
	return func() { isLimited = false }
}

// slowDownNode lasts until the verdict, which the next faults of the round then meet.
func (n *round) slowDownNode(target *simcluster.Machine) {
	injected, target := choose(n.random, slowFaults...), n.chooseLeader(target)
	n.logEvent("%s has the fault %q", target.Address, injected.name)
	defer injected.inject(n.trial, target)()
	n.Sleep(6 * time.Second)
}

// steadyLoad is open-loop puts, and reads of sealed tiles, of which none may fail or exceed maxSlowFaultStall.
type steadyLoad struct {
	// latencies has those of puts and of reads, since the last takeTailLatencies.
	latencies [2][]time.Duration
	isStopped bool
}

func (r *trial) startSteadyLoad(gateways []*simcluster.Machine) *steadyLoad {
	const slideCount, tileSize = 40, 24 << 10
	for index := range slideCount {
		r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("sealed-", index), 100)...))
	}
	load, sealedKeys := &steadyLoad{}, slices.Clone(r.keys)
	requests := [...]func(sender *caller) error{
		func(sender *caller) error {
			return sender.putTiles(background, r.newTile(fmt.Sprintf("sealed-%d/new-%d", r.random.IntN(slideCount), r.random.Int()), tileSize))
		},
		func(sender *caller) error {
			_, err := sender.getTiles(background, choose(r.random, sealedKeys...))
			return err
		},
	}
	r.Main.Go(func() {
		for count := 0; !load.isStopped; count++ {
			gateway, kind, startedAt := choose(r.random, gateways...), count%len(requests), r.World.Now()
			gateway.Process.Go(func() {
				err := requests[kind](&caller{trial: r, process: gateway.Process, client: gateway.Node.Client})
				elapsed := r.World.Now() - startedAt
				if load.latencies[kind] = append(load.latencies[kind], elapsed); err != nil || elapsed > maxSlowFaultStall {
					r.T.Errorf("a request at %v took %v and returned %v, expected success within %v", startedAt, elapsed, err, maxSlowFaultStall)
				}
			})
			r.Sleep(10 * time.Millisecond)
		}
	})
	return load
}

// takeTailLatencies returns the p99 of puts and of reads since its last call.
func (l *steadyLoad) takeTailLatencies() (tails [2]time.Duration) {
	for kind, latencies := range l.latencies {
		slices.Sort(latencies)
		tails[kind], l.latencies[kind] = latencies[len(latencies)*99/100], nil
	}
	return tails
}

// runSlowNodeTrial calls scenario with ten throttled nodes, on which every read of a sealed tile reaches a disk.
func runSlowNodeTrial(t *testing.T, configure func(config *node.Config), scenario func(r *trial)) {
	t.Parallel()
	runSlowNodeSeed(t, 0, configure, scenario)
}

func runSlowNodeSeed(t *testing.T, seed uint64, configure func(config *node.Config), scenario func(r *trial)) {
	options := simcluster.Options{Seed: seed, NodeCount: 10, ShardCount: 10, CapacityDiskCount: 2, IsThrottled: true}
	options.Configure = func(config *node.Config) {
		if config.CacheSize = 1; configure != nil {
			configure(config)
		}
	}
	runTrial(t, options, scenario)
}

func (r *trial) findSlowVerdict() error {
	for _, member := range r.findNewestMap().Nodes {
		if member.HasSlowChunks() {
			return fmt.Errorf("node %d has the demotion %q and the slow disk %q", member.ID, member.Demotion, member.SlowDisk)
		}
	}
	return nil
}

// Node 1 leads the control group, and thus judges itself.
func TestSlowNodeIsNamedAndAvoided(t *testing.T) {
	t.Parallel()
	for _, id := range []clustermap.NodeID{1, 7} {
		for _, injected := range slowFaults {
			t.Run(fmt.Sprint(injected.name, " of node ", id), func(t *testing.T) {
				runSlowNodeTrial(t, nil, func(r *trial) { r.checkSlowNode(id, injected) })
			})
		}
	}
}

// The verdict must not depend on the phase between the outages and the probes.
func TestFlappingNodeIsNamedWithAnySchedule(t *testing.T) {
	t.Parallel()
	injected := slowFaults[slices.IndexFunc(slowFaults, func(fault slowFault) bool { return fault.name == "flapping link" })]
	runSeeds(t, 1, 2, func(t *testing.T, seed uint64) {
		runSlowNodeSeed(t, seed, nil, func(r *trial) {
			r.Sleep(r.drawDuration(5 * time.Second))
			r.checkSlowNode(clustermap.NodeID(1+seed%2*6), injected)
		})
	})
}

func (r *trial) checkSlowNode(id clustermap.NodeID, injected slowFault) {
	victim := r.Machines[id-1]
	load := r.startSteadyLoad(r.listOthers(victim))
	r.requireThroughout(reactionTime, r.findSlowVerdict)
	before := load.takeTailLatencies()
	removeFault := injected.inject(r, victim)
	r.Sleep(reactionTime)
	load.takeTailLatencies()
	getSealedBytes := func() int64 { return victim.CapacityDisks[0].GetCounters().Written[device.CauseSeal] }
	sealedBytes := getSealedBytes()
	if r.Sleep(2 * reactionTime); getSealedBytes() != sealedBytes {
		r.T.Errorf("the slow node has stored %d bytes of new chunks", getSealedBytes()-sealedBytes)
	}
	during := load.takeTailLatencies()
	r.T.Logf("the p99 of puts and reads is %v, and was %v", during, before)
	if during[0] > 2*before[0] || during[1] > 2*before[1] {
		r.T.Errorf("a p99 has more than doubled")
	}
	current, text := r.GetStatus(), fmt.Sprintf("node %d (%s) %s", id, victim.Address, injected.expectedText)
	if lines := slices.Concat(current.Problems, current.Warnings); !strings.Contains(strings.Join(lines, "\n"), text) {
		r.Fatalf("the status has %q, expected %q", lines, text)
	}
	if injected.expectedText != "is flapping" {
		r.WaitUntilHealthy()
	}
	removeFault()
	load.isStopped = true
	r.WaitForStatus("the return of the node", 3*time.Minute, func(current *status.Status) bool {
		return current.Health == status.HealthOK && r.findSlowVerdict() == nil && current.Nodes[id-1].LeaderCount > 0
	})
	r.checkHistory()
}

func TestSlowNodeServesWhenTwoOthersFail(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		load := r.startSteadyLoad(r.Machines[:2])
		defer r.limitProcessor(r.Machines[2])()
		r.waitUntil(func() error {
			if !r.findNewestMap().IsDemoted(3) {
				return fmt.Errorf("node 3 is not demoted")
			}
			return nil
		})
		load.isStopped = true
		r.WaitUntilHealthy()
		r.Machines[3].Kill()
		r.Machines[4].Kill()
		r.Sleep(failoverTime)
		r.Require(r.observer.putTiles(background, r.newSlide("later", 20)...))
		r.readAll()
		r.checkHistory()
	})
}

func TestSlownessOfAllNodesDemotesNone(t *testing.T) {
	t.Parallel()
	for _, injected := range slices.Concat(slowFaults[:1], slowFaults[4:]) {
		t.Run(injected.name, func(t *testing.T) {
			runSlowNodeTrial(t, nil, func(r *trial) {
				for _, machine := range r.Machines {
					defer injected.inject(r, machine)()
					r.Sleep(7 * time.Millisecond)
				}
				r.requireThroughout(time.Minute, func() error {
					r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", len(r.keys)), 100)...))
					return r.findSlowVerdict()
				})
			})
		})
	}
}

func TestNodeThatIsSlowFromItsOwnLoadIsNotDemoted(t *testing.T) {
	busyAddress := ""
	configure := func(config *node.Config) {
		config.MeasureLoad = func() (coreCount, bytesPerSecond float64) {
			if config.Location.Address == busyAddress {
				return 3, 0
			}
			return 0.5, 0
		}
	}
	runSlowNodeTrial(t, configure, func(r *trial) {
		load, busy := r.startSteadyLoad(r.Machines), r.Machines[6]
		busyAddress = busy.Address
		removeFault := r.limitProcessor(busy)
		r.requireThroughout(reactionTime, r.findSlowVerdict)
		removeFault()
		busyAddress = ""
		r.requireThroughout(2*reactionTime, r.findSlowVerdict)
		load.isStopped = true
	})
}

// latencyProbeCounter counts the latency probes that a node sends.
type latencyProbeCounter struct {
	rpc.Transport
	count *int
}

func (c latencyProbeCounter) StartCall(group *rpc.CallGroup, address string, method rpc.Method, timeout time.Duration, handler rpc.ResponseHandler, body ...[]byte) {
	if method == rpc.MethodProbeLatency {
		*c.count++
	}
	c.Transport.StartCall(group, address, method, timeout, handler, body...)
}

func TestIdleClusterSendsNoLatencyProbe(t *testing.T) {
	probeCount := 0
	runSlowNodeTrial(t, func(config *node.Config) { config.Transport = latencyProbeCounter{config.Transport, &probeCount} }, func(r *trial) {
		r.Require(r.observer.putTiles(background, r.newSlide("slide", 100)...))
		for _, address := range r.GetAddresses() {
			r.Network.SetNodeFaults(address, simnet.NodeFaults{RetransmissionProbability: 0.005})
		}
		r.Sleep(time.Minute)
		activeCount := probeCount
		if r.Sleep(3 * time.Minute); activeCount == 0 || probeCount != activeCount {
			r.Fatalf("the nodes sent %d probes while active and %d while idle, expected some and none", activeCount, probeCount-activeCount)
		}
	})
}
