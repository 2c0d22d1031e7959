package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// Selection is the keys of a whole name, such as a slide, or with IsPartial all keys that start with Prefix. The zero
// value is the whole bucket.
type Selection = tile.Selection

// RestoreCounts is the keys that a restore has given their past tile, has deleted because they had none, and has left
// as they are because the present tile is protected, the past one is lost, or the past state is unknown.
type RestoreCounts = protocol.RestoreCounts

// RestoreChange is a key, and what a restore would do with it: "restore", "delete", "denied", "lost" or "unknown".
type RestoreChange = protocol.RestoreChange

// RetainedSlide sums up the deleted and overwritten tiles of a slide or another directory that can be restored.
type RetainedSlide = protocol.RetainedSlide

// Restore returns the selected keys to their state at asOf, which must be within the bucket's undelete period, or have been
// when a legal hold on all those keys was set. It needs the verb admin, and a leader in every shard. It is not atomic: after an error, at least the counted keys have changed,
// and it can be called again. A restore to a time before the call undoes it. A key that cannot get its past state stays as
// it is, which is no error, so check RestoreCounts.HasFailures.
func (c *Client) Restore(ctx context.Context, bucket string, selection Selection, asOf time.Time) (RestoreCounts, error) {
	run := &restoreRun{client: c, arguments: protocol.RestoreArguments{AsOf: asOf.UnixMilli(), DefersMarkers: true, AcceptsUnknown: true}}
	err := c.visitSelection(ctx, bucket, selection, run.newSliceVisitor(run.arguments))
	if err == nil {
		err = run.completeSlides(ctx, bucket, selection)
	}
	if changedCount := run.counts.RestoredCount + run.counts.DeletedCount; err != nil && changedCount > 0 {
		err = newPartialError(ctx, fmt.Sprintf("the restore stopped after %d tiles", changedCount), err)
	}
	return run.counts, err
}

// PlanRestore calls visit, one call at a time, for each key that differs from its state at asOf. It changes nothing.
func (c *Client) PlanRestore(ctx context.Context, bucket string, selection Selection, asOf time.Time, visit func(RestoreChange)) (RestoreCounts, error) {
	run := c.newDryRun(asOf, visit)
	err := c.visitSelection(ctx, bucket, selection, run.newSliceVisitor(run.arguments))
	return run.counts, err
}

func (c *Client) newDryRun(asOf time.Time, visit func(RestoreChange)) *restoreRun {
	return &restoreRun{client: c, arguments: protocol.RestoreArguments{AsOf: asOf.UnixMilli(), IsDryRun: true, AcceptsUnknown: true}, visit: visit}
}

// restoreRun is the requests of one Restore or PlanRestore.
type restoreRun struct {
	client    *Client
	arguments protocol.RestoreArguments

	mutex  sync.Mutex
	visit  func(RestoreChange)
	counts RestoreCounts
	// deferredMarkers and changedSlideMarkers collect the fields of those names in the responses.
	deferredMarkers, changedSlideMarkers []string
}

func (r *restoreRun) newSliceVisitor(arguments protocol.RestoreArguments) sliceVisitor {
	return func(ctx context.Context, shard clustermap.ShardID, slice protocol.SelectionSlice) (tile.RoutingKey, error) {
		request := protocol.RestoreRequest{RestoreArguments: arguments}
		request.Slice = slice
		return r.restoreSlice(ctx, shard, request)
	}
}

func (r *restoreRun) restoreSlice(ctx context.Context, shard clustermap.ShardID, request protocol.RestoreRequest) (tile.RoutingKey, error) {
	write := router.Write{Shard: shard, Method: rpc.MethodRestore, Bucket: request.Slice.Bucket, Timeout: r.client.timeout}
	write.Encode = func(id protocol.RequestID, fence protocol.Fence) [][]byte {
		request.ID, request.Fence = id, fence
		return request.Encode()
	}
	var response protocol.RestoreResponse
	if err := r.client.writeShard(ctx, write, &response); err != nil {
		return "", err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !request.RepeatsMarker {
		r.counts.Add(response.Counts)
	}
	r.deferredMarkers = append(r.deferredMarkers, response.DeferredMarkers...)
	r.changedSlideMarkers = append(r.changedSlideMarkers, response.ChangedSlideMarkers...)
	for _, change := range response.Changes {
		r.visit(change)
	}
	return response.Next, nil
}

// completeSlides follows the restore of all other keys, because the put of a marker completes its slide. It restores the
// deferred markers, and repeats the markers of the other slides that have changed. A slide stays incomplete if one of its keys
// was left out.
func (r *restoreRun) completeSlides(ctx context.Context, bucket string, selection Selection) error {
	isIncomplete, err := r.findIncompleteDirectories(ctx, bucket, selection)
	if err != nil {
		return err
	}
	r.arguments.DefersMarkers = false
	firstCounts := r.counts
	isDeferred, byDepth := map[string]bool{}, map[int][]string{}
	for _, marker := range r.deferredMarkers {
		isDeferred[marker] = true
	}
	for _, marker := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.deferredMarkers, r.changedSlideMarkers)))) {
		byDepth[strings.Count(marker, "/")] = append(byDepth[strings.Count(marker, "/")], marker)
	}
	// The marker of a nested slide is a change of the slides around it.
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		err := r.client.runRequests(len(byDepth[depth]), func(index int) (err error) {
			marker, arguments := byDepth[depth][index], r.arguments
			slide := strings.TrimSuffix(marker, tile.CompletionMarker)
			if arguments.RepeatsMarker, arguments.CompletesNoSlide = !isDeferred[marker], isIncomplete[slide]; !selection.ContainsPrefix(slide) {
				arguments.CompletesNoSlide, err = r.differsBesideMarker(ctx, bucket, slide)
			}
			if err == nil && !arguments.CompletesNoSlide {
				arguments.CompletesNoSlide, err = r.lacksImagePart(ctx, bucket, selection, slide, firstCounts)
			}
			if err != nil || arguments.RepeatsMarker && arguments.CompletesNoSlide {
				return err
			}
			keys := tile.GetKeyRange(tile.NewRoutingKey(bucket, marker))
			return r.client.visitSlice(ctx, newSelectionSlice(bucket, selection, keys), r.newSliceVisitor(arguments))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// differsBesideMarker reports whether a slide that is only partly selected may have another key without its past state.
func (r *restoreRun) differsBesideMarker(ctx context.Context, bucket, slide string) (differs bool, err error) {
	_, err = r.client.PlanRestore(ctx, bucket, Selection{Prefix: slide, IsPartial: true}, time.UnixMilli(r.arguments.AsOf), func(change RestoreChange) {
		differs = differs || change.Key != slide+tile.CompletionMarker
	})
	// ErrInvalid means that a legal hold keeps the versions of only the selected part.
	if errors.Is(err, ErrDenied) || errors.Is(err, ErrInvalid) {
		return true, nil
	}
	return differs, err
}

// lacksImagePart reports whether a Deep Zoom or Zarr slide may lack the past state of a key that its record does not cover: the
// descriptor, or a purged tile of a named directory. counts is that of all selected keys.
func (r *restoreRun) lacksImagePart(ctx context.Context, bucket string, selection Selection, slide string, counts RestoreCounts) (bool, error) {
	plan := r.client.newDryRun(time.UnixMilli(r.arguments.AsOf), func(RestoreChange) {})
	var err error
	isSelected := selection.ContainsPrefix(slide)
	if descriptor, isDeepZoom := tile.GetDescriptorKey(slide); isDeepZoom && (counts.HasFailures() || !selection.Contains(descriptor)) {
		name := Selection{Prefix: strings.TrimSuffix(descriptor, tile.DeepZoomExtension)}
		keys := tile.GetKeyRange(tile.NewRoutingKey(bucket, descriptor))
		err = r.client.visitSlice(ctx, newSelectionSlice(bucket, name, keys), plan.newSliceVisitor(plan.arguments))
		// A credential for only the directory cannot examine the descriptor.
		if errors.Is(err, ErrDenied) {
			return false, nil
		} else if errors.Is(err, ErrInvalid) {
			return true, nil // A legal hold keeps the versions of only the directory.
		}
		return plan.counts.HasFailures() || plan.counts.RestoredCount+plan.counts.DeletedCount > 0, err
	} else if tile.IsZarrDirectory(slide) && (counts.MayLackPurgedTiles || !isSelected) {
		err = r.client.visitSelection(ctx, bucket, Selection{Prefix: slide}, plan.newSliceVisitor(plan.arguments))
		if errors.Is(err, ErrInvalid) {
			return true, nil
		}
	}
	return plan.counts.MayLackPurgedTiles, err
}

// findIncompleteDirectories returns the directories, at any depth, of the keys that did not get their past state. They end with a slash.
func (r *restoreRun) findIncompleteDirectories(ctx context.Context, bucket string, selection Selection) (isIncomplete map[string]bool, err error) {
	if r.counts.CountFailures() == 0 || len(r.deferredMarkers)+len(r.changedSlideMarkers) == 0 {
		return nil, nil
	}
	isIncomplete = map[string]bool{}
	_, err = r.client.PlanRestore(ctx, bucket, selection, time.UnixMilli(r.arguments.AsOf), func(change RestoreChange) {
		for index := range len(change.Key) {
			if change.Key[index] == '/' && change.Action.IsFailure() {
				isIncomplete[change.Key[:index+1]] = true
			}
		}
	})
	return isIncomplete, err
}

// ListRetained returns the directories that have selected tiles which can be restored, in order. It needs the verb
// admin, and a leader in every shard.
func (c *Client) ListRetained(ctx context.Context, bucket string, selection Selection) ([]RetainedSlide, error) {
	var mutex sync.Mutex
	slides := map[string]RetainedSlide{}
	err := c.visitSelection(ctx, bucket, selection, func(ctx context.Context, shard clustermap.ShardID, slice protocol.SelectionSlice) (tile.RoutingKey, error) {
		var response protocol.RetainedResponse
		if err := c.callShard(ctx, shard, rpc.MethodListRetained, slice.Encode(), &response); err != nil {
			return "", err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, slide := range response.Slides {
			if known, isKnown := slides[slide.Directory]; isKnown {
				known.Add(slide)
				slide = known
			}
			slides[slide.Directory] = slide
		}
		return response.Next, nil
	})
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(slides), func(a, b RetainedSlide) int { return cmp.Compare(a.Directory, b.Directory) }), nil
}

// sliceVisitor sends slice to shard, and returns the start of its rest, or "".
type sliceVisitor func(ctx context.Context, shard clustermap.ShardID, slice protocol.SelectionSlice) (next tile.RoutingKey, err error)

func newSelectionSlice(bucket string, selection Selection, keys tile.Range) protocol.SelectionSlice {
	return protocol.SelectionSlice{Bucket: bucket, Prefix: selection.Prefix, IsPartial: selection.IsPartial, Start: keys.Start, End: keys.End}
}

// visitSelection passes the range of each shard to visitSlice, in parallel.
func (c *Client) visitSelection(ctx context.Context, bucket string, selection Selection, visit sliceVisitor) error {
	if err := validatePrefix(bucket, selection.Prefix); err != nil {
		return err
	}
	clusterMap, err := c.getMapWithBucket(ctx, bucket)
	if err == nil {
		clusterMap, err = c.requireLevel3(ctx, clusterMap, "an undelete period")
	}
	if err != nil {
		return err
	}
	return c.runRequests(len(clusterMap.Shards), func(index int) error {
		return c.visitSlice(ctx, newSelectionSlice(bucket, selection, clusterMap.Shards[index].Range), visit)
	})
}

// visitSlice calls visit until it has covered slice, which may have split.
func (c *Client) visitSlice(ctx context.Context, slice protocol.SelectionSlice, visit sliceVisitor) error {
	for {
		var next tile.RoutingKey
		err := c.runWithMap(ctx, slice.Bucket, func(clusterMap *clustermap.Map) (err error) {
			next, err = visit(ctx, clusterMap.FindShard(slice.Start).ID, slice)
			return err
		})
		if slice.Start = next; err != nil || next == "" {
			return err
		}
	}
}

// hasUndeletePeriod reports whether bucket has one in the client's map. If that is outdated, leaders still refuse to
// delete the pieces of a retained object.
func (c *Client) hasUndeletePeriod(bucket string) bool {
	return c.maps.GetMap().Buckets[bucket].Policy.UndeletePeriod > 0
}

// findRetainedObject is findObject for the live tile and the retained ones together.
func (c *Client) findRetainedObject(ctx context.Context, upload uploadRef) (*manifest, error) {
	request := protocol.ManifestRequest{Bucket: upload.bucket, Key: upload.key, UploadID: upload.id}
	var response protocol.ManifestResponse
	err := c.runWithMap(ctx, upload.bucket, func(clusterMap *clustermap.Map) error {
		shard := clusterMap.FindShard(tile.NewRoutingKey(upload.bucket, upload.key)).ID
		return c.callShard(ctx, shard, rpc.MethodFindManifest, request.Encode(), &response)
	})
	if err != nil || len(response.Manifest) == 0 {
		return nil, err
	}
	return decodeManifest(response.Manifest)
}
