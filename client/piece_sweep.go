package client

import (
	"context"
	"crypto/md5"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/object"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const sweepConcurrency = 16

// abortUploads closes the uploads to the selected keys under prefix, and frees all pieces under prefix
// that nothing refers to.
func (c *Client) abortUploads(ctx context.Context, bucket, prefix string, isSelected func(key string) bool) error {
	return c.sweepPrefix(detachContext(ctx), bucket, prefix, nil, func(upload uploadRef, _ *Info) bool { return isSelected(upload.key) })
}

// sweepPrefix continues after the failure of one upload, so that one shard delays no other.
func (c *Client) sweepPrefix(ctx context.Context, bucket, prefix string, postpone object.PostponeFunc, isAbandoned func(upload uploadRef, record *Info) bool) error {
	var failure errorCollector
	visitKey := func(internalKey string, visit func(upload uploadRef) error) {
		if key, id, isValid := tile.ParseUploadKey(internalKey); isValid && strings.HasPrefix(key+tile.UploadKeySeparator, prefix) {
			failure.addError(visit(uploadRef{bucket, key, id}))
		}
	}
	for page, err := range c.listPages(ctx, bucket+tile.UploadsSuffix, ListOptions{Prefix: prefix}) {
		failure.addError(err)
		sched.RunLimited(c.scheduler, len(page.Tiles), sweepConcurrency, func(index int) {
			record := &page.Tiles[index]
			visitKey(record.Key, func(upload uploadRef) error { return c.closeIfFinished(ctx, upload, isAbandoned(upload, record)) })
		})
	}
	for page, err := range c.listPages(ctx, bucket+tile.PiecesSuffix, ListOptions{Prefix: prefix, Delimiter: tile.UploadKeyEnd + "/"}) {
		failure.addError(err)
		sched.RunLimited(c.scheduler, len(page.CommonPrefixes), sweepConcurrency, func(index int) {
			visitKey(page.CommonPrefixes[index], func(upload uploadRef) error { return c.freeIfClosed(ctx, upload, postpone) })
		})
	}
	return failure.getError()
}

// listPages ends after an error.
func (c *Client) listPages(ctx context.Context, bucket string, options ListOptions) iter.Seq2[ListPage, error] {
	return func(yield func(ListPage, error) bool) {
		for {
			page, err := c.List(ctx, bucket, options)
			if !yield(page, err) || page.NextStartAfter == "" {
				return
			}
			options.StartAfter = page.NextStartAfter
		}
	}
}

// closeIfFinished closes an upload that is abandoned, or whose writer has crashed after its commit.
func (c *Client) closeIfFinished(ctx context.Context, upload uploadRef, isAbandoned bool) error {
	if !isAbandoned {
		if object, err := c.findObject(ctx, upload); object == nil {
			return err
		}
	}
	return c.closeUpload(ctx, upload)
}

// findObject returns the manifest of the upload's key, or nil unless the upload has written it. A retained object
// counts too.
func (c *Client) findObject(ctx context.Context, upload uploadRef) (*manifest, error) {
	if c.hasUndeletePeriod(upload.bucket) {
		return c.findRetainedObject(ctx, upload)
	}
	info, err := c.Head(ctx, upload.bucket, upload.key)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil, nil
	case err != nil || !info.IsFromUpload(upload.id):
		return nil, err
	}
	return info.manifest, nil
}

func (c *Client) freeIfClosed(ctx context.Context, upload uploadRef, postpone object.PostponeFunc) error {
	if _, err := c.readUpload(ctx, upload); !errors.Is(err, ErrNoSuchUpload) {
		return err
	}
	return c.freeGarbage(ctx, upload, false, postpone)
}

// freeGarbage deletes the tiles of a closed upload that its key does not refer to. Unless isSuspected,
// it first looks for any, because a fence delays the other writers of the key.
func (c *Client) freeGarbage(ctx context.Context, upload uploadRef, isSuspected bool, postpone object.PostponeFunc) error {
	// Any write would bring the key back into the journals, if a purge has freed the pieces.
	if hasPieces, err := c.hasKeyWithPrefix(ctx, upload.getPieceBucket(), upload.getDirectory()); !hasPieces {
		return err
	}
	if !isSuspected {
		object, err := c.findObject(ctx, upload)
		if err != nil {
			return err
		}
		prefixes, err := c.listGarbage(ctx, upload, object)
		if err != nil {
			return err
		}
		// No object refers to a part record.
		if len(prefixes) == 0 || slices.Equal(prefixes, []string{upload.getGroupPrefix(partRecordGroup)}) {
			return c.deletePieces(ctx, upload, prefixes)
		}
	}
	if err := c.fenceCommits(ctx, upload); err != nil {
		return err
	}
	committed, err := c.findObject(ctx, upload)
	// No checkpoint refers to the parts of an upload that has become a tile.
	if err != nil || committed == nil && postpone != nil && postpone(ctx, object.Upload{Bucket: upload.bucket, Key: upload.key, ID: upload.id}) {
		return err
	}
	prefixes, err := c.listGarbage(ctx, upload, committed)
	if err != nil {
		return err
	}
	return c.deletePieces(ctx, upload, prefixes)
}

// listGarbage returns the key prefixes of the upload that object, a result of findObject, does not refer to.
func (c *Client) listGarbage(ctx context.Context, upload uploadRef, object *manifest) ([]string, error) {
	if !object.hasPieces() {
		return []string{upload.getDirectory()}, nil
	}
	isUsed, err := c.listUsedGroups(ctx, upload, object)
	if errors.Is(err, ErrChanged) {
		return nil, c.explainMissingPage(ctx, upload, object)
	}
	if err != nil {
		return nil, err
	}
	var unused []string
	for page, err := range c.listPages(ctx, upload.getPieceBucket(), ListOptions{Prefix: upload.getDirectory(), Delimiter: groupEnd}) {
		if err != nil {
			return nil, err
		}
		unused = append(unused, slices.DeleteFunc(page.CommonPrefixes, func(prefix string) bool { return isUsed[prefix] })...)
	}
	return unused, nil
}

// listUsedGroups returns the key prefixes that object refers to, or ErrChanged.
func (c *Client) listUsedGroups(ctx context.Context, upload uploadRef, object *manifest) (map[string]bool, error) {
	isUsed := map[string]bool{upload.getGroupPrefix(object.table): true}
	for index := range object.pageEnds {
		extents, err := c.readTablePage(ctx, upload, object, index)
		if err != nil {
			return nil, err
		}
		for _, part := range extents {
			isUsed[upload.getGroupPrefix(part.group)] = true
		}
	}
	return isUsed, nil
}

// explainMissingPage returns nil if object has been removed, and another collector is freeing it.
func (c *Client) explainMissingPage(ctx context.Context, upload uploadRef, object *manifest) error {
	current, err := c.findObject(ctx, upload)
	if current != nil && current.table == object.table {
		return newMalformedRecordError("part table")
	}
	return err
}

// deletePieces leaves those under a legal hold to the nodes, which no hold stops.
func (c *Client) deletePieces(ctx context.Context, upload uploadRef, prefixes []string) error {
	// Without a time, the delete would make the concurrent puts of other groups repeat their seals.
	afterAllTiles := time.UnixMilli(math.MaxInt64 / 2)
	for _, prefix := range prefixes {
		if _, err := c.DeletePrefix(detachContext(ctx), upload.getPieceBucket(), prefix, afterAllTiles); err != nil && !errors.Is(err, ErrLegalHold) {
			return err
		}
	}
	return nil
}

// fenceCommits makes the fence of every commit in flight stale, by a delete whose condition never holds. It has two
// mutations, because a leader may answer a failing write of one without accepting it.
func (c *Client) fenceCommits(ctx context.Context, upload uploadRef) error {
	randomMD5 := [md5.Size]byte(router.NewRequestID(c.scheduler))
	failing := Tile{Key: upload.key, Condition: Condition{IfMD5: &randomMD5}}
	err := c.writeBatch(ctx, upload.bucket, rpc.MethodWrite, protocol.MutationDelete, []Tile{failing, failing})[0].Err
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConditionFailed) {
		return nil
	}
	return err
}
