package clustermap

import (
	"testing"
	"time"
)

func TestExpiryTimeIsWhenTheCutoffPassesTheTile(t *testing.T) {
	midnight := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	for _, rule := range []LifecycleRule{{Age: 3 * day}, {Age: time.Hour}, {Date: midnight.Add(5 * day)}} {
		rule.IsEnabled = true
		for _, modifiedAt := range []time.Time{midnight, midnight.Add(time.Minute), midnight.Add(-time.Millisecond)} {
			_, expiresAt := FindExpiringRule([]LifecycleRule{rule}, "key", modifiedAt)
			for _, offset := range []time.Duration{-time.Millisecond, time.Millisecond} {
				cutoff, isDue := rule.GetCutoff(expiresAt.Add(offset))
				if (isDue && modifiedAt.Before(cutoff)) != (offset > 0) {
					t.Errorf("%+v expires %v at %v, but the cutoff %v later is %v",
						rule, modifiedAt, expiresAt, offset, cutoff)
				}
			}
		}
	}
}
