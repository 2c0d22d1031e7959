package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// maxSettlePassCount limits the passes over the keys that appear or vanish in the source during each.
const maxSettlePassCount = 4

var errUnsettled = fmt.Errorf("%w: the source keeps deleting and putting it", errWaiting)

// roundPlan is the work of a round.
type roundPlan struct {
	changes     []client.Change
	retriedKeys []string
	// unexamined is those of changes that noteMissedNames has not had.
	unexamined []client.Change
	// isListing means that changes are present slides of the source. A delete scan follows them, so the round deletes nothing.
	isListing bool
	// scan, unless nil, has found changes among the slides of the destination.
	scan *clustermap.DeleteScan
}

// round makes the destination equal to the source in the ranges of some changes. Every step compares the present state
// of both, so a round can be repeated, also in part.
type round struct {
	*follower
	roundPlan
	importer *bucketImporter
	// foundCount is the source's tiles in the changed ranges.
	foundCount       int64
	isCopyingMarkers bool
	// hasWaitingPart means that the delete of another partition's key waits.
	hasWaitingPart bool

	mutex sync.Mutex
	// unsettled is the keys that the running pass has passed to bucketImporter.onUnsettled.
	unsettled map[string]bool
	// unfinished has the cause for each key of the source that the round leaves pending. overflowCount more did not fit.
	unfinished    map[string]error
	overflowCount int
	// retainedCount is the tiles that a hold or the retention of the destination keeps from their delete.
	retainedCount        int
	protectedDirectories map[string]bool
}

func (f *follower) newRound(ctx context.Context, plan roundPlan) (*round, error) {
	r := &round{
		follower: f, roundPlan: plan,
		unsettled: map[string]bool{}, unfinished: map[string]error{}, protectedDirectories: map[string]bool{},
	}
	job := f.BucketImport
	job.Deletes, job.OverwritesNewer = false, f.progress.Suspension == ""
	if !f.progress.IsComparing && !f.pending.hasComparedKey(plan.retriedKeys) {
		job.VisitUnreadable = nil
	}
	r.importer = newBucketImporter(ctx, f.store, job, progress.Observer{OnProgress: func(progress.Summary) {}, OnFailure: r.addFailure})
	r.importer.guard, r.importer.maxLaterSize = f, f.store.GetMaxTileSize()
	r.importer.markers.acceptsNewer, r.importer.isListing = true, plan.isListing || plan.scan != nil
	r.importer.onUnsettled = r.addUnsettled
	err := r.importer.loadPolicy(ctx)
	if failover := f.sourceFailover.Load(); failover != nil && failover.Source.Overlaps(f.destination) {
		r.importer.policy.sourceFailover = *failover
	}
	return r, err
}

func (r *round) addUnsettled(key string) {
	if !r.ownsKey(key) {
		return // Its own partition has that change.
	}
	// Only the first step of a round collects markers.
	if r.isCopyingMarkers && tile.IsCompletionMarker(key) {
		r.addFailure(key, errUnsettled)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsettled[key] = true
	r.progress.MissedNameCount++
}

// addFailure takes the destination's key with a deleteError, and otherwise the source's.
func (r *round) addFailure(key string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, isDelete := errors.AsType[deleteError](err)
	if isDelete {
		key = replaceDirectory(key, r.Destination.Prefix, r.SourceLocation.Prefix)
	}
	if isDelete && isKeyProtected(err) && r.isCopyingMarkers {
		r.addProtectedImages(key)
	}
	if !r.ownsKey(key) {
		r.hasWaitingPart = r.hasWaitingPart || errors.Is(err, errWaiting)
		return // Its own partition retries it.
	}
	r.progress.HasFailedPut = r.progress.HasFailedPut || isFailedPut(key, err)
	isProtected := isDelete && isKeyProtected(err)
	if isProtected {
		r.retainedCount++
		r.protectedDirectories[max(tile.GetLocalityPrefix(key), r.SourceLocation.Prefix)] = true
	}
	switch {
	case isProtected && (!r.mayHaveStaleHold || !errors.Is(err, client.ErrLegalHold)):
	case isKeptAsNewer(err): // Only during a suspension.
	case errors.Is(err, errStaleMarker):
		r.Logger.Warn("a marker was left out", "key", key, "error", err)
	case errors.Is(r.unfinished[key], errOtherPartition): // It is the cause of this failure.
	case len(r.unfinished) >= r.maxPendingCount && r.unfinished[key] == nil:
		r.overflowCount++
	default:
		if r.unfinished[key] = err; len(r.unfinished) <= maxLoggedFailureCount && !errors.Is(err, errWaiting) {
			r.Logger.Warn("a tile was not copied", "key", key, "error", err)
		}
	}
}

// applyChanges writes the markers last. It looks for that of each slide whose state the changes can affect.
func (r *round) applyChanges(ctx context.Context) error {
	changed, slides := r.newRangeSet(), map[string]bool{}
	addSlides := func(key string) {
		for _, slide := range listEnclosingSlides(key) {
			slides[slide] = r.ownsKey(slide)
		}
	}
	for _, change := range r.changes {
		if !change.IsPurge {
			changed.addChange(change)
			addSlides(max(change.Slide, r.SourceLocation.Prefix))
		}
	}
	for _, key := range r.retriedKeys {
		changed.addKey(key)
		addSlides(key)
	}
	for slide, isOwn := range slides {
		if isOwn {
			changed.addKey(slide + tile.CompletionMarker)
		}
	}
	if err := r.mirrorRanges(ctx, changed.ranges, r.importer.queueMarker); err != nil {
		return err
	}
	r.foundCount = r.importer.Summary.FoundCount + int64(len(r.importer.markers.markers))
	r.isCopyingMarkers = true
	return r.importer.copyMarkers(ctx, r)
}

func (f *follower) newRangeSet() *rangeSet { return &rangeSet{directory: f.SourceLocation.Prefix} }

// getPutRanges returns the ranges of changes that may have a put.
func (f *follower) getPutRanges(changes []client.Change) []tile.SlideRange {
	changed := f.newRangeSet()
	for _, change := range changes {
		if !change.IsPurge && change.Event != client.EventDeleted {
			changed.addChange(change)
		}
	}
	return changed.ranges
}

// mirrorRanges copies before it deletes, so that a renamed tile keeps one name. It passes the markers to addMarker instead.
func (r *round) mirrorRanges(ctx context.Context, ranges []tile.SlideRange, addMarker func(string, s3client.Entry)) error {
	for pass := 1; len(ranges) > 0; pass++ {
		listed, unsettled := keySet{}, r.newRangeSet()
		if err := r.copyRanges(ctx, ranges, listed, addMarker); err != nil {
			return err
		}
		// Only the deletes of other partitions depend on the names that the round's own page has missed.
		if r.Deletes && r.Partition.Count > 1 {
			if err := r.noteMissedNames(ctx, r.unexamined, listed); err != nil {
				return err
			}
			r.unexamined = nil
		}
		if err := r.deleteRanges(ctx, ranges, listed); err != nil {
			return err
		}
		for key := range r.unsettled {
			if pass < maxSettlePassCount {
				unsettled.addKey(key)
			} else {
				r.importer.AddFailure(key, errUnsettled)
			}
		}
		clear(r.unsettled)
		ranges = unsettled.ranges
	}
	return nil
}

// copyRanges adds the keys that it finds in the source to listed.
func (r *round) copyRanges(ctx context.Context, ranges []tile.SlideRange, listed keySet, addMarker func(string, s3client.Entry)) error {
	return r.importer.copyAllButMarkers(ctx, func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return r.importer.listChangedObjects(ctx, slices.Clone(ranges), listed)
	}, addMarker)
}
