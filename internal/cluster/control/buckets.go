package control

import (
	"cmp"
	"errors"
	"maps"
	"sync"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxClosedDuration bounds how long one leader keeps a bucket closed.
	maxClosedDuration = 15 * time.Second
	// renewalTimeout is the silence after which a deletion that sends renewals counts as abandoned.
	renewalTimeout = 3 * time.Second
)

var (
	errBucketExists   = errors.New("bucket already exists")
	errBucketNotFound = errors.New("bucket not found")
	errBucketReopened = errors.New("bucket has been reopened")
)

// getPublishTimeout returns how long a change of a bucket waits for a node that does not answer. A
// node that lacks a bucket refreshes its map, and so does a shard's leader when the bucket is fenced.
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
	if request.Action == protocol.BucketClose || request.Action == protocol.BucketDelete {
		if err := checkBucketDeletable(current, request.Name); err != nil {
			return nil, err
		}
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
	case protocol.BucketSetSettings:
		return planBucketSettings(current, request, now)
	case protocol.BucketStartUndelete:
		return planUndeleteStart(current, request, now)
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
	changes, err := planBucketRecords(current, changed)
	if err == nil && request.Action == protocol.BucketDelete && bucket.Policy != (clustermap.DeletionPolicy{}) {
		changes.publishPolicy(request.Name)
	}
	return changes, err
}

// checkBucketDeletable returns an error if a legal hold, a lock or an undelete period keeps the bucket name, even while it is empty.
func checkBucketDeletable(current *state, name string) error {
	if hold := current.LegalHolds.FindOverlap(name, ""); hold != nil {
		return protocol.NewLegalHoldError(hold)
	}
	// A new bucket of that name would have no policy.
	if current.Buckets[name].Policy.IsLocked {
		return protocol.NewLockError("the bucket %q cannot be deleted", name)
	}
	if period := current.Buckets[name].Policy.UndeletePeriod; period > 0 {
		return protocol.NewError(protocol.StatusDenied, "the bucket %q has an undelete period of %v; to delete it with its retained tiles, set that to 0 first", name, period)
	}
	return nil
}

// closedBuckets is what one leader knows about the running deletions, by clustermap.Bucket.ClosedVersion.
type closedBuckets struct {
	mutex  sync.Mutex
	seenAt map[uint64]time.Duration
	// renewedAt has the deletions that have announced renewals to this leader, or have begun before its term.
	renewedAt map[uint64]time.Duration
}

func (c *closedBuckets) recordClose(bucket clustermap.Bucket, sendsRenewals bool, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sendsRenewals {
		c.expectRenewals(bucket, now)
	} else {
		delete(c.renewedAt, bucket.ClosedVersion)
	}
}

// expectRenewals requires c.mutex.
func (c *closedBuckets) expectRenewals(bucket clustermap.Bucket, now time.Duration) {
	if c.renewedAt == nil {
		c.renewedAt = map[uint64]time.Duration{}
	}
	c.renewedAt[bucket.ClosedVersion] = now
}

func (c *closedBuckets) recordRenewal(bucket clustermap.Bucket, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, sendsRenewals := c.renewedAt[bucket.ClosedVersion]; sendsRenewals {
		c.renewedAt[bucket.ClosedVersion] = now
	}
}

// planReopening reopens the buckets whose deletion has been abandoned. It returns nil if there is none.
func (c *closedBuckets) planReopening(current *state, now time.Duration) (*delta, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.seenAt
	c.seenAt = map[uint64]time.Duration{}
	reopened := map[string]*clustermap.Bucket{}
	for name, bucket := range current.Buckets {
		if bucket.ClosedVersion == 0 {
			continue
		}
		if previous == nil {
			c.expectRenewals(bucket, now)
		}
		seenAt := cmp.Or(previous[bucket.ClosedVersion], now)
		renewedAt, sendsRenewals := c.renewedAt[bucket.ClosedVersion]
		if c.seenAt[bucket.ClosedVersion] = seenAt; now-seenAt >= maxClosedDuration || sendsRenewals && now-renewedAt >= renewalTimeout {
			bucket.ClosedVersion = 0
			reopened[name] = new(bucket)
		}
	}
	maps.DeleteFunc(c.renewedAt, func(version uint64, _ time.Duration) bool { return c.seenAt[version] == 0 })
	if len(reopened) == 0 {
		return nil, nil
	}
	return planBucketRecords(current, reopened)
}
