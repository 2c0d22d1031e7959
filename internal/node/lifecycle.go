package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/sched"
)

// getExpiryCutoff returns the time before which the tiles of a rule have expired, if any have.
func getExpiryCutoff(rule clustermap.LifecycleRule, now time.Time) (cutoff time.Time, isDue bool) {
	switch {
	case !rule.IsEnabled:
		return time.Time{}, false
	case !rule.Date.IsZero():
		return now, !now.Before(rule.Date)
	}
	return now.Add(-rule.Age), rule.Age > 0
}

// runLifecycle applies the lifecycle rules while this node leads the control group. A round is
// idempotent, so it may overlap with that of a deposed leader.
func (n *Node) runLifecycle() {
	// A round starts after 1/60 of the reclaim time, and rounds take at most 1/5 of all time.
	const roundsPerReclaimTime, idleFactor = 60, 4
	scheduler := n.config.Scheduler
	var duration time.Duration
	for {
		sched.Sleep(scheduler, max(n.Agent.GetMap().Settings.ReclaimTime/roundsPerReclaimTime, idleFactor*duration, time.Second))
		startedAt := scheduler.Now()
		for _, bucket := range slices.Sorted(maps.Keys(n.Agent.GetMap().Buckets)) {
			n.expireTiles(bucket)
		}
		duration = scheduler.Now() - startedAt
	}
}

func (n *Node) expireTiles(bucket string) {
	ctx := context.Background()
	for index := 0; index < len(n.Agent.GetMap().Buckets[bucket].Lifecycle) && n.Agent.GetControlReport() != nil; index++ {
		// A rule that was removed before this point must not delete anything.
		current, err := n.Agent.RefreshMap(ctx)
		if err != nil || index >= len(current.Buckets[bucket].Lifecycle) {
			return
		}
		rule := current.Buckets[bucket].Lifecycle[index]
		cutoff, isDue := getExpiryCutoff(rule, n.config.Scheduler.WallTime())
		if !isDue {
			continue
		}
		if count, err := n.Client.DeletePrefix(ctx, bucket, rule.Prefix, cutoff); err != nil {
			n.config.Logger.Warn("lifecycle rule failed", "bucket", bucket, "rule_index", index, "error", err)
		} else if count > 0 {
			n.config.Logger.Info("expired tiles", "bucket", bucket, "rule_index", index, "tile_count", count)
		}
	}
}
