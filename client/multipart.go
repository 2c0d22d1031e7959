package client

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
)

// MultipartUpload describes an open multipart upload.
type MultipartUpload struct {
	Key, ID   string
	CreatedAt time.Time
	// Attributes are those that CreateUpload was given.
	Attributes Attributes
}

// Part describes a stored part of a multipart upload.
type Part struct {
	Number     int
	Size       int
	MD5        [md5.Size]byte
	ModifiedAt time.Time
	// Checksum is the Attributes.Checksum with which the part was uploaded.
	Checksum []byte

	upload uploadRef
	group  string
	// content is that of a part of at most one piece, if UploadPart has returned the Part.
	content []byte
}

// CreateUpload opens a multipart upload, and returns its ID. It expires 7 days after its last part.
func (c *Client) CreateUpload(ctx context.Context, bucket, key string, attributes Attributes) (string, error) {
	upload, err := c.openUpload(ctx, bucket, uploadKindMultipart, Tile{Key: key, Attributes: attributes})
	return upload.id, err
}

// GetUpload returns an open upload, or ErrNoSuchUpload.
func (c *Client) GetUpload(ctx context.Context, bucket, key, uploadID string) (MultipartUpload, error) {
	_, record, err := c.findMultipart(ctx, bucket, key, uploadID)
	if err != nil {
		return MultipartUpload{}, err
	}
	return MultipartUpload{key, uploadID, getUploadTime(uploadID), record.Attributes}, nil
}

func (c *Client) findMultipart(ctx context.Context, bucket, key, uploadID string) (upload uploadRef, record Info, err error) {
	if _, err = c.getMapWithBucket(ctx, bucket); err != nil {
		return upload, record, err
	}
	if upload, err = newMultipartRef(bucket, key, uploadID); err != nil {
		return upload, record, err
	}
	record, err = c.readUpload(ctx, upload)
	return upload, record, err
}

// UploadPart stores or replaces a part of the upload to source.Key, whole or not at all. It ignores
// source.Condition, source.ModifiedAt, and all of source.Attributes but the checksum.
func (c *Client) UploadPart(ctx context.Context, bucket, uploadID string, number int, source Object) (Part, error) {
	if number < 1 || number > MaxPartCount {
		return Part{}, fmt.Errorf("%w: part number %d is outside 1 to %d", ErrInvalid, number, MaxPartCount)
	}
	upload, err := newMultipartRef(bucket, source.Key, uploadID)
	if err != nil {
		_, bucketError := c.getMapWithBucket(ctx, bucket)
		return Part{}, cmp.Or(bucketError, err)
	}
	content := &pieceReader{source: source.Content, pieceSize: c.getPieceSize()}
	start := &prefixBuffer{maxSize: c.getPieceSize()}
	if !router.HasCaller(ctx) { // A node may read every piece.
		content.source = io.TeeReader(source.Content, start)
	}
	commit := objectCommit{upload.getPieceBucket(), upload.getPieceKey(partRecordGroup, number), &source, content, nil}
	var part Part
	info, err := c.commitOnce(ctx, commit, nil, func() (_ Info, err error) {
		part, err = c.storePart(ctx, upload, number, &source, content)
		return Info{}, err
	})
	if !info.ModifiedAt.IsZero() {
		part = Part{Number: number, Size: info.Size, MD5: info.MD5, ModifiedAt: info.ModifiedAt, Checksum: info.Attributes.Checksum}
	}
	if err == nil && part.Size == len(start.content) {
		part.content = start.content
	}
	return part, err
}

// prefixBuffer keeps the first maxSize bytes that are written to it.
type prefixBuffer struct {
	content []byte
	maxSize int
}

func (b *prefixBuffer) Write(data []byte) (int, error) {
	b.content = append(b.content, data[:min(len(data), b.maxSize-len(b.content))]...)
	return len(data), nil
}

func (c *Client) storePart(ctx context.Context, upload uploadRef, number int, source *Object, content *pieceReader) (Part, error) {
	_, record, err := c.findMultipart(ctx, upload.bucket, upload.key, upload.id)
	if err != nil {
		return Part{}, err
	}
	if err := c.renewUpload(detachContext(ctx), upload, record.Attributes); err != nil {
		return Part{}, err
	}
	recordKey := upload.getPieceKey(partRecordGroup, number)
	written, digest, err := c.writePiecesIfSpace(ctx, upload, source.ExpectedSize, content, nil)
	var attributes Attributes
	if err == nil {
		attributes, err = source.finish(written.size, digest)
	}
	if err == nil {
		_, err = c.readUpload(ctx, upload)
	}
	if err != nil {
		// If this fails, the pieces are freed after the upload is closed.
		_ = c.deletePieces(context.WithoutCancel(ctx), upload, []string{upload.getGroupPrefix(written.group)})
		return Part{}, err
	}
	if router.HasCaller(ctx) { // Only a node may delete pieces of an open upload.
		written = c.reuseEqualPart(ctx, upload, number, written, digest)
	}
	partRecord := Tile{Key: recordKey, Attributes: newExtentAttributes([]extent{written}), MD5: &digest}
	partRecord.Attributes.Checksum = attributes.Checksum
	info, err := c.Put(ctx, upload.getPieceBucket(), partRecord)
	if err == nil {
		err = c.confirmPart(ctx, upload)
	}
	if err != nil {
		return Part{}, err
	}
	return decodePart(upload, &info)
}

func decodePart(upload uploadRef, record *Info) (Part, error) {
	extents, err := decodeExtents(&record.Attributes)
	if err != nil {
		return Part{}, err
	}
	number, err := strconv.Atoi(strings.TrimPrefix(record.Key, upload.getGroupPrefix(partRecordGroup)))
	if err != nil {
		return Part{}, newMalformedRecordError("part record")
	}
	return Part{number, extents[0].size, record.MD5, record.ModifiedAt, record.Attributes.Checksum, upload, extents[0].group, nil}, nil
}

// ListParts returns the first limit parts of an open upload whose numbers are above startAfter.
func (c *Client) ListParts(ctx context.Context, bucket, key, uploadID string, startAfter, limit int) ([]Part, error) {
	upload, err := newMultipartRef(bucket, key, uploadID)
	if err != nil {
		return nil, err
	}
	options := ListOptions{Prefix: upload.getGroupPrefix(partRecordGroup), Limit: limit}
	options.StartAfter = upload.getPieceKey(partRecordGroup, min(max(startAfter, 0), MaxPartCount))
	page, err := c.List(ctx, upload.getPieceBucket(), options)
	if err != nil {
		return nil, err
	}
	parts := make([]Part, len(page.Tiles))
	for index := range parts {
		if parts[index], err = decodePart(upload, &page.Tiles[index]); err != nil {
			return nil, err
		}
	}
	// The part records of a closed upload may be partly freed.
	_, err = c.readUpload(ctx, upload)
	return parts, err
}

// CompleteUpload makes parts the content of the key at once, and closes the upload. parts are from
// UploadPart or ListParts. The object's MD5 is that of their MD5s, as in S3. A repeated call succeeds
// while the key has that object. An upload writes its key at most once.
func (c *Client) CompleteUpload(ctx context.Context, bucket, key, uploadID string, parts []Part, attributes Attributes, condition Condition) (Info, error) {
	return c.CompleteUploadAt(ctx, bucket, key, uploadID, parts, attributes, condition, time.Time{})
}

// CompleteUploadAt is CompleteUpload with a Tile.ModifiedAt.
func (c *Client) CompleteUploadAt(ctx context.Context, bucket, key, uploadID string, parts []Part, attributes Attributes, condition Condition, modifiedAt time.Time) (Info, error) {
	upload, err := newMultipartRef(bucket, key, uploadID)
	if err != nil {
		return Info{}, err
	}
	extents, digest, err := combineParts(upload, parts)
	if err != nil {
		return Info{}, err
	}
	target := Tile{Key: key, Attributes: attributes, Condition: condition, MD5: &digest, ModifiedAt: modifiedAt, manifest: &manifest{uploadID: uploadID}}
	info, err := c.storeParts(ctx, upload, target, parts, extents)
	// A leader fails the condition of an upload's second commit.
	hasFailedCondition := errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrNotFound)
	if hasFailedCondition && condition == (Condition{}) {
		err = ErrNoSuchUpload
	}
	if errors.Is(err, ErrNoSuchUpload) || hasFailedCondition {
		// An earlier call may have committed.
		switch stored, headError := c.Head(ctx, bucket, key); {
		case headError == nil && stored.IsFromUpload(uploadID) && stored.MD5 == digest:
			info, err = stored, nil
		case IsTransient(headError):
			err = headError
		}
	}
	if err != nil {
		return info, err
	}
	return info, c.closeCommittedUpload(ctx, upload)
}

// storeParts commits target with the content of parts.
func (c *Client) storeParts(ctx context.Context, upload uploadRef, target Tile, parts []Part, extents []extent) (_ Info, err error) {
	// A part of several pieces may be sealed already, and a tile would write it to the capacity disks again.
	isSmall := sumExtentSizes(extents) <= c.getPieceSize()
	if isSmall {
		target.Data, err = c.readSmallPart(ctx, upload, extents[0])
	}
	// A credential that may not read the piece can copy it into a tile only from memory.
	if errors.Is(err, ErrDenied) && md5.Sum(parts[0].content) == parts[0].MD5 {
		target.Data, err = parts[0].content, nil
	}
	if !isSmall || errors.Is(err, ErrDenied) {
		target.manifest, err = c.writeTable(ctx, upload, extents)
	}
	if err != nil {
		return Info{}, err
	}
	target.manifest.partCount = len(parts)
	return c.commitParts(ctx, upload, target, parts)
}

// combineParts validates parts, and returns their extents and the MD5 of their MD5s.
func combineParts(upload uploadRef, parts []Part) (extents []extent, digest [md5.Size]byte, err error) {
	var digests []byte
	for index, part := range parts {
		switch {
		case part.group == "" || part.upload != upload || index > 0 && part.Number <= parts[index-1].Number:
			return nil, digest, fmt.Errorf("%w: part %d is not from this upload, or not in ascending order", ErrInvalid, part.Number)
		case part.Size < MinPartSize && index < len(parts)-1:
			return nil, digest, fmt.Errorf("%w: %w: part %d has %d bytes, and only the last may have under %d", ErrInvalid, ErrPartTooSmall, part.Number, part.Size, MinPartSize)
		}
		extents = append(extents, extent{part.group, part.Size})
		digests = append(digests, part.MD5[:]...)
	}
	if len(parts) == 0 {
		return nil, digest, fmt.Errorf("%w: an upload needs at least one part", ErrInvalid)
	}
	if size := sumExtentSizes(extents); size > MaxObjectSize {
		return nil, digest, newTooLargeError("the parts have %d bytes, and the limit is %d", size, MaxObjectSize)
	}
	return extents, md5.Sum(digests), nil
}

// readSmallPart returns a part of at most one piece. Some clients write every tile by multipart upload.
func (c *Client) readSmallPart(ctx context.Context, upload uploadRef, part extent) ([]byte, error) {
	if part.size == 0 {
		return nil, nil
	}
	// Unlike Get, GetBatch waits for the credential's read rate.
	piece := c.GetBatch(ctx, upload.getPieceBucket(), []string{upload.getPieceKey(part.group, 0)})[0]
	switch {
	case errors.Is(piece.Err, ErrNotFound):
		return nil, ErrNoSuchUpload
	case piece.Err == nil && len(piece.Data) != part.size:
		return nil, newMalformedRecordError("piece")
	}
	return piece.Data, piece.Err
}

// AbortUpload closes an open upload. Its parts are freed in the background. It returns ErrNoSuchUpload if a
// concurrent completion has succeeded.
func (c *Client) AbortUpload(ctx context.Context, bucket, key, uploadID string) error {
	upload, _, err := c.findMultipart(ctx, bucket, key, uploadID)
	if err != nil {
		return err
	}
	return c.closeAbortedUpload(ctx, upload)
}

// ListUploadsOptions selects open multipart uploads. Prefix, Delimiter and Limit are as in ListOptions.
type ListUploadsOptions struct {
	Prefix, Delimiter string
	// The listing starts after the upload StartAfterID to StartAfterKey, or without an ID after all
	// uploads to that key, and after that common prefix.
	StartAfterKey, StartAfterID string
	Limit                       int
}

// UploadPage is one page of open uploads, by key and then by age.
type UploadPage struct {
	Uploads        []MultipartUpload
	CommonPrefixes []string
	// NextKey and NextID are the start of the next page. NextKey is empty after the last page.
	NextKey, NextID string
}

// ListUploads returns one page of the open multipart uploads.
func (c *Client) ListUploads(ctx context.Context, bucket string, options ListUploadsOptions) (UploadPage, error) {
	var page UploadPage
	if options.Limit < 0 {
		return page, fmt.Errorf("%w: Limit %d is negative", ErrInvalid, options.Limit)
	}
	options.Limit = cmp.Or(options.Limit, defaultListLimit)
	if err := validatePrefix(bucket, options.Prefix); err != nil {
		return page, err
	}
	if _, err := c.getMapWithBucket(ctx, bucket); err != nil {
		return page, err
	}
	listing := ListOptions{Prefix: options.Prefix}
	switch {
	case options.StartAfterKey != "" && options.StartAfterID != "":
		listing.StartAfter = tile.NewUploadKey(options.StartAfterKey, options.StartAfterID)
	case options.StartAfterKey != "":
		listing.StartAfter = tile.NewUploadKey(options.StartAfterKey, "")
	}
	folding := listMerge{ListOptions: ListOptions{Prefix: options.Prefix, Delimiter: options.Delimiter}}
	lastKey, lastID := options.StartAfterKey, options.StartAfterID
	for records, err := range c.listPages(ctx, bucket+tile.UploadsSuffix, listing) {
		if err != nil {
			return UploadPage{}, err
		}
		for _, record := range records.Tiles {
			key, id, isValid := tile.ParseUploadKey(record.Key)
			name, isFolded := folding.foldKey(key)
			if _, err := newMultipartRef(bucket, key, id); !isValid || err != nil || !strings.HasPrefix(key, options.Prefix) || isFolded && name <= lastKey {
				continue
			}
			if len(page.Uploads)+len(page.CommonPrefixes) >= options.Limit {
				page.NextKey, page.NextID = lastKey, lastID
				return page, nil
			}
			lastKey, lastID = name, ""
			if isFolded {
				page.CommonPrefixes = append(page.CommonPrefixes, name)
			} else {
				page.Uploads = append(page.Uploads, MultipartUpload{key, id, getUploadTime(id), record.Attributes})
				lastID = id
			}
		}
	}
	return page, nil
}
