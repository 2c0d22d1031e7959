package clustermap

import (
	"testing"
	"time"
)

func TestLifecycleRuleExpiresAtTheExpectedTime(t *testing.T) {
	const day = 24 * time.Hour
	newTime := func(dayOfMonth, hour, minute int) time.Time {
		return time.Date(2027, time.January, dayOfMonth, hour, minute, 0, 0, time.UTC)
	}
	for name, test := range map[string]struct {
		rule                  LifecycleRule
		modifiedAt, expiresAt time.Time
	}{
		"days":               {LifecycleRule{Age: 3 * day}, newTime(15, 10, 30), newTime(19, 0, 0)},
		"days from 23:59":    {LifecycleRule{Age: day}, newTime(15, 23, 59), newTime(17, 0, 0)},
		"days from midnight": {LifecycleRule{Age: day}, newTime(15, 0, 0), newTime(17, 0, 0)},
		"hours":              {LifecycleRule{Age: 2 * time.Hour}, newTime(15, 10, 30), newTime(15, 12, 30).Add(time.Millisecond)},
		"date":               {LifecycleRule{Date: newTime(20, 0, 0)}, newTime(15, 10, 30), newTime(20, 0, 0)},
	} {
		isExpired := func(now time.Time) bool {
			cutoff, isDue := test.rule.GetCutoff(now.In(time.FixedZone("", 5*3600)))
			return isDue && test.modifiedAt.Before(cutoff)
		}
		if isExpired(test.expiresAt) {
			t.Errorf("%s: a disabled rule expires the tile", name)
		}
		test.rule.IsEnabled = true
		if isExpired(test.expiresAt.Add(-time.Millisecond)) || !isExpired(test.expiresAt) {
			t.Errorf("%s: the tile does not expire at %v", name, test.expiresAt)
		}
	}
}
