package transfer

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/auditcopy"
)

// purgeIntervalCount is the intervals between two looks at the queued purges.
const purgeIntervalCount = 12

// copyAuditLog runs beside the rounds until ctx ends, because a first copy or a purge can take long.
func (f *follower) copyAuditLog(ctx context.Context, copier *auditcopy.Copier, interval time.Duration) {
	var nextPurgeAt time.Time
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		summary := f.summary.Load()
		if summary == nil {
			continue
		}
		err := ensureBucket(ctx, copier.Store, copier.AuditBucket)
		if err == nil {
			err = f.runAsOwner(ctx, copier.CopyBatches)
		}
		if err != nil {
			err = fmt.Errorf("copy the audit log: %w", err)
		}
		f.auditError.Store(&err)
		if summary = f.summary.Load(); copier.RepeatsPurges && summary != nil && summary.HasAllDeletes && time.Now().After(nextPurgeAt) {
			failure := f.runAsOwner(ctx, func(ctx context.Context) error {
				protected, err := f.listProtectedDirectories(ctx)
				if err != nil {
					return err
				}
				return copier.RepeatPurges(ctx, summary.CompleteUntil, protected)
			})
			if nextPurgeAt = time.Now().Add(purgeIntervalCount * interval); failure != nil {
				// Each attempt can rewrite checkpoints.
				nextPurgeAt, failure = time.Now().Add(purgeIntervalCount*purgeIntervalCount*interval), fmt.Errorf("repeat a purge: %w", failure)
			}
			f.purgeError.Store(&failure)
		}
	}
}

// listProtectedDirectories returns those of all partitions.
func (f *follower) listProtectedDirectories(ctx context.Context) (directories []string, err error) {
	for index := 0; index < max(f.Partition.Count, 1) && err == nil; index++ {
		var stored clustermap.FollowerProgress
		stored, err = f.readPartitionProgress(ctx, index)
		directories = append(directories, stored.ProtectedDirectories...)
	}
	return directories, err
}
