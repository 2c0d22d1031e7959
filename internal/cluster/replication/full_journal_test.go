package replication

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

const smallJournalCapacity = 4 << 20

// newLargeCommand returns a proposal that takes journal space without a payload.
func newLargeCommand() Proposal { return Proposal{Command: make([]byte, 32<<10)} }

// faultyStore delays each Flush by flushDelay, and fails Compact with compactError.
type faultyStore struct {
	kv.Store
	scheduler    sched.Scheduler
	flushDelay   time.Duration
	compactError error
}

func (s *faultyStore) Flush() error {
	sched.Sleep(s.scheduler, s.flushDelay)
	return s.Store.Flush()
}

func (s *faultyStore) Compact(kv.Span, *kv.KeyPattern) error { return s.compactError }

func TestLogRecordsDoNotOverfillAFollowersJournal(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1, config: Config{JournalCapacity: smallJournalCapacity}}, func(c *testCluster) {
		follower := c.nodes[2].host
		store := &faultyStore{Store: follower.config.Store, scheduler: follower.scheduler, flushDelay: 10 * time.Second}
		follower.config.Store = store
		for range 200 {
			c.waitUntil(time.Second, func() error { return c.commitProposal(0, newLargeCommand()) })
			c.sleepFor(10 * time.Millisecond)
			if usage := follower.GetJournalUsage(); usage.Used > usage.Capacity {
				c.Fatalf("the follower's journal has usage %+v", usage)
			}
		}
		store.flushDelay = 0
		c.waitForConvergence()
	})
}

// Each command fills an extent, so the first record after the start needs another.
func TestJournalsThatAreFullOfLogRecordsRecoverAtTheStart(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1, config: Config{JournalExtentSize: 16 << 10}}, func(c *testCluster) {
		for range 150 {
			c.waitUntil(time.Second, func() error { return c.commitProposal(0, newLargeCommand()) })
		}
		c.waitForConvergence()
		for _, n := range c.nodes {
			c.crashNode(n)
		}
		c.options.config.JournalCapacity = smallJournalCapacity
		c.startStoppedNodes()
		c.waitForWrites(10 * time.Second)
		c.waitForConvergence()
	})
}

func TestEraseWithoutSpaceLeavesNodesPendingAndRunning(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		for _, n := range c.nodes {
			n.host.config.Store = &faultyStore{Store: n.host.config.Store, scheduler: n.process, compactError: device.ErrNoSpace}
		}
		leader := c.findLeader(0)
		c.runOn(leader, func(sched.Scheduler) {
			if pending := leader.getMachine(0).replica.Erase(1, kv.Span{Start: []byte("s"), End: []byte("t")}, nil); len(pending) != len(c.nodes) {
				c.Fatalf("the pending nodes are %v, expected all", pending)
			}
		})
		c.waitForWrites(time.Second)
	})
}
