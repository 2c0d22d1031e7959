package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/lifecycle"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

const (
	// A round starts after 1/60 of the reclaim time, or after four times the previous round.
	roundsPerReclaimTime = 60
	lifecycleIdleFactor  = 4
	// lifecyclePollInterval is how soon a new control leader starts its first round.
	lifecyclePollInterval = time.Second
	clusterTimeTimeout    = 2 * time.Second
)

// ruleTarget is the tiles that lifecycle rules select.
type ruleTarget struct{ bucket, prefix string }

// expirers has the state of each ruleTarget of the current round, and of the previous one.
type expirers struct {
	current, previous map[ruleTarget]*lifecycle.Expirer
}

func (e *expirers) startRound() {
	e.previous = e.current
	e.current = map[ruleTarget]*lifecycle.Expirer{}
}

// keepTargets carries the state of bucket's rules into the current round.
func (e *expirers) keepTargets(bucket string, rules []client.LifecycleRule) {
	for _, rule := range rules {
		target := ruleTarget{bucket, rule.Prefix}
		e.current[target] = e.previous[target]
	}
}

// runLifecycle applies the lifecycle rules while this node leads the control group. A round is
// idempotent, so it may overlap with that of a deposed leader.
func (n *Node) runLifecycle() {
	var states expirers
	n.runLeaderRounds(lifecycleIdleFactor, func(startedAt time.Duration) {
		states.startRound()
		buckets := n.Agent.GetMap().Buckets
		for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
			states.keepTargets(bucket, buckets[bucket].Lifecycle)
			n.expireTiles(bucket, startedAt, states.current)
		}
	})
}

// runLeaderRounds repeats runRound while this node leads the control group. Each pause is at least
// idleFactor times the round before it, up to half of the reclaim time, and follows changes of that time.
func (n *Node) runLeaderRounds(idleFactor time.Duration, runRound func(startedAt time.Duration)) {
	scheduler := n.config.Scheduler
	for {
		sched.Sleep(scheduler, lifecyclePollInterval)
		if n.Agent.GetControlReport() == nil {
			continue
		}
		startedAt := scheduler.Now()
		runRound(startedAt)
		endedAt := scheduler.Now()
		for {
			reclaimTime := n.Agent.GetMap().Settings.ReclaimTime
			pause := min(max(reclaimTime/roundsPerReclaimTime, idleFactor*(endedAt-startedAt)), reclaimTime/2)
			remaining := endedAt + pause - lifecyclePollInterval - scheduler.Now()
			if remaining <= 0 {
				break
			}
			sched.Sleep(scheduler, min(remaining, lifecyclePollInterval))
		}
	}
}

// expireTiles applies the rules of bucket, by clocks that were read after the monotonic time roundStart.
func (n *Node) expireTiles(bucket string, roundStart time.Duration, states map[ruleTarget]*lifecycle.Expirer) {
	ctx := context.Background()
	for index := 0; index < len(n.Agent.GetMap().Buckets[bucket].Lifecycle) && n.Agent.GetControlReport() != nil; index++ {
		now, err := n.Clock.ReadExpiryTime(roundStart, clusterTimeTimeout)
		if err != nil {
			n.config.Logger.Warn("lifecycle rules are postponed", "bucket", bucket, "error", err)
			return
		}
		current, err := n.Agent.RefreshMap(ctx)
		if err != nil || index >= len(current.Buckets[bucket].Lifecycle) {
			return
		}
		rule := current.Buckets[bucket].Lifecycle[index]
		cutoff, isDue := now.GetRuleCutoff(rule)
		if !isDue {
			continue
		}
		// The leaders would keep the younger tiles, but every round would visit them.
		if retention := current.Buckets[bucket].Policy.Retention; retention != 0 && now.GetCutoff(retention).Before(cutoff) {
			cutoff = now.GetCutoff(retention)
		}
		target := ruleTarget{bucket, rule.Prefix}
		if states[target] == nil {
			states[target] = lifecycle.NewExpirer(n.Agent, func(cutoff time.Time) lifecycle.Deletion {
				return client.NewExpiryDeletion(n.Client, bucket, rule.Prefix, cutoff)
			})
		}
		// A tile that is written after the removal of the rule is then after the fence of every slice.
		revoked := router.WithFenceCheck(ctx, func() error { return n.checkRuleInForce(ctx, target, cutoff, now) })
		if count, err := states[target].RunRound(revoked, cutoff, now.Now); err != nil {
			n.config.Logger.Warn("lifecycle rule failed", "bucket", bucket, "rule_index", index, "error", err)
		} else if count > 0 {
			n.config.Logger.Info("expired tiles", "bucket", bucket, "rule_index", index, "tile_count", count)
		}
	}
}

// checkRuleInForce returns nil if a current rule expires, at now, the tiles of target that were modified before cutoff.
func (n *Node) checkRuleInForce(ctx context.Context, target ruleTarget, cutoff time.Time, now clock.ExpiryTime) error {
	current, err := n.Agent.RefreshMap(ctx)
	if err != nil {
		return err
	}
	for _, rule := range current.Buckets[target.bucket].Lifecycle {
		if ruleCutoff, isDue := now.GetRuleCutoff(rule); isDue && rule.Prefix == target.prefix && !ruleCutoff.Before(cutoff) {
			return nil
		}
	}
	return protocol.NewError(protocol.StatusInvalid, "the rule has been changed or removed during its round")
}
