package clustermap

import (
	"maps"
	"time"

	"stripeseal/internal/base/tile"
)

// DeletionPolicy protects the tiles of a bucket from deletes and overwrites. The zero value protects nothing.
// It needs Level3.
type DeletionPolicy struct {
	// UndeletePeriod is the time for which a deleted or overwritten tile can be restored.
	UndeletePeriod time.Duration `json:"undelete_period,omitempty"`
	// UndeleteStart is the Unix milliseconds from which all changes were kept when UndeletePeriod was last raised.
	UndeleteStart int64 `json:"undelete_start,omitempty"`
	// UndeleteEnabledAt is UndeleteStart when UndeletePeriod was last raised from 0, or 0. It needs Level4.
	UndeleteEnabledAt int64 `json:"undelete_enabled_at,omitempty"`
	// PendingVersion is 0, unless UndeleteStart is too early because some shard may not enforce that map version yet. It needs Level4.
	PendingVersion uint64 `json:"pending_version,omitempty"`
	// Retention is the age below which a tile can be neither deleted nor overwritten.
	Retention time.Duration `json:"retention,omitempty"`
	// MetadataGraceTime is the time from the first write of a key of Zarr's metadata in which Retention permits overwrites.
	MetadataGraceTime time.Duration `json:"metadata_grace_time,omitempty"`
	// IsLocked forbids every change that weakens the policy.
	IsLocked bool `json:"is_locked,omitempty"`
	// Version is the map version in which the policy was last set, or 0.
	Version uint64 `json:"version,omitempty"`
}

// ConvertYearsToDays returns the most days that so many calendar years can have.
func ConvertYearsToDays(years int) int { return 365*years + (years+3)/4 }

// WithPolicies returns the holds together with the deletion policies of buckets, so that a shard puts both in force
// at one position of its log.
func (h *LegalHolds) WithPolicies(buckets map[string]Bucket) *LegalHolds {
	combined := *h
	combined.policies = map[string]DeletionPolicy{}
	for name, bucket := range buckets {
		if bucket.Policy != (DeletionPolicy{}) {
			combined.policies[name] = bucket.Policy
		}
	}
	return &combined
}

// GetPolicy returns the deletion policy of bucket. An internal bucket has that of its owner.
func (h *LegalHolds) GetPolicy(bucket string) DeletionPolicy {
	if h == nil || len(h.policies) == 0 {
		return DeletionPolicy{}
	}
	return h.policies[tile.GetOwnerBucket(bucket)]
}

// GetNewestVersion returns the last map version in which a present hold or policy was set, or 0.
func (h *LegalHolds) GetNewestVersion() (version uint64) {
	if h == nil {
		return 0
	}
	for _, hold := range h.all {
		version = max(version, hold.Version)
	}
	for policy := range maps.Values(h.policies) {
		version = max(version, policy.Version)
	}
	return version
}
