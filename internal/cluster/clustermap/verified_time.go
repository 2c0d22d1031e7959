package clustermap

import "time"

// VerifiedTime is the stored state of the verified time, which package clock owns. It is optional below Level3.
type VerifiedTime struct {
	// Epoch is the map version of the last confirmation by an operator, or 0.
	Epoch uint64 `json:"epoch,omitempty"`
	// Time is a verified time that the cluster has reached in Epoch.
	Time time.Time `json:"time,omitzero"`
	// Skips has the time that confirmations have added, but that does not count toward any age, the oldest first.
	Skips []TimeSkip `json:"skips,omitempty"`
}

// TimeSkip says that what was dated before End may have been written up to Length later than its date.
type TimeSkip struct {
	End    time.Time     `json:"end"`
	Length time.Duration `json:"length"`
}
