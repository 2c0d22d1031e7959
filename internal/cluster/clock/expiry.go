package clock

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// MaxUnverifiedTime is the largest difference between the cluster time and the verified time at which data expires.
const MaxUnverifiedTime = time.Hour

// ErrExpiryPaused means that the cluster time cannot be trusted until the clocks are corrected or it is confirmed.
var ErrExpiryPaused = errors.New("expiry is paused, because the cluster time is not verified")

// Report compares the two times of one node.
type Report struct {
	Epoch       uint64    `json:"epoch,omitempty"`
	ClusterTime time.Time `json:"cluster_time"`
	// VerifiedTime is zero if the node has none yet.
	VerifiedTime time.Time `json:"verified_time,omitzero"`
}

// GetReport never blocks.
func (c *Clock) GetReport() Report {
	now, _ := c.Read()
	report := Report{ClusterTime: now.ClusterTime.UTC()}
	if verified := c.verified.Load(); verified != nil {
		report.Epoch, report.VerifiedTime = verified.epoch, convertToTime(verified.offset, c.config.Scheduler.Now())
	}
	return report
}

// GetUnverifiedTime returns how far the cluster time is ahead of the verified time, or behind it if negative.
func (r Report) GetUnverifiedTime() time.Duration { return r.ClusterTime.Sub(r.VerifiedTime) }

// IsExpiryPaused reports whether ReadExpiryTime returns ErrExpiryPaused.
func (r Report) IsExpiryPaused() bool { return r.GetUnverifiedTime().Abs() > MaxUnverifiedTime }

// IsBehind reports whether the wall clocks have stepped back, so that new tiles get the verified time.
func (r Report) IsBehind() bool { return r.GetUnverifiedTime() < -maxMonotonicGain }

// ExpiryTime decides what is old enough to be destroyed. Whatever destroys data by age, or stops protecting it, must
// take its cutoff from here, and its dates from Reading.Timestamp. With the zero value nothing has expired.
type ExpiryTime struct {
	// Now is before the verified time and the cluster time, and so before every later Reading.Timestamp.
	Now         time.Time
	clusterTime time.Time
	skips       []clustermap.TimeSkip
}

// ReadExpiryTime is ReadSince for an expiry. Its error is ErrNoAgreement or ErrExpiryPaused.
func (c *Clock) ReadExpiryTime(since, timeout time.Duration) (ExpiryTime, error) {
	reading, err := c.ReadSince(since, timeout)
	if err != nil {
		return ExpiryTime{}, err
	}
	report, clusterMap := c.GetReport(), c.config.Maps.GetMap()
	// The map of an earlier epoch may lack a skip.
	if report.IsExpiryPaused() || clusterMap.HasLevel(clustermap.Level3) && clusterMap.VerifiedTime.Epoch != report.Epoch {
		return ExpiryTime{}, ErrExpiryPaused
	}
	// A Timestamp is up to one Tolerance before the verified time of its node, and that before this node's.
	now := report.VerifiedTime.Add(-2 * Tolerance)
	if reading.Elapsed.Before(now) {
		now = reading.Elapsed
	}
	return ExpiryTime{Now: now, clusterTime: reading.Elapsed, skips: clusterMap.VerifiedTime.Skips}, nil
}

// GetCutoff returns the time before which a Reading.Timestamp is older than age.
func (e ExpiryTime) GetCutoff(age time.Duration) time.Time { return e.limitCutoff(e.Now.Add(-age)) }

// GetRuleCutoff returns the time before which the tiles of rule have expired. isDue is false if none has.
func (e ExpiryTime) GetRuleCutoff(rule clustermap.LifecycleRule) (cutoff time.Time, isDue bool) {
	cutoff, isDue = rule.GetCutoff(e.Now)
	if !rule.Date.IsZero() {
		return e.clusterTime, isDue // From its date on, the rule expires tiles of any age.
	}
	return e.limitCutoff(cutoff), isDue
}

func (e ExpiryTime) limitCutoff(cutoff time.Time) time.Time {
	for _, skip := range slices.Backward(e.skips) {
		if cutoff.Before(skip.End) {
			cutoff = cutoff.Add(-skip.Length)
		}
	}
	return cutoff
}
