package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	maxPurgePollInterval = 500 * time.Millisecond
	purgeAttemptCount    = 5
	purgeRetryDelay      = 2 * time.Second
)

// PurgeResult is the outcome of a Purge.
type PurgeResult struct {
	// PendingNodes is the IDs of the nodes that may still hold purged bytes, in order: those that are
	// unreachable, are zeroing a raw device, or have set-aside state or a failed capacity disk.
	PendingNodes []int
	Receipt      PurgeReceipt
}

// Purge physically erases the deleted and overwritten tiles under prefix, retained ones too, and returns once every
// reachable node has done so. It deletes no live tile, but aborts the uploads under prefix. Only ctx
// limits how long it takes. It returns ErrLegalHold if a hold has a key under prefix. If it fails with
// ErrUnavailable while nodes are down, the result has a receipt in which every node is pending.
func (c *Client) Purge(ctx context.Context, bucket, prefix string) (PurgeResult, error) {
	return c.purgePrefix(ctx, bucket, prefix, true)
}

// PurgeName is Purge, but aborts only the uploads that name selects as a whole name: "study-1" does not
// select "study-10/". It erases the dead tiles of longer names too, but not the retained ones, which only brings their reclamation forward.
func (c *Client) PurgeName(ctx context.Context, bucket, name string) (PurgeResult, error) {
	return c.purgePrefix(ctx, bucket, name, false)
}

func (c *Client) purgePrefix(ctx context.Context, bucket, prefix string, isPartial bool) (PurgeResult, error) {
	results, err := c.PurgeBatch(ctx, bucket, []string{prefix}, isPartial)
	return results[0], err
}

// PurgeBatch is PurgeName, or Purge if isPartial, for up to 1,000 prefixes at once. It rewrites the checkpoint of
// each shard at most once, where separate purges would each rewrite it. It returns one result for each prefix, also
// after an error. Each has a receipt of its own, with the counts of the whole batch. If any prefix is under a legal
// hold, nothing is purged. More than one prefix needs feature level 3.
func (c *Client) PurgeBatch(ctx context.Context, bucket string, prefixes []string, isPartial bool) ([]PurgeResult, error) {
	startedAt := c.scheduler.WallTime()
	result, err := c.eraseDeleted(ctx, protocol.PurgeRequest{Bucket: bucket, Prefixes: prefixes, IsWholeName: !isPartial})
	if errors.Is(err, ErrUnavailable) && slices.ContainsFunc(c.maps.GetMap().Nodes, isNodeDown) {
		// Too few nodes may be up to rewrite a segment, so any of them may still hold a part of one.
		result.PendingNodes = listMemberIDs(c.maps.GetMap())
	}
	results := slices.Repeat([]PurgeResult{result}, len(prefixes))
	if err == nil || len(result.PendingNodes) > 0 {
		sched.RunLimited(c.scheduler, len(prefixes), maxParallelRequests, func(index int) {
			results[index].Receipt.IsWholeName = !isPartial
			results[index].Receipt.IsAuditLocked = c.maps.GetMap().Settings.IsAuditLocked
			c.issueReceipt(ctx, &results[index], bucket, prefixes[index], startedAt)
		})
	}
	return results, err
}

func isNodeDown(node clustermap.Node) bool {
	return node.State == clustermap.NodeDown || node.State == clustermap.NodeLost
}

func (c *Client) eraseDeleted(ctx context.Context, request protocol.PurgeRequest) (PurgeResult, error) {
	if err := c.checkPurge(ctx, request); err != nil {
		return PurgeResult{}, err
	}
	result, err := c.repeatPurge(ctx, request)
	// A hold, a lock or an upload has come after the check.
	if errors.Is(err, ErrDenied) {
		err = fmt.Errorf("%w: the purge has stopped, and may have erased a part: %w", ErrUnknownOutcome, err)
	}
	return result, err
}

// repeatPurge purges until no node that is up is pending, or purgeAttemptCount times.
func (c *Client) repeatPurge(ctx context.Context, request protocol.PurgeRequest) (PurgeResult, error) {
	var counts protocol.PurgeCounts
	hadUndeletePeriod := c.hasUndeletePeriod(request.Bucket)
	if err := c.abortUploadsOf(ctx, request); err != nil {
		return PurgeResult{}, err
	}
	for attempt := 1; ; attempt++ {
		result, err := c.purgeOnce(ctx, request)
		counts.Add(result.Receipt.PurgeCounts)
		// The pieces of a retained object are unused only once a purge has removed it.
		if err == nil && attempt == 1 && (hadUndeletePeriod || c.hasUndeletePeriod(request.Bucket)) {
			if err := c.abortUploadsOf(ctx, request); err != nil {
				return PurgeResult{}, err
			}
			continue
		}
		result.Receipt.PurgeCounts = counts
		if err != nil || len(result.PendingNodes) == 0 || attempt == purgeAttemptCount {
			return result, err
		}
		// A node that is up is pending while its replicas are being added or replaced.
		clusterMap, err := c.refreshMap(ctx)
		if err != nil {
			return PurgeResult{}, err
		}
		if !slices.ContainsFunc(result.PendingNodes, func(id int) bool {
			node := clusterMap.GetNode(clustermap.NodeID(id))
			return node != nil && node.State == clustermap.NodeUp
		}) {
			return result, nil
		}
		c.sleep(ctx, purgeRetryDelay)
	}
}

func (c *Client) abortUploadsOf(ctx context.Context, request protocol.PurgeRequest) error {
	for _, prefix := range request.Prefixes {
		if err := c.abortPurgedUploads(ctx, request.Bucket, prefix, !request.IsWholeName); err != nil {
			return err
		}
	}
	return nil
}

// abortPurgedUploads also frees the unused pieces of longer names, unless those are outside the credential's scope.
func (c *Client) abortPurgedUploads(ctx context.Context, bucket, prefix string, isPartial bool) error {
	isAborted := func(key string) bool { return isPartial || tile.Scope(prefix).Contains(key) }
	if err := c.abortUploads(ctx, bucket, prefix, isAborted); isPartial || !errors.Is(err, ErrDenied) {
		return err
	}
	keys, prefixes := tile.Scope(prefix).Expand()
	for _, key := range keys {
		prefixes = append(prefixes, key+tile.UploadKeySeparator)
	}
	return c.runRequests(len(prefixes), func(index int) error {
		// The scope "study-1" has the key "study-1.dzi", but none of the others that this name selects.
		// The leader of an earlier release denies the listing of one key's uploads even in the scope, but not a lookup.
		_, err := c.Head(ctx, bucket+tile.UploadsSuffix, strings.TrimSuffix(prefixes[index], tile.UploadKeySeparator))
		if errors.Is(err, ErrDenied) && prefixes[index] != prefix+tile.UploadKeySeparator {
			return nil
		}
		return c.abortUploads(ctx, bucket, prefixes[index], isAborted)
	})
}

func (c *Client) purgeOnce(ctx context.Context, request protocol.PurgeRequest) (PurgeResult, error) {
	request.ID = router.NewRequestID(c.scheduler)
	var result PurgeResult
	var running []clustermap.ShardID
	isStarted, versionBounds := map[clustermap.ShardID]bool{}, map[clustermap.ShardID]string{}
	// Each round adds the children of splits, since a parent waits for them to rewrite what it has referenced.
	for interval := retryInterval; ; interval = min(2*interval, maxPurgePollInterval) {
		clusterMap, err := c.refreshMap(ctx)
		if err != nil {
			return PurgeResult{}, err
		}
		if len(isStarted) == 0 {
			result.Receipt.ConfirmedNodes = listMemberIDs(clusterMap)
		}
		for _, shard := range clusterMap.Shards {
			if !isStarted[shard.ID] {
				running, isStarted[shard.ID] = append(running, shard.ID), true
			}
		}
		if len(running) == 0 {
			slices.Sort(result.PendingNodes)
			result.PendingNodes, result.Receipt.ShardCount = slices.Compact(result.PendingNodes), len(isStarted)
			return result, nil
		}
		request.AcceptsBound = clusterMap.HasLevel(clustermap.Level3)
		boundCount := len(versionBounds)
		// The bound is the fence of a purge: the check sees each retained tile that the next poll may erase.
		if running, err = c.pollPurge(ctx, running, request, versionBounds, &result); err == nil && len(versionBounds) > boundCount {
			err = router.RunFenceCheck(ctx)
		}
		if err != nil {
			return PurgeResult{}, err
		}
		if len(running) > 0 {
			c.sleep(ctx, interval)
		}
	}
}

// pollPurge returns the shards that are still running, and adds the pending nodes of the others to result.
// It adds to versionBounds.
func (c *Client) pollPurge(
	ctx context.Context, shards []clustermap.ShardID, request protocol.PurgeRequest, versionBounds map[clustermap.ShardID]string, result *PurgeResult,
) (running []clustermap.ShardID, err error) {
	responses := make([]protocol.PurgeResponse, len(shards))
	err = c.runRequests(len(shards), func(index int) error {
		poll := request
		poll.VersionBound = versionBounds[shards[index]]
		return c.callShard(ctx, shards[index], rpc.MethodPurge, poll.Encode(), &responses[index])
	})
	for index, response := range responses {
		if response.VersionBound != "" {
			versionBounds[shards[index]] = response.VersionBound
		}
		if response.IsRunning {
			running = append(running, shards[index])
			continue
		}
		result.Receipt.Add(response.PurgeCounts)
		for _, node := range response.PendingNodes {
			result.PendingNodes = append(result.PendingNodes, int(node))
		}
	}
	return running, err
}
