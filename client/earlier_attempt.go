package client

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// FindEarlierAttempt is for the S3 gateway, which calls it before it fails a write because of what it has read. If an earlier
// attempt of the call of ctx has changed key, it returns the time of that change, and otherwise the zero time. It returns
// ErrUnknownOutcome if there may have been one. Unless digest is zero, the change must have had that MD5.
func (c *Client) FindEarlierAttempt(ctx context.Context, bucket, key string, digest [md5.Size]byte) (time.Time, error) {
	if !router.GetWriteOptions(ctx).IsCopyDetectable() {
		return time.Time{}, nil
	}
	query := Tile{Key: key, MD5: &digest}
	if c.maps.GetMap().HasLevel(clustermap.Level3) {
		ctx = router.ChangeWriteOptions(ctx, func(options *router.WriteOptions) { options.Purpose = protocol.PurposeFindCopy })
	} else {
		query.Condition.IfMD5 = &protocol.CopyProbeMD5
	}
	info, err := c.Put(ctx, bucket, query)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConditionFailed) {
		return time.Time{}, nil
	}
	return info.ModifiedAt, err
}

// formatUploadSuffix returns the part of an upload's ID after its time and its kind.
func formatUploadSuffix(id protocol.InvocationID) string {
	return hex.EncodeToString(id[:])[:tile.UploadIDLength-uploadTimeDigitCount-len(uploadKindMultipart)]
}

// findEarlierUpload returns the ID of the open upload that an earlier attempt of the call of ctx has created, or "".
func (c *Client) findEarlierUpload(ctx context.Context, bucket, key string) (string, error) {
	options := router.GetWriteOptions(ctx)
	if !options.GetInvocationID().IsSet() || !options.Caller.GetTiming().IsRetry {
		return "", nil
	}
	page, err := c.ListUploads(ctx, bucket, ListUploadsOptions{Prefix: key})
	for _, upload := range page.Uploads {
		if upload.Key == key && strings.HasSuffix(upload.ID, formatUploadSuffix(options.GetInvocationID())) {
			return upload.ID, nil
		}
	}
	return "", err
}

// splitByOccurrence returns the entries that are the first of their key, those that are the second, and so on.
// A shard applies only one mutation of a key for each step of a call.
func splitByOccurrence(entries []batchEntry) (steps [][]batchEntry) {
	counts := make(map[tile.RoutingKey]int, len(entries))
	for _, entry := range entries {
		step := counts[entry.routingKey]
		if counts[entry.routingKey]++; step == len(steps) {
			steps = append(steps, nil)
		}
		steps[step] = append(steps[step], entry)
	}
	return steps
}
