package control

import (
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// This file has the administrative acts on a bucket that is a backup.

// commitBackupChange serves FailOver and ResetBackup.
func (l *leader) commitBackupChange(request *AdminRequest) error {
	confirmation := l.group.replica.ConfirmLeadership(l.term)
	err := l.commit(func(current *state) (entry command, err error) {
		if l.group.hasApplied(request.ID) {
			return entry, nil
		}
		entry.RequestID = request.ID
		entry.Delta, err = l.subjects.requireUnchanged(request.ExpectedVersion, listAdminSubjects(request), true, func(current *state) (*delta, error) {
			var changes *delta
			changes, entry.Followers, err = planBackupChange(current, l.group.getFollowers(), request, l.config.Scheduler.WallTime())
			return changes, err
		})(current)
		return entry, err
	})
	if failure := confirmation.Wait(); failure != nil && err == nil {
		return failure
	} else if err == nil {
		l.publish()
	}
	return err
}

func planBackupChange(current *state, table followerTable, request *AdminRequest, now time.Time) (*delta, *followerChange, error) {
	bucket, exists := current.Buckets[request.Bucket]
	removal, hasExpirySuspension := &followerChange{}, false
	table, _ = table.selectValid(&current.Map)
	for _, record := range table {
		if record.Bucket == request.Bucket {
			removal.RemovedIDs = append(removal.RemovedIDs, record.ID)
			hasExpirySuspension = hasExpirySuspension || strings.HasPrefix(record.Progress.Suspension, clustermap.ExpirySuspension)
		}
	}
	switch {
	case !exists:
		return nil, nil, newInvalidError("the bucket %q does not exist", request.Bucket)
	case bucket.Backup.Version == 0:
		return nil, nil, newInvalidError("the bucket %q is no backup: nothing has followed a source into it", request.Bucket)
	}
	access := current.access
	if request.Action == ResetBackup {
		reset, endsFailback := clustermap.Backup{}, !bucket.Backup.FailedOverAt.IsZero()
		if endsFailback {
			resetRevocations(&access, request.Bucket)
		}
		if current.HasLevel(clustermap.Level4) {
			reset.ResetAt, reset.HasFailedBack = now.UTC(), endsFailback
			reset.HasConfirmedExpiries = hasExpirySuspension && !endsFailback
		}
		bucket.Backup, access.Standby = reset, access.Standby.replace(request.Bucket, nil)
		changes, err := planBucketAndAccess(current, request.Bucket, &bucket, &access)
		return changes, removal, err
	}
	changes, err := planFailover(current, request.Bucket, request.AppliesSettings, now)
	return changes, nil, err
}

// describeFailover returns nil unless the bucket of name has failed over. A failover keeps the followers' last records.
func (t followerTable) describeFailover(current *clustermap.Map, name clustermap.FollowerName) *clustermap.Failover {
	bucket := current.Buckets[name.Bucket]
	if bucket.Backup.FailedOverAt.IsZero() {
		return nil
	}
	failover := &clustermap.Failover{
		At: bucket.Backup.FailedOverAt, HasRetention: bucket.Policy.Retention > 0,
		Expiries: clustermap.ListExpiries(bucket.Lifecycle, name.Prefix, bucket.Backup.FailedOverAt),
	}
	t, _ = t.selectValid(current)
	for _, record := range t {
		if origins := record.Progress.Origins; record.Bucket == name.Bucket && strings.HasPrefix(name.Prefix, record.Prefix) && len(origins) > 0 {
			failover.Source, failover.CopiedUntil = origins[len(origins)-1], t.summarizeBackup(record.FollowerName).CopiedUntil
			break
		}
	}
	return failover
}

// planFailover removes what it activates from the standby, so that a repetition brings back no revoked credential.
func planFailover(current *state, name string, appliesSettings bool, now time.Time) (*delta, error) {
	bucket, access := current.Buckets[name], current.access
	if bucket.Backup.FailedOverAt.IsZero() {
		bucket.Backup.FailedOverAt = now.UTC()
	}
	activateCredentials(current, &bucket, &access, name)
	isLocking := appliesSettings && activateSettings(&bucket)
	if isLocking {
		bucket.Policy.IsLocked, bucket.Policy.Version, bucket.ClosedVersion = true, current.newDelta().Version, 0
	}
	changes, err := planBucketAndAccess(current, name, &bucket, &access)
	if err == nil && isLocking {
		changes.publishPolicy(name)
	}
	return changes, err
}
