package control

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// planBucketSettings applies settings to the existing bucket name.
func planBucketSettings(current *state, name string, settings protocol.BucketSettings) (*delta, error) {
	if err := current.RequireLevel(clustermap.Level3, "a bucket's setting"); err != nil {
		return nil, newInvalidError("%v", err)
	}
	bucket := current.Buckets[name]
	if err := changeQuota(&bucket, settings); err != nil {
		return nil, err
	}
	if !settings.HasPolicy() {
		return planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
	}
	var err error
	if bucket.Policy, err = changePolicy(bucket.Policy, settings); err != nil {
		return nil, err
	}
	// A deletion that has closed the bucket has checked the former policy.
	bucket.Policy.Version, bucket.ClosedVersion = current.newDelta().Version, 0
	changes, err := planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
	if err == nil {
		changes.publishPolicy(name)
	}
	return changes, err
}
