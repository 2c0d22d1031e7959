package control

import (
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
	removal := &followerChange{}
	table, _ = table.selectValid(&current.Map)
	for _, record := range table {
		if record.Bucket == request.Bucket {
			removal.RemovedIDs = append(removal.RemovedIDs, record.ID)
		}
	}
	switch {
	case !exists:
		return nil, nil, newInvalidError("the bucket %q does not exist", request.Bucket)
	case bucket.Backup.Version == 0:
		return nil, nil, newInvalidError("the bucket %q is no backup: nothing has followed a source into it", request.Bucket)
	case request.Action == ResetBackup:
		bucket.Backup = clustermap.Backup{}
	default:
		if removal = nil; bucket.Backup.FailedOverAt.IsZero() {
			bucket.Backup.FailedOverAt = now.UTC()
		}
	}
	changes, err := planBucketRecords(current, map[string]*clustermap.Bucket{request.Bucket: &bucket})
	return changes, removal, err
}
