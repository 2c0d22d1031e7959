package router

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
)

// A window bounds what is in flight to one shard. Further requests wait in the sender, where they
// cost the leader no memory and delay no other kind of request (journal/write-path.md).
const (
	stagedWindowSize = 3 * protocol.MaxWriteBytes
	directWindowSize = 2 * protocol.MaxDirectWriteBytes
	// readWindowSize is in keys, of which one batch counts at most maxReadWeight.
	readWindowSize = 4096
	maxReadWeight  = 128
)

type windowKind uint8

const (
	stagedWindow windowKind = iota
	directWindow
	readWindow
)

var windowSizes = [...]int64{stagedWindow: stagedWindowSize, directWindow: directWindowSize, readWindow: readWindowSize}

type windowKey struct {
	shard clustermap.ShardID
	kind  windowKind
}

// EnterReadWindow waits until a batch of keyCount reads may be sent to shard. The caller calls leave
// once it has the response. The error is that of ctx or a *protocol.Error.
func (r *Router) EnterReadWindow(ctx context.Context, shard clustermap.ShardID, keyCount int, timeout time.Duration) (leave func(), err error) {
	weight := int64(min(keyCount, maxReadWeight))
	window, err := r.enterWindow(ctx, windowKey{shard, readWindow}, weight, timeout)
	return func() { window.Release(weight) }, err
}

// enterWindow returns the window, of which the caller then holds weight.
func (r *Router) enterWindow(ctx context.Context, key windowKey, weight int64, timeout time.Duration) (*sched.Semaphore, error) {
	r.mutex.Lock()
	window := r.windows[key]
	if window == nil {
		window = sched.NewSemaphore(r.scheduler, windowSizes[key.kind])
		r.windows[key] = window
	}
	r.mutex.Unlock()
	if !window.Acquire(ctx, weight, timeout) {
		return nil, cmp.Or[error](ctx.Err(), protocol.NewError(protocol.StatusOverloaded, "earlier requests to shard %d did not complete within %v", key.shard, timeout))
	}
	return window, nil
}
