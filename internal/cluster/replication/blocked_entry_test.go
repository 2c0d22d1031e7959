package replication

import (
	"math"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/journal"
)

// The journals of the followers fill up with other groups' payloads after the leader has admitted
// an entry. After the longer partition, its log wins every election in which it takes part.
func TestUncommittedPayloadWithoutFreeSpaceDoesNotBlockTheGroup(t *testing.T) {
	for _, partitionTime := range []time.Duration{0, 2 * time.Second} {
		checkPayloadWithoutFreeSpace(t, partitionTime, 0, 0, 0)
	}
}

// Every quorum then includes the entry's holder.
func TestPayloadWithoutFreeSpaceDoesNotBlockTheGroupWhileTwoVotersAreDown(t *testing.T) {
	checkPayloadWithoutFreeSpace(t, 0, 2, 0, 0)
}

// A journal above logLimit refuses the payload even after overflowTicks.
func TestPayloadDoesNotBlockTheGroupWhileTwoVotersAreDownAndJournalsExceedLogLimit(t *testing.T) {
	checkPayloadWithoutFreeSpace(t, 0, 2, logLimit, 0)
}

// The free space takes log records, but not the payload.
func TestPayloadDoesNotBlockTheGroupWhileTwoVotersAreDownAndFileSystemsLackFreeSpace(t *testing.T) {
	checkPayloadWithoutFreeSpace(t, 0, 2, 0, 768<<10)
}

// A follower of an earlier release refuses a payload above hardLimit however long the commit index stands still.
func TestPayloadDoesNotBlockTheGroupWhileTwoVotersAreDownAndFollowersRunAnEarlierRelease(t *testing.T) {
	disableOverflow := func(c *testCluster) {
		refusal, leader := payloadRefusal{overflowTick: math.MaxInt64}, c.nodes[0].getControlReplica()
		leader.runLocked(func() { refusal.commit = leader.commit })
		for _, n := range c.nodes[1:] {
			r := n.getControlReplica()
			r.runLocked(func() { r.refusal = refusal })
		}
	}
	checkPayloadWithoutFreeSpace(t, 0, 2, 0, 0, disableOverflow)
}

// The only live holder cannot tell this acknowledged entry from one that has too few copies to be committed.
func TestInheritedPayloadWithoutFreeSpaceIsKept(t *testing.T) {
	const capacity = 4 << 20
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 2, config: Config{JournalCapacity: capacity}}, func(c *testCluster) {
		for _, n := range c.nodes[3:] {
			c.fillJournal(n, logLimit)
			c.network.Isolate(n.address)
		}
		c.sleepFor(2 * time.Second)
		if err := c.commitProposal(0, newPut(77, capacity/8)); err != nil {
			t.Fatal(err)
		}
		c.crashNode(c.nodes[0])
		c.crashNode(c.nodes[1])
		c.network.Heal()
		c.sleepFor(3 * abandonmentTicks * tickInterval)
		c.startStoppedNodes()
		c.waitForWrites(5 * time.Second)
		c.readAllPayloads()
	})
}

// fillJournal appends uncommitted payloads of group 1 until the live payloads exceed limit sixteenths of the capacity.
func (c *testCluster) fillJournal(n *testNode, limit int64) {
	usage := n.host.GetJournalUsage()
	size := usage.Capacity/16*limit - usage.LivePayloads
	if size <= 0 {
		return
	}
	content := make([]byte, size+1)
	payload := journal.Payload{ID: journal.PayloadID{Shard: 1, Term: 1 << 20, Index: 1 << 20}, Parts: [][]byte{content}, Checksum: wire.Checksum(content)}
	if err := n.host.syncThrough(n.host.journal.Append(journal.Record{Log: emptyRecord, Payloads: []journal.Payload{payload}})); err != nil {
		c.Fatal(err)
	}
}

// checkPayloadWithoutFreeSpace fills the followers' journals with puts, and then up to fillLimit sixteenths of their capacity.
// Their file systems then have freeSize bytes free, unless it is 0. hooks run before the voters crash.
func checkPayloadWithoutFreeSpace(t *testing.T, partitionTime time.Duration, downCount int, fillLimit, freeSize int64, hooks ...func(c *testCluster)) {
	const capacity, fillerSize = 4 << 20, 64 << 10
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 5, config: Config{JournalCapacity: capacity}}, func(c *testCluster) {
		leader := c.nodes[0]
		c.network.Isolate(leader.address)
		m := leader.getMachine(0)
		if _, err := m.replica.Propose(m.term, newPut(77, capacity/4)); err != nil {
			t.Fatal(err)
		}
		// Meanwhile the others elect no leader that would replace the entry.
		for _, n := range c.nodes[1:] {
			r := n.getControlReplica()
			r.runLocked(func() { r.election.abstainTick = n.host.tick.Load() + int64((partitionTime+time.Second)/tickInterval) })
		}
		for group := 1; group < len(c.histories); group++ {
			for c.commitProposal(group, newPut(c.world.Rand.Uint64(), fillerSize)) == nil {
				continue
			}
		}
		for _, n := range c.nodes[1:] {
			if c.fillJournal(n, fillLimit); freeSize > 0 {
				n.disk.SetCapacity(n.disk.GetAllocatedSize() + freeSize)
			}
		}
		for _, runHook := range hooks {
			runHook(c)
		}
		c.sleepFor(partitionTime)
		for _, n := range c.nodes[len(c.nodes)-downCount:] {
			c.crashNode(n)
		}
		c.network.Heal()
		c.waitUntil(5*time.Second, func() error { return c.commitProposal(0, newSeal(0)) })
	})
}

func TestPayloadOverflowIsBounded(t *testing.T) {
	const unit = 1 << 20
	for _, test := range []struct {
		name                                   string
		elapsedTicks, used, fileSystemCapacity int64
		commit                                 uint64
		isAdmitted                             bool
	}{
		{"blocked group", overflowTicks, 12, 18, 0, true},
		{"before overflowTicks", overflowTicks - 1, 12, 18, 0, false},
		{"advancing commit index", overflowTicks, 12, 18, 1, false},
		{"file system without space for the log", overflowTicks, 12, 17, 0, false},
		{"journal above logLimit", overflowTicks, 16, 100, 0, false},
	} {
		var refusal payloadRefusal
		usage := journal.Usage{Capacity: 16 * unit, Used: test.used * unit, FileSystemCapacity: test.fileSystemCapacity * unit}
		if refusal.admitPayloads(usage, 4*unit, 0, 0) {
			t.Errorf("%s: the first append above hardLimit was admitted", test.name)
		}
		if isAdmitted := refusal.admitPayloads(usage, 4*unit, test.commit, test.elapsedTicks); isAdmitted != test.isAdmitted {
			t.Errorf("%s: admitPayloads returned %t, expected %t", test.name, isAdmitted, test.isAdmitted)
		}
	}
}
