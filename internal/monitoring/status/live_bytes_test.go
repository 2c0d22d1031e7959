package status

import (
	"testing"

	"stripeseal/internal/shard"
)

func TestRetainedObjectWithoutPiecesDoesNotLowerLiveBytes(t *testing.T) {
	t.Parallel()
	for expected, buckets := range map[int64][]Bucket{0: nil, 300: {{Name: "slides", BucketUsage: shard.BucketUsage{Bytes: 300}}}} {
		current := Status{LiveBytes: 300 - 5000, RetainedBytes: 5000, Buckets: buckets}
		if current.correctLiveBytes(); current.LiveBytes != expected {
			t.Errorf("LiveBytes is %d with the buckets %v, expected %d", current.LiveBytes, buckets, expected)
		}
	}
}
