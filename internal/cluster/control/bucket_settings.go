package control

import (
	"cmp"
	"time"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// planBucketSettings applies settings to the existing bucket name.
func planBucketSettings(current *state, name string, settings protocol.BucketSettings, now time.Time) (*delta, error) {
	if err := current.RequireLevel(clustermap.Level3, "a bucket's setting"); err != nil {
		return nil, newInvalidError("%v", err)
	}
	bucket := current.Buckets[name]
	if err := changeQuota(&bucket, settings); err != nil {
		return nil, err
	}
	bucket.HasWholeDirectories = *cmp.Or(settings.HasWholeDirectories, &bucket.HasWholeDirectories)
	if !settings.HasPolicy() {
		return planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
	}
	previous := bucket.Policy
	var err error
	if bucket.Policy, err = changePolicy(previous, settings); err != nil {
		return nil, err
	}
	if bucket.Policy.UndeletePeriod > previous.UndeletePeriod {
		bucket.Policy.UndeleteStart = previous.GetRestorableStart(now).UnixMilli()
	} else if bucket.Policy.UndeletePeriod == 0 {
		bucket.Policy.UndeleteStart = 0
	}
	// A deletion that has closed the bucket has checked the former policy.
	bucket.Policy.Version, bucket.ClosedVersion = current.newDelta().Version, 0
	changes, err := planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
	if err == nil {
		changes.publishPolicy(name)
	}
	return changes, err
}

// readBucketTime returns the time of request. The start of an undelete period must not depend on this node's clock.
func (l *leader) readBucketTime(request *protocol.BucketRequest) (time.Time, error) {
	if request.Settings.UndeletePeriod == nil {
		return l.config.Scheduler.WallTime(), nil
	}
	now, isAgreed := l.group.agent.clock.Read()
	if !isAgreed {
		return time.Time{}, protocol.NewError(protocol.StatusUnavailable, "%v", clock.ErrNoAgreement)
	}
	return now.LikelyTime, nil
}
