package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/auditcopy"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file has the loop of `import --follow`. See docs/internals/second-site.md.

const (
	// A round takes pages of the feed until it has maxRoundRangeCount ranges.
	maxRoundRangeCount = 1 << 16
	// minRoundSlideCount is the least follower.slideLimit.
	minRoundSlideCount    = 256
	maxLoggedFailureCount = 10
	maxTextLength         = 1000
)

// errUnclaimed means that the destination has reset the follower's state.
var errUnclaimed = errors.New("the follower's state has been reset")

// permanentError ends the follower.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// supersededError ends a follower that must not be restarted, because another process or a failover has taken its place.
type supersededError struct{ error }

// ExitCode implements kong.ExitCoder. deploy/stripeseal-follow@.service names it.
func (supersededError) ExitCode() int { return 3 }

// Follow describes the continuous copy of a directory of another Stripeseal cluster.
type Follow struct {
	BucketImport
	// Interval is the time between the starts of two rounds. The changes of a slide in one round share their stripes.
	Interval time.Duration
	Logger   *slog.Logger
	Copies   []Copy
	// AuditBucket, unless empty, gets a copy of the source's audit log.
	AuditBucket string
	// Tests set minSuspendedCount and maxPendingCount. 0 means minSuspendedLoss and maxPendingKeyCount.
	minSuspendedCount int64
	maxPendingCount   int
}

// follower is used by one goroutine, except for its atomic fields.
type follower struct {
	Follow
	store *client.Client
	// record has no Progress. Its Owner is empty until the process has claimed the stored record.
	record clustermap.Follower
	// claim is record at the time of its claim, or nil.
	claim atomic.Pointer[clustermap.Follower]
	// destination is the Origin that the destination is for other followers.
	destination clustermap.Origin
	// sourceFailover is nil unless the source has failed over.
	sourceFailover atomic.Pointer[clustermap.Failover]
	// hasConfirmedExpiries caches a nil result of requireConfirmedExpiries until the next claim.
	hasConfirmedExpiries atomic.Bool
	exactCopies          exactCopySet
	// progress may be ahead of what is stored. See saveRecord.
	progress clustermap.FollowerProgress
	// roundCursor is the one after the changes of the last round that has begun.
	roundCursor string
	// destinationCursor is that of readEndedImages.
	destinationCursor string
	later             laterChanges
	pending           pendingSet
	// backlogs is keyed by the index of a partition with a failed put.
	backlogs map[int]*backlog
	// deletedAtLastCount is the day's deletes when the partition's tiles were last counted.
	deletedAtLastCount int64
	// incomplete has the last change of each incomplete slide, by its name in the destination.
	incomplete map[string]time.Time
	// slideLimit bounds the whole slides of a round, so that a comparison saves its cursor often. It grows while they are small.
	slideLimit int
	// scanned is the rest of the running delete scan's page, or nil.
	scanned        *client.ChangePage
	scanCount      scanCount
	protectedRetry protectedRetry
	partitionWait  partitionWait
	isCopying      bool
	// hasReadFeed means that the source has accepted a request of this process, so that its refusals are taken as temporary.
	hasReadFeed bool
	// pendingHolds is keyed by getHoldIdentity. storedStandby is nil if unknown.
	pendingHolds     map[client.LegalHold]pendingProtection
	pendingRetention *pendingRetention
	storedStandby    *protocol.Standby
	standbyStoredAt  time.Time
	heldComparison   heldComparison
	// mayHaveStaleHold means that the destination may have a copied hold that the source has released since.
	mayHaveStaleHold bool
	// configuration is the last one of the source.
	configuration s3client.Configuration
	// configurationError is that of the last copyConfiguration, which does not stop the copies of tiles.
	configurationError error
	// summary is that of the last save, or nil.
	summary                atomic.Pointer[clustermap.BackupSummary]
	auditError, purgeError atomic.Pointer[error]
}

// FollowBucket copies the changes of the source until ctx ends, and then returns nil. It retries all errors except those
// of its configuration, a failover, and its replacement by another process.
func FollowBucket(ctx context.Context, store *client.Client, job Follow) error {
	if err := job.validate(); err != nil {
		return err
	}
	job.Source.PrepareToFollow()
	job.minSuspendedCount, job.maxPendingCount = cmp.Or(job.minSuspendedCount, minSuspendedLoss), cmp.Or(job.maxPendingCount, maxPendingKeyCount)
	f := &follower{Follow: job, store: store, slideLimit: minRoundSlideCount}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if job.AuditBucket != "" && job.Partition.Index == 0 {
		copier := &auditcopy.Copier{
			Source: job.Source, Store: store, Logger: job.Logger, AuditBucket: job.AuditBucket,
			SourceBucket: job.SourceLocation.Bucket, DestinationBucket: job.Destination.Bucket, RepeatsPurges: job.isCopied(CopyPurges),
		}
		background.Go(func() { f.copyAuditLog(ctx, copier, job.Interval) })
	}
	for {
		startedAt := time.Now()
		hasMore, err := f.runCycle(ctx)
		if errors.Is(err, errUnclaimed) {
			f.Logger.Info("starting again", "reason", err)
			f.record.Owner, hasMore, err = "", true, nil
		}
		if _, isPermanent := errors.AsType[permanentError](err); ctx.Err() != nil {
			return nil
		} else if isPermanent {
			return err
		} else if err != nil {
			f.Logger.Warn("the round will be repeated", "error", err)
		}
		if !hasMore || err != nil {
			select {
			case <-ctx.Done():
			case <-time.After(f.Interval - time.Since(startedAt)):
			}
		}
	}
}

func (j *Follow) validate() error {
	switch {
	case j.Interval <= 0:
		return fmt.Errorf("the interval %v is not positive", j.Interval)
	case j.Partition.Depth != 0 || j.OnDryRun != nil:
		return errors.New("--follow takes neither --partition-depth nor --dry-run")
	case j.Deletes && j.SourceLocation.Prefix != "" && j.Destination.Prefix == "":
		return errors.New("with --follow and --delete, a source with a prefix needs a destination with one")
	}
	return cmp.Or(j.validateCopies(), j.BucketImport.validate())
}

// runCycle copies one batch of changes, and saves the progress.
func (f *follower) runCycle(ctx context.Context) (hasMore bool, err error) {
	deadline := time.Now().Add(f.Interval)
	if f.record.Owner == "" {
		err = f.claimRecord(ctx)
	}
	if err == nil {
		hasMore, err = f.copyChanges(ctx)
	}
	if err == nil && !hasMore {
		err = f.compareHeldTiles(ctx, deadline)
	}
	if err == nil && !hasMore {
		err = f.scanForDeletes(ctx, deadline)
	}
	if err == nil && !hasMore {
		hasMore = f.rewindToOverflow()
	}
	if _, isUnconfirmed := errors.AsType[unconfirmedError](err); isUnconfirmed && f.handleRefusedCursor(err) {
		hasMore, err = true, nil
	}
	if !f.hasReadFeed && (s3client.IsPermanent(err) || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid)) {
		err = permanentError{err}
	}
	if f.record.Owner == "" || errors.Is(err, errUnclaimed) || ctx.Err() != nil {
		return false, err
	}
	otherError := errors.Join(f.configurationError, loadError(&f.auditError), loadError(&f.purgeError))
	previous := f.progress.Error
	if f.progress.Error = ""; err != nil || otherError != nil {
		f.progress.Error = limitText(errors.Join(err, otherError).Error())
	}
	if otherError != nil && f.progress.Error != previous {
		f.Logger.Warn("only the tiles are copied", "error", otherError)
	}
	f.progress.HasOtherError = otherError != nil
	return hasMore, errors.Join(err, f.saveProgress(ctx))
}

func loadError(stored *atomic.Pointer[error]) error { return *cmp.Or(stored.Load(), new(error)) }

func (f *follower) getSummary() *clustermap.BackupSummary {
	return cmp.Or(f.summary.Load(), &clustermap.BackupSummary{})
}

func limitText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxTextLength)], "")
}

// readPartitionChanges joins pages of the feed of the partition with index, from cursor on.
// They are either all of the present slides, or all of later changes.
func (f *follower) readPartitionChanges(ctx context.Context, index int, cursor string) (joined client.ChangePage, isListing bool, err error) {
	info, err := client.DescribeCursor(cursor)
	if err != nil {
		return joined, false, err
	}
	options := client.ChangeOptions{
		Cursor: cursor, Prefix: f.SourceLocation.Prefix, IsSynced: !info.IsListing, IsPresentOnly: info.IsListing,
		PartitionIndex: index, PartitionCount: f.Partition.Count,
	}
	joined.HasMore = true
	for rangeCount, slideCount := 0, 0; joined.HasMore && rangeCount < maxRoundRangeCount && slideCount < f.slideLimit; {
		page, err := f.Source.ReadChanges(ctx, options)
		if err != nil {
			return joined, false, unconfirmedError{fmt.Errorf("read the change feed of the source: %w", err)}
		}
		for _, change := range page.Changes {
			if rangeCount += len(change.Ranges); len(change.Ranges) == 0 {
				slideCount++
			}
		}
		page.Changes, options.Cursor, f.hasReadFeed = append(joined.Changes, page.Changes...), page.Cursor, true
		joined = page
	}
	joined.HasMore = joined.HasMore || info.IsListing
	return joined, info.IsListing, nil
}

// copyChanges advances f.progress by one round.
func (f *follower) copyChanges(ctx context.Context) (hasMore bool, err error) {
	page, isListing, err := f.readPartitionChanges(ctx, f.Partition.Index, f.progress.Cursor)
	if err == nil {
		err = f.updateOrigins(ctx, page.Cursor)
	}
	if err != nil {
		return false, err
	}
	// A wait of the last round has examined the first changes already.
	unexamined := page.Changes
	if f.progress.Cursor == f.roundCursor {
		unexamined = unexamined[min(f.later.changeCount, len(unexamined)):]
	}
	f.isCopying, f.roundCursor, f.later = true, page.Cursor, laterChanges{cursor: page.Cursor, localities: map[string]bool{}, listed: keySet{}}
	f.later.missedNameCount = f.sumMissedNames()
	// The status must name a slide before any of its changes arrives. The save also stops a process that was replaced.
	if f.addIncomplete(page.Changes); len(page.Changes) > 0 || len(f.Copies) > 0 {
		if err := f.saveProgress(ctx); err != nil {
			return false, err
		}
	}
	f.configurationError = f.copyConfiguration(ctx, page.CompleteUntil)
	readUntil := f.progress.ReadUntil
	endedImages, destinationCursor := f.readEndedImages(ctx)
	foundCount, err := f.runRound(ctx, roundPlan{
		changes: slices.Concat(page.Changes, endedImages), unexamined: unexamined, retriedKeys: f.pending.listDueKeys(time.Now()), isListing: isListing,
	})
	if err != nil {
		return false, err
	}
	if err := f.removeFinished(ctx, page.Changes); err != nil {
		return false, err
	}
	f.isCopying, f.destinationCursor = false, destinationCursor
	for _, change := range page.Changes {
		if change.IsPurge {
			f.requestDeleteScan(change.Slide, false)
		}
	}
	if page.HasMore && foundCount < maxRoundRangeCount {
		f.slideLimit = min(2*max(f.slideLimit, len(page.Changes)), maxRoundRangeCount)
	} else {
		f.slideLimit = max(f.slideLimit/2, minRoundSlideCount)
	}
	f.progress.Cursor, f.progress.IsComparing = page.Cursor, f.progress.IsComparing && page.HasMore
	if !page.CompleteUntil.IsZero() {
		f.progress.CompleteUntil, f.progress.HasFailedPut = page.CompleteUntil, f.pending.mayHaveFailedPut()
		// A round with deletes has read further.
		if f.progress.ReadUntil.Equal(readUntil) {
			f.progress.ReadUntil = page.CompleteUntil
		}
	}
	return page.HasMore, nil
}

// runRound updates f.pending if it succeeds. foundCount is the source's tiles in the changed ranges.
func (f *follower) runRound(ctx context.Context, plan roundPlan) (foundCount int64, err error) {
	if len(plan.changes) == 0 && len(plan.retriedKeys) == 0 {
		return 0, nil
	}
	startedAt, start := time.Now(), f.newCheckpoint(plan.scan != nil)
	var current *round
	if err := f.runAsOwner(ctx, func(ctx context.Context) (err error) {
		if current, err = f.newRound(ctx, plan); err != nil {
			return err
		}
		return current.applyChanges(ctx)
	}); err != nil {
		return 0, err
	}
	f.pending.recordRound(current, start, max(f.Interval, time.Since(startedAt)))
	f.addProtectedDirectories(slices.Collect(maps.Keys(current.protectedDirectories)))
	if isRetry := plan.scan != nil && len(f.progress.DeleteScans) == 0; isRetry {
		tileCount := current.foundCount + int64(current.retainedCount)
		f.protectedRetry.delay += time.Duration(tileCount)*protectedTileDelay + time.Duration(len(plan.changes))*protectedSlideDelay
		// A key whose delete was denied may have been put again since, and still have its version from before that delete.
		if len(current.unfinished) > 0 {
			f.addProtectedDirectories([]string{plan.scan.Prefix})
		}
	}
	summary := current.importer.Summary
	f.Logger.Info("round", "changes", len(plan.changes), "copied", summary.CopiedCount, "bytes", summary.CopiedBytes, "deleted", summary.DeletedCount,
		"retained", current.retainedCount, "failed", len(current.unfinished)+current.overflowCount, "duration", time.Since(startedAt).Round(time.Millisecond))
	return current.foundCount, nil
}
