package replication

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestEraseEndsOnceAHungSSDIsDetected(t *testing.T) {
	runCluster(t, 1, clusterOptions{nodeCount: 5, groupCount: 1}, func(c *testCluster) {
		leader, hung, startTime := c.findLeader(0), c.nodes[2], c.world.Now()
		hung.disk.InjectHang(true)
		c.main.Go(func() {
			c.sleepFor(device.HangTimeout)
			hung.host.SetSuspended(true)
		})
		c.runOn(leader, func(sched.Scheduler) {
			pending := leader.getMachine(0).replica.Erase(1, kv.Span{Start: []byte("s"), End: []byte("t")}, nil)
			if duration := c.world.Now() - startTime; duration > device.HangTimeout+2*time.Second || !slices.Equal(pending, []clustermap.NodeID{hung.id}) {
				c.Fatalf("Erase took %v, and the pending nodes are %v", duration, pending)
			}
		})
	})
}
