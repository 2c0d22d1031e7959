package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// checkPurge returns why request is refused. It changes nothing.
func (c *Client) checkPurge(ctx context.Context, request protocol.PurgeRequest) error {
	for _, prefix := range request.Prefixes {
		if err := validatePrefix(request.Bucket, prefix); err != nil {
			return err
		}
	}
	if err := request.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if _, err := c.getMapWithBucket(ctx, request.Bucket); err != nil {
		return err
	}
	// A leader of version 2.1 would purge only the first prefix.
	if len(request.Prefixes) > 1 {
		if _, err := c.requireLevel3(ctx, nil, "a purge of several prefixes"); err != nil {
			return err
		}
	}
	err := c.runRequests(len(request.Prefixes), func(index int) error {
		selection := LegalHold{Bucket: request.Bucket, Prefix: request.Prefixes[index], IsPartial: !request.IsWholeName}
		return c.checkNotHeld(ctx, selection)
	})
	if err != nil {
		return err
	}
	return c.checkPurgeInShards(ctx, request)
}

// checkPurgeInShards asks every shard whether it would deny request. An earlier release cannot answer that.
func (c *Client) checkPurgeInShards(ctx context.Context, request protocol.PurgeRequest) error {
	clusterMap, err := c.refreshMap(ctx)
	if err != nil || !clusterMap.HasLevel(clustermap.Level4) {
		return err
	}
	hasUploads := make([]bool, len(request.Prefixes))
	err = c.runRequests(len(request.Prefixes), func(index int) (err error) {
		hasUploads[index], err = c.hasUploadKeys(ctx, request.Bucket, Selection{Prefix: request.Prefixes[index], IsPartial: !request.IsWholeName})
		return err
	})
	if err != nil {
		return err
	}
	request.HasUploads = slices.Contains(hasUploads, true)
	return c.runRequests(len(clusterMap.Shards), func(index int) error {
		return c.callShard(ctx, clusterMap.Shards[index].ID, rpc.MethodCheckPurge, request.Encode(), &protocol.PurgeResponse{})
	})
}

// hasUploadKeys reports whether a selected key in the credential's scope has an open upload or pieces.
func (c *Client) hasUploadKeys(ctx context.Context, bucket string, selection Selection) (bool, error) {
	hasKey, err := c.hasInternalKey(ctx, bucket, selection.Prefix)
	if selection.IsPartial || !hasKey && !errors.Is(err, ErrDenied) {
		return hasKey, err
	}
	keys, prefixes := selection.Expand()
	for _, key := range keys {
		prefixes = append(prefixes, key+tile.UploadKeySeparator)
	}
	for _, prefix := range prefixes {
		if hasKey, err := c.hasInternalKey(ctx, bucket, prefix); hasKey || err != nil && !errors.Is(err, ErrDenied) {
			return hasKey, err
		}
	}
	return false, nil
}

func (c *Client) hasInternalKey(ctx context.Context, bucket, prefix string) (bool, error) {
	for _, suffix := range []string{tile.UploadsSuffix, tile.PiecesSuffix} {
		if hasKey, err := c.hasKeyWithPrefix(ctx, bucket+suffix, prefix); hasKey || err != nil {
			return hasKey, err
		}
	}
	return false, nil
}

func (c *Client) hasKeyWithPrefix(ctx context.Context, bucket, prefix string) (bool, error) {
	for page, err := range c.listPages(ctx, bucket, ListOptions{Prefix: prefix, Limit: 1}) {
		if len(page.Tiles) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
