package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/transport/protocol"
)

// This file claims and saves the follower's record in the destination cluster.

// checkLocations precedes the first claim, so that a mistaken command leaves no record.
func (f *follower) checkLocations(ctx context.Context) error {
	importer := newBucketImporter(ctx, f.store, f.BucketImport, progress.Observer{})
	if sibling, err := importer.findSibling(ctx, f.SourceLocation); err != nil {
		return err
	} else if sibling != nil {
		return permanentError{fmt.Errorf("--follow copies a directory, but the name %q also selects %q; append a slash", f.SourceLocation.Prefix, sibling.Key)}
	}
	f.SourceLocation, f.Destination = f.SourceLocation.getDirectory(), f.Destination.getDirectory()
	if _, err := f.Source.ReadChanges(ctx, client.ChangeOptions{Cursor: client.CursorNow, Prefix: f.SourceLocation.Prefix}); err != nil {
		return fmt.Errorf("read the change feed of the source, which must be Stripeseal at feature level 3: %w", err)
	}
	if first, err := f.Source.FindEntry(ctx, f.SourceLocation.Prefix); err != nil {
		return err
	} else if first != nil && f.SourceLocation != f.Destination && f.SourceLocation.overlaps(f.Destination) {
		if err := importer.checkNotShared(ctx, first); err != nil && !client.IsTransient(err) && !errors.Is(err, client.ErrDenied) {
			return permanentError{err}
		}
	}
	if err := f.checkCopies(ctx); err != nil {
		return err
	}
	return ensureBucket(ctx, f.store, f.Destination.Bucket)
}

// claimRecord makes this process the owner of its partition, and loads the stored progress.
func (f *follower) claimRecord(ctx context.Context) error {
	if err := f.checkLocations(ctx); err != nil {
		return err
	}
	request := protocol.FollowerRequest{Follower: clustermap.Follower{
		FollowerName: clustermap.FollowerName{
			Bucket: f.Destination.Bucket, Prefix: f.Destination.Prefix, Partition: f.Partition.Index + 1, PartitionCount: max(f.Partition.Count, 1),
		},
		Source: f.SourceLocation.Bucket + "/" + f.SourceLocation.Prefix, Owner: rand.Text(),
	}}
	// This request changes nothing, because the record has another owner.
	stored, err := f.store.UpdateFollower(ctx, request)
	if err != nil {
		return err
	}
	hasTiles, err := f.checkDestination(ctx, stored == nil)
	if err != nil {
		return err
	}
	request.IsClaim = true
	if stored, err = f.updateRecord(ctx, request); err != nil {
		return err
	}
	f.progress, f.scanned, f.failedKeys, f.incomplete = stored.Progress, nil, map[string]bool{}, map[string]time.Time{}
	f.safeCursor, f.safeUntil = f.progress.Cursor, f.progress.CompleteUntil
	for _, incomplete := range f.progress.IncompleteSlides {
		f.incomplete[incomplete.Slide] = incomplete.ChangedAt
	}
	f.storedStandby = nil
	// The source may have deleted tiles of the destination while no process observed that.
	if hasTiles && (f.progress.Cursor == "" || !f.progress.Deletes) {
		f.requestDeleteScan(f.SourceLocation.Prefix)
	}
	if f.progress.Deletes = f.Deletes; !f.Deletes {
		f.progress.DeleteScans = nil
	}
	if f.progress.Cursor == "" {
		f.startComparison()
	}
	f.record = request.Follower
	f.Logger.Info("following", "source", f.record.Source, "destination", f.record.Bucket+"/"+f.record.Prefix, "partition", f.record.Partition, "has_cursor", f.progress.Cursor != "")
	return nil
}

// checkDestination refuses a new follower whose source is empty while its destination is not.
func (f *follower) checkDestination(ctx context.Context, isNew bool) (hasTiles bool, err error) {
	page, err := retryingLister{f.store}.List(ctx, f.Destination.Bucket, client.ListOptions{Prefix: f.Destination.Prefix, Limit: 1})
	if hasTiles = len(page.Tiles) > 0; err != nil || !hasTiles || !isNew {
		return hasTiles, err
	}
	first, err := f.Source.FindEntry(ctx, f.SourceLocation.Prefix)
	if err == nil && first == nil {
		err = permanentError{fmt.Errorf("no key in the source bucket %q starts with %q, but the destination has tiles", f.SourceLocation.Bucket, f.SourceLocation.Prefix)}
	}
	return true, err
}

// startComparison makes the feed start again with the present slides.
func (f *follower) startComparison() {
	f.progress.Cursor, f.progress.CompleteUntil, f.safeCursor = "", f.safeUntil, ""
	f.progress.IsComparing, f.progress.TileCount, f.progress.PeakTileCount = true, 0, 0
	clear(f.failedKeys)
}

func (f *follower) updateRecord(ctx context.Context, request protocol.FollowerRequest) (*clustermap.Follower, error) {
	switch stored, err := f.store.UpdateFollower(ctx, request); {
	case request.Standby == nil && (errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNoSuchBucket)):
		return nil, permanentError{err}
	case err != nil:
		return nil, err
	case stored == nil || stored.Owner == "":
		return nil, errUnclaimed
	case stored.Owner != request.Follower.Owner:
		return nil, permanentError{fmt.Errorf("another process now follows into %v", stored.FollowerName)}
	default:
		return stored, nil
	}
}

func (f *follower) saveProgress(ctx context.Context) error { return f.saveRecord(ctx, nil) }

// saveRecord stores no cursor past a failed tile, so that the next process finds that tile again.
func (f *follower) saveRecord(ctx context.Context, standby *protocol.Standby) error {
	if len(f.failedKeys) == 0 {
		f.safeCursor, f.safeUntil = f.progress.Cursor, f.progress.CompleteUntil
	}
	f.record.Sequence++
	request := protocol.FollowerRequest{Follower: f.record, Standby: standby}
	saved := &request.Follower.Progress
	*saved = f.progress
	saved.Cursor, saved.CompleteUntil, saved.FailedTileCount = f.safeCursor, f.safeUntil, len(f.failedKeys)
	f.listIncomplete(saved, time.Now())
	stored, err := f.updateRecord(ctx, request)
	if err != nil {
		f.summary.Store(nil)
		return err
	}
	f.summary.Store(&stored.Summary)
	return nil
}
