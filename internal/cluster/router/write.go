package router

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/rounds"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// A write starts with a fence of at most maxFenceAge. Replicas remember writes for 30 s, and a
	// new leader cannot tell whether an interrupted attempt with an older fence was applied.
	maxFenceAge = 4 * time.Second
	// A write of largeWriteSize is sent only to a confirmed leader, and with a fence of at most
	// maxLargeWriteFenceAge, because an empty write costs less than sending its body twice.
	largeWriteSize        = 256 << 10
	maxLargeWriteFenceAge = time.Second
	// From its resendFenceCount-th fence on, a write with a Caller sends a rejected fence again. That needs
	// no round trip to the caller, and the second rejection extends the reservation of the key.
	resendFenceCount = 3
	// resendTimePerByte extends the backoff of a large write, to about 100 MB/s.
	resendTimePerByte = 10 * time.Nanosecond
)

// ErrUnknownOutcome means that a write may have been applied, or may still be. Its fence keeps it
// from replacing the effect of any write that starts later.
var ErrUnknownOutcome = errors.New("outcome of the write is unknown")

// NewRequestID returns a random ID.
func NewRequestID(scheduler sched.Scheduler) protocol.RequestID {
	var id protocol.RequestID
	wire.AppendUint64(wire.AppendUint64(id[:0], scheduler.Random()), scheduler.Random())
	return id
}

// Write is a fenced, deduplicated request.
type Write struct {
	Shard   clustermap.ShardID
	Method  rpc.Method
	Bucket  string
	Timeout time.Duration
	// Size is the length of the contents in the body, and MutationCount the number of its keys.
	Size, MutationCount int
	// Encode returns a new body with the given ID and fence.
	Encode func(id protocol.RequestID, fence protocol.Fence) [][]byte
	// ticket is nil unless the write has one. Encode then may substitute another fence, returns a different body after
	// each rejection, and sets the ticket's fields for that body.
	ticket *ticketAttempt
}

// Write applies write at most once, and returns a reader that is positioned after the header.
//
// If the error matches ErrUnknownOutcome, it may also match the error of ctx. Any other error is
// that of ctx or a *protocol.Error, and means that the write has no effect. No attempt starts
// after write.Timeout; the last one may take half as long again. The timeout restarts with the first
// attempt that is interrupted, so that a write which has queued has all of it to learn its outcome.
func (r *Router) Write(ctx context.Context, write Write) (*wire.Reader, error) {
	state := writeState{request: r.newRequest(ctx, write.Shard, write.Timeout), write: write, id: NewRequestID(r.scheduler)}
	state.calledAt = state.startedAt
	if r.Clock != nil {
		r.Clock.RequestSamples()
	}
	state.options = GetWriteOptions(ctx)
	if caller := state.options.Caller; caller != nil {
		timing := caller.GetTiming()
		state.calledAt, state.isOrdered = timing.StartedAt, write.Size < largeWriteSize
		state.mayWait = write.MutationCount == 1 && write.Size < largeWriteSize &&
			r.writeDetectors[timing.ClientHash].AddRequest(r.scheduler.Now(), timing.ConnectionIdleTime)
		if timing.SignedAt != 0 {
			state.id.SetCallHash(timing.SignatureHash ^ uint32(state.options.Step))
		}
		if id := state.options.GetInvocationID(); id.IsSet() {
			r.invocationNumber.CompareAndSwap(0, uint32(r.scheduler.Random()))
			state.id.SetInvocationID(id, r.invocationNumber.Add(1))
		}
		if write.MutationCount == 1 && write.ticket == nil {
			state.watched = r.watchLeader(write.Shard)
			defer state.watched.endWrite()
		}
	}
	reader, err := r.writeInWindow(&state)
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	if isRefusal && refusal.Status == protocol.StatusDelayed || state.isPossibleCopy && write.ticket == nil {
		r.WaitForSlowSigner(ctx)
	}
	return reader, err
}

func (r *Router) writeInWindow(state *writeState) (*wire.Reader, error) {
	ctx, write := state.ctx, state.write
	if err := state.enterWindow(write.Timeout / 2); err != nil {
		return nil, err
	}
	defer state.leaveWindow()
	// A longer wait for the upload window still leaves half of the timeout.
	state.startedAt = max(state.startedAt, r.scheduler.Now()-write.Timeout/2)
	reader, err := state.run()
	switch {
	case err == nil, !state.isAmbiguous:
		return reader, err
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	default:
		// The cause is not wrapped, so that it cannot be mistaken for a refusal.
		return nil, fmt.Errorf("%w: %s", ErrUnknownOutcome, err.Error())
	}
}

type writeState struct {
	request
	write Write
	id    protocol.RequestID
	fence fenceSample
	// rejectionCount counts the refusals that rule out another attempt with fence.
	rejectionCount int
	fenceCount     int
	options        WriteOptions
	calledAt       time.Duration
	// mayWait is protocol.WriteTrailer.MayWait of the first attempt.
	mayWait bool
	// trailer is sent with fence.
	trailer protocol.WriteTrailer
	// minFence is the fence that the last refusal gave.
	minFence protocol.Fence
	// isAmbiguous means that an attempt with fence may have been applied, so fence must not change.
	isAmbiguous bool
	// isPossibleCopy means that the leader has answered with protocol.StatusPossibleCopy.
	isPossibleCopy bool
	watched        watchedWrite
	// share is zero outside the window.
	share windowShare
	// hasLeftWindow means that the next attempt must enter the window again.
	hasLeftWindow bool
}

func (w *writeState) enterWindow(timeout time.Duration) (err error) {
	if kind, weight := w.write.chooseWindow(); weight > 0 {
		w.share, err = w.router.enterWindow(w.ctx, windowKey{w.shardID, kind}, weight, timeout, w.write.MutationCount > 1)
		w.isInUploadWindow, w.hasLeftWindow = w.share.uploadEnded != nil, err != nil
	}
	return err
}

func (w *writeState) leaveWindow() {
	if w.share != (windowShare{}) {
		w.share.Leave()
		w.share, w.hasLeftWindow = windowShare{}, true
	}
}

func (w *writeState) run() (*wire.Reader, error) {
	var body [][]byte
	hasJustFetched := false
	for {
		if !w.isAmbiguous && w.write.Size > w.router.GetMaxDirectWriteSize() {
			return nil, ErrWriteTooLarge
		}
		node, err := w.waitForNode()
		if err != nil {
			return nil, err
		}
		if w.hasLeftWindow && w.enterWindow(w.getRemainingTime()) != nil {
			w.increaseBackoff()
			continue // waitForNode reports the timeout, with the leader's reason.
		}
		fences, isLeader := w.getCachedFences(node.ID)
		latest, now := fences.getLatest(), w.router.scheduler.Now()
		needsFence := !w.isAmbiguous && (latest.Fence == (protocol.Fence{}) || (now-latest.requestedAt > maxFenceAge && !hasJustFetched))
		isFresh := isLeader && now-latest.receivedAt < maxLargeWriteFenceAge
		if isFirst := w.isFirstUpload(latest.Term); needsFence || (w.write.Size >= largeWriteSize && (!isFresh || isFirst) && !hasJustFetched) {
			clock, err := w.fetchFenceForWrite(node, isFirst)
			if err != nil {
				return nil, err
			}
			hasJustFetched = clock.term != 0
			continue
		}
		hasJustFetched = false
		if chosen := w.chooseFence(&fences); !w.isAmbiguous && (chosen.Fence != w.fence.Fence || w.write.ticket != nil && w.rejectionCount > 0) {
			if isReadable, err := w.waitForBarrier(node, chosen.Term); err != nil {
				return nil, err
			} else if !isReadable {
				continue
			}
			if err := w.options.runFenceCheck(tile.IsInternalBucket(w.write.Bucket)); err != nil {
				return nil, err
			}
			// The order matters: any write that the caller starts after giving up is after the fence.
			waitingAt, err := w.confirmCaller(chosen.receivedAt)
			if err != nil {
				return nil, err
			}
			if isTimed, err := w.setTrailer(node, chosen, waitingAt); err != nil {
				return nil, err
			} else if !isTimed {
				continue
			}
			w.fence, w.rejectionCount = chosen, 0
			w.fenceCount++
			body = prependShardID(w.shardID, w.write.Encode(w.id, w.fence.Fence))
		}
		w.trailer.Timing.PrecedesTerm = !w.isRelayed && w.watched.precedesTerm(node.Address)
		w.trailer.MayWait, w.mayWait = w.mayWait && w.trailer.HasLevel3, false
		sentAt, roundDelay := w.router.scheduler.Now(), time.Duration(0)
		if w.trailer.MayWait {
			roundDelay = rounds.GetDelay(w.router.scheduler.WallTime(), rounds.Period)
		}
		// A short last attempt would time out, and turn a refusal into an unknown outcome.
		result, err := w.send(node, w.write.Method, max(w.getRemainingTime(), 0)+w.timeout/2, w.appendTrailer(body))
		if err == nil && (result.Status == protocol.StatusOK || isFenceRejection(result.Status)) {
			w.router.link.recordAttempt(w.write.Size, w.router.scheduler.Now()-sentAt)
		}
		if result.IsFinalRefusal(w.fence.Fence) {
			w.isAmbiguous, w.minFence = false, result.Fence
		}
		if result.IsFinalRefusal(w.fence.Fence) || isFenceRejection(result.Status) {
			w.rejectionCount++
		}
		w.extendUploadTimeout(&result.Header)
		switch {
		case err != nil:
			w.isAmbiguous = true
			return nil, err
		case result.Status == protocol.StatusOK:
			if w.write.MutationCount == 1 && w.write.Size < largeWriteSize {
				w.router.Governor.RecordLatency(admission.GatewayWrite, max(w.router.scheduler.Now()-sentAt-roundDelay, 0))
			}
			if w.watched.watch != nil {
				w.router.recordWriteTime(sentAt)
			}
			return result.reader, nil
		case result.Status == protocol.StatusInterrupted:
			if w.isAmbiguous = true; !w.wasInterrupted {
				w.wasInterrupted, w.startedAt = true, sentAt+w.lastTransferTime
			}
		case result.Status == protocol.StatusPossibleCopy:
			w.isAmbiguous, w.isPossibleCopy = true, true
			return nil, result.getError()
		case (result.Status == protocol.StatusUnavailable || result.IsCatalogOverload()) && result.IsFinalRefusal(w.fence.Fence):
			// The leader lacks something that other writes may not need, such as the catalog, so they go first.
			w.leaveWindow()
			w.delay += time.Duration(w.write.Size) * resendTimePerByte
		case result.Status == protocol.StatusOverloaded:
			w.delay += time.Duration(w.write.Size) * resendTimePerByte
		case isFenceRejection(result.Status):
			if err := w.handleFenceRejection(result.Header); err != nil {
				return nil, err
			}
		case !isRetryable(result.Status):
			return nil, result.getError()
		}
	}
}

func isFenceRejection(status protocol.Status) bool {
	return status == protocol.StatusStaleFence || status == protocol.StatusFenceExpired
}

// getCachedFences also reports whether node is the confirmed leader.
func (w *writeState) getCachedFences(node clustermap.NodeID) (fences fenceCache, isLeader bool) {
	w.router.mutex.Lock()
	defer w.router.mutex.Unlock()
	return w.shard.fences, (w.shard.leader == node || w.shard.relay == node) && w.shard.isLeaderConfirmed
}

func (w *writeState) chooseFence(fences *fenceCache) fenceSample {
	if w.options.Caller == nil {
		return fences.getLatest()
	}
	// The caller has confirmed the current fence. It is kept even for a new leader, whose rejection
	// brings the write closer to a reservation.
	earliest, maxRejectionCount := w.router.scheduler.Now()-maxFenceAge, 0
	if w.fenceCount >= resendFenceCount {
		maxRejectionCount = 1
	}
	if w.fence.Term != 0 && w.fence.requestedAt >= earliest && w.rejectionCount <= maxRejectionCount {
		return w.fence
	}
	return fences.choose(w.minFence, earliest, w.options.Caller.GetLastContact())
}

// confirmCaller returns a time at which the caller was waiting: one after since, if there is evidence of that.
func (w *writeState) confirmCaller(since time.Duration) (waitingAt time.Duration, _ error) {
	if w.options.Caller == nil {
		now := w.router.scheduler.Now()
		return now, w.ctx.Err()
	}
	deadline := w.options.Caller.GetTiming().Deadline
	openAt, err := w.options.Caller.Confirm(min(since, deadline), max(w.getRemainingTime(), w.timeout/2))
	if err != nil {
		return 0, protocol.NewError(protocol.StatusOverloaded, "the write is abandoned: %v", err)
	}
	return min(openAt, deadline), w.ctx.Err()
}

// fetchFence sends an empty write, with trailer unless that is nil. The term of the result is 0, unless node has answered as the leader.
func (w *writeState) fetchFence(node *clustermap.Node, trailer [][]byte) (leaderClock, error) {
	requestedAt, body := w.router.scheduler.Now(), append(encodeFenceRequest(w.write.Bucket), trailer...)
	result, err := w.send(node, rpc.MethodWrite, max(w.getRemainingTime(), time.Millisecond), prependShardID(w.shardID, body))
	switch {
	case err != nil, isRetryable(result.Status):
		return leaderClock{}, err
	case result.Status != protocol.StatusOK && !isFenceRejection(result.Status):
		return leaderClock{}, result.getError()
	case result.Fence == (protocol.Fence{}):
		w.increaseBackoff()
		return leaderClock{}, nil
	default:
		var response protocol.WriteResponse
		response.Decode(result.reader)
		clock := leaderClock{result.Fence.Term, time.Duration(response.ModifiedAt), requestedAt, w.router.scheduler.Now()}
		w.router.mutex.Lock()
		defer w.router.mutex.Unlock()
		w.shard.clock.update(clock)
		return clock, nil
	}
}

func (w *writeState) handleFenceRejection(header protocol.Header) error {
	if header.Fence != (protocol.Fence{}) && header.Fence.Term < w.fence.Term {
		// A deposed leader knows nothing about the attempts in a later term.
		w.router.mutex.Lock()
		defer w.router.mutex.Unlock()
		w.shard.leaderCache = leaderCache{}
		w.increaseBackoff()
		return nil
	}
	if w.isAmbiguous && header.Status == protocol.StatusFenceExpired {
		return protocol.NewError(header.Status, "the leader of shard %d has no record of the interrupted attempt: %s",
			w.shardID, header.Message)
	}
	w.router.mutex.Lock()
	w.shard.fences.discard(w.fence.Fence)
	w.router.mutex.Unlock()
	w.isAmbiguous, w.minFence = false, header.Fence
	w.lastFailure = protocol.Header{Status: protocol.StatusOverloaded, Message: "concurrent writes kept changing the same keys"}
	if !w.fence.IsBefore(header.Fence) {
		w.increaseBackoff()
	}
	return nil
}
