package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// A key that the source lacks may have been renamed into another partition. So its delete waits until every partition has
// copied the puts from before it was found absent. Those copies wait for no delete, so the partitions cannot deadlock.

const (
	// A round waits for at least minPartitionWaitFactor intervals, and polls partitionPollCount times in each.
	minPartitionWaitFactor, partitionPollCount = 4, 5
	maxPartitionTimeout                        = time.Hour
)

var errPartitionBehind = fmt.Errorf("%w: another partition has not copied the earlier puts, which may have a new name of this tile", errWaiting)

// partitionWait adapts the timeout of a round to the rounds of the slowest partition.
type partitionWait struct {
	timeout time.Duration
	// stalledAt is clustermap.BackupSummary.ReadUntil at the last timeout, if isStalled. No round waits again until that changes.
	stalledAt time.Time
	isStalled bool
}

// waitForPartitions follows copyLaterChanges. It returns errPartitionBehind unless keys may be deleted.
func (r *round) waitForPartitions(ctx context.Context, keys []string) error {
	if r.Partition.Count <= 1 || len(keys) == 0 {
		return nil
	}
	absentAt := r.later.firstReadUntil
	if r.later.hasPurge || slices.ContainsFunc(keys, func(key string) bool { return r.later.localities[tile.GetLocalityPrefix(key)] }) {
		absentAt = r.later.countedReadUntil
	}
	if absentAt.IsZero() || r.later.lastReadUntil.IsZero() {
		return errPartitionBehind
	}
	if isReached, err := r.waitForReadTime(ctx, absentAt); isReached || err != nil {
		return err
	}
	// A new name that the stalled partition has not copied may have been renamed again, into any partition.
	for index := range r.Partition.Count {
		if index != r.Partition.Index {
			if err := r.checkPartitionCopied(ctx, index); err != nil {
				return err
			}
		}
	}
	return r.copyLaterChanges(ctx)
}

// waitForReadTime saves this partition's progress, and reports whether all have read the feed up to required in time.
func (f *follower) waitForReadTime(ctx context.Context, required time.Time) (isReached bool, err error) {
	wait, startedAt := &f.partitionWait, time.Now()
	wait.timeout = max(wait.timeout, minPartitionWaitFactor*f.Interval)
	for {
		if err := f.saveProgress(ctx); err != nil {
			return false, err
		}
		switch readUntil, elapsed := f.getSummary().ReadUntil, time.Since(startedAt); {
		case readUntil.IsZero() && !f.getSummary().CompleteUntil.IsZero():
			return true, nil // The control leader is of an earlier release, and keeps no ReadUntil.
		case !readUntil.Before(required):
			*wait = partitionWait{timeout: max(wait.timeout/2, min(2*elapsed, maxPartitionTimeout))}
			return true, nil
		case wait.isStalled && readUntil.Equal(wait.stalledAt):
			return false, nil
		case elapsed >= wait.timeout:
			*wait = partitionWait{timeout: min(2*wait.timeout, maxPartitionTimeout), stalledAt: readUntil, isStalled: true}
			return false, nil
		}
		select {
		case <-ctx.Done():
			return false, context.Cause(ctx)
		case <-time.After(f.Interval / partitionPollCount):
		}
	}
}

// checkPartitionCopied returns errPartitionBehind unless the partition with index has nothing to copy.
func (r *round) checkPartitionCopied(ctx context.Context, index int) error {
	// This request changes nothing, because the record has another owner.
	other := clustermap.Follower{FollowerName: r.record.FollowerName, Source: r.record.Source, Owner: rand.Text()}
	other.Partition = index + 1
	stored, err := r.store.UpdateFollower(ctx, protocol.FollowerRequest{Follower: other})
	switch {
	case err != nil:
		return err
	case stored == nil || stored.Progress.IsComparing || stored.Progress.Cursor == "":
		return errPartitionBehind
	}
	page, err := r.Source.ReadChanges(ctx, client.ChangeOptions{
		Cursor: stored.Progress.Cursor, Prefix: r.SourceLocation.Prefix, IsSynced: true, PartitionIndex: index, PartitionCount: r.Partition.Count,
	})
	// Its own process handles a cursor that the source refuses.
	if err != nil || page.CompleteUntil.IsZero() {
		return cmp.Or(context.Cause(ctx), errPartitionBehind)
	}
	changed := r.newRangeSet()
	for _, change := range page.Changes {
		if !change.IsPurge && change.Event != client.EventDeleted {
			changed.addChange(change)
		}
	}
	if isCopied, err := r.areRangesCopied(ctx, changed.ranges); isCopied || err != nil {
		return err
	}
	return errPartitionBehind
}

// deleteAfterPartitions leaves keys pending while another partition is behind. A scan is repeated instead, because
// the deletes of pending keys count toward a suspension.
func (r *round) deleteAfterPartitions(ctx context.Context, keys []string) error {
	err := r.waitForPartitions(ctx, keys)
	if err == nil {
		return r.deleteKeys(ctx, keys)
	} else if !errors.Is(err, errPartitionBehind) || r.scan != nil {
		return err
	}
	for _, key := range keys {
		r.addFailure(key, err)
	}
	return nil
}
