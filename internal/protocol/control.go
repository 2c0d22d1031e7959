package protocol

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/rpc"
)

// The JSON methods of the cluster map. Any node serves them, and forwards to the control group.
const (
	MethodGetMap       = 16 | rpc.Public // GetMapRequest, MapResponse
	MethodChangeBucket = 17 | rpc.Public // BucketRequest, MapResponse
)

// GetMapRequest asks for the cluster map.
type GetMapRequest struct {
	KnownVersion uint64 `json:"known_version"`
	// IsLinearizable asks the control group. Otherwise the node answers from its cache.
	IsLinearizable bool `json:"is_linearizable"`
}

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
)

// BucketRequest changes one bucket. It is deduplicated by ID.
type BucketRequest struct {
	ID        RequestID                  `json:"id"`
	Action    BucketAction               `json:"action"`
	Name      string                     `json:"name"`
	Lifecycle []clustermap.LifecycleRule `json:"lifecycle,omitempty"`
	CORS      string                     `json:"cors,omitempty"`
	// ClosedVersion is the clustermap.Bucket.ClosedVersion that BucketDelete and BucketReopen expect.
	ClosedVersion uint64 `json:"closed_version,omitempty"`
}

// MapResponse is the result of a method of the cluster map.
type MapResponse struct {
	// Status is StatusOK, StatusUnavailable, StatusInterrupted, StatusInvalid or StatusDenied.
	Status  Status `json:"status"`
	Message string `json:"message,omitempty"`
	// Outcome is OutcomeConditionFailed if a created bucket exists or ClosedVersion differs, and
	// OutcomeNotFound if a changed bucket does not exist.
	Outcome Outcome `json:"outcome,omitempty"`
	// Map is nil if the caller's known version is current.
	Map *clustermap.Map `json:"map,omitempty"`
}
