package node_test

import (
	"context"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

func TestLowerReclaimTimeStartsExpiryAtOnce(t *testing.T) {
	runSimulation(t, 7, 5, func(c *simcluster.Cluster) {
		connected := c.Initialize()
		setReclaimTime := func(reclaimTime time.Duration) {
			_, err := c.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{ReclaimTime: reclaimTime}})
			c.Require(err)
			c.Sleep(20 * time.Second)
		}
		putTiles(c, connected, buildTiles("expired", 8))
		setReclaimTime(time.Minute)
		setReclaimTime(24 * time.Hour)
		c.Require(connected.SetBucketLifecycle(context.Background(), simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Second}}))
		setReclaimTime(time.Minute)
		if count := c.GetStatus().TileCount; count != 0 {
			t.Errorf("%d tiles are left, expected 0", count)
		}
	})
}
