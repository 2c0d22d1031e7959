package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// SlideState is what a writer reads before it verifies a slide: the number of tiles without the marker, whether the
// slide has a marker and is complete, and the Version for Condition.IfSlideVersion.
type SlideState = tile.SlideState

var errNoSlideStates = fmt.Errorf("%w: %w: a node of the slide runs version 3.0 or earlier", ErrInvalid, errors.ErrUnsupported)

// ReadSlideStates returns the state of each slide, which is a directory with its final slash. It needs the verb list or write.
// Before an upgrade from version 3.0 has reached all nodes, its error may match errors.ErrUnsupported.
func (c *Client) ReadSlideStates(ctx context.Context, bucket string, slides []string) ([]SlideState, error) {
	entries, states, results := make([]batchEntry, len(slides)), make([]SlideState, len(slides)), make([]Result, len(slides))
	for index, slide := range slides {
		marker := slide + tile.CompletionMarker
		if !tile.IsCompletionMarker(marker) {
			return nil, fmt.Errorf("%w: slide %.200q is not a directory with its final slash", ErrInvalid, slide)
		} else if err := validateKey(bucket, marker); err != nil {
			return nil, err
		}
		entries[index] = batchEntry{index, tile.NewRoutingKey(bucket, marker)}
	}
	if _, err := c.requireLevel3(ctx, c.maps.GetMap(), "the state of a slide"); errors.Is(err, ErrInvalid) {
		return nil, fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	} else if err != nil {
		return nil, err
	}
	c.runBatch(ctx, bucket, entries, results, func(batches []shardBatch) {
		sched.RunLimited(c.scheduler, len(batches), maxParallelRequests, func(index int) {
			for part := range slices.Chunk(batches[index].entries, maxSlideStateCount) {
				failEntries(part, results, c.readShardStates(ctx, bucket, shardBatch{batches[index].shard, part}, slides, states))
			}
		})
	})
	for _, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
	}
	return states, nil
}

// maxSlideStateCount bounds the slides of one request, for each of which the leader may read every entry.
const maxSlideStateCount = 32

// readShardStates sets the states of the entries of batch.
func (c *Client) readShardStates(ctx context.Context, bucket string, batch shardBatch, slides []string, states []SlideState) error {
	var request protocol.CBORMessage[protocol.DescribeSlidesRequest]
	var response protocol.CBORMessage[protocol.DescribeSlidesResponse]
	// The audit log records the filter.
	request.Value.Filter = protocol.ChangeFilter{Bucket: bucket, Prefix: slides[batch.entries[0].index]}
	for _, entry := range batch.entries {
		slide, prefix := slides[entry.index], &request.Value.Filter.Prefix
		request.Value.StateSlides = append(request.Value.StateSlides, slide)
		*prefix = slide[:strings.LastIndexByte(slide[:wire.GetSharedLength(*prefix, slide)], '/')+1]
	}
	if err := c.callShard(ctx, batch.shard, rpc.MethodDescribeSlides, request.Encode(), &response); err != nil {
		return err
	}
	found := response.Value.States
	if len(found) != len(batch.entries) || slices.ContainsFunc(found, func(state SlideState) bool { return state.Version == "" }) {
		return errNoSlideStates
	}
	for index, entry := range batch.entries {
		states[entry.index] = found[index]
	}
	return nil
}

// validateMarker checks the options that only the put of a marker may have.
func (c *Client) validateMarker(ctx context.Context, kind protocol.MutationKind, source *Tile) error {
	if !source.CompletesNoSlide && source.Condition.IfSlideVersion == "" {
		return nil
	}
	if kind != protocol.MutationPut || !tile.IsCompletionMarker(source.Key) {
		return fmt.Errorf("%w: only the put of SLIDE/%s can have a slide version, or leave its slide incomplete", ErrInvalid, tile.CompletionMarker)
	}
	clusterMap := c.maps.GetMap()
	if !source.CompletesNoSlide || clusterMap != nil && clusterMap.HasLevel(clustermap.Level4) {
		return nil
	}
	clusterMap, err := c.refreshMap(ctx)
	if err != nil {
		return err
	}
	if err := clusterMap.RequireLevel(clustermap.Level4, "a marker that completes no slide"); err != nil {
		return fmt.Errorf("%w: %w: %w", ErrInvalid, errors.ErrUnsupported, err)
	}
	return nil
}

// sendVerifiedMarkers sets the results of entries, which have a Condition.IfSlideVersion. The fence of a marker guards
// its whole slide, so the version that is read after the fence is that of the state which the marker completes.
func (c *Client) sendVerifiedMarkers(ctx context.Context, batch *mutationBatch, entries []batchEntry) {
	sched.RunLimited(c.scheduler, len(entries), maxParallelRequests, func(index int) {
		marker, result := &batch.tiles[entries[index].index], &batch.results[entries[index].index]
		slide, _ := tile.GetMarkedSlide(marker.Key)
		var checkError error
		checked := router.WithTargetCheck(ctx, func() error {
			var states []SlideState
			if states, checkError = c.ReadSlideStates(ctx, batch.bucket, []string{slide}); checkError == nil && states[0].Version != marker.Condition.IfSlideVersion {
				checkError = fmt.Errorf("%w: the slide %q has changed since its version was read", ErrConditionFailed, slide)
			}
			return checkError
		})
		c.sendEntries(checked, batch, []batchEntry{entries[index]}, len(marker.Data))
		if result.Err != nil && checkError != nil {
			result.Err = checkError
		}
	})
}
