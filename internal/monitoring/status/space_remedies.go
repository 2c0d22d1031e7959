package status

import (
	"fmt"
	"strings"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/clustermap"
)

// undeleteCounts counts buckets by their undelete period, which decides what frees their space.
type undeleteCounts struct {
	withoutPeriod, unlockedPeriod, lockedPeriod int
}

func countUndeletePeriods(buckets map[string]clustermap.Bucket) (counts undeleteCounts) {
	for _, bucket := range buckets {
		switch {
		case bucket.Policy.UndeletePeriod == 0:
			counts.withoutPeriod++
		case bucket.Policy.IsLocked:
			counts.lockedPeriod++
		default:
			counts.unlockedPeriod++
		}
	}
	return counts
}

func (c undeleteCounts) hasPeriod() bool { return c.unlockedPeriod+c.lockedPeriod > 0 }

// formatSpaceRemedies lists the actions that give the capacity disks space.
func (s *Status) formatSpaceRemedies() string {
	if !s.undeleteCounts.hasPeriod() {
		return "add capacity or delete tiles"
	}
	remedies := []string{"add capacity"}
	if s.undeleteCounts.unlockedPeriod > 0 {
		remedies = append(remedies, "purge retained tiles", "shorten an undelete period")
	}
	if s.undeleteCounts.withoutPeriod > 0 {
		remedies = append(remedies, "delete tiles of a bucket without an undelete period")
	}
	return strings.Join(remedies, ", or ")
}

// formatSpaceStep is the next step of a full cluster.
func (s *Status) formatSpaceStep() string {
	step := fmt.Sprintf("To accept writes again, %s.", s.formatSpaceRemedies())
	if s.undeleteCounts.hasPeriod() {
		step += " A delete frees nothing until its bucket's undelete period has passed."
	}
	if s.HasTileTotals && s.RetainedBytes > 0 {
		step += fmt.Sprintf(" Retained tiles take %v.", bytesize.Size(s.RetainedBytes))
	}
	return step
}
