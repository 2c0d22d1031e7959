package client

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// maxClaimAge is the age up to which a retry of CreateUpload gets its first result. It exceeds the skew of a gateway's clock.
const maxClaimAge = 30 * time.Minute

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

// FindEarlierPart is FindEarlierAttempt for UploadPart. It returns the part's present record too, or the zero value.
func (c *Client) FindEarlierPart(ctx context.Context, bucket, key, uploadID string, number int) (time.Time, Info, error) {
	upload, err := newMultipartRef(bucket, key, uploadID)
	if err != nil {
		return time.Time{}, Info{}, err
	}
	recordKey := upload.getPieceKey(partRecordGroup, number)
	writtenAt, err := c.FindEarlierAttempt(ctx, upload.getPieceBucket(), recordKey, [md5.Size]byte{})
	if err != nil || writtenAt.IsZero() {
		return writtenAt, Info{}, err
	}
	record, err := c.Head(ctx, upload.getPieceBucket(), recordKey)
	return writtenAt, record, ignoreNotFound(err)
}

// objectCommit describes the one write that makes a large object or a part visible.
type objectCommit struct {
	bucket, key string
	source      *Object
	// first has been read from content.
	content *pieceReader
	first   [][]byte
}

var errEarlierAttempt = fmt.Errorf("%w: the request was not applied now, but an earlier attempt was", ErrUnknownOutcome)

// commitOnce calls store, which ends with commit, unless an earlier attempt of the call of ctx has made that commit, or refusal
// is not nil. The steps before a commit do not see the write history, so this consults it for each of their definite errors.
func (c *Client) commitOnce(ctx context.Context, commit objectCommit, refusal error, store func() (Info, error)) (Info, error) {
	if options := router.GetWriteOptions(ctx); refusal != nil || options.GetInvocationID().IsSet() && options.Caller.GetTiming().IsRetry {
		if info, err := c.findFirstResult(ctx, commit); err != nil || !info.ModifiedAt.IsZero() || refusal != nil {
			releasePieces(commit.first)
			if err == nil && info.ModifiedAt.IsZero() {
				err = refusal
			}
			return info, err
		}
	}
	info, err := store()
	// A leader has reviewed a failed condition. A refusal for overload or an outage describes only this attempt.
	for _, exempt := range [...]error{nil, ErrConditionFailed, ErrNotFound, ErrUnknownOutcome, ErrOverloaded, ErrUnavailable} {
		if errors.Is(err, exempt) {
			return info, err
		}
	}
	switch writtenAt, queryError := c.FindEarlierAttempt(ctx, commit.bucket, commit.key, [md5.Size]byte{}); {
	case !writtenAt.IsZero():
		return Info{}, errEarlierAttempt
	case IsTransient(queryError):
		return Info{}, queryError
	}
	return Info{}, err
}

// findFirstResult returns the result of an earlier attempt of the call of ctx, or the zero value. It reads the content only
// if it has found an attempt, which without an ID may turn out to be another put.
func (c *Client) findFirstResult(ctx context.Context, commit objectCommit) (Info, error) {
	writtenAt, err := c.FindEarlierAttempt(ctx, commit.bucket, commit.key, [md5.Size]byte{})
	// A signature need not cover the content, so only the MD5 tells a late copy from another put.
	options := router.GetWriteOptions(ctx)
	isComparedByContent := errors.Is(err, ErrUnknownOutcome) && !options.GetInvocationID().IsSet() && !options.GetDigest().IsSet()
	if writtenAt.IsZero() && !isComparedByContent {
		return Info{}, err
	}
	info := Info{Key: commit.key}
	if info.MD5, err = commit.content.hashRest(commit.first); err != nil {
		return Info{}, err
	}
	info.Size = commit.content.size
	if info.Attributes, err = commit.source.finish(info.Size, info.MD5); err != nil {
		return Info{}, err
	}
	info.ModifiedAt, err = c.FindEarlierAttempt(ctx, commit.bucket, commit.key, info.MD5)
	if err == nil && info.ModifiedAt.IsZero() && !isComparedByContent {
		err = errEarlierAttempt
	}
	if err != nil || info.ModifiedAt.IsZero() {
		return Info{}, err
	}
	return info, nil
}

// hashRest reads the content to its end, and returns the MD5 of first and the rest.
func (r *pieceReader) hashRest(first [][]byte) (digest [md5.Size]byte, err error) {
	hash := md5.New()
	for _, piece := range first {
		_, _ = hash.Write(piece) // A hash never fails.
	}
	for !r.isAtEnd {
		pieces, err := r.readBatch(nil, 1)
		if err != nil {
			return digest, err
		}
		for _, piece := range pieces {
			_, _ = hash.Write(piece)
		}
		releasePieces(pieces)
	}
	return [md5.Size]byte(hash.Sum(nil)), nil
}

// claimUploadID returns the same ID in all attempts of the SDK's call of ctx. Its time is that of a write which changes
// nothing, and which the write history answers with its first result.
func (c *Client) claimUploadID(ctx context.Context, bucket, key string) (string, error) {
	id := router.GetWriteOptions(ctx).GetInvocationID()
	suffix := hex.EncodeToString(id[:])[:tile.UploadIDLength-uploadTimeDigitCount-len(uploadKindMultipart)]
	claim := uploadRef{bucket, key, formatUploadID(time.UnixMilli(0), uploadKindMultipart, suffix)}
	ctx = router.ChangeWriteOptions(ctx, func(options *router.WriteOptions) { options.IsUnrepeatable = true })
	result := c.DeleteBatch(ctx, claim.getRecordBucket(), []string{claim.getRecordKey()})[0]
	// The history may have forgotten the record's put by now, which would then open a closed upload again.
	if result.Err == nil && c.scheduler.WallTime().Sub(result.Info.ModifiedAt) > maxClaimAge {
		return "", errEarlierAttempt
	}
	return formatUploadID(result.Info.ModifiedAt, uploadKindMultipart, suffix), result.Err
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
