package transfer

import (
	"context"
	"errors"
	"fmt"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// A round can wait for the source during a forced recovery there, or during a failover. This file has the checks that
// come between each read of the source and the write that follows from it.

// unconfirmedError ends a round.
type unconfirmedError struct{ error }

func (e unconfirmedError) Unwrap() error { return e.error }

// confirmWrite is safe for concurrent use during a round. isDestructive means an overwrite, a delete or a release.
func (f *follower) confirmWrite(ctx context.Context, isDestructive bool) error {
	if isDestructive && f.progress.Suspension == "" {
		// The prefix selects no change, so the response is small.
		options := client.ChangeOptions{Cursor: f.roundCursor, Prefix: f.SourceLocation.Prefix + "\x01\x01/"}
		if _, err := f.Source.ReadChanges(ctx, options); err != nil {
			return unconfirmedError{fmt.Errorf("confirm the cursor: %w", err)}
		}
	}
	return f.confirmOwner(ctx)
}

// confirmOwner saves nothing, because the stored sequence number is at least 0.
func (f *follower) confirmOwner(ctx context.Context) error {
	request := protocol.FollowerRequest{Follower: f.record}
	request.Follower.Sequence = 0
	if _, err := f.updateRecord(ctx, request); err != nil {
		return unconfirmedError{err}
	}
	return nil
}

// handleRefusedCursor starts a comparison if err says that the source has refused a cursor.
func (f *follower) handleRefusedCursor(err error) (isRefused bool) {
	if isRefused = errors.Is(err, client.ErrCursorExpired); isRefused {
		f.suspendDeletes(fmt.Sprintf("the source refused the cursor at %s: %v", formatNow(), err))
		f.startComparison()
	}
	return isRefused
}

// confirmCopy calls i.guard, if there is one.
func (i *bucketImporter) confirmCopy(ctx context.Context, isOverwrite bool) error {
	if i.guard == nil {
		return nil
	}
	return i.guard.confirmWrite(ctx, isOverwrite)
}

// deleteConfirmed confirms the owner again after each shard's fence. A delete that is delayed past a failover then cannot
// remove what was written after it. A copy needs no such check, because it is conditional.
func (i *bucketImporter) deleteConfirmed(ctx context.Context, keys []string) ([]client.Result, error) {
	if err := i.confirmCopy(ctx, true); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	writeContext := ctx
	if i.guard != nil {
		writeContext = router.WithFenceCheck(ctx, func() error {
			err := i.guard.confirmOwner(ctx)
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	results, _ := runWithRetries(ctx, keys, func(keys []string) []client.Result {
		return i.store.DeleteBatch(writeContext, i.Destination.Bucket, keys)
	})
	return results, context.Cause(ctx)
}
