package control

import (
	"cmp"
	"time"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// planBucketSettings applies the settings of request to its existing bucket.
func planBucketSettings(current *state, request *protocol.BucketRequest, now time.Time) (*delta, error) {
	name, settings := request.Name, request.Settings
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
		bucket.Policy.UndeleteStart, bucket.Policy.UndeleteEnabledAt, bucket.Policy.PendingVersion = 0, 0, 0
	}
	if previous.UndeletePeriod == 0 && bucket.Policy.UndeletePeriod > 0 && current.HasLevel(clustermap.Level4) {
		if bucket.Policy.UndeleteEnabledAt = bucket.Policy.UndeleteStart; request.StartsUndelete {
			bucket.Policy.PendingVersion = current.newDelta().Version
		}
	}
	return planPolicyChange(current, name, bucket)
}

// planUndeleteStart moves the start of a new undelete period to now, when no shard accepts a change without a version any more.
func planUndeleteStart(current *state, request *protocol.BucketRequest, now time.Time) (*delta, error) {
	bucket := current.Buckets[request.Name]
	if pendingVersion := bucket.Policy.PendingVersion; pendingVersion == 0 || request.KnownVersion < pendingVersion {
		return planBucketRecords(current, nil)
	}
	bucket.Policy.UndeleteStart, bucket.Policy.PendingVersion = max(bucket.Policy.UndeleteStart, now.UnixMilli()), 0
	bucket.Policy.UndeleteEnabledAt = bucket.Policy.UndeleteStart
	return planPolicyChange(current, request.Name, bucket)
}

func planPolicyChange(current *state, name string, bucket clustermap.Bucket) (*delta, error) {
	// A deletion that has closed the bucket has checked the former policy.
	bucket.Policy.Version, bucket.ClosedVersion = current.newDelta().Version, 0
	changes, err := planBucketRecords(current, map[string]*clustermap.Bucket{name: &bucket})
	if err == nil {
		changes.publishPolicy(name)
	}
	return changes, err
}

// readBucketTime returns the time of request. The start of an undelete period must not depend on this node's clock.
func (l *leader) readBucketTime(current *state, request *protocol.BucketRequest) (time.Time, error) {
	now, isAgreed := l.group.agent.clock.Read()
	switch {
	case request.Action == protocol.BucketSetLegalHolds:
		// No version has expired by a later time, and a hold must not wait for an agreement.
		return now.Timestamp, nil
	case request.Settings.UndeletePeriod == nil && request.Action != protocol.BucketStartUndelete:
		return l.config.Scheduler.WallTime(), nil
	case !isAgreed:
		return time.Time{}, protocol.NewError(protocol.StatusUnavailable, "%v", clock.ErrNoAgreement)
	}
	// No version has expired by a later time than the verified one, so a step of the clocks must not cost a raised period more.
	verified := l.group.agent.clock.GetReport().VerifiedTime
	if request.Action != protocol.BucketStartUndelete && current.Buckets[request.Name].Policy.UndeletePeriod > 0 {
		if !verified.IsZero() && verified.Before(now.LikelyTime) {
			return verified, nil
		}
	} else if now.DateError > 0 {
		return time.Time{}, protocol.NewError(protocol.StatusUnavailable, "the clocks of the reachable nodes differ by %v, so the undelete period has no start", now.DateError)
	}
	return now.LikelyTime, nil
}
