package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file claims and saves the follower's record in the destination cluster.

// checkLocations precedes the first claim, so that a mistaken command leaves no record. It returns the end of the source's feed.
func (f *follower) checkLocations(ctx context.Context) (presentCursor string, err error) {
	importer := newBucketImporter(ctx, f.store, f.BucketImport, progress.Observer{})
	if sibling, err := importer.findSibling(ctx, f.SourceLocation); err != nil {
		return "", err
	} else if sibling != nil {
		return "", permanentError{fmt.Errorf("--follow copies a directory, but the name %q also selects %q; append a slash", f.SourceLocation.Prefix, sibling.Key)}
	}
	f.SourceLocation, f.Destination = f.SourceLocation.getDirectory(), f.Destination.getDirectory()
	source, err := f.Source.ReadChanges(ctx, client.ChangeOptions{Cursor: client.CursorNow, Prefix: f.SourceLocation.Prefix})
	if err != nil {
		return "", fmt.Errorf("read the change feed of the source, which must be Stripeseal at feature level 3: %w", err)
	}
	if err := f.checkCopies(ctx); err != nil {
		return "", err
	}
	if err := ensureBucket(ctx, f.store, f.Destination.Bucket); err != nil {
		return "", err
	}
	destination, err := f.store.ReadChanges(ctx, f.Destination.Bucket, client.ChangeOptions{Cursor: client.CursorNow, Prefix: f.Destination.Prefix})
	if err != nil {
		return "", fmt.Errorf("read the change feed of the destination: %w", err)
	}
	if f.destination, err = newOrigin(destination.Cursor, f.Destination.Prefix); err != nil {
		return "", err
	}
	_, err = f.readOrigins(ctx, source.Cursor)
	return source.Cursor, err
}

// claimRecord makes this process the owner of its partition, and loads the stored progress.
func (f *follower) claimRecord(ctx context.Context) error {
	presentCursor, err := f.checkLocations(ctx)
	if err != nil {
		return err
	}
	record := clustermap.Follower{
		FollowerName: clustermap.FollowerName{
			Bucket: f.Destination.Bucket, Prefix: f.Destination.Prefix, Partition: f.Partition.Index + 1, PartitionCount: max(f.Partition.Count, 1),
		},
		Source: f.SourceLocation.Bucket + "/" + f.SourceLocation.Prefix, Owner: rand.Text(),
	}
	// This request changes nothing, because the record has another owner.
	previous, err := f.store.UpdateFollower(ctx, protocol.FollowerRequest{Follower: record})
	if err != nil {
		return classifyRecordError(err)
	}
	hasTiles, err := f.checkDestination(ctx, previous == nil)
	if err != nil {
		return err
	}
	if previous == nil && hasTiles {
		if presentCursor, err = f.findResetCursor(ctx, record.FollowerName, presentCursor); err != nil {
			return err
		}
	}
	request := protocol.FollowerRequest{Follower: record, IsClaim: true, ReplacedOwner: &cmp.Or(previous, &clustermap.Follower{}).Owner}
	if err := startComparison(&request.Follower.Progress, presentCursor); err != nil {
		return err
	}
	stored, err := f.store.UpdateFollower(ctx, request)
	if err != nil {
		return classifyRecordError(err)
	} else if stored == nil || stored.Owner != record.Owner {
		return errUnclaimed
	}
	if f.Deletes {
		f.fenceFormerOwner(ctx, &stored.Progress)
	}
	if err := f.loadProgress(stored.Progress, presentCursor, previous == nil, hasTiles); err != nil {
		return err
	}
	if f.destinationCursor, err = f.findDestinationCursor(ctx, previous); err != nil {
		return err
	}
	f.record = record
	f.hasConfirmedExpiries.Store(false)
	f.claim.Store(&record)
	f.Logger.Info("following", "source", f.record.Source, "destination", f.record.Bucket+"/"+f.record.Prefix, "partition", f.record.Partition, "has_cursor", !f.progress.IsComparing)
	return nil
}

// findResetCursor returns the end of the source's feed at the destination's last reset, or else presentCursor. That reset has
// confirmed no later delete, so the rounds must find and count those.
func (f *follower) findResetCursor(ctx context.Context, name clustermap.FollowerName, presentCursor string) (string, error) {
	stored, err := f.store.UpdateFollower(ctx, protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name}, ListsOrigins: true})
	// Version 3.0 refuses each of the two requests as invalid.
	if errors.Is(err, client.ErrInvalid) || err == nil && stored.Summary.ResetAt.IsZero() {
		return presentCursor, nil
	} else if err != nil {
		return "", err
	}
	page, err := f.Source.ReadChanges(ctx, client.ChangeOptions{Cursor: client.FormatPastCursor(time.Since(stored.Summary.ResetAt)), Prefix: f.SourceLocation.Prefix})
	if s3client.IsInvalid(err) {
		return presentCursor, nil
	}
	return page.Cursor, err
}

// loadProgress continues from a cursor that the source must accept before anything is deleted. Only a new record takes
// the present source for the right one.
func (f *follower) loadProgress(stored clustermap.FollowerProgress, presentCursor string, isNew, hasTiles bool) error {
	f.progress, f.scanned, f.incomplete, f.storedStandby = stored, nil, map[string]time.Time{}, nil
	f.pending, f.protectedRetry, f.pendingHolds, f.pendingRetention = pendingSet{}, protectedRetry{}, map[client.LegalHold]pendingProtection{}, nil
	f.progress.DiscardedCursor, f.progress.Deletes, f.backlogs = "", f.Deletes, map[int]*backlog{}
	for _, incomplete := range stored.IncompleteSlides {
		f.incomplete[incomplete.Slide] = incomplete.ChangedAt
	}
	f.scanCount, f.heldComparison = scanCount{}, heldComparison{}
	if stored.Cursor == "" {
		if stored.DiscardedCursor == "" && !isNew && hasTiles {
			f.suspendDeletes("the follower's state does not show which source its tiles are from")
		}
		if err := startComparison(&f.progress, cmp.Or(stored.DiscardedCursor, presentCursor)); err != nil {
			return err
		}
	}
	// The source may have deleted tiles of the destination while no process observed that. A follower of an earlier
	// release, which stores no origins, has also dropped the deletes that were denied.
	if !f.Deletes {
		f.progress.DeleteScans, f.progress.ProtectedDirectories = nil, nil
	} else if hasTiles && (stored.Cursor == "" || !stored.Deletes || len(stored.Origins) == 0 && len(stored.DeleteScans) == 0) {
		f.requestDeleteScan(f.SourceLocation.Prefix, !stored.Deletes)
	}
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

// startComparison makes the feed list the present slides, and then continue after cursor, which may be empty.
func startComparison(progress *clustermap.FollowerProgress, cursor string) error {
	info, err := client.DescribeCursor(cursor)
	progress.Cursor, progress.IsComparing = info.ListingCursor, true
	return err
}

// classifyRecordError takes the error of a request without a Standby.
func classifyRecordError(err error) error {
	switch {
	case errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), protocol.FailedOverMessage):
		return permanentError{supersededError{err}}
	case errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNoSuchBucket):
		return permanentError{err}
	}
	return err
}

func (f *follower) updateRecord(ctx context.Context, request protocol.FollowerRequest) (*clustermap.Follower, error) {
	switch stored, err := f.store.UpdateFollower(ctx, request); {
	case err != nil && request.Standby == nil:
		return nil, classifyRecordError(err)
	case err != nil:
		return nil, err
	case stored == nil || stored.Owner == "":
		return nil, errUnclaimed
	case stored.Owner != request.Follower.Owner:
		return nil, permanentError{supersededError{fmt.Errorf("another process now follows into %v", stored.FollowerName)}}
	default:
		return stored, nil
	}
}

func (f *follower) saveProgress(ctx context.Context) error { return f.saveRecord(ctx, nil) }

// getFinishedProgress returns f.progress without what is past unfinished work, so that the next process finds that work again.
func (f *follower) getFinishedProgress() clustermap.FollowerProgress {
	finished := f.progress
	if f.pending.rewindProgress(&finished); !f.mayDelete() {
		finished.DeleteScans = nil
	}
	for _, scan := range finished.DeleteScans {
		finished.CompleteUntil = getEarlierTime(finished.CompleteUntil, scan.CompleteUntil)
	}
	finished.CopiedUntil = time.Time{}
	if limited := f.limitByPendingProtections(finished.CompleteUntil); limited.Before(finished.CompleteUntil) {
		finished.CopiedUntil, finished.CompleteUntil = finished.CompleteUntil, limited
	}
	return finished
}

func getEarlierTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func (f *follower) saveRecord(ctx context.Context, standby *protocol.Standby) error {
	f.record.Sequence++
	request := protocol.FollowerRequest{Follower: f.record, Standby: standby}
	request.Follower.Progress = f.getFinishedProgress()
	f.listIncomplete(&request.Follower.Progress, time.Now())
	stored, err := f.updateRecord(ctx, request)
	if err != nil {
		f.summary.Store(nil)
		return err
	}
	f.summary.Store(&stored.Summary)
	return nil
}
