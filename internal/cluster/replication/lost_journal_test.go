package replication

import (
	"errors"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/journal"
)

// An empty journal beside an index would bring the replicas back at their last flush.
func TestRemovedJournalIsNotCreatedAgain(t *testing.T) {
	runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
		c.commitPuts(0, 3, 100)
		n := c.nodes[0]
		config := n.host.config
		c.crashNode(n)
		process := c.world.NewProcess()
		config.Scheduler, config.Disk, config.Store = process, n.disk.Attach(process), n.store.Attach(process)
		var opened sched.Event
		process.Go(func() {
			defer opened.Set()
			names, err := config.Disk.List("journal")
			for _, name := range names {
				err = errors.Join(err, config.Disk.Remove(name))
			}
			if err == nil {
				_, err = Open(config)
			}
			if !errors.Is(err, journal.ErrCorrupt) {
				t.Errorf("Open returned %v, expected journal.ErrCorrupt", err)
			}
		})
		opened.Wait(t.Context(), c.main, sched.Forever)
	})
}
