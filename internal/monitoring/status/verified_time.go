package status

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/cluster/clock"
)

// findTimeReport returns the median report of the latest epoch. It returns false if no node has a verified time.
func (v *view) findTimeReport() (clock.Report, bool) {
	var reports []clock.Report
	var epoch uint64
	for _, node := range v.nodes {
		if node != nil && !node.Time.VerifiedTime.IsZero() {
			reports, epoch = append(reports, node.Time), max(epoch, node.Time.Epoch)
		}
	}
	if len(reports) == 0 {
		return clock.Report{}, false
	}
	reports = slices.DeleteFunc(reports, func(report clock.Report) bool { return report.Epoch < epoch })
	slices.SortFunc(reports, func(left, right clock.Report) int {
		return cmp.Compare(left.GetUnverifiedTime(), right.GetUnverifiedTime())
	})
	return reports[len(reports)/2], true
}

func (s *Status) checkVerifiedTime(v *view) {
	report, isFound := v.findTimeReport()
	if !isFound {
		return
	}
	difference := report.GetUnverifiedTime().Round(time.Second)
	s.UnverifiedTimeSeconds, s.IsExpiryPaused = difference.Seconds(), report.IsExpiryPaused()
	const remedy = "; correct the clocks, or if it is now %[2]s, run `stripeseal time confirm %[2]s`"
	switch now := report.ClusterTime.Format(time.RFC3339); {
	case s.IsExpiryPaused && report.IsBehind():
		s.addWarning("expiry is paused, because the clocks have gone back by %[1]v"+remedy, -difference, now)
	case s.IsExpiryPaused:
		s.addWarning("expiry is paused, because the clocks have advanced %[1]v more than the cluster has run"+remedy, difference, now)
	case report.IsBehind():
		s.addWarning("the clocks have gone back by %[1]v, so new tiles are dated that far ahead of them"+remedy, -difference, now)
	}
}
