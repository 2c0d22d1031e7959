package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file has the wait of a delete for the puts of other partitions. Those wait for no delete, and a waiting partition
// continues to copy its own, so the partitions cannot deadlock.

const (
	// A round waits for at least minPartitionWaitFactor intervals, and polls partitionPollCount times in each.
	minPartitionWaitFactor, partitionPollCount = 4, 5
	maxPartitionTimeout                        = time.Hour
)

var errPartitionBehind = fmt.Errorf("%w: the earlier puts, which may have a new name of this tile, have not all been tried", errWaiting)

// partitionWait adapts the timeout of a round to the rounds of the slowest partition.
type partitionWait struct {
	timeout time.Duration
	// stalledAt is clustermap.BackupSummary.ReadUntil at the last timeout, if isStalled. No round waits again until that changes.
	stalledAt time.Time
	isStalled bool
}

// waitForPartitions follows copyLaterChanges. It returns errPartitionBehind unless all have tried the puts up to required.
func (r *round) waitForPartitions(ctx context.Context, required time.Time) error {
	if r.later.lastReadUntil.IsZero() {
		return errPartitionBehind
	} else if r.Partition.Count <= 1 {
		return nil
	}
	if isReached, err := r.waitForReadTime(ctx, required); isReached || err != nil {
		return err
	}
	// A new name that the stalled partition has not copied may have been renamed again, into any partition.
	r.later.stalledMissCount = 0
	for index := range r.Partition.Count {
		if index != r.Partition.Index {
			if err := r.checkPartitionCopied(ctx, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForReadTime saves this partition's progress, and reports whether all have read the feed up to required in time.
func (r *round) waitForReadTime(ctx context.Context, required time.Time) (isReached bool, err error) {
	wait, startedAt := &r.partitionWait, time.Now()
	wait.timeout = max(wait.timeout, minPartitionWaitFactor*r.Interval)
	for copiedAt := startedAt; ; {
		if time.Since(copiedAt) >= r.Interval {
			if err := r.copyLaterChanges(ctx); err != nil {
				return false, err
			}
			copiedAt = time.Now()
		}
		if err := r.saveProgress(ctx); err != nil {
			return false, err
		}
		switch readUntil, elapsed := r.getSummary().ReadUntil, time.Since(startedAt); {
		case readUntil.IsZero() && !r.getSummary().CompleteUntil.IsZero():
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
		case <-time.After(r.Interval / partitionPollCount):
		}
	}
}

// readPartitionProgress returns the stored progress of a partition, which is empty if that has never run. It is safe for concurrent use.
func (f *follower) readPartitionProgress(ctx context.Context, index int) (clustermap.FollowerProgress, error) {
	// This request changes nothing, because the record has another owner.
	claim := f.claim.Load()
	other := clustermap.Follower{FollowerName: claim.FollowerName, Source: claim.Source, Owner: rand.Text()}
	other.Partition = index + 1
	stored, err := f.store.UpdateFollower(ctx, protocol.FollowerRequest{Follower: other})
	return cmp.Or(stored, &clustermap.Follower{}).Progress, err
}

// checkPartitionCopied returns errPartitionBehind unless the partition with index has nothing to copy.
func (r *round) checkPartitionCopied(ctx context.Context, index int) error {
	stored, err := r.readPartitionProgress(ctx, index)
	if err != nil || stored.IsComparing || stored.Cursor == "" {
		return cmp.Or(err, errPartitionBehind)
	}
	page, _, err := r.readPartitionChanges(ctx, index, stored.Cursor)
	// Its own process handles a cursor that the source refuses.
	if err != nil || page.CompleteUntil.IsZero() {
		return cmp.Or(context.Cause(ctx), errPartitionBehind)
	}
	if isCopied, err := r.areRangesCopied(ctx, r.getPutRanges(page.Changes)); !isCopied {
		return cmp.Or(err, errPartitionBehind)
	}
	count, err := r.countMissedNames(ctx, page.Changes, keySet{})
	r.later.stalledMissCount += count
	return err
}
