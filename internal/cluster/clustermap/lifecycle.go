package clustermap

import (
	"strings"
	"time"
)

const day = 24 * time.Hour

// GetCutoff returns the time before which the rule's tiles have expired at now. isDue is false if none has.
// An Age of whole days ends at the next midnight UTC, as in S3.
func (r LifecycleRule) GetCutoff(now time.Time) (cutoff time.Time, isDue bool) {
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

// FindExpiringRule returns the rule that first expires a tile with key and modifiedAt, and the time at which
// GetCutoff passes that tile. It returns nil if no rule does.
func FindExpiringRule(rules []LifecycleRule, key string, modifiedAt time.Time) (first *LifecycleRule, at time.Time) {
	for index := range rules {
		rule := &rules[index]
		if !rule.IsEnabled || !strings.HasPrefix(key, rule.Prefix) || rule.Date.IsZero() && rule.Age <= 0 {
			continue
		}
		expiresAt := modifiedAt.Add(rule.Age)
		if !rule.Date.IsZero() {
			expiresAt = rule.Date
		} else if rule.Age%day == 0 {
			expiresAt = expiresAt.Truncate(day).Add(day)
		}
		if first == nil || expiresAt.Before(at) {
			first, at = rule, expiresAt
		}
	}
	return first, at
}
