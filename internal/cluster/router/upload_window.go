package router

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// The upload window bounds a sender's direct writes to all shards together. Each slide has another
// shard, so a backlog would otherwise fill the windows of all shards (journal/decisions/overload.md).
// A client's large staged batches enter it too, because they share its link.
var uploadWindowLimits = sched.WindowLimits{MinSize: 2 * directWindowSize, MaxSize: 32 * directWindowSize, TargetTime: time.Second}

const (
	// A client's window has at least minUploadSizePerNode for each node. Dials, transfers and single slow leaders take a
	// write past the target time in an idle cluster too, and the window would then keep four writes for hundreds of nodes.
	minUploadSizePerNode = 8 << 20
	// uploadWaitTimeout allows for the earlier writes on a slow network, which the timeout of a small write
	// does not. A write waits for only uploadBacklogTimeout if more than maxUploadBacklog bytes are waiting.
	uploadWaitTimeout    = 30 * time.Second
	maxUploadBacklog     = 512 << 20
	uploadBacklogTimeout = DefaultTimeout / 2
	// A write leaves the window once its shard has had no leader for leaderlessTimeout, so that it does not
	// hold up other shards. That is longer than a failover, or an overload would admit ever more writes.
	leaderlessTimeout   = 2 * time.Second
	leaderCheckInterval = 250 * time.Millisecond
	// minUploadMutationCount is the number of keys from which a write counts as part of an upload.
	minUploadMutationCount = 32
)

// enterUploadWindow waits until a write of size bytes may be sent. The caller notifies ended
// once the write has ended. The error is that of ctx or a *protocol.Error.
func (r *Router) enterUploadWindow(ctx context.Context, shard clustermap.ShardID, size int64, timeout time.Duration) (ended sched.Signal, err error) {
	if clusterMap := r.maps.GetMap(); r.link != nil && clusterMap != nil {
		r.uploadWindow.SetMinSize(max(int64(len(clusterMap.Nodes))*minUploadSizePerNode, uploadWindowLimits.MinSize))
	}
	var hasProgress func() bool
	if r.uploadBacklog.Add(size) > maxUploadBacklog {
		timeout = min(timeout, uploadBacklogTimeout)
	} else {
		timeout, hasProgress = max(timeout, uploadWaitTimeout), r.newProgressCheck(&r.timeoutCount)
	}
	share, isAdmitted := r.uploadWindow.EnterWhile(ctx, size, timeout, hasProgress)
	var linkShare sched.WindowShare
	if isAdmitted && r.link != nil {
		if linkShare, isAdmitted = r.link.window.EnterWhile(ctx, size, timeout, hasProgress); !isAdmitted {
			share.Leave()
		}
	}
	if backlog := r.uploadBacklog.Add(-size); !isAdmitted {
		return nil, cmp.Or[error](ctx.Err(), protocol.NewError(protocol.StatusOverloaded, "earlier uploads did not complete in time, and %d more bytes are waiting", backlog))
	}
	ended = r.scheduler.NewSignal()
	r.scheduler.Go(func() {
		defer share.Leave()
		if r.link != nil {
			defer linkShare.Leave()
		}
		var leaderlessTime time.Duration
		for leaderlessTime < leaderlessTimeout && !ended.Wait(context.Background(), leaderCheckInterval) {
			if leaderlessTime += leaderCheckInterval; r.hasConfirmedLeader(shard) {
				leaderlessTime = 0
			}
		}
	})
	return ended, nil
}

// extendUploadTimeout restarts the timeout of an upload's write that a full replication queue has refused, during its
// first uploadWaitTimeout. An upload is then slowed to the rate of the index.
func (w *writeState) extendUploadTimeout(response *protocol.Header) {
	if w.write.MutationCount < minUploadMutationCount || w.isAmbiguous || !response.IsFullQueue() {
		return
	}
	if now := w.router.scheduler.Now(); now+w.timeout < w.calledAt+uploadWaitTimeout {
		w.startedAt = now
	}
}

func (r *Router) hasConfirmedLeader(shard clustermap.ShardID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.shards[shard]
	return state != nil && state.isLeaderConfirmed
}
