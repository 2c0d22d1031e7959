package control

import (
	"cmp"
	"errors"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
)

// maxClosedDuration is how long a bucket stays closed if the client that deletes it has failed.
const maxClosedDuration = 15 * time.Second

var (
	errBucketExists   = errors.New("bucket already exists")
	errBucketNotFound = errors.New("bucket not found")
	errBucketReopened = errors.New("bucket has been reopened")
)

// getPublishTimeout returns how long a change of a bucket waits for a node that does not answer. A
// node that lacks a bucket refreshes its map, and so does a shard's leader when it is fenced.
func getPublishTimeout(action protocol.BucketAction) time.Duration {
	if action == protocol.BucketClose {
		return 50 * time.Millisecond
	}
	return 200 * time.Millisecond
}

func planBucketChange(current *state, request *protocol.BucketRequest, now time.Time) (*delta, error) {
	bucket, exists := current.Buckets[request.Name]
	switch {
	case request.Action != protocol.BucketCreate && !exists:
		return nil, errBucketNotFound
	case request.Action == protocol.BucketCreate && exists:
		return nil, errBucketExists
	case (request.Action == protocol.BucketDelete || request.Action == protocol.BucketReopen) &&
		(bucket.ClosedVersion == 0 || bucket.ClosedVersion != request.ClosedVersion):
		return nil, errBucketReopened
	case !bucketNamePattern.MatchString(request.Name):
		return nil, newInvalidError("bucket name %q does not match %v", request.Name, bucketNamePattern)
	}
	if hold := current.LegalHolds.FindOverlap(request.Name, ""); hold != nil && (request.Action == protocol.BucketClose || request.Action == protocol.BucketDelete) {
		return nil, protocol.NewLegalHoldError(hold)
	}
	switch request.Action {
	case protocol.BucketSetLegalHolds, protocol.BucketReleaseLegalHolds:
		return planLegalHolds(current, request, now)
	case protocol.BucketCreate:
		bucket.CreatedAt = now.UTC()
	case protocol.BucketSetLifecycle:
		bucket.Lifecycle = request.Lifecycle
	case protocol.BucketSetCORS:
		bucket.CORS = request.CORS
	case protocol.BucketClose:
		bucket.ClosedVersion = cmp.Or(bucket.ClosedVersion, current.newDelta().Version)
	case protocol.BucketDelete, protocol.BucketReopen:
		bucket.ClosedVersion = 0
	default:
		return nil, newInvalidError("bucket action %q is unknown", request.Action)
	}
	changed := map[string]*clustermap.Bucket{request.Name: &bucket}
	if request.Action == protocol.BucketDelete {
		changed[request.Name] = nil
	}
	return planBucketRecords(current, changed)
}

// closedBuckets has the time at which a leader first saw each clustermap.Bucket.ClosedVersion.
type closedBuckets map[uint64]time.Duration

// planReopening reopens the buckets whose deletion has been abandoned. It returns nil if there is none.
func (c *closedBuckets) planReopening(current *state, now time.Duration) (*delta, error) {
	previous := *c
	*c = closedBuckets{}
	reopened := map[string]*clustermap.Bucket{}
	for name, bucket := range current.Buckets {
		if bucket.ClosedVersion == 0 {
			continue
		}
		seenAt := cmp.Or(previous[bucket.ClosedVersion], now)
		if (*c)[bucket.ClosedVersion] = seenAt; now-seenAt >= maxClosedDuration {
			bucket.ClosedVersion = 0
			reopened[name] = new(bucket)
		}
	}
	if len(reopened) == 0 {
		return nil, nil
	}
	return planBucketRecords(current, reopened)
}
