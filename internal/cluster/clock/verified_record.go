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
	// Beyond maxSkipCount the two oldest skips are merged, which only delays expiry.
	maxSkipCount = 16
)

// PlanSave returns the record that the control leader must commit in place of stored, if isDue.
func (c *Clock) PlanSave(stored clustermap.VerifiedTime) (next clustermap.VerifiedTime, isDue bool) {
	needsEpoch := c.verified.Load().needsEpoch(c.config.Maps.GetMap())
	now := c.GetReport()
	if needsEpoch {
		if now.Epoch = c.planEpoch(stored.Epoch, now.Epoch); now.Epoch == 0 {
			return stored, false
		} else if now.VerifiedTime.Before(stored.Time) {
			now.VerifiedTime = stored.Time
		}
	}
	switch {
	case now.VerifiedTime.IsZero() || now.Epoch < stored.Epoch:
		return stored, false
	case now.Epoch == stored.Epoch+1:
		return buildRecord(stored, now.Epoch, now.VerifiedTime, 0), true // A cold start skips no time.
	case now.Epoch > stored.Epoch && !stored.Time.IsZero():
		// A forced recovery has lost the record of a confirmation.
		return buildRecord(stored, now.Epoch, now.VerifiedTime, now.VerifiedTime.Sub(stored.Time)), true
	}
	return buildRecord(stored, now.Epoch, now.VerifiedTime, 0), now.VerifiedTime.Sub(stored.Time) >= SaveInterval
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

// PlanConfirmation returns stored after a confirmation has set the verified time to now. Unless isElapsed, the time
// that this adds counts toward no age: the clocks may have been behind by that much when a tile was dated.
func (c *Clock) PlanConfirmation(stored clustermap.VerifiedTime, epoch uint64, now time.Time, isElapsed bool) clustermap.VerifiedTime {
	verifiedTime := c.GetReport().VerifiedTime
	if isElapsed || verifiedTime.IsZero() {
		return buildRecord(stored, epoch, now, 0)
	}
	return buildRecord(stored, epoch, now, now.Sub(verifiedTime))
}

func buildRecord(stored clustermap.VerifiedTime, epoch uint64, now time.Time, skipped time.Duration) clustermap.VerifiedTime {
	skips := stored.Skips
	if skipped > 0 {
		skips = slices.Concat(skips, []clustermap.TimeSkip{{End: now, Length: skipped}})
	}
	if len(skips) > maxSkipCount {
		skips[1].Length += skips[0].Length
		if skips[0].End.After(skips[1].End) {
			skips[1].End = skips[0].End
		}
		skips = skips[1:]
	}
	return clustermap.VerifiedTime{Epoch: epoch, Time: now, Skips: skips}
}

// InstallEpoch takes a confirmation that the control group has committed. Peers get it in their next round.
func (c *Clock) InstallEpoch(confirmed clustermap.VerifiedTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := c.verified.Load().removeSlew(c.config.Scheduler)
	c.storeVerified(chooseLater(own, newVerifiedOffset(confirmed, c.config.Scheduler.Now())))
}
