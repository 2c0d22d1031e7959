package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/object"
)

// sweepIdleFactor limits sweeps to 1/20 of all time. One visits every large object.
const sweepIdleFactor = 19

// runSweeper frees abandoned uploads, and the pieces that a crash has kept from their object.Collector,
// while this node leads the control group. Sweeps may overlap with those of a deposed leader.
func (n *Node) runSweeper() {
	n.runLeaderRounds(sweepIdleFactor, n.sweepUploads)
}

func (n *Node) sweepUploads(startedAt time.Duration) {
	for _, bucket := range slices.Sorted(maps.Keys(n.Agent.GetMap().Buckets)) {
		now, err := n.Clock.ReadSince(startedAt, clusterTimeTimeout)
		if err == nil {
			// While expiry is paused, the sweep closes no upload, and still frees garbage.
			expiry, _ := n.Clock.ReadExpiryTime(startedAt, clusterTimeTimeout)
			err = n.collector.SweepUploads(context.Background(), object.PlanSweep(bucket, now.Timestamp, expiry.GetCutoff))
		}
		if err != nil {
			n.config.Logger.Info("the sweep of uploads is postponed", "bucket", bucket, "error", err)
		}
	}
}
