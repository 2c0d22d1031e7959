package object

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// An upload whose record has not been renewed for its timeout is abandoned.
	streamTimeout    = 5 * StreamRenewInterval
	multipartTimeout = 7*24*time.Hour + MultipartRenewInterval

	maxQueuedRemovalCount = 4096
	collectorConcurrency  = 16
	// A transient failure is retried after delays that double up to maxRetryDelay, about two minutes in all.
	minRetryDelay, maxRetryDelay = time.Second, 64 * time.Second
)

// Collector frees the pieces of the objects and uploads that a node's shards have just removed. What it
// misses is left to SweepUploads.
type Collector struct {
	scheduler sched.Scheduler
	maps      clustermap.Source
	store     Store
	signal    sched.Signal
	// postponedFrees limits the postponed and retried frees that run at a time.
	postponedFrees *sched.Semaphore

	mutex sync.Mutex
	queue []removal
	// overflowPrefixes has, for each bucket, the common prefix of the keys whose removals did not fit queue.
	overflowPrefixes map[string]string
	// isPostponed has the uploads whose frees wait for a checkpoint.
	isPostponed map[Upload]bool
	// retryCount is the number of frees that are being retried.
	retryCount int
}

type removal struct {
	Upload
	// isObject is false for the record of an upload.
	isObject bool
}

// NewCollector returns a Collector, which needs a task that calls Run.
func NewCollector(scheduler sched.Scheduler, maps clustermap.Source, store Store) *Collector {
	return &Collector{
		scheduler: scheduler, maps: maps, store: store,
		signal: scheduler.NewSignal(), postponedFrees: sched.NewSemaphore(scheduler, collectorConcurrency),
		overflowPrefixes: map[string]string{}, isPostponed: map[Upload]bool{},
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
	uploadID, hasPieces, err := c.store.DecodeManifest(encodedManifest)
	isObject := !tile.IsInternalBucket(bucket)
	if !isObject {
		key, _, _ = tile.ParseUploadKey(key)
	}
	if err != nil || key == "" || isObject && !hasPieces {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.signal.Notify()
	bucket = tile.GetOwnerBucket(bucket)
	if len(c.queue) < maxQueuedRemovalCount {
		c.queue = append(c.queue, removal{Upload{bucket, key, uploadID}, isObject})
		return
	}
	for previous, isKnown := c.overflowPrefixes[bucket]; isKnown && !strings.HasPrefix(previous, key); {
		key = key[:len(key)-1]
	}
	c.overflowPrefixes[bucket] = key
}

// Run never returns. SweepUploads repeats what keeps failing here.
func (c *Collector) Run() {
	ctx := context.Background()
	for c.signal.Wait(ctx, sched.Forever) {
		c.mutex.Lock()
		removals, overflowPrefixes := c.queue, c.overflowPrefixes
		c.queue, c.overflowPrefixes = nil, map[string]string{}
		c.mutex.Unlock()
		sched.RunLimited(c.scheduler, len(removals), collectorConcurrency, func(index int) {
			c.runWithRetries(func() error { return c.collectRemoval(ctx, removals[index]) })
		})
		for _, bucket := range slices.Sorted(maps.Keys(overflowPrefixes)) {
			c.runWithRetries(func() error { return c.SweepUploads(ctx, Sweep{Bucket: bucket, Prefix: overflowPrefixes[bucket]}) })
		}
	}
}

// runWithRetries calls free once. After a transient error, another task retries it, so that it delays no other removal.
func (c *Collector) runWithRetries(free func() error) {
	if !c.store.IsTransient(free()) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.retryCount < maxQueuedRemovalCount {
		c.retryCount++
		c.scheduler.Go(func() { c.retryFree(free) })
	}
}

func (c *Collector) retryFree(free func() error) {
	for delay, isFailing := minRetryDelay, true; isFailing && delay <= maxRetryDelay; delay *= 2 {
		sched.Sleep(c.scheduler, delay)
		c.postponedFrees.Acquire(context.Background(), 1, sched.Forever)
		isFailing = c.store.IsTransient(free())
		c.postponedFrees.Release(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retryCount--
}

// collectRemoval closes the upload, whose writer may have crashed after its commit. The removal may
// not be readable yet, but each write is ordered after that of its own key. It writes no key that a purge has erased.
func (c *Collector) collectRemoval(ctx context.Context, removed removal) error {
	isOpen, err := c.store.IsOpen(ctx, removed.Upload)
	if isOpen {
		err = c.store.CloseUpload(ctx, removed.Upload)
	}
	if err != nil {
		return err
	}
	return c.store.FreeGarbage(ctx, removed.Upload, removed.isObject, c.postponeFree)
}

// PlanSweep returns a Sweep of bucket that closes the uploads which are abandoned at now. getCutoff returns the time
// before which a record is older than its argument.
func PlanSweep(bucket string, now time.Time, getCutoff func(time.Duration) time.Time) Sweep {
	return Sweep{Bucket: bucket, CheckRecord: func(record Record) (needsRenewal, isAbandoned bool) {
		timeout := multipartTimeout
		if record.IsStream {
			timeout = streamTimeout
		}
		// A wrong clock can date a record in the future, where it would not expire.
		return record.RenewedAt.Sub(now) > StreamRenewInterval, record.RenewedAt.Before(getCutoff(timeout))
	}}
}

// SweepUploads runs sweep, but keeps the pieces that a checkpoint may refer to.
func (c *Collector) SweepUploads(ctx context.Context, sweep Sweep) error {
	sweep.Postpone = c.postponeFree
	return c.store.Sweep(ctx, sweep)
}

// postponeFree reports whether a checkpoint may refer to a closed upload that its key does not refer to. It then frees
// the pieces later, or leaves them to a sweep.
func (c *Collector) postponeFree(ctx context.Context, upload Upload) bool {
	waitForCheckpoint := c.store.FindPendingOverwrite(ctx, upload)
	if waitForCheckpoint == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isPostponed[upload] && len(c.isPostponed) < maxQueuedRemovalCount {
		c.isPostponed[upload] = true
		c.scheduler.Go(func() { c.freeAfterCheckpoint(upload, waitForCheckpoint) })
	}
	return true
}

func (c *Collector) freeAfterCheckpoint(upload Upload, waitForCheckpoint func(timeout time.Duration) bool) {
	ctx := context.Background()
	sched.Sleep(c.scheduler, time.Second)
	if waitForCheckpoint(c.maps.GetMap().Settings.ReclaimTime) {
		c.postponedFrees.Acquire(ctx, 1, sched.Forever)
		c.runWithRetries(func() error {
			if isOpen, err := c.store.IsOpen(ctx, upload); err != nil || isOpen {
				return err
			}
			return c.store.FreeGarbage(ctx, upload, false, nil)
		})
		c.postponedFrees.Release(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.isPostponed, upload)
}
