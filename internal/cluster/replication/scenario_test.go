package replication

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

var fiveNodes = clusterOptions{nodeCount: 5, groupCount: 5}

func (c *testCluster) getAverageCopies() float64 {
	retained, total := c.findLeader(0).getMachine(0).retained, 0
	for _, reference := range retained {
		total += c.countCopies(0, reference)
	}
	return float64(total) / float64(len(retained))
}

func (c *testCluster) sumTerms() (sum uint64) {
	for _, history := range c.histories {
		sum += history.leadingTerm
	}
	return sum
}

func (c *testCluster) sumWrittenBytes() (sum int64) {
	for _, n := range c.nodes {
		for _, size := range n.disk.GetCounters().Written {
			sum += size
		}
	}
	return sum
}

func TestFailoverWithinOneSecond(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, fiveNodes, func(c *testCluster) {
			load := c.startWorkload()
			c.sleepFor(c.getRandomDuration(300 * time.Millisecond))
			load.isStopped = true
			for _, index := range c.world.Rand.Perm(5)[:2] {
				switch n, fault := c.nodes[index], c.world.Rand.IntN(5); fault {
				case 0:
					c.crashNode(n)
				case 1:
					n.process.Pause()
				case 2:
					c.network.Isolate(n.address)
				default:
					for _, other := range c.nodes {
						if other != n && fault == 3 {
							c.network.BlockLink(n.address, other.address)
						} else if other != n {
							c.network.BlockLink(other.address, n.address)
						}
					}
				}
			}
			c.waitForWrites(time.Second)
			c.readAllPayloads()
		})
	})
}

func TestProposalsAreRefusedWithoutQuorum(t *testing.T) {
	runCluster(t, 1, fiveNodes, func(c *testCluster) {
		m := c.nodes[0].getMachine(0)
		term := m.term
		for _, n := range c.nodes[2:] {
			c.network.Isolate(n.address)
		}
		if err := m.replica.ConfirmLeadership(term).Wait(); err == nil {
			t.Error("two of five voters confirmed a leader")
		}
		if _, err := m.replica.Propose(term, newPut(1, 100)); !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrNoQuorum) {
			t.Errorf("Propose returned %v; expected a refusal", err)
		}
		if m.term != 0 {
			t.Error("the leader has not stepped down")
		}
	})
}

func TestPausedLeaderIsNotConfirmed(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, fiveNodes, func(c *testCluster) {
			m := c.nodes[0].getMachine(0)
			c.nodes[0].process.Pause()
			c.waitForWrites(time.Second)
			confirmation := m.replica.ConfirmLeadership(m.term)
			c.nodes[0].process.Resume()
			if confirmation.Wait() == nil {
				t.Error("a replaced leader was confirmed")
			}
		})
	})
}

func TestStalledNodesHoldNoElections(t *testing.T) {
	runCluster(t, 1, fiveNodes, func(c *testCluster) {
		terms := c.sumTerms()
		for _, n := range c.nodes {
			c.main.Go(func() {
				for limit := 100 * time.Millisecond; ; limit = min(limit+100*time.Millisecond, 900*time.Millisecond) {
					n.process.Pause()
					c.sleepFor(c.getRandomDuration(limit))
					n.process.Resume()
					c.sleepFor(10 * time.Millisecond)
				}
			})
		}
		c.sleepFor(30 * time.Second)
		if electionCount := c.sumTerms() - terms; electionCount > 0 {
			t.Errorf("stalls of up to 900 ms on all nodes caused %d elections", electionCount)
		}
	})
}

// TestWriteCost offers 300 single puts a second to each node, open loop.
func TestWriteCost(t *testing.T) {
	const payloadSize, putCount = 6 << 10, 3000
	runCluster(t, 1, fiveNodes, func(c *testCluster) {
		startSize := c.sumWrittenBytes()
		var totalLatency time.Duration
		for index := range putCount {
			c.main.Go(func() {
				startTime := c.world.Now()
				c.commitPuts(index%5, 1, payloadSize)
				totalLatency += c.world.Now() - startTime
			})
			c.sleepFor(time.Duration(c.world.Rand.ExpFloat64() * float64(time.Second) / 1500))
		}
		c.sleepFor(3 * time.Second)
		copies, amplification := c.getAverageCopies(), float64(c.sumWrittenBytes()-startSize)/payloadSize/putCount
		t.Logf("%.3f copies, %.2fx journal bytes, mean latency %v", copies, amplification, totalLatency/putCount)
		if copies > 3.02 || amplification > 4.2 {
			t.Errorf("%.2f copies and %.2fx journal bytes; expected at most 3.02 and 4.2x", copies, amplification)
		}
		startSize = c.sumWrittenBytes()
		c.sleepFor(10 * time.Second)
		if size := c.sumWrittenBytes() - startSize; size > 0 {
			t.Errorf("an idle cluster wrote %d bytes", size)
		}
	})
}

func TestSlowFollowerIsHedgedAndReplaced(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second} {
		runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
			c.commitPuts(0, 20, 1000)
			c.nodes[1].disk.InjectDelay(delay)
			var worst time.Duration
			for range 1000 {
				startTime := c.world.Now()
				c.commitPuts(0, 1, 1000)
				worst = max(worst, c.world.Now()-startTime)
			}
			copies := c.getAverageCopies()
			t.Logf("follower delay %v: %.3f copies, worst latency %v", delay, copies, worst)
			if worst > 15*time.Millisecond || copies > 3.1 {
				t.Errorf("delay %v: worst latency %v and %.2f copies; expected at most 15 ms and 3.1", delay, worst, copies)
			}
		})
	}
}

func TestLeaderLeavesSlowDisk(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		c.startWorkload()
		c.nodes[0].disk.InjectDelay(100 * time.Millisecond)
		c.sleepFor(2 * time.Second)
		if leader := c.findLeader(0); leader == nil || leader == c.nodes[0] {
			t.Errorf("the leadership has not moved\n%s", c.describeReplicas())
		}
	})
}

func TestHungDiskDoesNotKeepLeadership(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		c.nodes[1].disk.InjectDelay(time.Minute)
		c.crashNode(c.nodes[0])
		c.waitForWrites(2 * time.Second)
	})
}

func TestFullJournalRecovers(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 5, config: Config{JournalCapacity: 2 << 20}}, func(c *testCluster) {
			for range 2 {
				sched.RunParallel(c.main, 20, func(index int) {
					for refusalCount := 0; refusalCount < 10; {
						err := c.commitProposal(index%5, newPut(c.world.Rand.Uint64(), 2+c.world.Rand.IntN(30000)))
						if errors.Is(err, ErrStagingFull) {
							refusalCount++
						}
						if err != nil {
							c.sleepFor(10 * time.Millisecond)
						}
					}
				})
				for _, n := range c.nodes {
					c.crashNode(n)
				}
				c.startStoppedNodes()
				c.waitForConvergence()
				if !c.nodes[0].getMachine(0).replica.GetStatus().IsStagingUnderPressure {
					t.Errorf("full journals report no pressure\n%s", c.describeReplicas())
				}
				for group := range c.histories {
					if err := c.commitProposal(group, newSeal(1<<40)); err != nil {
						t.Fatalf("seal in a full journal: %v\n%s", err, c.describeReplicas())
					}
				}
				c.waitForWrites(time.Second)
			}
		})
	})
}

func TestOverloadedStoreRefusesProposalsOfDataShards(t *testing.T) {
	runCluster(t, 1, fiveNodes, func(c *testCluster) {
		for _, n := range c.nodes {
			n.store.SetOverloaded(true)
		}
		if err := c.commitProposal(1, newPut(1, 100)); !errors.Is(err, ErrOverloaded) {
			t.Errorf("Propose returned %v; expected ErrOverloaded", err)
		}
		if err := c.commitProposal(int(clustermap.ControlShard), newPut(1, 100)); err != nil {
			t.Errorf("the control group refused a proposal: %v", err)
		}
	})
}

func TestLargestProposalsCommit(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		proposal := newPut(1, MaxPayloadSize)
		proposal.Command = make([]byte, MaxCommandSize)
		sched.RunParallel(c.main, 3, func(int) {
			if err := c.commitProposal(0, proposal); err != nil {
				t.Error(err)
			}
		})
		if c.commitProposal(0, newPut(1, MaxPayloadSize+1)) == nil {
			t.Error("a payload above MaxPayloadSize was accepted")
		}
		c.waitForConvergence()
	})
}

// TestRollbackIsDetected restores a copy that boots several times before it reaches a peer.
func TestRollbackIsDetected(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, fiveNodes, func(c *testCluster) {
			n := c.getRandomNode()
			image := n.clone()
			c.waitForWrites(time.Second)
			c.sleepFor(2500 * time.Millisecond)
			if seed%2 == 0 {
				for _, other := range c.nodes {
					c.crashNode(other)
				}
			}
			c.rollBackNode(n, image)
			c.network.Isolate(n.address)
			for range seed % 4 {
				c.startNode(n)
				c.sleepFor(time.Second)
				c.crashNode(n)
			}
			c.healFaults()
			c.sleepFor(time.Second)
			if n.rollbackCount != 1 {
				t.Fatalf("node %d reported %d rollbacks; expected 1", n.id, n.rollbackCount)
			}
			c.waitForConvergence()
		})
	})
}

// TestUndetectedRollbackLosesNothing cuts the power before the peers have saved their journal positions, and
// keeps one holder of the last put.
func TestUndetectedRollbackLosesNothing(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
			image := c.nodes[1].clone()
			c.network.Partition([]string{"node1", "node2", "node3"}, []string{"node4", "node5"})
			c.commitPuts(0, 1, 1000)
			for _, n := range c.nodes {
				c.crashNode(n)
			}
			c.network.Heal()
			c.rollBackNode(c.nodes[1], image)
			for _, n := range c.nodes[1:] {
				c.startNode(n)
			}
			c.waitForWrites(2 * time.Second) // A lost put would change the digest of this entry.
			c.readAllPayloads()
		})
	})
}

func TestRolledBackStoreIsDetected(t *testing.T) {
	runCluster(t, 1, fiveNodes, func(c *testCluster) {
		n := c.nodes[2]
		store := n.store.Clone()
		c.waitForWrites(time.Second)
		c.runOn(n, func(sched.Scheduler) { _ = n.host.TruncateLog() })
		c.rollBackNode(n, ssdImage{n.incarnation, n.disk, store})
		c.startNode(n)
		c.sleepFor(time.Second)
		if n.rollbackCount != 1 {
			t.Fatalf("the node reported %d rollbacks; expected 1", n.rollbackCount)
		}
		c.waitForConvergence()
	})
}

func TestCopiesAreRestoredAfterRepairDelay(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		c.commitPuts(0, 50, 1000)
		c.crashNode(c.nodes[1])
		c.sleepFor(2 * time.Second)
		if copies := c.nodes[0].getMachine(0).replica.GetStatus().MinPayloadCopies; copies != 2 {
			t.Errorf("MinPayloadCopies is %d before RepairDelay; expected 2", copies)
		}
		c.sleepFor(2 * time.Second)
		if copies := c.getAverageCopies(); copies != 3 || c.nodes[3].disk.GetCounters().Written[device.CauseRepair] == 0 {
			t.Errorf("%.2f copies after RepairDelay; expected 3, written as repair", copies)
		}
	})
}

func TestRemovedReplicasKeepPayloadsUntilRestored(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 8, groupCount: 1}, func(c *testCluster) {
		c.commitPuts(0, 20, 1000)
		for _, holder := range c.nodes[:3] {
			holder.disk.InjectError(device.OperationRead, errors.New("injected read error"))
		}
		c.changePlacement(0, []clustermap.NodeID{4, 5, 6, 7, 8})
		c.publishMap(c.nodes...)
		c.sleepFor(15 * time.Second)
		if status := c.findLeader(0).getMachine(0).replica.GetStatus(); status.MinPayloadCopies != 2 {
			t.Fatalf("status is %+v; expected that only one live holder is replaced", status)
		}
		// Unresponsive voters are replaced whatever they hold.
		for _, id := range c.findLeader(0).getMachine(0).replica.GetStatus().Voters[:2] {
			c.crashNode(c.nodes[id-1])
		}
		c.sleepFor(15 * time.Second)
		if status := c.findLeader(0).getMachine(0).replica.GetStatus(); status.Voters[0] != 4 || status.MinPayloadCopies != 0 {
			t.Fatalf("status is %+v; expected new voters without copies", status)
		}
		c.healFaults()
		c.waitForConvergence()
		c.readAllPayloads()
	})
}

func TestReleaseWaitsForDurableCommit(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		c.commitPuts(0, 1, 1000)
		reference := c.nodes[0].getMachine(0).retained[0]
		if err := c.commitProposal(0, newSeal(reference.Index)); err != nil {
			t.Fatal(err)
		}
		if count := c.countCopies(0, reference); count != 3 {
			t.Errorf("%d copies before any journal has the seal's commit; expected 3", count)
		}
		c.sleepFor(500 * time.Millisecond)
		if count := c.countCopies(0, reference); count != 0 {
			t.Errorf("%d copies remain 500 ms after the seal", count)
		}
	})
}

func TestCorruptCopyIsReplaced(t *testing.T) {
	for index := range 3 {
		options := clusterOptions{nodeCount: 5, groupCount: 1, config: Config{ScrubInterval: 5 * time.Second}}
		runCluster(t, 1, options, func(c *testCluster) {
			if err := c.commitProposal(0, newPut(77, 1000)); err != nil {
				t.Fatal(err)
			}
			pattern, disk := generatePayload(77, 1000)[:32], c.nodes[index].disk
			location := disk.FindBytes(pattern)[0]
			disk.CorruptBytes(location.Name, location.Offset, 1)
			c.readAllPayloads()
			c.waitUntil(6*time.Second, func() error {
				if count := c.countNodesWithBytes(pattern); count != 3 {
					return fmt.Errorf("%d intact copies", count)
				}
				return nil
			})
		})
	}
}

func (c *testCluster) countNodesWithBytes(pattern []byte) (count int) {
	for _, n := range c.nodes {
		count += min(1, len(n.disk.FindBytes(pattern)))
	}
	return count
}

func TestEraseRemovesReleasedBytes(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		secret := newPut(77, 1000)
		secret.Command = append(secret.Command, "key of an erased tile"...)
		if err := c.commitProposal(0, secret); err != nil {
			t.Fatal(err)
		}
		c.commitPuts(0, 5, 1000)
		m := c.nodes[0].getMachine(0)
		if err := c.commitProposal(0, newSeal(m.retained[0].Index)); err != nil {
			t.Fatal(err)
		}
		index, span := c.nodes[0].host.replicas.get(0).commit, kv.Span{Start: []byte("t"), End: []byte("u")}
		if pending := m.replica.Erase(index, span, nil); len(pending) > 0 {
			t.Errorf("nodes %v are pending", pending)
		}
		if count := c.countNodesWithBytes(secret.Payload[0]) + c.countNodesWithBytes(secret.Command); count > 0 {
			t.Errorf("%d copies of the payload or command remain", count)
		}
		c.readAllPayloads()
		c.crashNode(c.nodes[3])
		if pending := m.replica.Erase(index, span, nil); len(pending) != 1 || pending[0] != 4 {
			t.Errorf("nodes %v are pending; expected node 4", pending)
		}
	})
}

func TestIdleClusterFailsOver(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, fiveNodes, func(c *testCluster) {
			terms := c.sumTerms()
			c.sleepFor(10*time.Second + c.getRandomDuration(time.Second))
			for _, n := range c.nodes {
				if !n.host.tick.period.Load().isIdle || c.sumTerms() != terms {
					t.Errorf("node %s is not idle, or an idle cluster has held an election", n.address)
				}
			}
			for _, index := range c.world.Rand.Perm(5)[:2] {
				c.network.Isolate(c.nodes[index].address)
			}
			if seed%2 == 0 {
				c.waitForWrites(1200 * time.Millisecond)
				return
			}
			// A client turns to the followers once its leader has been unresponsive for rpc.SilenceTimeout.
			c.sleepFor(rpc.SilenceTimeout)
			for _, n := range c.nodes {
				for _, r := range n.host.replicas.list() {
					r.GetStatus()
				}
			}
			c.waitForWrites(200 * time.Millisecond)
		})
	})
}
