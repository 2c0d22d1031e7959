package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

// Until a hold is in force in the destination, its lifecycle rules expire the old tiles under it, and a round copies none
// of them. So each partition compares those tiles once more after the hold has arrived.

// heldComparison is the state of those comparisons.
type heldComparison struct {
	// previousUntil has the follower's CompleteUntil from before each hold whose comparison has not ended, by getHoldIdentity.
	previousUntil map[client.LegalHold]time.Time
	// prefixes is the rest of the running comparison, and cursor continues the listing of the first one.
	prefixes []string
	cursor   string
	// version is the clustermap.FollowerProgress.ComparedHoldVersion after that comparison.
	version uint64
}

// planHeldComparison precedes the changes of the destination's holds in a round.
func (f *follower) planHeldComparison(ctx context.Context, stored map[client.LegalHold]client.LegalHold, sourceHolds []client.LegalHold) error {
	held := &f.heldComparison
	uncompared := slices.DeleteFunc(slices.Clone(sourceHolds), func(hold client.LegalHold) bool {
		copied, isStored := stored[getHoldIdentity(hold)]
		return isStored && copied.Version <= f.progress.ComparedHoldVersion
	})
	if len(uncompared) == 0 {
		held.previousUntil = nil
		return nil
	}
	bucket, err := f.store.GetBucket(ctx, f.Destination.Bucket)
	if err != nil {
		return err
	}
	previousUntil, isRunning := map[client.LegalHold]time.Time{}, len(held.prefixes) > 0
	for _, hold := range uncompared {
		identity := getHoldIdentity(hold)
		mayExpire := slices.ContainsFunc(bucket.Lifecycle, func(rule client.LifecycleRule) bool {
			return rule.IsEnabled && clustermap.ArePrefixesNested(rule.Prefix, hold.Prefix)
		})
		if earlier, isKnown := held.previousUntil[identity]; mayExpire && isKnown {
			previousUntil[identity] = earlier
		} else if mayExpire {
			previousUntil[identity] = f.progress.CompleteUntil
		}
		if copied, isStored := stored[identity]; isStored && !isRunning {
			if held.version = max(held.version, copied.Version); mayExpire {
				held.prefixes = append(held.prefixes, hold.Prefix)
			}
		}
	}
	if held.previousUntil = previousUntil; len(held.prefixes) == 0 {
		f.progress.ComparedHoldVersion = max(f.progress.ComparedHoldVersion, held.version)
	}
	return nil
}

// compareHeldTiles advances the running comparison until deadline, but at least once.
func (f *follower) compareHeldTiles(ctx context.Context, deadline time.Time) error {
	held := &f.heldComparison
	for isFirst := true; len(held.prefixes) > 0 && (isFirst || time.Now().Before(deadline)); isFirst = false {
		page, err := f.Source.ReadChanges(ctx, client.ChangeOptions{
			Cursor: held.cursor, Prefix: held.prefixes[0], IsPresentOnly: true, PartitionIndex: f.Partition.Index, PartitionCount: f.Partition.Count,
		})
		if err != nil {
			held.cursor = "" // The source may have refused it.
			return fmt.Errorf("list the held slides of the source: %w", err)
		} else if _, err := f.runRound(ctx, roundPlan{changes: page.Changes, isListing: true}); err != nil {
			return err
		}
		if held.cursor = page.Cursor; !page.HasMore {
			held.prefixes, held.cursor = held.prefixes[1:], ""
		}
		if len(held.prefixes) == 0 {
			f.progress.ComparedHoldVersion = held.version
		}
	}
	return nil
}
