package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file keeps a failback from taking what a site did as a backup for a change by its users.

// findFailoverCopiedUntil returns copyPolicy.failoverCopiedUntil for a destination that has failed over.
func (i *bucketImporter) findFailoverCopiedUntil(ctx context.Context) (time.Time, error) {
	if !i.Source.IsStripeseal() {
		return time.Time{}, nil
	}
	list, err := i.store.ListOrigins(ctx, i.Destination.Bucket, i.Destination.Prefix)
	if errors.Is(err, client.ErrDenied) || err == nil && list.Failover == nil {
		return time.Time{}, nil // A credential that is denied may replace no tile either.
	} else if err != nil {
		return time.Time{}, fmt.Errorf("ask the destination what it followed before its failover: %w", err)
	}
	page, err := i.Source.ReadChanges(ctx, client.ChangeOptions{Cursor: client.CursorNow, Prefix: i.SourceLocation.getDirectory().Prefix})
	if s3client.IsPermanent(err) {
		return time.Time{}, nil // No follower has read a source without a feed.
	} else if err != nil {
		return time.Time{}, fmt.Errorf("read the change feed of the source: %w", err)
	}
	source, err := newOrigin(page.Cursor, i.SourceLocation.Prefix)
	if err != nil || !source.Overlaps(list.Failover.Source) {
		return time.Time{}, err
	}
	return list.Failover.CopiedUntil, nil
}

// checkBackupExpiries returns a suspension if one of absentKeys may be absent only because the source's own lifecycle rules
// skipped or expired it while the source was a backup. stored has those tiles of the destination.
func (r *round) checkBackupExpiries(ctx context.Context, absentKeys []string, stored []protocol.ListedTile) error {
	failover := r.sourceFailover.Load()
	isFirstScanPending := slices.ContainsFunc(r.progress.DeleteScans, func(scan clustermap.DeleteScan) bool { return scan.IsConfirmed })
	if failover == nil || len(failover.Expiries) == 0 || !isFirstScanPending || r.hasConfirmedExpiries.Load() {
		return nil
	}
	now := time.Now()
	for _, listed := range stored {
		// absentKeys has the order of stored.
		if len(absentKeys) == 0 || absentKeys[0] != listed.Key {
			continue
		}
		absentKeys = absentKeys[1:]
		modifiedAt := time.UnixMilli(listed.ModifiedAt)
		if policy := &r.importer.policy; clustermap.IsExpired(failover.Expiries, listed.Key, modifiedAt) && !policy.isRetained(modifiedAt, now) &&
			!policy.isExpired(r.importer.getDestinationName(listed.Key), modifiedAt, now) {
			return r.requireConfirmedExpiries(ctx)
		}
	}
	return nil
}

// requireConfirmedExpiries returns a suspension unless the destination's last reset has ended one.
func (r *round) requireConfirmedExpiries(ctx context.Context) error {
	stored, err := r.store.UpdateFollower(ctx, protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: r.record.FollowerName}, ListsOrigins: true})
	if err != nil && !errors.Is(err, client.ErrInvalid) {
		return err
	} else if err != nil || !stored.Summary.HasConfirmedExpiries {
		return suspension(clustermap.ExpirySuspension + " that no rule of this bucket expires, as found at " + formatNow())
	}
	r.hasConfirmedExpiries.Store(true)
	return nil
}
