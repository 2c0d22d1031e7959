package transfer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/tools/s3client"
)

// Until a hold or a retention is in force in the destination, its lifecycle rules expire the old tiles under it, and a round
// copies none of them. So each partition compares those tiles once more after that protection has arrived.

// heldComparison is the state of those comparisons.
type heldComparison struct {
	// previousUntil has the follower's CompleteUntil from before each hold whose comparison has not ended, by getHoldIdentity.
	// The zero key stands for the retention.
	previousUntil map[client.LegalHold]time.Time
	// prefixes is the rest of the running comparison, and cursor continues the listing of the first one.
	prefixes []string
	cursor   string
	// These are the ComparedHoldVersion and the ComparedRetention of the progress after that comparison.
	version   uint64
	retention time.Duration
}

// planHeldComparison precedes the changes of the destination's holds and settings in a round.
func (f *follower) planHeldComparison(ctx context.Context, stored map[client.LegalHold]client.LegalHold, source *s3client.Configuration) error {
	held, retention := &f.heldComparison, source.Bucket.Policy.Retention
	uncompared := slices.DeleteFunc(slices.Clone(source.LegalHolds), func(hold client.LegalHold) bool {
		copied, isStored := stored[getHoldIdentity(hold)]
		return !f.isCopied(CopyHolds) || isStored && copied.Version <= f.progress.ComparedHoldVersion
	})
	hasNewRetention := f.isCopied(CopySettings) && f.progress.Suspension == "" && retention > f.progress.ComparedRetention
	if len(uncompared) == 0 && !hasNewRetention {
		held.previousUntil = nil
		return nil
	}
	bucket, err := f.store.GetBucket(ctx, f.Destination.Bucket)
	if err != nil {
		return err
	}
	previousUntil, isIdle := map[client.LegalHold]time.Time{}, len(held.prefixes) == 0
	addProtection := func(identity client.LegalHold, hasArrived bool) {
		for _, rule := range bucket.Lifecycle {
			if !rule.IsEnabled || !clustermap.ArePrefixesNested(rule.Prefix, identity.Prefix) {
				continue
			}
			earlier, isKnown := held.previousUntil[identity]
			if previousUntil[identity] = earlier; !isKnown {
				previousUntil[identity] = f.progress.CompleteUntil
			}
			if hasArrived && isIdle {
				held.prefixes = append(held.prefixes, max(rule.Prefix, identity.Prefix))
			}
		}
	}
	for _, hold := range uncompared {
		copied, isStored := stored[getHoldIdentity(hold)]
		if addProtection(getHoldIdentity(hold), isStored); isIdle {
			held.version = max(held.version, copied.Version)
		}
	}
	if hasArrived := bucket.Policy.Retention >= retention; hasNewRetention {
		if addProtection(client.LegalHold{}, hasArrived); hasArrived && isIdle {
			held.retention = retention
		}
	}
	if held.previousUntil = previousUntil; len(held.prefixes) == 0 {
		f.finishHeldComparison()
	}
	return nil
}

func (f *follower) finishHeldComparison() {
	f.progress.ComparedHoldVersion = max(f.progress.ComparedHoldVersion, f.heldComparison.version)
	f.progress.ComparedRetention = max(f.progress.ComparedRetention, f.heldComparison.retention)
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
			f.finishHeldComparison()
		}
	}
	return nil
}
