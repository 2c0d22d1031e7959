package transfer

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/tools/s3client"
)

// tileCopy is one tile of a batch.
type tileCopy struct {
	objectCopy
	content []byte
	// tile has no key unless the content has been read and accepted.
	tile       client.Tile
	isVerified bool
}

// copyBatch reads tiles, and writes them by direct seal. A tile that fails is left to repeatCopy.
func (i *bucketImporter) copyBatch(ctx context.Context, planned []objectCopy, byteCount int) error {
	buffer, copies := make([]byte, byteCount), make([]*tileCopy, len(planned))
	for index, each := range planned {
		size := each.listed.Size
		copies[index] = &tileCopy{objectCopy: each, content: buffer[:size:size]}
		buffer = buffer[size:]
	}
	reads, readContext := errgroup.WithContext(ctx)
	for part := range slices.Chunk(copies, s3client.MaxBatchKeyCount) {
		reads.Go(func() error {
			i.readTiles(readContext, reads, part)
			return readContext.Err()
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	return i.uploadCopies(ctx, slices.DeleteFunc(copies, func(each *tileCopy) bool { return each.tile.Key == "" }))
}

// readTiles starts a task in reads for each tile that a batch read does not deliver.
func (i *bucketImporter) readTiles(ctx context.Context, reads *errgroup.Group, copies []*tileCopy) {
	listed, contents := make([]s3client.Entry, len(copies)), make([][]byte, len(copies))
	for index, each := range copies {
		listed[index], contents[index] = each.listed, each.content
	}
	results, isAbsent := i.Source.ReadBatch(ctx, listed, contents, i.maxLaterSize)
	for index, headers := range results {
		target := copies[index]
		target.listed, target.content = listed[index], contents[index]
		if headers != nil && i.acceptTile(target, headers) == nil {
			continue
		}
		if isAbsent[index] && i.guard != nil {
			i.addVanished(target.objectCopy)
			continue
		}
		startLimited(ctx, reads, i.requests, 1, func() error {
			return i.repeatTileCopy(ctx, target.objectCopy, i.readTile(ctx, target))
		})
	}
}

func (i *bucketImporter) readTile(ctx context.Context, target *tileCopy) error {
	reader, err := i.Source.OpenObject(ctx, target.listed)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := reader.ReadAll(target.content); err != nil {
		return err
	}
	return i.acceptTile(target, &reader.Headers)
}

// acceptTile verifies the content, and sets the tile to write.
func (i *bucketImporter) acceptTile(target *tileCopy, headers *s3client.Headers) (err error) {
	digest := md5.Sum(target.content)
	if target.isVerified, err = verifyETag(target.listed, headers, digest, 0, i.HasOpaqueETags); err != nil {
		return err
	}
	target.tile = client.Tile{
		Key: target.key, Data: target.content, MD5: &digest, Attributes: target.getAttributes(headers),
		ModifiedAt: target.getModifiedAt(), Condition: target.condition, CompletesNoSlide: target.completesNoSlide,
	}
	return nil
}

// repeatTileCopy is repeatCopy for a tile of a batch, which has no memory for that yet.
func (i *bucketImporter) repeatTileCopy(ctx context.Context, planned objectCopy, failure error) error {
	if failure == nil {
		return nil
	}
	weight := getObjectMemory(planned.listed)
	if err := i.objectMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer i.objectMemory.Release(weight)
	return i.repeatCopy(ctx, planned, failure)
}

func (i *bucketImporter) uploadCopies(ctx context.Context, copies []*tileCopy) error {
	if err := i.confirmCopy(ctx, slices.ContainsFunc(copies, func(each *tileCopy) bool { return !each.condition.IfAbsent })); err != nil {
		return err
	}
	results, _ := runWithRetries(ctx, copies, func(copies []*tileCopy) []client.Result {
		tiles, planned := make([]client.Tile, len(copies)), make([]*objectCopy, len(copies))
		for index, each := range copies {
			tiles[index], planned[index] = each.tile, &each.objectCopy
		}
		return i.writeIfUnchanged(ctx, planned, func(ctx context.Context) []client.Result { return i.store.Upload(ctx, i.Destination.Bucket, tiles) })
	})
	var conflicts []s3client.Entry
	for index, result := range results {
		switch target := copies[index]; {
		case result.Err == nil:
			if !target.isUnchanged {
				i.addExactCopy(target.listed, result.Info.ModifiedAt)
			}
			i.addCopied(target.objectCopy, target.isVerified)
		case isConflict(result.Err):
			conflicts = append(conflicts, target.listed)
		case i.isFatalCopyError(result.Err) || client.IsTransient(result.Err):
			return fmt.Errorf("write %q: %w", target.key, result.Err)
		case target.completesNoSlide && errors.Is(result.Err, errors.ErrUnsupported):
			i.AddFailure(target.listed.Key, errStaleMarker)
		default:
			i.AddFailure(target.listed.Key, result.Err)
		}
	}
	if len(conflicts) == 0 {
		return nil
	}
	// Most are up to date: another process has written them.
	remaining, err := i.planCopies(ctx, conflicts)
	for index := 0; err == nil && index < len(remaining); index++ {
		err = i.repeatTileCopy(ctx, remaining[index], client.ErrConditionFailed)
	}
	return err
}

// isConflict reports whether another write has changed the destination since a copy was planned.
func isConflict(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrNoSuchUpload)
}

// isFatalWriteError reports whether the destination would refuse the remaining tiles too, or has not answered in time.
func isFatalWriteError(err error) bool {
	isDenied := errors.Is(err, client.ErrDenied) && !isKeyProtected(err)
	_, isUnconfirmed := errors.AsType[unconfirmedError](err)
	return isUnconfirmed || isDenied || errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrFull) || errors.Is(err, client.ErrNoSuchBucket) || errors.Is(err, context.Canceled)
}

// isFatalCopyError lets a follower continue without space, since the deletes that free some may come later.
func (i *bucketImporter) isFatalCopyError(err error) bool {
	lacksSpace := errors.Is(err, client.ErrFull) || errors.Is(err, client.ErrQuotaExceeded)
	return isFatalWriteError(err) && (i.guard == nil || !lacksSpace)
}
