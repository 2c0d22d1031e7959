package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// A prefix delete reads this much of the catalog at a time, so that each shard gets many localities at once.
	catalogChunkCount = 1 << 16
	catalogChunkBytes = 8 << 20
)

// DeletePrefix deletes the tiles whose keys start with prefix and that were modified before
// modifiedBefore, or all of them if it is zero. It is not atomic: after an error at least
// deletedCount tiles are deleted, and it can be called again. The error matches ErrUnknownOutcome if deletedCount is not 0.
func (c *Client) DeletePrefix(ctx context.Context, bucket, prefix string, modifiedBefore time.Time) (deletedCount int, err error) {
	if err := validatePrefix(bucket, prefix); err != nil {
		return 0, err
	}
	if !modifiedBefore.IsZero() && isBeforeAllTiles(modifiedBefore) {
		_, err := c.getMapWithBucket(ctx, bucket)
		return 0, err
	}
	deletion := c.newPrefixDelete(bucket, prefix, modifiedBefore)
	for cursor := (protocol.Cursor{HasMore: true}); cursor.HasMore && err == nil; {
		var groups []*localityGroup
		if groups, cursor, err = deletion.readGroups(ctx, cursor.From); err == nil {
			err = deletion.deleteGroups(ctx, groups, c.runRequests)
		}
	}
	deletedCount = int(deletion.deletedCount.Load())
	if err == nil || deletedCount == 0 {
		return deletedCount, err
	}
	return deletedCount, newPartialError(ctx, fmt.Sprintf("the prefix delete stopped after %d tiles", deletedCount), err)
}

// newPartialError returns the ErrUnknownOutcome of a call that has had some effect, and has then failed with err.
func newPartialError(ctx context.Context, progress string, err error) error {
	if errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	if !errors.Is(err, ctx.Err()) {
		err = errors.New(err.Error()) // A wrapped refusal or denial would mean that the call had no effect.
	}
	return fmt.Errorf("%w: %s: %w", ErrUnknownOutcome, progress, err)
}

// isBeforeAllTiles reports whether no tile can have been modified before cutoff. A request cannot express such a time.
func isBeforeAllTiles(cutoff time.Time) bool { return !cutoff.After(time.Unix(0, 0)) }

// prefixDelete is the requests of one DeletePrefix, or of one round of a lifecycle.Expirer.
type prefixDelete struct {
	client         *Client
	bucket, prefix string
	modifiedBefore int64
	deletedCount   atomic.Int64
	// sliceCount counts the requests that have succeeded.
	sliceCount atomic.Int64
}

// localityGroup is locality prefixes that start in one shard.
type localityGroup struct {
	shard clustermap.ShardID
	// batched share requests. Those that turn out too large move to single.
	batched []string
	single  []singleLocality
	// oldestKeptAt is that of protocol.DeletePrefixResponse, for the localities that shared requests.
	oldestKeptAt int64
	failure      errorCollector
}

// singleLocality is a locality that has requests of its own.
type singleLocality struct {
	prefix       string
	oldestKeptAt int64
}

func (g *localityGroup) addSingle(localityPrefixes ...string) {
	for _, localityPrefix := range localityPrefixes {
		g.single = append(g.single, singleLocality{prefix: localityPrefix})
	}
}

func (c *Client) newPrefixDelete(bucket, prefix string, modifiedBefore time.Time) *prefixDelete {
	deletion := &prefixDelete{client: c, bucket: bucket, prefix: prefix}
	if !modifiedBefore.IsZero() {
		deletion.modifiedBefore = max(modifiedBefore.UnixMilli(), 1)
	}
	return deletion
}

// readGroups reads the next chunk of the catalog. from is empty for the first.
func (d *prefixDelete) readGroups(ctx context.Context, from string) (groups []*localityGroup, next protocol.Cursor, err error) {
	request := protocol.CatalogRequest{Bucket: d.bucket, Prefix: d.prefix, From: from, Limit: protocol.MaxScanCount, IsForDelete: d.modifiedBefore == 0}
	groupsByShard := map[clustermap.ShardID]*localityGroup{}
	for count, size := 0, 0; ; request.From = next.From {
		page, err := d.client.readCatalog(ctx, request)
		if err != nil {
			return nil, protocol.Cursor{}, err
		}
		localityPrefixes, clusterMap := page.Prefixes, d.client.maps.GetMap()
		if request.From == "" {
			localityPrefixes = slices.Concat(page.Ancestors, page.Prefixes)
		}
		for _, localityPrefix := range localityPrefixes {
			selection := protocol.Selection{LocalityPrefix: localityPrefix, Prefix: d.prefix}
			shard := clusterMap.FindShard(selection.GetStart(d.bucket)).ID
			group := groupsByShard[shard]
			if group == nil {
				group = &localityGroup{shard: shard, oldestKeptAt: math.MaxInt64}
				groupsByShard[shard] = group
				groups = append(groups, group)
			}
			group.batched = append(group.batched, localityPrefix)
			size += len(localityPrefix)
		}
		count += len(localityPrefixes)
		next = page.Cursor
		if !next.HasMore || count >= catalogChunkCount || size >= catalogChunkBytes {
			return groups, next, nil
		}
	}
}

// deleteGroups sends the requests of groups through runRequests. A group gets none after its first failure.
func (d *prefixDelete) deleteGroups(ctx context.Context, groups []*localityGroup, runRequests func(count int, task func(index int) error) error) error {
	runForGroup := func(group *localityGroup, task func() error) error {
		if group.failure.getError() == nil {
			group.failure.addError(task())
		}
		return group.failure.getError()
	}
	err := runRequests(len(groups), func(index int) error {
		return runForGroup(groups[index], func() error { return d.deleteBatched(ctx, groups[index]) })
	})
	if err != nil {
		return err
	}
	// The tasks alternate between the groups, so that those in flight spread over the shards.
	type task struct {
		group *localityGroup
		index int
	}
	var tasks []task
	for _, group := range groups {
		for index := range group.single {
			tasks = append(tasks, task{group, index})
		}
	}
	slices.SortStableFunc(tasks, func(a, b task) int { return a.index - b.index })
	return runRequests(len(tasks), func(index int) error {
		next := tasks[index]
		return runForGroup(next.group, func() error { return d.deleteSingle(ctx, &next.group.single[next.index]) })
	})
}

// writeSlice repeats a request that is refused as overloaded while others succeed, because they may be the load.
func (d *prefixDelete) writeSlice(ctx context.Context, write router.Write, response decoder) error {
	for {
		countBefore := d.sliceCount.Load()
		err := d.client.writeShard(ctx, write, response)
		if err == nil {
			d.sliceCount.Add(1)
		}
		if !errors.Is(err, ErrOverloaded) || d.sliceCount.Load() == countBefore {
			return err
		}
	}
}

// deleteBatched empties group.batched.
func (d *prefixDelete) deleteBatched(ctx context.Context, group *localityGroup) error {
	request := protocol.DeleteLocalitiesRequest{Bucket: d.bucket, Prefix: d.prefix, ModifiedBefore: d.modifiedBefore}
	write := router.Write{Shard: group.shard, Method: rpc.MethodDeleteLocalities, Bucket: d.bucket, Timeout: d.client.timeout}
	write.Encode = func(id protocol.RequestID, fence protocol.Fence) [][]byte {
		request.ID, request.Fence = id, fence
		return request.Encode()
	}
	for count := protocol.MaxDeletedLocalityCount; len(group.batched) > 1; {
		request.LocalityPrefixes = group.batched[:min(count, len(group.batched))]
		var response protocol.DeleteLocalitiesResponse
		err := d.writeSlice(ctx, write, &response)
		if errors.Is(err, errWrongShard) {
			break // The shard has split, and each locality finds its own.
		}
		if err != nil {
			return err
		}
		if response.VisitedCount > len(request.LocalityPrefixes) {
			return newMalformedResponseError(group.shard)
		}
		d.deletedCount.Add(int64(response.DeletedCount))
		if response.VisitedCount == 0 {
			continue
		}
		for _, index := range response.Skipped {
			group.addSingle(group.batched[index])
		}
		group.oldestKeptAt = min(group.oldestKeptAt, response.OldestKeptAt)
		group.batched = group.batched[response.VisitedCount:]
		count = min(2*response.VisitedCount, protocol.MaxDeletedLocalityCount)
	}
	group.addSingle(group.batched...)
	group.batched = nil
	return nil
}

// deleteSingle deletes one slice of locality after another.
func (d *prefixDelete) deleteSingle(ctx context.Context, locality *singleLocality) error {
	selection := protocol.Selection{LocalityPrefix: locality.prefix, Prefix: d.prefix}
	request := protocol.DeletePrefixRequest{
		Bucket: d.bucket, Selection: selection, ModifiedBefore: d.modifiedBefore, AcceptsAnyCount: true,
	}
	encode := func(id protocol.RequestID, fence protocol.Fence) [][]byte {
		request.ID, request.Fence = id, fence
		return request.Encode()
	}
	locality.oldestKeptAt = math.MaxInt64
	for {
		var response protocol.DeletePrefixResponse
		err := d.client.runWithMap(ctx, d.bucket, func(clusterMap *clustermap.Map) error {
			shard := clusterMap.FindShard(request.GetStart(d.bucket)).ID
			write := router.Write{Shard: shard, Method: rpc.MethodDeletePrefix, Bucket: d.bucket, Timeout: d.client.timeout, Encode: encode}
			return d.writeSlice(ctx, write, &response)
		})
		d.deletedCount.Add(int64(response.DeletedCount))
		locality.oldestKeptAt = min(locality.oldestKeptAt, response.OldestKeptAt)
		if err != nil || !response.HasMore {
			return err
		}
		request.From = response.From
	}
}
