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
	return planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
}
