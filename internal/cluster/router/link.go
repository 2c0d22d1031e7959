package router

import (
	"errors"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// A write must reach its leader while that remembers its fence, which is 30 s. On a slow link, a client therefore
// limits both the size of a direct write, and the total in flight, to what it can send within linkTargetTime.
const (
	linkTargetTime = 10 * time.Second
	// Only an attempt of more than slowAttemptTime reduces the size.
	slowAttemptTime = 15 * time.Second
	// Up to maxTransferCount calls of one request that each exceed minTransferTime do not count towards its timeout.
	minTransferTime  = time.Second
	maxTransferCount = 6
)

// ErrWriteTooLarge means that a write had no effect, and must be divided to fit GetMaxDirectWriteSize.
var ErrWriteTooLarge = errors.New("the write is too large for the speed of the link")

// clientLink is what a router outside the cluster has measured of its link.
type clientLink struct {
	window       *sched.Window
	mutex        sync.Mutex
	maxWriteSize int
}

// AdaptToLink is for the router of a client, and precedes its first call. Its batches then wait for
// a window for as long as earlier requests make progress, whereas a gateway sheds that load.
func (r *Router) AdaptToLink() {
	limits := sched.WindowLimits{MinSize: protocol.MaxWriteBytes, MaxSize: uploadWindowLimits.MaxSize, TargetTime: linkTargetTime}
	r.link = &clientLink{window: sched.NewWindow(r.scheduler, limits), maxWriteSize: protocol.MaxDirectWriteBytes}
}

// GetMaxDirectWriteSize returns the limit of a direct write's contents, which is at least one tile.
func (r *Router) GetMaxDirectWriteSize() int {
	if r.link == nil {
		return protocol.MaxDirectWriteBytes
	}
	r.link.mutex.Lock()
	defer r.link.mutex.Unlock()
	return r.link.maxWriteSize
}

// recordAttempt adapts maxWriteSize to an attempt that has sent size bytes. l may be nil.
func (l *clientLink) recordAttempt(size int, duration time.Duration) {
	if l == nil || size < largeWriteSize {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if fittingSize := size * int(linkTargetTime) / int(max(duration, 1)); fittingSize > l.maxWriteSize || duration > slowAttemptTime {
		l.maxWriteSize = min(max(fittingSize, protocol.MaxWriteBytes), protocol.MaxDirectWriteBytes)
	}
}

// excludeTransferTime keeps an attempt's time on a client's slow link out of the timeout. There, a redirect, the
// request for a fence and an attempt whose fence is rejected each take seconds although the cluster is healthy.
// That holds for a small request too, which waits behind the client's large ones.
func (r *request) excludeTransferTime(duration time.Duration) {
	if r.router.link != nil && r.transferCount < maxTransferCount && duration > minTransferTime {
		r.startedAt, r.lastTransferTime = r.startedAt+duration, duration
		r.transferCount++
	}
}

// isProgress reports whether a response brings a result, a fence or a leader.
func isProgress(header protocol.Header) bool {
	return header.Status == protocol.StatusOK || isFenceRejection(header.Status) || header.Status == protocol.StatusNotLeader && header.Leader != 0
}

// newProgressCheck returns the argument of sched.Window.EnterWhile for a batch, or nil in a node. Each request in
// a window has its own timeout, so they make progress until timeoutCount, which r.mutex guards, changes.
func (r *Router) newProgressCheck(timeoutCount *int) func() bool {
	if r.link == nil {
		return nil
	}
	getCount := func() int {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return *timeoutCount
	}
	initialCount := getCount()
	return func() bool { return getCount() == initialCount }
}

// isFirstUpload reports whether the write is a client's first large one to the leader of term, which may be 0.
func (w *writeState) isFirstUpload(term uint64) bool {
	if w.router.link == nil || w.write.Size < largeWriteSize || w.isAmbiguous {
		return false
	}
	w.router.mutex.Lock()
	defer w.router.mutex.Unlock()
	return term == 0 || w.shard.uploadTerm != term
}

// fetchFenceForWrite is fetchFence. With isFirstUpload it asks for a fence that a new slide does not make stale,
// because the write would otherwise cross the link twice.
func (w *writeState) fetchFenceForWrite(node *clustermap.Node, isFirstUpload bool) (leaderClock, error) {
	if !isFirstUpload {
		return w.fetchFence(node, nil)
	}
	trailer := w.router.newTrailer(protocol.PurposeApply)
	trailer.PrecedesUpload = true
	clock, err := w.fetchFence(node, [][]byte{trailer.Append(nil)})
	w.router.mutex.Lock()
	defer w.router.mutex.Unlock()
	w.shard.uploadTerm = max(w.shard.uploadTerm, clock.term)
	return clock, err
}
