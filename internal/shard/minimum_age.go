package shard

import (
	"cmp"
	"crypto/md5"
	"errors"
	"math"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/protocol"
)

// The retention of a bucket is a minimum age for deletes and overwrites. It takes effect as a legal hold does. The leader
// turns it into a cutoff, and the apply compares that with the tile's time. See journal/decisions/retention.md.

// getRetentionCutoff returns the least ModifiedAt of the tiles that the retention of bucket protects, or 0 if it has
// none. While the time is not verified, it protects every tile.
func (w *tileWriter) getRetentionCutoff(holds *clustermap.LegalHolds, bucket string) (int64, error) {
	retention := holds.GetPolicy(bucket).Retention
	// The pieces of a large object are protected for as long as it refers to them.
	if retention == 0 || tile.IsInternalBucket(bucket) {
		return 0, nil
	}
	now, err := w.term.Clock.ReadExpiryTime(w.term.GetStartedAt(), sequencer.AdmissionTimeout)
	if err == nil {
		return max(now.GetCutoff(retention).UnixMilli(), 1), nil
	}
	if errors.Is(err, clock.ErrExpiryPaused) {
		return 1, nil
	}
	// This redirects the caller if another node leads.
	if _, err := w.term.ReadClusterTime(); err != nil {
		return 0, err
	}
	return 0, protocol.NewError(protocol.StatusUnavailable, "shard %d has no cluster time: %v", w.term.ID, err)
}

// protectYoungTiles adds the retention to the mutations that have no stricter protection.
func (w *tileWriter) protectYoungTiles(sender caller, request *protocol.WriteRequest, holds *clustermap.LegalHolds) error {
	cutoff, err := w.getRetentionCutoff(holds, request.Bucket)
	if cutoff == 0 {
		return err
	}
	check := &protocol.RetentionCheck{Cutoff: cutoff}
	graceTime := holds.GetPolicy(request.Bucket).MetadataGraceTime
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		isLateCopy := w.isLateMetadataCopy(sender, request.Bucket, mutation, holds)
		// An imported time would shorten the tile's retention.
		mutation.IsBackdated, mutation.Info.ModifiedAt = false, 0
		if mutation.Protection != protocol.ProtectionNone || isLateCopy || w.repairsLostTile(request.Bucket, mutation) {
			continue
		}
		mutation.Protection, mutation.Retention = protocol.ProtectionRetention, check
		if graceTime > 0 && mutation.Kind != protocol.MutationDelete && tile.IsZarrMetadata(mutation.Key) {
			if mutation.Retention, err = newGraceCheck(w.term, cutoff, graceTime); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLateMetadataCopy reports whether mutation is a follower's copy of an overwrite that its source has made in the grace time,
// however late it arrives. Only a sender that could remove the retention is trusted with that time.
func (w *tileWriter) isLateMetadataCopy(sender caller, bucket string, mutation *protocol.Mutation, holds *clustermap.LegalHolds) bool {
	if !mutation.IsBackdated || mutation.Kind != protocol.MutationPut || mutation.Condition != protocol.ConditionMD5 || !tile.IsZarrMetadata(mutation.Key) {
		return false
	}
	policy, backup, credential := holds.GetPolicy(bucket), sender.clusterMap.Buckets[bucket].Backup, sender.clusterMap.Credentials[sender.accessKey]
	if policy.IsLocked || policy.MetadataGraceTime == 0 || backup.Version == 0 || !backup.FailedOverAt.IsZero() || !credential.Allows(clustermap.VerbAdmin, bucket, "") {
		return false
	}
	records, err := w.jobs.Details.ReadRecords([]tile.RoutingKey{tile.NewRoutingKey(bucket, mutation.Key)})
	return err == nil && mutation.Info.ModifiedAt < records[0].Entry.Info.ModifiedAt+policy.MetadataGraceTime.Milliseconds()
}

// newGraceCheck returns the check of a key that has graceTime.
func newGraceCheck(term *leadership.Term, cutoff int64, graceTime time.Duration) (_ *protocol.RetentionCheck, err error) {
	now, _ := term.Clock.Read()
	check := &protocol.RetentionCheck{Cutoff: cutoff, CheckedAt: now.Timestamp.UnixMilli()}
	if term.Maps.GetMap().HasLevel(clustermap.Level4) {
		if check.EpochTime, err = term.Clock.ReadEpochTime(sequencer.AdmissionTimeout / 2); err != nil {
			return nil, protocol.NewError(protocol.StatusUnavailable, "shard %d cannot date a grace time: %v", term.ID, err)
		}
	} else {
		// After clocks were set back, Timestamp is the verified time, which a shutdown also sets back. Their distance
		// shortens the grace time, so that it is open only by both.
		graceTime -= max(now.Timestamp.Sub(now.ClusterTime), 0)
	}
	check.GraceTime = max(graceTime, 0).Milliseconds()
	return check, nil
}

// repairsLostTile reports whether mutation puts back the content of a lost tile, on the condition that it has the same MD5.
// If that is lost too, only the size must be the same. A locked retention could otherwise keep a tile unreadable for years.
func (w *tileWriter) repairsLostTile(bucket string, mutation *protocol.Mutation) bool {
	if mutation.Kind != protocol.MutationPut || mutation.Condition != protocol.ConditionMD5 {
		return false
	}
	manifest, _ := tile.SplitManifest(mutation.Info.Attributes)
	if mutation.ExpectedMD5 == tile.LostMD5 {
		records, err := w.jobs.Details.ReadRecords([]tile.RoutingKey{tile.NewRoutingKey(bucket, mutation.Key)})
		if err != nil || manifest != nil || records[0].Entry.Info.Size != len(mutation.Data) {
			return false
		}
	} else if mutation.ExpectedMD5 != mutation.Info.MD5 {
		return false
	}
	states := w.checkReadability(bucket, []string{mutation.Key})
	return states[0] == protocol.OutcomeLost && (manifest != nil || md5.Sum(mutation.Data) == mutation.Info.MD5)
}

// planDeleteSlice returns the empty slice of a prefix delete, which selects no tile that the retention protects.
func (w *tileWriter) planDeleteSlice(sender caller, bucket string, modifiedBefore int64, holds *clustermap.LegalHolds) (deleteSlice, error) {
	slice := newDeleteSlice(bucket, modifiedBefore, holds)
	cutoff, err := w.getRetentionCutoff(holds, bucket)
	if cutoff == 0 || modifiedBefore != 0 && modifiedBefore <= cutoff {
		return slice, err
	}
	slice.modifiedBefore = cutoff
	// A lifecycle rule only waits for the end of the retention.
	if sender.accessKey != "" || modifiedBefore == 0 {
		slice.deniedBefore = cmp.Or(modifiedBefore, math.MaxInt64)
	}
	return slice, nil
}

// checkRetention returns an error if the slice has had to keep a tile that its sender has asked to delete.
func (s *deleteSlice) checkRetention() error {
	if s.deniedBefore != 0 && s.oldestKeptAt < s.deniedBefore {
		return protocol.NewRetentionError(s.bucket, s.holds.GetPolicy(s.bucket).Retention)
	}
	return nil
}
