package client

import (
	"context"
	"crypto/md5"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// An upload whose record has not been renewed for its timeout is abandoned.
	streamTimeout    = 5 * streamRenewInterval
	multipartTimeout = 7*24*time.Hour + multipartRenewInterval

	maxQueuedRemovalCount = 4096
	collectorConcurrency  = 16
)

// Collector frees the pieces of the objects and uploads that a node's shards have just removed. What it
// misses is left to SweepUploads. Nodes use it.
type Collector struct {
	client *Client
	signal sched.Signal
	// postponedFrees limits those that run at a time.
	postponedFrees *sched.Semaphore

	mutex sync.Mutex
	queue []removal
	// overflowPrefixes has, for each bucket, the common prefix of the keys whose removals did not fit queue.
	overflowPrefixes map[string]string
	// isPostponed has the uploads whose frees wait for a checkpoint.
	isPostponed map[uploadRef]bool
}

type removal struct {
	uploadRef
	// isObject is false for the record of an upload.
	isObject bool
}

// NewCollector returns a Collector, which needs a task that calls Run.
func (c *Client) NewCollector() *Collector {
	return &Collector{
		client: c, signal: c.scheduler.NewSignal(), postponedFrees: sched.NewSemaphore(c.scheduler, collectorConcurrency),
		overflowPrefixes: map[string]string{}, isPostponed: map[uploadRef]bool{},
	}
}

// NoteRemovals never blocks.
func (c *Collector) NoteRemovals(removals []tile.RemovedManifest) {
	for _, removed := range removals {
		c.addRemoval(removed.Key, removed.Manifest)
	}
}

func (c *Collector) addRemoval(routingKey tile.RoutingKey, encodedManifest []byte) {
	bucket, key := routingKey.Split()
	removed, err := decodeManifest(encodedManifest)
	isObject := !tile.IsInternalBucket(bucket)
	if !isObject {
		key, _, _ = tile.ParseUploadKey(key)
	}
	if err != nil || key == "" || isObject && !removed.hasPieces() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.signal.Notify()
	bucket = tile.GetOwnerBucket(bucket)
	if len(c.queue) < maxQueuedRemovalCount {
		c.queue = append(c.queue, removal{uploadRef{bucket, key, removed.uploadID}, isObject})
		return
	}
	for previous, isKnown := c.overflowPrefixes[bucket]; isKnown && !strings.HasPrefix(previous, key); {
		key = key[:len(key)-1]
	}
	c.overflowPrefixes[bucket] = key
}

// Run never returns.
func (c *Collector) Run() {
	ctx := context.Background()
	for c.signal.Wait(ctx, sched.Forever) {
		c.mutex.Lock()
		removals, overflowPrefixes := c.queue, c.overflowPrefixes
		c.queue, c.overflowPrefixes = nil, map[string]string{}
		c.mutex.Unlock()
		sched.RunLimited(c.client.scheduler, len(removals), collectorConcurrency, func(index int) {
			_ = c.collectRemoval(ctx, removals[index]) // A sweep repeats what fails.
		})
		for _, bucket := range slices.Sorted(maps.Keys(overflowPrefixes)) {
			// SweepUploads repeats what fails.
			_ = c.client.sweepPrefix(ctx, bucket, overflowPrefixes[bucket], c, func(uploadRef, *Info) bool { return false })
		}
	}
}

// collectRemoval closes the upload, whose writer may have crashed after its commit. The removal may
// not be readable yet, but each write is ordered after that of its own key.
func (c *Collector) collectRemoval(ctx context.Context, removed removal) error {
	if err := c.client.closeUpload(ctx, removed.uploadRef); err != nil {
		return err
	}
	return c.client.freeGarbage(ctx, removed.uploadRef, removed.isObject, c)
}

// SweepUploads is that of Client, but keeps the pieces that a checkpoint may refer to. getCutoff returns the time
// before which a record is older than its argument.
func (c *Collector) SweepUploads(ctx context.Context, bucket string, now time.Time, getCutoff func(time.Duration) time.Time) error {
	return c.client.sweepBucket(ctx, bucket, now, getCutoff, c)
}

// SweepUploads closes the uploads to bucket that are abandoned at now, and frees all pieces that
// nothing refers to. now must not be after the cluster time.
func (c *Client) SweepUploads(ctx context.Context, bucket string, now time.Time) error {
	return c.sweepBucket(ctx, bucket, now, func(age time.Duration) time.Time { return now.Add(-age) }, nil)
}

func (c *Client) sweepBucket(ctx context.Context, bucket string, now time.Time, getCutoff func(time.Duration) time.Time, collector *Collector) error {
	return c.sweepPrefix(ctx, bucket, "", collector, func(upload uploadRef, record *Info) bool {
		// A wrong clock can date a record in the future, where it would not expire.
		if record.ModifiedAt.Sub(now) > streamRenewInterval {
			_ = c.renewUpload(ctx, upload, record.Attributes) // The next sweep repeats it.
		}
		if getUploadKind(upload.id) == uploadKindStream {
			return record.ModifiedAt.Before(getCutoff(streamTimeout))
		}
		return record.ModifiedAt.Before(getCutoff(multipartTimeout))
	})
}

// abortUploads closes the uploads to the selected keys under prefix, and frees all pieces under prefix
// that nothing refers to.
func (c *Client) abortUploads(ctx context.Context, bucket, prefix string, isSelected func(key string) bool) error {
	return c.sweepPrefix(detachContext(ctx), bucket, prefix, nil, func(upload uploadRef, _ *Info) bool { return isSelected(upload.key) })
}

// sweepPrefix continues after the failure of one upload, so that one shard delays no other.
func (c *Client) sweepPrefix(ctx context.Context, bucket, prefix string, collector *Collector, isAbandoned func(upload uploadRef, record *Info) bool) error {
	var failure errorCollector
	visitKey := func(internalKey string, visit func(upload uploadRef) error) {
		if key, id, isValid := tile.ParseUploadKey(internalKey); isValid && strings.HasPrefix(key+tile.UploadKeySeparator, prefix) {
			failure.addError(visit(uploadRef{bucket, key, id}))
		}
	}
	for page, err := range c.listPages(ctx, bucket+tile.UploadsSuffix, ListOptions{Prefix: prefix}) {
		failure.addError(err)
		sched.RunLimited(c.scheduler, len(page.Tiles), collectorConcurrency, func(index int) {
			record := &page.Tiles[index]
			visitKey(record.Key, func(upload uploadRef) error { return c.closeIfFinished(ctx, upload, isAbandoned(upload, record)) })
		})
	}
	for page, err := range c.listPages(ctx, bucket+tile.PiecesSuffix, ListOptions{Prefix: prefix, Delimiter: tile.UploadKeyEnd + "/"}) {
		failure.addError(err)
		sched.RunLimited(c.scheduler, len(page.CommonPrefixes), collectorConcurrency, func(index int) {
			visitKey(page.CommonPrefixes[index], func(upload uploadRef) error { return c.freeIfClosed(ctx, upload, collector) })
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

// findObject returns the manifest of the upload's key, or nil unless the upload has written it.
func (c *Client) findObject(ctx context.Context, upload uploadRef) (*manifest, error) {
	info, err := c.Head(ctx, upload.bucket, upload.key)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil, nil
	case err != nil || !info.IsFromUpload(upload.id):
		return nil, err
	}
	return info.manifest, nil
}

func (c *Client) freeIfClosed(ctx context.Context, upload uploadRef, collector *Collector) error {
	if _, err := c.readUpload(ctx, upload); !errors.Is(err, ErrNoSuchUpload) {
		return err
	}
	return c.freeGarbage(ctx, upload, false, collector)
}

// freeGarbage deletes the tiles of a closed upload that its key does not refer to. Unless isSuspected,
// it first looks for any, because a fence delays the other writers of the key. collector may be nil.
func (c *Client) freeGarbage(ctx context.Context, upload uploadRef, isSuspected bool, collector *Collector) error {
	if !isSuspected {
		prefixes, err := c.listGarbage(ctx, upload)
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
	prefixes, err := c.listGarbage(ctx, upload)
	if err != nil || slices.Contains(prefixes, upload.getDirectory()) && collector.postponeFree(ctx, upload) {
		return err
	}
	return c.deletePieces(ctx, upload, prefixes)
}

// listGarbage returns the key prefixes of the upload that its key does not refer to now.
func (c *Client) listGarbage(ctx context.Context, upload uploadRef) ([]string, error) {
	object, err := c.findObject(ctx, upload)
	if err != nil || !object.hasPieces() {
		return []string{upload.getDirectory()}, err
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
