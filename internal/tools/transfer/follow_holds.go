package transfer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// This file copies legal holds. A follower releases only a copied hold that its present source has had. Any other source
// may lack the hold because it has lost it, or has never got it.

const (
	// The reason of a copied hold is copiedReasonPrefix, the source's reason, and the result of formatHoldTag.
	copiedReasonPrefix = "copied from the source: "
	holdTagPrefix      = " [source "
	maxReasonLength    = 1024
	// maxHoldDelay bounds the wait of a hold for the overwrites that preceded it.
	maxHoldDelay = 5 * time.Minute
)

func getHoldIdentity(hold client.LegalHold) client.LegalHold {
	return client.LegalHold{Prefix: hold.Prefix, IsPartial: hold.IsPartial, Name: hold.Name}
}

// formatHoldTag takes the start of the tag that names the source.
func formatHoldTag(sourceTag string, hold client.LegalHold) string {
	return sourceTag + hold.SetAt.UTC().Format(time.RFC3339) + "]"
}

func newCopiedHold(sourceTag string, hold client.LegalHold) client.LegalHold {
	copied, reason, tag := getHoldIdentity(hold), hold.Reason, formatHoldTag(sourceTag, hold)
	if rest, isCopied := strings.CutPrefix(reason, copiedReasonPrefix); isCopied {
		reason, _, _ = strings.Cut(rest, holdTagPrefix)
	}
	reason = copiedReasonPrefix + reason
	copied.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReasonLength-len(tag))], "") + tag
	return copied
}

// isFromPresentSource reports whether stored was copied from the source of sourceTag, or was set again since the last
// reset. Another source since then has suspended the follower.
func (f *follower) isFromPresentSource(sourceTag string, stored client.LegalHold) bool {
	resetVersion := f.getSummary().BackupVersion
	return strings.Contains(stored.Reason, sourceTag) || resetVersion != 0 && stored.Version > resetVersion
}

// copyHolds takes storedHolds, which were listed before sourceHolds.
func (f *follower) copyHolds(ctx context.Context, storedHolds, sourceHolds []client.LegalHold, completeUntil time.Time) error {
	cursor, err := client.DescribeCursor(f.roundCursor)
	if err != nil {
		return err
	}
	sourceTag := fmt.Sprintf("%s%016x, set ", holdTagPrefix, xxh3.HashString(fmt.Sprint(cursor.Identity)))
	stored, source := indexHolds(storedHolds), indexHolds(sourceHolds)
	if f.Partition.Index == 0 {
		err = f.setHolds(ctx, sourceTag, stored, sourceHolds, completeUntil)
	} else {
		maps.DeleteFunc(f.pendingHolds, func(identity client.LegalHold, _ pendingProtection) bool {
			return stored[identity].Name != "" || source[identity].Name == ""
		})
	}
	if f.progress.Suspension == "" {
		err = errors.Join(err, f.releaseHolds(ctx, sourceTag, storedHolds, source))
	}
	return err
}

func indexHolds(holds []client.LegalHold) map[client.LegalHold]client.LegalHold {
	byIdentity := map[client.LegalHold]client.LegalHold{}
	for _, hold := range holds {
		byIdentity[getHoldIdentity(hold)] = hold
	}
	return byIdentity
}

// setHolds also sets each copied hold of an earlier source again that the present one has, so that its release is copied.
func (f *follower) setHolds(ctx context.Context, sourceTag string, storedHolds map[client.LegalHold]client.LegalHold, sourceHolds []client.LegalHold, completeUntil time.Time) error {
	pending := map[client.LegalHold]pendingProtection{}
	var added []client.LegalHold
	for _, hold := range sourceHolds {
		identity := getHoldIdentity(hold)
		waiting, isWaiting := f.pendingHolds[identity]
		stored, isStored := storedHolds[identity]
		isDue := strings.HasPrefix(stored.Reason, copiedReasonPrefix) && f.getSummary().BackupVersion != 0 && !f.isFromPresentSource(sourceTag, stored)
		// After an error, a hold stays pending, because it may be listed and not yet in force.
		if !isStored || isWaiting {
			isDue = f.advanceProtection(&waiting, completeUntil) || time.Since(waiting.seenAt) > maxHoldDelay
			pending[identity] = waiting
		}
		if isDue {
			added = append(added, newCopiedHold(sourceTag, hold))
		}
	}
	f.pendingHolds = pending
	for batch := range slices.Chunk(added, protocol.MaxChangedLegalHoldCount) {
		if err := f.store.SetLegalHolds(ctx, f.Destination.Bucket, batch...); err != nil {
			return err
		}
		for _, hold := range batch {
			delete(pending, getHoldIdentity(hold))
		}
	}
	return nil
}

// releaseHolds also releases a hold that the source has released and set again, if the changes in between are denied.
// It is then set again after them. Likewise, a released hold stays until each overlapping one is set, unless it denies a change.
func (f *follower) releaseHolds(ctx context.Context, sourceTag string, storedHolds []client.LegalHold, sourceHolds map[client.LegalHold]client.LegalHold) error {
	var released []client.LegalHold
	heldKeys, mayHaveStaleHold := f.pending.listHeldKeys(), false
	unsetPrefixes := f.listUnsetPrefixes(indexHolds(storedHolds), sourceHolds)
	for _, stored := range storedHolds {
		identity := getHoldIdentity(stored)
		source, isInSource := sourceHolds[identity]
		wasSetAgain := strings.Contains(stored.Reason, sourceTag) && !strings.HasSuffix(stored.Reason, formatHoldTag(sourceTag, source))
		hasSuccessor := wasSetAgain && isInSource || !isInSource && slices.ContainsFunc(unsetPrefixes, func(prefix string) bool { return clustermap.ArePrefixesNested(prefix, stored.Prefix) })
		switch {
		case !strings.HasPrefix(stored.Reason, copiedReasonPrefix) || !f.isFromPresentSource(sourceTag, stored):
		case hasSuccessor && !slices.ContainsFunc(heldKeys, tile.Selection{Prefix: stored.Prefix, IsPartial: stored.IsPartial}.Contains):
			mayHaveStaleHold = true
		case hasSuccessor || !isInSource:
			if _, isPending := f.pendingHolds[identity]; isInSource && !isPending {
				f.pendingHolds[identity] = pendingProtection{seenAt: time.Now(), previousUntil: f.getFinishedProgress().CompleteUntil}
			}
			identity.Reason = "released at the source"
			released = append(released, identity)
		}
	}
	for batch := range slices.Chunk(released, protocol.MaxChangedLegalHoldCount) {
		err := f.store.ReleaseLegalHolds(ctx, f.Destination.Bucket, batch...)
		if errors.Is(err, client.ErrInvalid) && f.Partition.Count > 1 {
			return nil // Another partition has released one of them, so the next round repeats the rest.
		} else if err != nil {
			return err
		}
	}
	f.mayHaveStaleHold = mayHaveStaleHold
	return nil
}

// listUnsetPrefixes returns those of the source's holds that may not be in force in the destination.
func (f *follower) listUnsetPrefixes(storedHolds, sourceHolds map[client.LegalHold]client.LegalHold) (prefixes []string) {
	for identity := range sourceHolds {
		if _, isPending := f.pendingHolds[identity]; isPending || storedHolds[identity].Name == "" {
			prefixes = append(prefixes, identity.Prefix)
		}
	}
	return prefixes
}
