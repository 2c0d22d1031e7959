package replication

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the seeded tests")
	seedCount = flag.Uint64("seed-count", 16, "number of seeds of the seeded tests")
)

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// workload writes, seals and reads through every replica that believes that it leads.
type workload struct {
	*testCluster
	isStopped bool
	inFlight  map[*sim.Process]int
}

func (c *testCluster) startWorkload() *workload {
	w := &workload{testCluster: c, inFlight: map[*sim.Process]int{}}
	for group := range c.histories {
		c.main.Go(func() {
			for ; !w.isStopped; c.sleepFor(c.getRandomDuration(40 * time.Millisecond)) {
				for _, n := range c.nodes {
					if m, process := n.getMachine(group), n.process; m != nil && m.term != 0 && w.inFlight[process] < 20 {
						w.inFlight[process]++
						process.Go(func() {
							w.runOperation(process, m)
							w.inFlight[process]--
						})
					}
				}
			}
		})
	}
	return w
}

func (w *workload) runOperation(scheduler sched.Scheduler, m *testMachine) {
	random := w.world.Rand
	switch choice := random.IntN(20); {
	case choice < 5:
		w.checkRead(m)
	case choice < 7 && len(m.retained) > 10:
		_ = m.commitProposal(scheduler, newSeal(m.retained[random.IntN(len(m.retained))].Index))
	default:
		_ = m.commitProposal(scheduler, newPut(random.Uint64(), 2+random.IntN(1<<random.IntN(16))))
	}
}

func (w *workload) checkRead(m *testMachine) {
	term, latestTerm := m.term, w.histories[m.shard.ID].leadingTerm
	if m.replica.ConfirmLeadership(term).Wait() == nil && term < latestTerm {
		w.Fatalf("group %d confirmed term %d after term %d had served", m.shard.ID, term, latestTerm)
	}
	if len(m.retained) > 0 {
		reference := m.retained[w.world.Rand.IntN(len(m.retained))]
		_, _ = m.replica.ReadPayload(reference, 0, reference.Size, reference.Checksum, device.CauseRead)
	}
}

func (c *testCluster) getRandomNode() *testNode { return c.nodes[c.world.Rand.IntN(len(c.nodes))] }

func (c *testCluster) healFaults() {
	c.network.Heal()
	c.network.SetFaults(simnet.Faults{})
	for _, n := range c.nodes {
		c.network.SetExtraLatency(n.address, 0)
		n.disk.ClearFaults()
		if n.process != nil && n.process.IsPaused() {
			n.process.Resume()
		}
	}
	c.startStoppedNodes()
}

// injectFault applies one random fault that destroys no durable state.
func (c *testCluster) injectFault() {
	random, n := c.world.Rand, c.getRandomNode()
	switch random.IntN(16) {
	case 0, 1:
		c.crashNode(n)
	case 2:
		c.crashNode(n)
		c.startNode(n)
	case 3:
		for _, other := range c.nodes {
			c.crashNode(other)
		}
		c.startStoppedNodes()
	case 4:
		if n.process != nil {
			n.process.Pause()
		}
	case 5:
		c.network.Isolate(n.address)
	case 6:
		for range random.IntN(8) {
			if from, to := c.getRandomNode(), c.getRandomNode(); from != to {
				c.network.BlockLink(from.address, to.address)
			}
		}
	case 7:
		c.network.SetFaults(simnet.Faults{
			LossProbability: random.Float64() / 10, DuplicateProbability: random.Float64() / 5,
			DelayProbability: random.Float64() / 5, MaxDelay: c.getRandomDuration(2*time.Second) + 1,
		})
	case 8:
		n.disk.InjectDelay(c.getRandomDuration(60 * time.Millisecond))
	case 9, 10:
		var placement []clustermap.NodeID
		for _, index := range random.Perm(len(c.nodes))[:clustermap.VoterCount] {
			placement = append(placement, c.nodes[index].id)
		}
		c.changePlacement(random.IntN(len(c.histories)), placement)
		c.publishMap(slices.DeleteFunc(slices.Clone(c.nodes), func(*testNode) bool { return random.IntN(4) == 0 })...)
	case 11:
		c.network.Heal()
	case 12:
		c.startStoppedNodes()
	default:
		c.healFaults()
	}
}

// runFaultPhase destroys at most two SSDs. A rolled-back node gets to hear its peers, as the package
// documentation assumes.
func (c *testCluster) runFaultPhase() {
	random, rolledBack := c.world.Rand, c.getRandomNode()
	image := rolledBack.clone()
	for step, destroyedCount := 0, 0; step < 15; step++ {
		switch choice := random.IntN(12); {
		case choice == 0 && destroyedCount < 2:
			destroyedCount++
			c.wipeNode(c.getRandomNode())
		case choice == 1 && destroyedCount < 2 && image.incarnation == rolledBack.incarnation:
			destroyedCount++
			c.healFaults()
			c.sleepFor(300 * time.Millisecond)
			c.rollBackNode(rolledBack, image.clone())
			c.startNode(rolledBack)
			c.sleepFor(500 * time.Millisecond)
		default:
			c.injectFault()
		}
		c.sleepFor(c.getRandomDuration(time.Second))
	}
}

func runFaultSimulation(t *testing.T, seed uint64, isCoded bool) uint64 {
	options := clusterOptions{nodeCount: 5 + int(seed%4), groupCount: 3, isCoded: isCoded, choosesCode: true, hasLevel3: seed%3 != 0, config: Config{
		StagingCode:     [...]StagingCode{3, 3, 3, 0, 2}[seed%5],
		JournalCapacity: 1 << (20 + seed/4%3*2), TruncationLogSize: 1 << (12 + seed/12%3*4), SnapshotChunkSize: 100, ScrubInterval: 20 * time.Second,
	}}
	return runCluster(t, seed, options, func(c *testCluster) {
		for range 2 {
			load := c.startWorkload()
			c.runFaultPhase()
			load.isStopped = true
			c.healFaults()
			c.publishMap(c.nodes...)
			c.sleepFor(2 * time.Second) // Delayed messages arrive.
			c.waitForConvergence()
		}
		for _, n := range c.nodes {
			c.crashNode(n)
		}
		for _, index := range c.world.Rand.Perm(len(c.nodes))[2:] {
			c.startNode(c.nodes[index])
		}
		c.sleepFor(time.Second)
		c.readAllPayloads()
		c.waitUntil(10*time.Second, func() error {
			return c.checkGroups(func(group int) error { return c.commitProposal(group, newSeal(1<<40)) })
		})
		c.waitForWrites(5 * time.Second)
	})
}

func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runFaultSimulation(t, seed, false) })
}

func TestRandomFaultsWithCodedPayloads(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runFaultSimulation(t, seed, true) })
}

// In seed 3699, a restarted replica knows one current voter, which is elected after it has reported.
func TestReporterThatLeadsLaterVerifiesReplica(t *testing.T) {
	runFaultSimulation(t, 3699, false)
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := uint64(2); seed < 4; seed++ {
		if first, second := runFaultSimulation(t, seed, true), runFaultSimulation(t, seed, true); first != second {
			t.Errorf("seed %d gave trace hashes %x and %x", seed, first, second)
		}
	}
}
