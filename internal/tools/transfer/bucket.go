package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// listAheadPageCount is the pages that are listed while earlier ones wait for their batches.
const listAheadPageCount = 16

// BucketImport describes the copy of a prefix of another S3 store.
type BucketImport struct {
	// Source reads the bucket of SourceLocation.
	Source         *s3client.Bucket
	SourceLocation Location
	Destination    Location
	Partition      Partition
	// RequestCount limits the single reads of tiles that are in flight.
	RequestCount int
	// OverwritesNewer replaces tiles that are newer than the source's. Deletes implies it.
	OverwritesNewer bool
	// Deletes removes the tiles that the source lacks, after everything has been copied.
	Deletes bool
	// HasOpaqueETags accepts content whose MD5 differs from an ETag that looks like one.
	HasOpaqueETags bool
	// VisitUnreadable, unless nil, visits the destination cluster's tiles whose content is lost. They are copied again.
	VisitUnreadable func(visit func(bucket, key string)) error
	// OnDryRun, unless nil, gets "copy" or "delete" and the key in place of each change.
	OnDryRun func(action, key string)
}

// bucketImporter keeps no state between runs: what is left to do follows from comparing both stores.
type bucketImporter struct {
	BucketImport
	progress.Tracker
	store   *client.Client
	policy  copyPolicy
	markers *markerQueue[s3client.Entry]
	// markerOptions has the markers that are being written, by their keys in the source.
	markerOptions map[string]markerOptions
	// requests limits single reads, and objectMemory the copies of single objects.
	requests, objectMemory *semaphore.Weighted
	// getUnreadable calls listUnreadable once.
	getUnreadable func() (map[string]*clustermap.LegalHold, error)
	// maxLaterSize is that of s3client.Bucket.ReadBatch. A follower could otherwise never copy a tile that keeps changing.
	// The copy gets the listed time, which the round of the later change corrects.
	maxLaterSize int
	// guard is the follower whose round this is, or nil.
	guard *follower
	// isListing means that the round compares slides that the source's feed has not named as changed.
	isListing bool
	// onUnsettled gets each key that has appeared or vanished in the source between two reads, so that the destination
	// may be left with a version from before both.
	onUnsettled func(key string)
	// failedDeleteCount is the part of progress.Summary.FailureCount that is no failed copy.
	failedDeleteCount atomic.Int64
}

// ImportBucket copies the objects that the destination lacks or has in another version, with their attributes
// and modification times. A nil error does not imply that progress.Summary.FailureCount is zero.
func ImportBucket(ctx context.Context, store *client.Client, job BucketImport, observer progress.Observer) (progress.Summary, error) {
	if err := job.validate(); err != nil {
		return progress.Summary{}, err
	}
	i := newBucketImporter(ctx, store, job, observer)
	err := i.prepareImport(ctx)
	if err == nil {
		err = i.copyAllButMarkers(ctx, i.listSource, i.queueMarker)
	}
	if err == nil {
		// A delete would end the completion of its slide.
		if job.Deletes {
			err = i.deleteAbsentTiles(ctx)
		}
		err = cmp.Or(err, i.copyMarkers(ctx, i))
	}
	return i.Summary, cmp.Or(ctx.Err(), err)
}

func (j *BucketImport) validate() error {
	if j.RequestCount < 1 || j.Partition.Depth < 0 {
		return fmt.Errorf("the request count is %d and the partition depth %d, expected at least 1 and 0", j.RequestCount, j.Partition.Depth)
	}
	return nil
}

func newBucketImporter(ctx context.Context, store *client.Client, job BucketImport, observer progress.Observer) *bucketImporter {
	markers := newMarkerQueue[s3client.Entry]()
	i := &bucketImporter{
		BucketImport: job, Tracker: progress.Tracker{Observer: markers.recordFailures(observer)}, store: store, markers: markers, markerOptions: map[string]markerOptions{},
		requests: semaphore.NewWeighted(int64(job.RequestCount)), objectMemory: semaphore.NewWeighted(maxObjectMemory), onUnsettled: func(string) {},
	}
	i.getUnreadable = sync.OnceValues(func() (map[string]*clustermap.LegalHold, error) { return i.listUnreadable(ctx) })
	return i
}

func (i *bucketImporter) prepareImport(ctx context.Context) error {
	if err := i.resolveLocations(ctx); err != nil {
		return err
	}
	if err := i.checkSource(ctx); err != nil {
		return err
	}
	i.Source.DetectBatchReads(ctx, i.SourceLocation.getDirectory().Prefix)
	return i.loadPolicy(ctx)
}

// loadPolicy creates the destination's bucket if needed.
func (i *bucketImporter) loadPolicy(ctx context.Context) error {
	bucket, err := i.store.GetBucket(ctx, i.Destination.Bucket)
	if errors.Is(err, client.ErrNoSuchBucket) {
		if err = nil; i.OnDryRun == nil {
			err = ensureBucket(ctx, i.store, i.Destination.Bucket)
		}
	}
	i.policy = copyPolicy{overwritesNewer: i.OverwritesNewer || i.Deletes, bucket: i.Destination.Bucket, lifecycle: bucket.Lifecycle}
	i.policy.hasRetention, i.policy.retention = bucket.Policy.Retention > 0, bucket.Policy.Retention
	if len(bucket.Lifecycle) > 0 {
		i.policy.holds, err = i.listHolds(ctx)
	}
	if err == nil && bucket.HasFailedOver && !i.policy.overwritesNewer {
		i.policy.failoverCopiedUntil, err = i.findFailoverCopiedUntil(ctx)
	}
	return err
}

// copyObjects does not rely on the order of the listing.
func (i *bucketImporter) copyObjects(ctx context.Context, listObjects objectLister) error {
	tasks, ctx := errgroup.WithContext(ctx)
	pages := make(chan []s3client.Entry, listAheadPageCount)
	tasks.Go(func() error {
		defer close(pages)
		for entries, err := range listObjects(ctx) {
			if err != nil {
				return err
			}
			select {
			case pages <- entries:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	tasks.Go(func() error { return i.dispatchCopies(ctx, tasks, pages) })
	return tasks.Wait()
}

// dispatchCopies starts the tasks that copy the objects of pages. It blocks while memory is in use.
func (i *bucketImporter) dispatchCopies(ctx context.Context, tasks *errgroup.Group, pages <-chan []s3client.Entry) error {
	batchSlots := semaphore.NewWeighted(batchConcurrency)
	batches := batcher[objectCopy]{startBatch: func(copies []objectCopy, byteCount int) {
		startLimited(ctx, tasks, batchSlots, 1, func() error { return i.copyBatch(ctx, copies, byteCount) })
	}}
	for entries := range pages {
		i.AddSummary(progress.Summary{FoundCount: int64(len(entries))})
		copies, err := i.planCopies(ctx, entries)
		if err != nil {
			return err
		}
		for _, planned := range copies {
			switch partCount, _ := parseETag(planned.listed.ETag); {
			case i.OnDryRun != nil:
				i.OnDryRun("copy", planned.key)
				i.addCopied(planned, true)
			case partCount > 0 || planned.listed.Size > i.store.GetMaxTileSize():
				startLimited(ctx, tasks, i.objectMemory, getObjectMemory(planned.listed), func() error {
					return i.repeatCopy(ctx, planned, i.copyObject(ctx, planned))
				})
			default:
				batches.addItem(planned, planned.key, planned.listed.Size)
			}
		}
	}
	batches.flush()
	return ctx.Err()
}

// startLimited runs task once it has weight of limit, or not at all if ctx ends first.
func startLimited(ctx context.Context, tasks *errgroup.Group, limit *semaphore.Weighted, weight int64, task func() error) {
	if limit.Acquire(ctx, weight) != nil {
		return
	}
	tasks.Go(func() error {
		defer limit.Release(weight)
		return task()
	})
}

// planCopies returns the entries that must be copied, and counts the others.
func (i *bucketImporter) planCopies(ctx context.Context, entries []s3client.Entry) ([]objectCopy, error) {
	keys := make([]string, len(entries))
	for index, listed := range entries {
		keys[index] = i.Destination.Prefix + listed.Key[len(i.SourceLocation.Prefix):]
	}
	results := retryingLister{i.store}.HeadBatch(ctx, i.Destination.Bucket, keys)
	var copies []objectCopy
	var counts progress.Summary
	now := time.Now()
	hasOtherAttributes := i.compareFutureAttributes(ctx, entries, results, now)
	for index, result := range results {
		planned := objectCopy{listed: entries[index], key: keys[index], condition: client.Condition{IfAbsent: true}, hasOtherAttributes: hasOtherAttributes[index]}
		var existing *client.Info
		switch {
		case result.Err == nil:
			existing, planned.condition = &result.Info, client.Condition{IfMD5: new(result.Info.MD5)}
			planned.replacedAt, planned.hasContent = existing.ModifiedAt, hasContent(existing, planned.listed)
		case planned.key == "" && planned.listed.Size == 0:
			counts.CurrentCount++ // The root of a bucket has no directory marker.
			continue
		case errors.Is(result.Err, client.ErrInvalid):
			i.AddFailure(planned.listed.Key, result.Err)
			continue
		case errors.Is(result.Err, client.ErrNoSuchBucket) && i.OnDryRun != nil:
		case !errors.Is(result.Err, client.ErrNotFound):
			return nil, fmt.Errorf("look up %q in the destination: %w", planned.key, result.Err)
		}
		decision := i.policy.decideCopy(planned, existing, now)
		if options, isMarker := i.markerOptions[planned.listed.Key]; isMarker {
			if planned.completesNoSlide, planned.condition.IfSlideVersion = options.completesNoSlide, options.slideVersion; decision == decisionCurrent {
				decision = decisionCopy
			}
		}
		switch decision {
		case decisionCopy:
			copies = append(copies, planned)
		case decisionCurrent:
			unreadable, err := i.getUnreadable()
			switch hold, isUnreadable := unreadable[planned.key]; {
			case err != nil:
				return nil, fmt.Errorf("list the unreadable tiles of the destination: %w", err)
			case !isUnreadable:
				counts.CurrentCount++
			case hold != nil:
				// A put of the same content would succeed, and replace nothing.
				i.AddFailure(planned.listed.Key, fmt.Errorf("the destination's copy is unreadable, and has the legal hold %s", hold.Describe()))
			default:
				planned.restored = new(existing.Attributes)
				copies = append(copies, planned)
			}
		case decisionExpired:
			counts.ExpiredCount++
		case decisionNewer:
			i.AddFailure(planned.listed.Key, newNewerError(planned.listed, now))
		}
	}
	i.AddSummary(counts)
	return copies, nil
}

func (i *bucketImporter) listHolds(ctx context.Context) (*clustermap.LegalHolds, error) {
	listed, err := i.store.ListLegalHolds(ctx, i.Destination.Bucket, i.Destination.Prefix)
	return clustermap.NewLegalHolds(0, listed), err
}

// listUnreadable returns the keys in the destination that have an index entry but no content, each with a hold on it or nil.
func (i *bucketImporter) listUnreadable(ctx context.Context) (map[string]*clustermap.LegalHold, error) {
	if i.VisitUnreadable == nil {
		return nil, nil
	}
	holds, err := i.listHolds(ctx)
	if err != nil {
		return nil, err
	}
	unreadable := map[string]*clustermap.LegalHold{}
	err = i.VisitUnreadable(func(bucket, key string) {
		if bucket == i.Destination.Bucket && strings.HasPrefix(key, i.Destination.Prefix) {
			unreadable[key] = holds.Find(bucket, key)
		}
	})
	return unreadable, err
}

// addVanished counts a copy whose object the source has deleted since its listing.
func (i *bucketImporter) addVanished(planned objectCopy) {
	if i.AddSummary(progress.Summary{VanishedCount: 1}); !planned.condition.IfAbsent {
		i.onUnsettled(planned.listed.Key)
	}
}

func (i *bucketImporter) addCopied(copied objectCopy, isVerified bool) {
	if copied.isUnchanged {
		i.AddSummary(progress.Summary{CurrentCount: 1})
		return
	}
	counts := progress.Summary{CopiedCount: 1, CopiedBytes: int64(copied.listed.Size)}
	if !isVerified {
		counts.UnverifiedCount = 1
	}
	i.AddSummary(counts)
}
