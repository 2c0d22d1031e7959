package clustermap

import "time"

// GetCutoff returns the time before which the rule's tiles have expired at now. isDue is false if none has.
// An Age of whole days ends at the next midnight UTC, as in S3.
func (r LifecycleRule) GetCutoff(now time.Time) (cutoff time.Time, isDue bool) {
	const day = 24 * time.Hour
	switch {
	case !r.IsEnabled:
		return time.Time{}, false
	case !r.Date.IsZero():
		return now, !now.Before(r.Date)
	case r.Age%day == 0:
		now = now.Truncate(day)
	}
	return now.Add(-r.Age), r.Age > 0
}
