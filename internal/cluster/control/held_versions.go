package control

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// This file plans from when and until when the records of legal holds keep versions.

// holdExpiryScan identifies the input of planReleasedHoldExpiry, which searches the overlapping holds only when that has changed.
type holdExpiryScan struct {
	version      uint64
	expiredCount int
}

// planReleasedHoldExpiry removes released holds whose undelete period has ended, which lets their versions expire.
func (l *leader) planReleasedHoldExpiry(current *state) (command, error) {
	if !current.LegalHolds.HasReleased() {
		return command{}, nil
	}
	// After an error, only the holds of buckets without a period expire.
	now, _ := l.group.agent.clock.ReadExpiryTime(0, 0)
	isExpired := func(hold clustermap.LegalHold) bool {
		policy := current.Buckets[hold.Bucket].Policy
		return hold.ReleasedAt != 0 && !policy.IsRetained(hold.ReleasedAt, now.GetCutoff(policy.UndeletePeriod))
	}
	scan := holdExpiryScan{version: current.LegalHolds.GetVersion()}
	for index := range current.bucketPages {
		for _, hold := range current.bucketPages[index].LegalHolds.Holds {
			if isExpired(hold) {
				scan.expiredCount++
			}
		}
	}
	if scan == l.lastEmptyHoldScan {
		return command{}, nil
	}
	changes, err := planHoldRemoval(current, isExpired)
	if changes == nil && err == nil {
		l.lastEmptyHoldScan = scan
	}
	return command{Delta: changes}, err
}

// planHoldRemoval removes the expired holds of one page that are not needed, or returns nil if there are none. To bound
// the changed pages, it ends with the first hold that has remainders.
func planHoldRemoval(current *state, isExpired func(clustermap.LegalHold) bool) (*delta, error) {
	for index := range current.bucketPages {
		holds := current.bucketPages[index].LegalHolds.Holds
		var remainders []clustermap.LegalHold
		isRemoved := func(hold clustermap.LegalHold) bool {
			if len(remainders) > 0 || !isExpired(hold) {
				return false
			}
			var isNeeded bool
			remainders, isNeeded = current.LegalHolds.PlanExpiry(&hold, isExpired)
			return !isNeeded
		}
		if kept := slices.DeleteFunc(slices.Clone(holds), isRemoved); len(kept) < len(holds) {
			changed := holdChanges{index: kept}
			for _, remainder := range remainders {
				changed.addRemainder(current, remainder)
			}
			return planHoldPages(current, changed, false)
		}
	}
	return nil, nil
}

// addRemainder keeps the earlier start of two remainders with the same keys.
func (c holdChanges) addRemainder(current *state, remainder clustermap.LegalHold) {
	if index, position, exists := c.findHold(current, remainder); !exists {
		c[index] = slices.Insert(c[index], position, remainder)
	} else if remainder.RestorableFrom < c[index][position].RestorableFrom {
		c[index][position] = remainder
	}
}

// findRestorableFrom returns the clustermap.LegalHold.RestorableFrom of a hold that is set at now.
func findRestorableFrom(current *state, hold *clustermap.LegalHold, now time.Time) int64 {
	policy := current.Buckets[hold.Bucket].Policy
	if policy.UndeletePeriod == 0 || !current.HasLevel(clustermap.Level4) {
		return 0
	}
	start := policy.GetRestorableStart(now).UnixMilli()
	if heldStart, isHeld := current.LegalHolds.FindRestorableStart(hold.Bucket, tile.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}); isHeld {
		start = min(start, heldStart)
	}
	return max(start, 1)
}
