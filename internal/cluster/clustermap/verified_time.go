package clustermap

import "time"

// VerifiedTime is the stored state of the verified time, which package clock owns. It needs Level3.
type VerifiedTime struct {
	// Epoch is the map version of the last confirmation by an operator, or 0.
	Epoch uint64 `json:"epoch,omitempty"`
	// Time is a verified time that the cluster has reached in Epoch.
	Time time.Time `json:"time,omitzero"`
	// BehindSince, unless zero, precedes the tiles that were dated while the cluster time was behind the verified time.
	BehindSince time.Time `json:"behind_since,omitzero"`
	// UncertainRanges has the ranges whose tiles may have been written as late as the range's end, the oldest first.
	UncertainRanges []TimeRange `json:"uncertain_ranges,omitempty"`
}

// TimeRange is the times from Start to End.
type TimeRange struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}
