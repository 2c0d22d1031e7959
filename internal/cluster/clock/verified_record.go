package clock

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// SaveInterval is the time between two commits of the verified time. Each writes to every SSD, and a cold
	// start sets the verified time back by up to one interval.
	SaveInterval = 15 * time.Minute
	// MaxConfirmationError is the largest difference between the time that an operator confirms and the cluster time.
	MaxConfirmationError = 15 * time.Minute
	confirmationTimeout  = 2 * time.Second
)

// PlanSave returns the record that the control leader must commit in place of stored, if isDue.
func (c *Clock) PlanSave(stored clustermap.VerifiedTime) (next clustermap.VerifiedTime, isDue bool) {
	now := c.GetReport()
	if now.VerifiedTime.IsZero() || now.Epoch < stored.Epoch {
		return stored, false
	}
	if next = stored; now.Epoch > stored.Epoch {
		return StartEpoch(stored, now.Epoch, now.VerifiedTime), true
	}
	switch {
	case now.IsBehind() && stored.BehindSince.IsZero():
		next.BehindSince = stored.Time
	case !now.IsBehind() && !now.IsExpiryPaused():
		next.BehindSince = time.Time{}
	}
	if now.VerifiedTime.After(stored.Time) {
		next.Time = now.VerifiedTime
	}
	return next, next.Time.Sub(stored.Time) >= SaveInterval || !next.BehindSince.Equal(stored.BehindSince)
}

// CheckConfirmation returns the cluster time, or an error unless it is close to the time that an operator has confirmed.
func (c *Clock) CheckConfirmation(confirmed time.Time) (time.Time, error) {
	now, err := c.ReadSince(c.config.Scheduler.Now(), confirmationTimeout)
	if err != nil {
		return time.Time{}, err
	}
	earliest := now.Elapsed.Add(Tolerance)
	if confirmed.Sub(earliest).Abs() > MaxConfirmationError {
		return time.Time{}, fmt.Errorf("the cluster time is %s, which differs from %s by over %v; correct the clocks, "+
			"or confirm the present time", earliest.Format(time.RFC3339), confirmed.Format(time.RFC3339), MaxConfirmationError)
	}
	return earliest, nil
}

// StartEpoch returns stored after a confirmation that has set the verified time to now.
func StartEpoch(stored clustermap.VerifiedTime, epoch uint64, now time.Time) clustermap.VerifiedTime {
	next := clustermap.VerifiedTime{Epoch: epoch, Time: now, UncertainRanges: stored.UncertainRanges}
	// Those tiles have the verified time, which lacked the shutdowns that are now confirmed.
	if !stored.BehindSince.IsZero() && now.After(stored.BehindSince) {
		uncertain := clustermap.TimeRange{Start: stored.BehindSince.Add(-Tolerance), End: now}
		next.UncertainRanges = append(slices.Clip(next.UncertainRanges), uncertain)
	}
	return next
}

// InstallEpoch takes a confirmation that the control group has committed. Peers get it in their next round.
func (c *Clock) InstallEpoch(confirmed clustermap.VerifiedTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.verified.Store(chooseLater(c.verified.Load(), newVerifiedOffset(confirmed, c.config.Scheduler.Now())))
}
