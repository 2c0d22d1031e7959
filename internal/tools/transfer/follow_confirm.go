package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// A round can wait for the source during a forced recovery there, or during a failover. This file has the checks that
// come between each read of the source and the write that follows from it.

// unconfirmedError ends a round.
type unconfirmedError struct{ error }

func (e unconfirmedError) Unwrap() error { return e.error }

// sharedCheck lets concurrent callers share one run of a check.
type sharedCheck struct {
	mutex      sync.Mutex
	startCount atomic.Uint64
	err        error
}

// runCheck returns the result of a check that has started after the call.
func (c *sharedCheck) runCheck(check func() error) error {
	startCount := c.startCount.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.startCount.CompareAndSwap(startCount, startCount+1) {
		c.err = check()
	}
	return c.err
}

// runWithFenceCheck calls run with a context whose writes call check after each fence. Its first error ends run, and is returned.
func runWithFenceCheck(ctx context.Context, check func() error, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := run(router.WithFenceCheck(ctx, func() error {
		err := check()
		if err != nil {
			cancel(err)
		}
		return err
	}))
	return cmp.Or(context.Cause(ctx), err)
}

// runAsOwner calls run with a context whose writes confirm the owner after each fence. A write that is delayed or retried
// past a failover, or past the claim of another process, then cannot undo a later one. It is safe for concurrent use.
func (f *follower) runAsOwner(ctx context.Context, run func(context.Context) error) error {
	// The request saves nothing, because its sequence number is 0.
	request := protocol.FollowerRequest{Follower: *f.claim.Load()}
	var check sharedCheck
	return runWithFenceCheck(ctx, func() error {
		return check.runCheck(func() error {
			if _, err := f.updateRecord(ctx, request); err != nil {
				return unconfirmedError{err}
			}
			return nil
		})
	}, run)
}

// fenceFormerOwner follows a claim. A write that the former owner has confirmed and sent may still arrive, after the source
// has deleted its key and this process has found nothing to delete. Its slide was saved as incomplete before it was sent.
func (f *follower) fenceFormerOwner(ctx context.Context, stored *clustermap.FollowerProgress) {
	// Such a write has expired by then.
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	slides := slices.DeleteFunc(slices.Clone(stored.IncompleteSlides), func(incomplete clustermap.IncompleteSlide) bool {
		return incomplete.ChangedAt.Before(stored.CompleteUntil.Add(-retryTimeout))
	})
	failures := make([]error, len(slides))
	sched.RunLimited(sched.Real{}, len(slides), listingConcurrency, func(index int) {
		// Without its end, the prefix of a Deep Zoom slide includes the descriptor.
		failures[index] = f.store.FencePrefix(ctx, f.Destination.Bucket, max(strings.TrimSuffix(slides[index].Slide, tile.DeepZoomSuffix), f.Destination.Prefix))
	})
	if err := cmp.Or(failures...); err != nil {
		f.Logger.Warn("a late write of the former follower is not fenced", "error", err)
	}
}

// confirmSource precedes each overwrite, delete and release. It is safe for concurrent use during a round.
func (f *follower) confirmSource(ctx context.Context) error {
	// The prefix selects no change, so the response is small.
	options := client.ChangeOptions{Cursor: f.roundCursor, Prefix: f.SourceLocation.Prefix + "\x01\x01/"}
	if _, err := f.Source.ReadChanges(ctx, options); err != nil {
		return unconfirmedError{fmt.Errorf("confirm the cursor: %w", err)}
	}
	return nil
}

// handleRefusedCursor starts a comparison if err says that the source has refused a cursor.
func (f *follower) handleRefusedCursor(err error) (isRefused bool) {
	if isRefused = errors.Is(err, client.ErrCursorExpired); isRefused {
		f.progress.CompleteUntil = f.getFinishedProgress().CompleteUntil
		f.suspendDeletes(fmt.Sprintf("the source refused the cursor at %s: %v", formatNow(), err))
		f.progress.Cursor, f.progress.IsComparing, f.pending = "", true, pendingSet{}
	}
	return isRefused
}

// confirmCopy calls i.guard, if there is one.
func (i *bucketImporter) confirmCopy(ctx context.Context, isOverwrite bool) error {
	if i.guard == nil || !isOverwrite || i.guard.progress.Suspension != "" {
		return nil
	}
	return i.guard.confirmSource(ctx)
}
