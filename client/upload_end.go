package client

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"

	"stripeseal/internal/transport/protocol"
)

// An abort and a completion of one upload never both succeed, although the object may be replaced at once, and a
// leader knows of that only from its memory:
//
//   - An abort must itself delete the record. It then looks for a commit, and the answer must come from a leader
//     that has forgotten nothing since before that delete.
//   - A completion that does not itself delete the record must find its commit in the key, or among the removals
//     of the leader's own term. Such an abort has then found it too.

// deleteOpenRecord returns ErrNotFound unless it has closed the upload.
func (c *Client) deleteOpenRecord(ctx context.Context, upload uploadRef) error {
	return c.DeleteIf(ctx, upload.getRecordBucket(), upload.getRecordKey(), Condition{IfMD5: new(md5.Sum(nil))})
}

func (c *Client) closeAbortedUpload(ctx context.Context, upload uploadRef) error {
	before, _, err := c.queryUpload(ctx, upload, protocol.QueryOverwrites)
	if err != nil && !errors.Is(err, ErrDenied) {
		return err
	}
	if err := c.deleteOpenRecord(ctx, upload); errors.Is(err, ErrNotFound) {
		return ErrNoSuchUpload
	} else if err != nil {
		return err
	}
	after, err := c.findCommit(ctx, upload)
	if err == nil && after.HistoryID != before.HistoryID {
		err = errors.New("the leader of its key has changed")
	}
	switch {
	case after.IsCommitted:
		return ErrNoSuchUpload
	case err != nil:
		return fmt.Errorf("%w: the upload is closed, but a concurrent completion may have succeeded: %s", ErrUnknownOutcome, err.Error())
	}
	return nil
}

// closeCommittedUpload must succeed before a completion does, because a repeated one would otherwise restore a deleted key.
func (c *Client) closeCommittedUpload(ctx context.Context, upload uploadRef) error {
	for deadline := c.scheduler.Now() + internalRetryTimeout; ; c.sleep(ctx, retryInterval) {
		err := c.deleteOpenRecord(detachContext(context.WithoutCancel(ctx)), upload)
		if errors.Is(err, ErrNotFound) {
			err = c.checkCommitIsKnown(ctx, upload)
		}
		if err == nil || errors.Is(err, ErrNoSuchBucket) {
			return nil
		}
		if !IsTransient(err) || ctx.Err() != nil || c.scheduler.Now() >= deadline {
			return fmt.Errorf("%w: the object was stored, but its upload may still be open or have been aborted: %s", ErrUnknownOutcome, err.Error())
		}
	}
}

func (c *Client) checkCommitIsKnown(ctx context.Context, upload uploadRef) error {
	state, _, err := c.queryUpload(ctx, upload, protocol.QueryCommit)
	if state.IsAnswered && (!state.IsCommitted || state.IsRemovedInEarlierTerm) {
		return errors.New("another request has closed the upload, and the key does not refer to it")
	}
	return err
}
