package control

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// This file stores the state of the processes of `import --follow`. See docs/internals/second-site.md.

const maxFollowerCount = 256

// followerRecord is a stored clustermap.Follower.
type followerRecord struct {
	clustermap.Follower
	ID uint32 `json:"id"`
	// BucketCreatedAt and Recoveries identify the destination's data that Progress describes.
	BucketCreatedAt time.Time `json:"bucket_created_at"`
	Recoveries      int64     `json:"recoveries,omitempty"`
}

// followerChange is a part of a command. Its removals apply first.
type followerChange struct {
	RemovedIDs []uint32        `json:"removed_ids,omitempty"`
	Saved      *followerRecord `json:"saved,omitempty"`
}

// followerTable is immutable, and ordered by ID.
type followerTable []followerRecord

func (t followerTable) apply(change *followerChange, batch kv.Batch) (followerTable, error) {
	t = slices.DeleteFunc(slices.Clone(t), func(record followerRecord) bool {
		return slices.Contains(change.RemovedIDs, record.ID) || change.Saved != nil && record.ID == change.Saved.ID
	})
	for _, id := range change.RemovedIDs {
		batch.Delete(encodeKey(kindFollower, id))
	}
	if change.Saved == nil {
		return t, nil
	}
	value, err := json.Marshal(change.Saved)
	batch.Set(encodeKey(kindFollower, change.Saved.ID), value)
	index, _ := slices.BinarySearchFunc(t, change.Saved.ID, func(record followerRecord, id uint32) int { return int(record.ID) - int(id) })
	return slices.Insert(t, index, *change.Saved), err
}

// selectValid leaves out the records of deleted buckets. It discards the progress from before a forced recovery, which
// may have lost copied tiles, but keeps the evidence about the source.
func (t followerTable) selectValid(current *clustermap.Map) (valid followerTable, obsoleteIDs []uint32) {
	if len(t) == 0 {
		return nil, nil
	}
	recoveries := current.CountRecoveries()
	for _, record := range t {
		if bucket, exists := current.Buckets[record.Bucket]; !exists || !bucket.CreatedAt.Equal(record.BucketCreatedAt) {
			obsoleteIDs = append(obsoleteIDs, record.ID)
			continue
		}
		if record.Recoveries != recoveries {
			record.Recoveries, record.Owner = recoveries, ""
			record.Progress = discardProgress(&record.Progress)
		}
		valid = append(valid, record)
	}
	return valid, obsoleteIDs
}

func discardProgress(progress *clustermap.FollowerProgress) clustermap.FollowerProgress {
	return clustermap.FollowerProgress{
		DiscardedCursor: cmp.Or(progress.Cursor, progress.DiscardedCursor), Origins: progress.Origins,
		Deletes: progress.Deletes, Suspension: progress.Suspension, DeleteCounts: progress.DeleteCounts,
		ConfiguredAt: progress.ConfiguredAt, StandbyCluster: progress.StandbyCluster,
	}
}

func (t followerTable) findUnusedID() (id uint32) {
	for int(id) < len(t) && t[id].ID == id {
		id++
	}
	return id
}

func (g *group) getFollowers() followerTable {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.followers
}

// ListFollowers returns nil unless this node leads the control group.
func (a *Agent) ListFollowers() (followers []clustermap.Follower) {
	if leading := a.getLeader(); leading != nil {
		valid, _ := leading.group.getFollowers().selectValid(&leading.group.getState().Map)
		for _, record := range valid {
			followers = append(followers, record.Follower)
		}
	}
	return followers
}

func validateFollower(current *state, follower *clustermap.Follower) error {
	bucket, exists := current.Buckets[follower.Bucket]
	encoded, _ := json.Marshal(follower) // It has arrived as JSON.
	switch err := current.RequireLevel(clustermap.Level3, "import --follow"); {
	case err != nil:
		return newInvalidError("%v", err)
	case !exists:
		return errBucketNotFound
	case !bucket.Backup.FailedOverAt.IsZero():
		return newInvalidError("the bucket %q %s, so it follows no source until `stripeseal backup reset`", follower.Bucket, protocol.FailedOverMessage)
	case follower.Owner == "" || follower.Partition < 1 || follower.Partition > follower.PartitionCount || follower.PartitionCount > maxFollowerCount:
		return newInvalidError("the follower %v needs an owner, and one of at most %d partitions", follower.FollowerName, maxFollowerCount)
	case len(encoded) > protocol.MaxFollowerSize:
		return newInvalidError("the follower's state has %d bytes, above the limit of %d", len(encoded), protocol.MaxFollowerSize)
	}
	return nil
}

// checkNewFollower refuses a follower that would write the keys of another.
func (t followerTable) checkNewFollower(added *clustermap.Follower) error {
	for _, other := range t {
		isOverlapping := other.Bucket == added.Bucket && clustermap.ArePrefixesNested(other.Prefix, added.Prefix)
		if isOverlapping && (other.Prefix != added.Prefix || other.PartitionCount != added.PartitionCount || other.Source != added.Source) {
			return newInvalidError("%v already follows %q; to change the source, the prefix or the number of partitions, stop its followers and run `stripeseal backup reset`",
				other.FollowerName, other.Source)
		}
	}
	return nil
}

// planFollower returns the record after request, which is nil if there is none, and the change to commit or nil.
func planFollower(current *state, table followerTable, request *protocol.FollowerRequest, now time.Time) (*clustermap.Follower, *followerChange, error) {
	requested := &request.Follower
	table, obsoleteIDs := table.selectValid(&current.Map)
	if err := validateFollower(current, requested); err != nil {
		return nil, nil, err
	} else if err := table.checkNewFollower(requested); err != nil && request.IsClaim {
		return nil, nil, err
	}
	var record followerRecord
	switch index := slices.IndexFunc(table, func(stored followerRecord) bool { return stored.FollowerName == requested.FollowerName }); {
	case index >= 0:
		record = table[index]
	case !request.IsClaim:
		return nil, nil, nil
	case len(table) >= maxFollowerCount:
		return nil, nil, newInvalidError("the cluster has %d followers, which is the limit", maxFollowerCount)
	default:
		record = followerRecord{ID: table.findUnusedID(), BucketCreatedAt: current.Buckets[requested.Bucket].CreatedAt, Recoveries: current.CountRecoveries()}
		record.FollowerName, record.Source = requested.FollowerName, requested.Source
		// A recovery of the control group keeps only the map, so a suspension may have been lost.
		if version := current.Buckets[requested.Bucket].Backup.Version; version != 0 && clustermap.GetGeneration(version) != clustermap.GetGeneration(current.Version) {
			record.Progress.Suspension = "a forced recovery of this cluster has lost the follower's state"
		} else {
			record.Progress.Cursor, record.Progress.IsComparing = requested.Progress.Cursor, requested.Progress.IsComparing
		}
	}
	switch isOwner := record.Owner == requested.Owner; {
	case request.IsClaim && !isOwner && (request.ReplacedOwner == nil || *request.ReplacedOwner == record.Owner):
		record.Owner, record.Sequence = requested.Owner, 0
	case !request.IsClaim && isOwner && requested.Sequence > record.Sequence:
		record.Sequence, record.Progress = requested.Sequence, requested.Progress
	default:
		return &record.Follower, nil, nil
	}
	record.SavedAt = now.UTC()
	return &record.Follower, &followerChange{RemovedIDs: obsoleteIDs, Saved: &record}, nil
}

func (l *leader) commitFollower(request *protocol.FollowerRequest) (stored *clustermap.Follower, err error) {
	confirmation := l.group.replica.ConfirmLeadership(l.term)
	if request.ListsOrigins {
		if failure := confirmation.Wait(); failure != nil {
			return nil, failure
		}
		current := &l.group.getState().Map
		backup := current.Buckets[request.Follower.Bucket].Backup
		return &clustermap.Follower{
			Progress: clustermap.FollowerProgress{Origins: l.group.getFollowers().listOrigins(current, request.Follower.FollowerName)},
			Summary:  clustermap.BackupSummary{ResetAt: backup.ResetAt, HasConfirmedExpiries: backup.HasConfirmedExpiries},
			Failover: l.group.getFollowers().describeFailover(current, request.Follower.FollowerName),
		}, nil
	}
	err = l.commit(func(current *state) (entry command, err error) {
		stored, entry.Followers, err = planFollower(current, l.group.getFollowers(), request, l.config.Scheduler.WallTime())
		if entry.Followers != nil {
			entry.Delta, err = planBackupBucket(current, request)
		}
		return entry, err
	})
	if failure := confirmation.Wait(); failure != nil {
		return nil, failure
	} else if err != nil || stored == nil {
		return nil, err
	}
	response := *stored
	current := &l.group.getState().Map
	table, _ := l.group.getFollowers().selectValid(current)
	response.Summary = table.summarizeBackup(stored.FollowerName)
	response.Summary.BackupVersion = current.Buckets[stored.Bucket].Backup.Version
	return &response, nil
}

// listOrigins returns those of the followers that may write the directory of name.
func (t followerTable) listOrigins(current *clustermap.Map, name clustermap.FollowerName) (origins []clustermap.Origin) {
	if !current.Buckets[name.Bucket].Backup.FailedOverAt.IsZero() {
		return nil
	}
	t, _ = t.selectValid(current)
	for _, record := range t {
		if record.Bucket != name.Bucket || !clustermap.ArePrefixesNested(record.Prefix, name.Prefix) {
			continue
		}
		for _, origin := range record.Progress.Origins {
			if !slices.Contains(origins, origin) {
				origins = append(origins, origin)
			}
		}
	}
	return origins
}

// planBackupBucket returns the change of the map that accompanies a saved record, or nil.
func planBackupBucket(current *state, request *protocol.FollowerRequest) (_ *delta, err error) {
	name := request.Follower.Bucket
	bucket, access := current.Buckets[name], (*accessRecord)(nil)
	bucket.Backup.Version = cmp.Or(bucket.Backup.Version, current.newDelta().Version)
	if request.Standby != nil {
		access, err = planStandby(current, name, &bucket, request.Standby)
	}
	if err != nil || access == nil && reflect.DeepEqual(bucket, current.Buckets[name]) {
		return nil, err
	}
	return planBucketAndAccess(current, name, &bucket, access)
}

func (t followerTable) summarizeBackup(name clustermap.FollowerName) (summary clustermap.BackupSummary) {
	t = slices.DeleteFunc(slices.Clone(t), func(record followerRecord) bool { return record.Bucket != name.Bucket || record.Prefix != name.Prefix })
	if len(t) < name.PartitionCount {
		return summary
	}
	summary.CompleteUntil = slices.MinFunc(t, func(a, b followerRecord) int { return a.Progress.CompleteUntil.Compare(b.Progress.CompleteUntil) }).Progress.CompleteUntil
	getCopiedUntil := func(record followerRecord) time.Time {
		return cmp.Or(record.Progress.CopiedUntil, record.Progress.CompleteUntil)
	}
	summary.CopiedUntil = getCopiedUntil(slices.MinFunc(t, func(a, b followerRecord) int { return getCopiedUntil(a).Compare(getCopiedUntil(b)) }))
	slowest := slices.MinFunc(t, func(a, b followerRecord) int { return a.Progress.GetReadUntil().Compare(b.Progress.GetReadUntil()) })
	summary.ReadUntil = slowest.Progress.GetReadUntil()
	for _, record := range t {
		if summary.MissedNameCount += record.Progress.MissedNameCount; record.Progress.HasFailedPut {
			summary.FailedPutPartitions = append(summary.FailedPutPartitions, record.Partition)
		}
	}
	summary.HasAllDeletes = !summary.CompleteUntil.IsZero() && !slices.ContainsFunc(t, func(record followerRecord) bool {
		return !record.Progress.Deletes || record.Progress.Suspension != "" || len(record.Progress.DeleteScans) > 0
	})
	return summary
}

func (a *Agent) handleFollowerRequest(accessKey string, request protocol.FollowerRequest) (response protocol.MapResponse) {
	err, name := a.UpdateCredentials(accessKey), request.Follower.FollowerName
	credential := a.GetMap().Credentials[accessKey]
	mayFollow := credential.MayImport(name.Bucket, name.Prefix) && credential.AllowsPrefix(clustermap.VerbWrite, name.Bucket, name.Prefix)
	if err != nil {
		response.Status, response.Message = protocol.StatusUnavailable, err.Error()
	} else if accessKey != "" && !mayFollow {
		response.Status, response.Message = protocol.StatusDenied, "a follower needs the verbs write and import for its destination"
	} else if accessKey != "" && !mayStoreStandby(&credential, name.Bucket, request.Standby) {
		response.Status, response.Message = protocol.StatusDenied, "copying settings or credentials needs the verb admin, and for a credential without a bucket, of the whole cluster"
	} else if result, failure := a.callLeader(leaderRequest{Follower: &request}, changeTimeout); failure != nil {
		response.Status, response.Message = failure.Status, failure.Message
	} else {
		response.Outcome, response.Follower = result.Outcome, result.Follower
	}
	return response
}
