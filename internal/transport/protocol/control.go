package protocol

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// GetMapRequest asks for the cluster map.
type GetMapRequest struct {
	KnownVersion uint64 `json:"known_version"`
	// IsLinearizable asks the control group. Otherwise the node answers from its cache.
	IsLinearizable bool `json:"is_linearizable"`
	// AcceptsBucketPages allows a response with only the buckets that may have changed since KnownVersion.
	AcceptsBucketPages bool `json:"accepts_bucket_pages,omitempty"`
	// RenewedBucket, unless empty, is a closed bucket that the sender is still deleting.
	RenewedBucket string `json:"renewed_bucket,omitempty"`
}

const (
	// FirstMapVersion is the expected version of a change whose caller is not known to have waited at any version.
	FirstMapVersion = 1
	// RememberedChangeCount is the number of changes of the map over which a retry is deduplicated.
	RememberedChangeCount = 256
)

// BucketAction selects what a BucketRequest does.
type BucketAction string

// The bucket actions. The sender of BucketDelete has closed the bucket, fenced it in every shard and
// found it empty. A bucket that stays closed for long is reopened.
const (
	BucketCreate       BucketAction = "create"
	BucketClose        BucketAction = "close"
	BucketReopen       BucketAction = "reopen"
	BucketDelete       BucketAction = "delete"
	BucketSetLifecycle BucketAction = "set_lifecycle"
	BucketSetCORS      BucketAction = "set_cors"
	BucketSetSettings  BucketAction = "set_settings"
	// BucketStartUndelete tells that every shard enforces the policy of the map version KnownVersion. It needs feature level 4.
	BucketStartUndelete BucketAction = "start_undelete"
)

// BucketSettings is a change of a bucket's settings. A nil field keeps its setting.
type BucketSettings struct {
	// QuotaBytes and QuotaTileCount are the fields of clustermap.Quota.
	QuotaBytes     *int64 `json:"quota_bytes,omitempty"`
	QuotaTileCount *int64 `json:"quota_tile_count,omitempty"`
	// HasWholeDirectories is that of clustermap.Bucket.
	HasWholeDirectories *bool `json:"has_whole_directories,omitempty"`
	// The other fields are those of clustermap.DeletionPolicy. A duration of 0 is none.
	UndeletePeriod    *time.Duration `json:"undelete_period,omitempty"`
	Retention         *time.Duration `json:"retention,omitempty"`
	MetadataGraceTime *time.Duration `json:"metadata_grace_time,omitempty"`
	// IsLocked locks the policy that results from the change, permanently.
	IsLocked bool `json:"is_locked,omitempty"`
	// OnlyExtends refuses the change if it would shorten the retention or the undelete period.
	OnlyExtends bool `json:"only_extends,omitempty"`
	// RequiresUnlocked refuses the change if the policy is locked.
	RequiresUnlocked bool `json:"requires_unlocked,omitempty"`
}

// HasPolicy reports whether the settings name a field of the deletion policy.
func (s BucketSettings) HasPolicy() bool {
	return s.UndeletePeriod != nil || s.Retention != nil || s.MetadataGraceTime != nil || s.IsLocked
}

// BucketRequest changes one bucket. It is deduplicated by ID.
type BucketRequest struct {
	ID        RequestID                  `json:"id"`
	Action    BucketAction               `json:"action"`
	Name      string                     `json:"name"`
	Lifecycle []clustermap.LifecycleRule `json:"lifecycle,omitempty"`
	CORS      string                     `json:"cors,omitempty"`
	Settings  BucketSettings             `json:"settings,omitzero"`
	// ClosedVersion is the clustermap.Bucket.ClosedVersion that BucketDelete and BucketReopen expect.
	ClosedVersion uint64 `json:"closed_version,omitempty"`
	// SendsRenewals means that the sender of BucketClose repeats GetMapRequest.RenewedBucket until its deletion ends.
	SendsRenewals bool `json:"sends_renewals,omitempty"`
	// LegalHolds is those to set or release. A release is refused if one was set after the map version KnownVersion.
	LegalHolds   []clustermap.LegalHold `json:"legal_holds,omitempty"`
	KnownVersion uint64                 `json:"known_version,omitempty"`
	// ExpectedVersion, unless it is 0, is the map version after which what the request changes must be unchanged.
	ExpectedVersion uint64 `json:"fence,omitempty"`
	// SignatureHash, unless it is 0, is equal for the copies of one S3 request.
	SignatureHash uint32 `json:"signature_hash,omitempty"`
	// Call describes an S3 request that has a RequestDigest. ID is then its logged ID, in the step that completes the change.
	Call Call `json:"call,omitzero"`
	// StartsUndelete means that the sender of BucketSetSettings follows it with BucketStartUndelete.
	StartsUndelete bool `json:"starts_undelete,omitempty"`
	// OmitsOtherBuckets allows a response whose map has no bucket but this one.
	OmitsOtherBuckets bool `json:"omits_other_buckets,omitempty"`
}

// MapResponse is the result of a method of the cluster map.
type MapResponse struct {
	// Status is StatusOK, StatusUnavailable, StatusInterrupted, StatusPossibleCopy, StatusInvalid or StatusDenied.
	Status  Status `json:"status"`
	Message string `json:"message,omitempty"`
	// Outcome is OutcomeConditionFailed if a created bucket exists or ClosedVersion differs, and
	// OutcomeNotFound if a changed bucket does not exist.
	Outcome Outcome `json:"outcome,omitempty"`
	// IsVersionStale means that BucketRequest.ExpectedVersion has stopped this attempt and all later ones.
	IsVersionStale bool `json:"is_fence_stale,omitempty"`
	// IsPossibleCopy adds to IsVersionStale that a request with the same SignatureHash may have been applied.
	IsPossibleCopy bool `json:"is_possible_copy,omitempty"`
	// Map is nil if the caller's known version is current.
	Map *clustermap.Map `json:"map,omitempty"`
	// HasBucketPages means that Map has only the buckets of BucketPages, and that the others are unchanged.
	HasBucketPages bool  `json:"has_bucket_pages,omitempty"`
	BucketPages    []int `json:"bucket_pages,omitempty"`
	// LegalHolds is the result of rpc.MethodListLegalHolds.
	LegalHolds []clustermap.LegalHold `json:"legal_holds,omitempty"`
	// Follower is the result of rpc.MethodUpdateFollower.
	Follower *clustermap.Follower `json:"follower,omitempty"`
}

// GetMap returns Map with all buckets. known is the map of the request's KnownVersion.
func (r *MapResponse) GetMap(known *clustermap.Map) *clustermap.Map {
	if !r.HasBucketPages {
		return r.Map
	}
	whole := *r.Map
	whole.Buckets = clustermap.MergeBucketPages(known.Buckets, r.Map.Buckets, r.BucketPages)
	return &whole
}
