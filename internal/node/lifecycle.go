package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/sched"
)

const (
	// A round starts after 1/60 of the reclaim time, and rounds take at most 1/5 of all time.
	roundsPerReclaimTime = 60
	lifecycleIdleFactor  = 4
	// lifecyclePollInterval is how soon a new control leader starts its first round.
	lifecyclePollInterval = time.Second
	clusterTimeTimeout    = 2 * time.Second
)

// runLifecycle applies the lifecycle rules while this node leads the control group. A round is
// idempotent, so it may overlap with that of a deposed leader.
func (n *Node) runLifecycle() {
	scheduler := n.config.Scheduler
	for pause := lifecyclePollInterval; ; {
		sched.Sleep(scheduler, pause)
		if n.Agent.GetControlReport() == nil {
			pause = lifecyclePollInterval
			continue
		}
		startedAt := scheduler.Now()
		for _, bucket := range slices.Sorted(maps.Keys(n.Agent.GetMap().Buckets)) {
			n.expireTiles(bucket, startedAt)
		}
		duration := scheduler.Now() - startedAt
		pause = max(n.Agent.GetMap().Settings.ReclaimTime/roundsPerReclaimTime, lifecycleIdleFactor*duration, lifecyclePollInterval)
	}
}

// expireTiles applies the rules of bucket, by clocks that were read after the monotonic time roundStart.
func (n *Node) expireTiles(bucket string, roundStart time.Duration) {
	ctx := context.Background()
	for index := 0; index < len(n.Agent.GetMap().Buckets[bucket].Lifecycle) && n.Agent.GetControlReport() != nil; index++ {
		now, err := n.Clock.ReadSince(roundStart, clusterTimeTimeout)
		if err != nil {
			n.config.Logger.Warn("lifecycle rules are postponed", "bucket", bucket, "error", err)
			return
		}
		// A rule that was removed before this point must not delete anything.
		current, err := n.Agent.RefreshMap(ctx)
		if err != nil || index >= len(current.Buckets[bucket].Lifecycle) {
			return
		}
		rule := current.Buckets[bucket].Lifecycle[index]
		cutoff, isDue := rule.GetCutoff(now.Elapsed)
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
