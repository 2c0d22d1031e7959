package replication

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

// corruptFragment inverts one byte of the node's part of a payload.
func (c *testCluster) corruptFragment(n *testNode, id journal.PayloadID) {
	c.runOn(n, func(sched.Scheduler) {
		content, err := n.host.journal.ReadPayload(id, 0, 64, device.CauseRead)
		if err != nil {
			c.Fatal(err)
		}
		for _, location := range n.disk.FindBytes(content) {
			n.disk.CorruptBytes(location.Name, location.Offset+10, 1)
		}
	})
}

func TestEveryDetectedCorruptFragmentIsRestored(t *testing.T) {
	for name, detect := range map[string]func(c *testCluster, holder *testNode, id journal.PayloadID){
		"journal move": func(c *testCluster, holder *testNode, _ journal.PayloadID) {
			c.runOn(holder, func(sched.Scheduler) {
				if err := holder.host.TruncateLog(); err != nil {
					c.Fatal(err)
				}
				if err := holder.host.journal.Erase(); err != nil {
					c.Fatal(err)
				}
			})
		},
		"scrub on a full SSD": func(c *testCluster, holder *testNode, id journal.PayloadID) {
			holder.disk.SetCapacity(holder.disk.GetAllocatedSize())
			c.runOn(holder, func(sched.Scheduler) { holder.host.verifyPayload(id) })
			holder.disk.SetCapacity(0)
		},
		"read that other peers can serve": func(c *testCluster, holder *testNode, _ journal.PayloadID) {
			leader := c.findLeader(0).host
			leader.replicas.get(0).payloadSource.Store(leader.getPeer(holder.id))
			c.nodes[1].disk.InjectDelay(5 * time.Millisecond) // The last peer to answer is asked first in the retry.
			c.readAllPayloads()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1, isCoded: true}, func(c *testCluster) {
				c.commitPuts(0, 1, 30_000)
				c.sleepFor(2 * time.Second)
				holder := c.nodes[4]
				id := holder.host.listPayloads(0)[0]
				c.corruptFragment(holder, id)
				detect(c, holder, id)
				c.sleepFor(5 * time.Second)
				c.crashNode(c.nodes[0])
				c.crashNode(c.nodes[1])
				c.readAllPayloads()
			})
		})
	}
}
