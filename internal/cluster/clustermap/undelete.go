package clustermap

import (
	"errors"
	"fmt"
	"time"
)

// GetRestorableStart returns the earliest time to which the bucket can be restored at now. Without an undelete period,
// that is now.
func (p DeletionPolicy) GetRestorableStart(now time.Time) time.Time {
	return time.UnixMilli(max(p.UndeleteStart, now.Add(-p.UndeletePeriod).UnixMilli())).UTC()
}

// IsRetained reports whether a restore may need the version of a change up to the Unix milliseconds latestAt. cutoff is the
// time before which a change is older than UndeletePeriod.
func (p DeletionPolicy) IsRetained(latestAt int64, cutoff time.Time) bool {
	return p.UndeletePeriod > 0 && latestAt >= max(p.UndeleteStart, cutoff.UnixMilli())
}

// CheckRestorable returns an error unless the bucket has every change between asOf and now.
func (p DeletionPolicy) CheckRestorable(asOf, now time.Time) error {
	switch start := p.GetRestorableStart(now); {
	case p.UndeletePeriod == 0:
		return errors.New("the bucket has no undelete period")
	case asOf.Before(start):
		return fmt.Errorf("%s is before %s, the earliest time that the bucket's undelete period of %v covers",
			asOf.UTC().Format(time.RFC3339Nano), start.Format(time.RFC3339Nano), p.UndeletePeriod)
	case asOf.After(now):
		return fmt.Errorf("%s is after the cluster time %s", asOf.UTC().Format(time.RFC3339Nano), now.UTC().Format(time.RFC3339Nano))
	}
	return nil
}
