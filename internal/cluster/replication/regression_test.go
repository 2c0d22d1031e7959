package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// These tests reach directly the states that took the simulation thousands of seeds (journal/decisions/simulation.md).

var oneGroup = clusterOptions{nodeCount: 5, groupCount: 1}

func (n *testNode) getControlReplica() *replica {
	return n.host.replicas.get(clustermap.ControlShard)
}

func TestBootstrapNodeReplacesTheEmptyReplicaOfAnUnfinishedSnapshot(t *testing.T) {
	runCluster(t, 1, oneGroup, func(c *testCluster) {
		next, child := *c.currentMap, clustermap.Shard{ID: 1, Nodes: c.currentMap.Control.Nodes}
		next.Version, next.Shards = next.Version+1, []clustermap.Shard{child}
		c.currentMap, c.histories = &next, append(c.histories, &groupHistory{})
		c.publishMap(c.nodes...)
		c.crashNode(c.nodes[0])
		c.crashNode(c.nodes[1])
		slow, members := c.nodes[4], newInitialMembership(&next, &child)
		for _, n := range c.nodes[2:] {
			n.application.histories = c.histories
			c.runOn(n, func(sched.Scheduler) {
				if n == slow {
					// This is all that the first chunk of a snapshot leaves.
					if _, err := n.host.ensureReplica(descriptor{shard: child, id: members.members[4].id, membership: members}); err != nil {
						t.Error(err)
					}
				}
				if err := n.host.Bootstrap(&next); err != nil {
					t.Error(err)
				}
			})
		}
		c.waitForWrites(5 * time.Second)
	})
}

func TestLongestLogInAnEarlierTermIsElected(t *testing.T) {
	runCluster(t, 1, oneGroup, func(c *testCluster) {
		leader, longest, restarted := c.nodes[0], c.nodes[1], c.nodes[2:4]
		c.crashNode(c.nodes[4])
		for _, n := range restarted {
			c.network.Isolate(n.address)
		}
		m := leader.getMachine(0)
		term := m.term
		if _, err := m.replica.Propose(term, newPut(1, 100)); err != nil {
			t.Fatal(err)
		}
		c.sleepFor(50 * time.Millisecond)
		c.crashNode(leader)
		for _, n := range restarted {
			r := n.getControlReplica()
			r.runLocked(func() { r.stepLocal(raftpb.MsgAppResp, term+1) })
		}
		c.sleepFor(time.Second)
		for _, n := range restarted {
			if r := n.getControlReplica(); r.term != longest.getControlReplica().term+1 || r.log.getLastIndex() >= longest.getControlReplica().log.getLastIndex() {
				t.Fatalf("the replicas are not in the intended state:\n%s", c.describeReplicas())
			}
			c.crashNode(n)
			c.startNode(n)
		}
		c.network.Heal()
		c.waitForWrites(5 * time.Second)
	})
}

func TestFullJournalAcceptsTheCommittedEntriesOfAnAppend(t *testing.T) {
	const capacity = 2 << 20
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1, config: Config{JournalCapacity: capacity}}, func(c *testCluster) {
		leader, follower := c.nodes[0].getControlReplica(), c.nodes[4].getControlReplica()
		c.network.Isolate(c.nodes[4].address)
		c.commitPuts(0, 2, 100)
		last := follower.log.getLastID()
		follower.runLocked(func() {
			follower.handleAppend(&message{
				kind: kindAppend, from: leader.key.id, to: follower.key.id, term: leader.term, logTerm: last.term, index: last.index, commit: last.index + 1,
				entries: slices.Clone(leader.log.getEntriesAfter(last.index)), payloads: [][]byte{make([]byte, capacity)},
			})
		})
		if index := follower.log.getLastIndex(); index != last.index+1 {
			t.Errorf("the follower's log ends at index %d, expected the commit index %d", index, last.index+1)
		}
	})
}

// The restarted voters know that the first has the longest log, but it cannot send its last entry.
func TestCorruptUncommittedEntryDoesNotBlockElections(t *testing.T) {
	runCluster(t, 1, oneGroup, func(c *testCluster) {
		leader := c.nodes[0]
		c.network.Isolate(leader.address)
		m := leader.getMachine(0)
		if _, err := m.replica.Propose(m.term, newPut(77, 1000)); err != nil {
			t.Fatal(err)
		}
		c.sleepFor(50 * time.Millisecond)
		for _, n := range c.nodes {
			c.crashNode(n)
		}
		c.network.Heal()
		location := leader.disk.FindBytes(generatePayload(77, 1000)[:32])[0]
		c.startStoppedNodes()
		c.sleepFor(time.Millisecond)
		leader.disk.CorruptBytes(location.Name, location.Offset, 1)
		c.waitForWrites(5 * time.Second)
	})
}

// A removed node's address may be given to a new node while groups still have the removed one.
func TestBatchForAnotherNodeIsDropped(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 6, groupCount: 1}, func(c *testCluster) {
		removed, successor := c.nodes[4], c.nodes[5]
		c.crashNode(removed)
		c.crashNode(successor)
		successor.address = removed.address
		c.startNode(successor)
		c.sleepFor(time.Second)
		if p := successor.host.getPeer(1); p.hasReceived() {
			t.Error("node 6 has taken the batches for node 5 as its own")
		}
	})
}

func TestCopiesAreRestoredSlowlyUnderLoad(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		const payloadCount, payloadSize = 600, minRestoreSize
		c.commitPuts(0, payloadCount, payloadSize)
		governor := admission.NewGovernor(c.main)
		governor.RecordActivity()
		c.nodes[0].host.config.Governor = governor
		restoreBytesPerSecond := time.Duration(governor.GetRate(admission.Restore))
		c.crashNode(c.nodes[1])
		var firstCopyTime time.Duration
		for c.nodes[0].getMachine(0).replica.GetStatus().MinPayloadCopies < 3 || firstCopyTime == 0 {
			c.commitPuts(0, 1, 1000)
			governor.RecordActivity()
			if c.sleepFor(50 * time.Millisecond); firstCopyTime == 0 && c.nodes[3].disk.GetCounters().Written[device.CauseRepair] > 0 {
				firstCopyTime = c.main.Now()
			}
		}
		expected := payloadCount * payloadSize * time.Second / restoreBytesPerSecond
		if elapsed := c.main.Now() - firstCopyTime; (elapsed - expected).Abs() > expected/4 {
			t.Errorf("%d copies took %v, expected %v", payloadCount, elapsed, expected)
		}
	})
}

// A restarted voter waits for the entries that a live voter has reported, so a report must not have
// entries that a crash of the reporter loses.
func TestUnsyncedEntriesOfARestartedLeaderBlockNoElection(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
			leader, follower := c.nodes[0], c.nodes[1]
			proposePut := func() {
				c.main.Go(func() { _ = c.commitProposal(0, newPut(1, 100)) })
				c.sleepFor(30 * time.Millisecond)
			}
			c.commitPuts(0, 1, 100)
			c.crashNode(c.nodes[4])
			c.network.Partition([]string{"node1", "node2"}, []string{"node3", "node4"})
			leader.disk.InjectDelay(time.Hour)
			proposePut()
			c.crashNode(follower)
			proposePut()
			c.startNode(follower)
			c.sleepFor(250 * time.Millisecond)
			c.crashNode(leader)
			leader.disk.ClearFaults()
			c.network.Heal()
			c.startNode(leader)
			c.waitForWrites(3 * time.Second)
		})
	})
}
