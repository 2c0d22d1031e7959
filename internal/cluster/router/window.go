package router

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A window bounds what is in flight to one shard. Further requests wait in the sender, where they
// cost the leader no memory and delay no other kind of request (journal/decisions/overload.md).
const (
	// The windows of staged writes adapt between these sizes, so that a write takes at most stagedTargetTime.
	minStagedWindowSize = 512 << 10
	maxStagedWindowSize = 3 * protocol.MaxWriteBytes
	stagedTargetTime    = 250 * time.Millisecond
	// mutationWeight is the size of the content that costs a shard about as much as a key.
	mutationWeight   = 1 << 10
	directWindowSize = 2 * protocol.MaxDirectWriteBytes
	// readWindowSize is in keys, of which one batch counts at most maxReadWeight.
	readWindowSize = 4096
	maxReadWeight  = 128
)

type windowKind uint8

const (
	stagedWindow windowKind = iota
	// keyWindow is for writes without contents, which must pass the puts that wait for staging.
	keyWindow
	// linkBatchWindow is for a client's large staged batches, which hold it while they wait for the link.
	linkBatchWindow
	directWindow
	readWindow
)

var windowLimits = [...]sched.WindowLimits{
	stagedWindow:    {MinSize: minStagedWindowSize, MaxSize: maxStagedWindowSize, TargetTime: stagedTargetTime},
	keyWindow:       {MinSize: minStagedWindowSize, MaxSize: maxStagedWindowSize, TargetTime: stagedTargetTime},
	linkBatchWindow: {MinSize: minStagedWindowSize, MaxSize: maxStagedWindowSize, TargetTime: stagedTargetTime},
	directWindow:    {MinSize: directWindowSize, MaxSize: directWindowSize},
	readWindow:      {MinSize: readWindowSize, MaxSize: readWindowSize},
}

// chooseWindow returns the weight 0 for a write that needs no window.
func (w *Write) chooseWindow() (kind windowKind, weight int64) {
	if w.Method == rpc.MethodWriteDirect {
		return directWindow, int64(max(w.Size, w.MutationCount*mutationWeight))
	}
	if kind = stagedWindow; w.Size == 0 {
		kind = keyWindow
	}
	return kind, int64(w.Size + w.MutationCount*mutationWeight)
}

type windowKey struct {
	shard clustermap.ShardID
	kind  windowKind
}

// windowShare is a request's part of one or more windows.
type windowShare struct {
	shard sched.WindowShare
	// uploadEnded is nil unless the request is in the uploadWindow too.
	uploadEnded sched.Signal
}

// Leave returns the share. It never blocks.
func (s windowShare) Leave() {
	s.shard.Leave()
	if s.uploadEnded != nil {
		s.uploadEnded.Notify()
	}
}

func (r *Router) enterWindow(ctx context.Context, key windowKey, weight int64, timeout time.Duration, isBatch bool) (windowShare, error) {
	if r.link != nil && isBatch && key.kind == stagedWindow && weight >= largeWriteSize {
		key.kind = linkBatchWindow
	}
	r.mutex.Lock()
	window := r.windows[key]
	if window == nil {
		window = sched.NewWindow(r.scheduler, windowLimits[key.kind])
		r.windows[key] = window
	}
	r.mutex.Unlock()
	deadline := r.scheduler.Now() + timeout
	var hasProgress func() bool
	if isBatch || key.kind == directWindow {
		hasProgress = r.newProgressCheck(&r.getShardState(key.shard).timeoutCount)
	}
	share, isAdmitted := window.EnterWhile(ctx, weight, timeout, hasProgress)
	if !isAdmitted {
		return windowShare{}, cmp.Or[error](ctx.Err(), protocol.NewError(protocol.StatusOverloaded, "earlier requests to shard %d did not complete within %v", key.shard, timeout))
	}
	if key.kind != directWindow && key.kind != linkBatchWindow {
		return windowShare{shard: share}, nil
	}
	// The shard's window comes first, so that the backlog of one shard does not hold up the others.
	uploadEnded, err := r.enterUploadWindow(ctx, key.shard, weight, deadline-r.scheduler.Now())
	if err != nil {
		share.Leave()
		return windowShare{}, err
	}
	return windowShare{share, uploadEnded}, nil
}
