package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/tools/s3client"
)

const (
	// maxObjectMemory bounds the content of the objects that are copied singly. minObjectMemory limits their number.
	maxObjectMemory = 256 << 20
	minObjectMemory = 4 << 20
	// partConcurrency is the parts of one object that are in flight.
	partConcurrency = 4
	// maxCopyAttemptCount limits the attempts for an object that keeps changing, or arrives damaged.
	maxCopyAttemptCount = 4
)

func getObjectMemory(listed s3client.Entry) int64 {
	partCount, _ := parseETag(listed.ETag)
	return int64(min(max(listed.Size, minObjectMemory), min(max(partCount, 1), partConcurrency)*client.UploadMemory))
}

// repeatCopy follows an attempt that has ended with failure, which may be nil. It lists the key again, which
// also tells a failure of one object from one of the source. It returns only an error that ends the import.
func (i *bucketImporter) repeatCopy(ctx context.Context, planned objectCopy, failure error) error {
	key, deadline := planned.listed.Key, time.Now().Add(retryTimeout)
	for attemptCount := 1; failure != nil; attemptCount++ {
		if i.isFatalCopyError(failure) || ctx.Err() != nil || client.IsTransient(failure) && time.Now().After(deadline) && attemptCount >= maxCopyAttemptCount {
			return fmt.Errorf("copy %q: %w", key, cmp.Or(ctx.Err(), failure))
		}
		listed, err := i.Source.FindEntry(ctx, key)
		if err != nil {
			return err
		}
		mayDiffer := errors.Is(failure, s3client.ErrMismatch) || errors.Is(failure, s3client.ErrNotFound) || isConflict(failure) || errors.Is(failure, client.ErrPartLost)
		if mayDiffer && (listed == nil || listed.Key != key) {
			// An error leaves the key to the listing, and then to the report of failure.
			if isAbsent, _ := i.Source.IsAbsent(ctx, key); isAbsent {
				i.addVanished(planned)
				return nil
			}
			listed, err = i.Source.FindKey(ctx, key)
		}
		switch isListed := listed != nil && listed.Key == key; {
		case err != nil:
			return err
		case isListed && client.IsTransient(failure):
			time.Sleep(retryDelay)
		case !isListed || !mayDiffer || attemptCount >= maxCopyAttemptCount:
			i.AddFailure(key, failure)
			return nil
		}
		copies, err := i.planCopies(ctx, []s3client.Entry{*listed})
		if len(copies) == 0 {
			return err
		}
		failure = i.copyObject(ctx, copies[0])
	}
	return nil
}

// copyObject makes one attempt for an object of any size, and counts it if that succeeds.
func (i *bucketImporter) copyObject(ctx context.Context, planned objectCopy) error {
	if planned.listed.Size > client.MaxObjectSize {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", client.ErrTooLarge, planned.listed.Size, client.MaxObjectSize)
	}
	partCount, _ := parseETag(planned.listed.ETag)
	if partCount == 0 || planned.completesNoSlide {
		return i.streamObject(ctx, planned)
	}
	err := i.copyParts(ctx, planned, partCount)
	if errors.Is(err, s3client.ErrNoParts) || errors.Is(err, client.ErrPartTooSmall) {
		return i.streamObject(ctx, planned)
	}
	return err
}

func (i *bucketImporter) streamObject(ctx context.Context, planned objectCopy) error {
	content, err := i.Source.OpenObject(ctx, planned.listed)
	if err != nil {
		return err
	}
	defer content.Close()
	isVerified := false
	source := client.Object{
		Key: planned.key, Content: content, ExpectedSize: planned.listed.Size,
		Attributes: content.Attributes, Condition: planned.condition, ModifiedAt: planned.getModifiedAt(), CompletesNoSlide: planned.completesNoSlide,
		Verify: func(info *client.Info) (err error) {
			isVerified, err = verifyETag(planned.listed, &content.Headers, info.MD5, 0, i.HasOpaqueETags)
			info.Attributes = planned.getAttributes(&content.Headers)
			return cmp.Or(err, i.confirmCopy(ctx, !planned.condition.IfAbsent))
		},
	}
	err = i.writeObjectIfUnchanged(ctx, &planned, func(ctx context.Context) (client.Info, error) {
		return i.store.PutObject(ctx, i.Destination.Bucket, source)
	})
	if err == nil {
		i.addCopied(planned, isVerified)
	}
	return err
}

// copyParts repeats the source's multipart upload, so that its ETag can be verified and stays the same.
// After most failures the upload stays open, and the next attempt or run keeps its parts.
func (i *bucketImporter) copyParts(ctx context.Context, planned objectCopy, partCount int) error {
	headers, err := i.Source.HeadObject(ctx, planned.listed)
	if err != nil {
		return err
	}
	uploadID, stored, err := i.openUpload(ctx, planned, partCount)
	if err != nil {
		return err
	}
	parts := make([]client.Part, partCount)
	for _, part := range stored {
		if part.Number <= partCount && len(part.Checksum) > 0 {
			parts[part.Number-1] = part
		}
	}
	if err = i.uploadMissingParts(ctx, planned, uploadID, parts); err == nil {
		err = i.completeUpload(ctx, planned, uploadID, parts, headers)
	}
	if errors.Is(err, s3client.ErrMismatch) || errors.Is(err, s3client.ErrNoParts) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrConditionFailed) {
		_ = i.store.AbortUpload(ctx, i.Destination.Bucket, planned.key, uploadID) // It expires if this fails.
	}
	return err
}

// encodeOffset returns the Part.Checksum of the part at offset in the source. The object does not keep it.
func encodeOffset(offset int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(offset)) }

func (i *bucketImporter) completeUpload(ctx context.Context, planned objectCopy, uploadID string, parts []client.Part, headers s3client.Headers) error {
	var digests []byte
	size := 0
	for _, part := range parts {
		if !bytes.Equal(part.Checksum, encodeOffset(size)) {
			return s3client.ErrNoParts
		}
		digests = append(digests, part.MD5[:]...)
		size += part.Size
	}
	if size != planned.listed.Size {
		return s3client.ErrNoParts
	}
	isVerified, err := verifyETag(planned.listed, &headers, md5.Sum(digests), len(parts), i.HasOpaqueETags)
	if err = cmp.Or(err, i.confirmCopy(ctx, !planned.condition.IfAbsent)); err == nil {
		err = i.writeObjectIfUnchanged(ctx, &planned, func(ctx context.Context) (client.Info, error) {
			return i.store.CompleteUploadAt(ctx, i.Destination.Bucket, planned.key, uploadID, parts, planned.getAttributes(&headers), planned.condition, planned.getModifiedAt())
		})
	}
	if err == nil {
		i.addCopied(planned, isVerified)
	}
	return err
}

// openUpload returns the open upload of an earlier attempt for the same version with its parts, or a new one.
// It aborts those for other versions.
func (i *bucketImporter) openUpload(ctx context.Context, planned objectCopy, partCount int) (uploadID string, parts []client.Part, err error) {
	const maxEarlierUploadCount = 16
	bucket := i.Destination.Bucket
	var earlier client.UploadPage
	if partCount > 1 {
		if earlier, err = i.store.ListUploads(ctx, bucket, client.ListUploadsOptions{Prefix: planned.key, Limit: maxEarlierUploadCount}); err != nil {
			return "", nil, err
		}
	}
	for _, upload := range earlier.Uploads {
		switch etag, isImport := upload.Attributes.Metadata[sourceETagName]; {
		case upload.Key != planned.key || !isImport:
		case etag == planned.listed.ETag:
			parts, err = i.store.ListParts(ctx, bucket, planned.key, upload.ID, 0, partCount)
			return upload.ID, parts, err
		default:
			_ = i.store.AbortUpload(ctx, bucket, planned.key, upload.ID) // It expires if this fails.
		}
	}
	uploadID, err = i.store.CreateUpload(ctx, bucket, planned.key, client.Attributes{Metadata: map[string]string{sourceETagName: planned.listed.ETag}})
	return uploadID, nil, err
}

// uploadMissingParts sets the elements of parts that have no number.
func (i *bucketImporter) uploadMissingParts(ctx context.Context, planned objectCopy, uploadID string, parts []client.Part) error {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(partConcurrency)
	for index := range parts {
		if parts[index].Number != 0 {
			continue
		}
		uploads.Go(func() (err error) {
			var content *s3client.Reader
			if len(parts) == 1 {
				content, err = i.Source.OpenObject(ctx, planned.listed)
			} else {
				content, err = i.Source.OpenPart(ctx, planned.listed, index+1, len(parts))
			}
			if err != nil {
				return err
			}
			defer content.Close()
			source := client.Object{Key: planned.key, Content: content, Attributes: client.Attributes{Checksum: encodeOffset(content.GetOffset())}}
			parts[index], err = i.store.UploadPart(ctx, i.Destination.Bucket, uploadID, index+1, source)
			return err
		})
	}
	return uploads.Wait()
}
