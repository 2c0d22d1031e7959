package control

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// MaxHoldTime is the longest maintenance hold.
	MaxHoldTime = 7 * 24 * time.Hour
	// holdStep is the most time that passes between two commits of the remaining time of holds.
	holdStep       = 15 * time.Second
	minScrubPeriod = time.Minute
)

// planHold sets the hold of the nodes with ids. A holdTime of 0 releases them.
func planHold(current *state, ids []clustermap.NodeID, holdTime time.Duration) (*delta, error) {
	if holdTime < 0 || holdTime > MaxHoldTime {
		return nil, newInvalidError("a hold of %v is outside the range of 0 to %v", holdTime, MaxHoldTime)
	}
	changes := current.newDelta()
	for _, id := range clustermap.UniteNodes(ids) {
		node := current.GetNode(id)
		if node == nil || node.State == clustermap.NodeRemoved {
			return nil, newInvalidError("the cluster has no node with ID %d", id)
		}
		if node.State == clustermap.NodeLost && holdTime > 0 {
			return nil, newInvalidError("node %d is lost, and its repair has begun", id)
		}
		record := current.nodeRecords[id-1]
		record.HoldTime = holdTime
		changes.setNode(record)
	}
	return changes, nil
}

// holdCountdown counts holds down on the control leader's monotonic clock, so that no wrong calendar
// time can extend one. A change of leader extends them by one holdStep at most.
type holdCountdown struct {
	countedAt time.Duration
}

// takeElapsed returns the time to subtract from every hold now, which is 0 between two steps.
func (c *holdCountdown) takeElapsed(nodes []clustermap.Node, now time.Duration) time.Duration {
	elapsed := now - c.countedAt
	isDue := func(node clustermap.Node) bool { return node.HoldTime > 0 && elapsed >= min(node.HoldTime, holdStep) }
	if slices.ContainsFunc(nodes, isDue) {
		c.countedAt = now
		return elapsed
	}
	if !slices.ContainsFunc(nodes, func(node clustermap.Node) bool { return node.HoldTime > 0 }) {
		c.countedAt = now
	}
	return 0
}

// planHoldTime returns the remaining hold of node. The loss of a node without a hold ends the holds of
// those that are down, because their data may then have no redundancy left.
func planHoldTime(node clustermap.Node, elapsed time.Duration, isOtherNodeLost bool) time.Duration {
	if isOtherNodeLost && node.State == clustermap.NodeDown {
		return 0
	}
	return max(node.HoldTime-elapsed, 0)
}

// planSettings replaces the settings that are not zero in changed.
func planSettings(current *state, changed clustermap.Settings) (*delta, error) {
	changes := current.newDelta()
	settings := &changes.Settings
	settings.RepairDelay = cmp.Or(changed.RepairDelay, settings.RepairDelay)
	settings.ReclaimTime = cmp.Or(changed.ReclaimTime, settings.ReclaimTime)
	settings.ScrubPeriod = cmp.Or(changed.ScrubPeriod, settings.ScrubPeriod)
	settings.SlideIndexDelay = cmp.Or(changed.SlideIndexDelay, settings.SlideIndexDelay)
	settings.Audit = cmp.Or(changed.Audit, settings.Audit)
	settings.AuditRetention = cmp.Or(changed.AuditRetention, settings.AuditRetention)
	if changed.ScrubPeriod == AutomaticScrubPeriod {
		settings.ScrubPeriod = 0
	}
	if err := validateSettings(*settings); err != nil {
		return nil, newInvalidError("%v", err)
	}
	settings.IsAuditLocked = settings.IsAuditLocked || changed.IsAuditLocked
	if err := checkAuditLock(current, *settings); err != nil {
		return nil, err
	}
	changes.changesSettings = *settings != current.Settings
	return changes, nil
}
