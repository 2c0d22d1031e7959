package jobs

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/stripe"
)

// purgeSpaceTimeout bounds the wait for the space to rewrite one segment.
const purgeSpaceTimeout = 20 * time.Second

// isOutOfSpace reports whether a rewrite has failed because disks are full.
func isOutOfSpace(err error) bool {
	return errors.Is(err, chunkstore.ErrFull) || errors.Is(err, stripe.ErrNodeFilled)
}

// purgeSegmentOnFullDisks rewrites candidate into the reserves, once every shard has left the segments
// that this one has evacuated. All shards purge the oldest segment first, so the one that is furthest behind never
// waits, and no other takes the space that it needs.
func (p *Purger) purgeSegmentOnFullDisks(
	candidate *state.Segment, target purgeTarget, evacuated []chunkstore.SegmentID,
) (isEvacuated bool, err error) {
	if err := p.waitForFree(slices.Clone(evacuated)); err != nil {
		return false, err
	}
	if err := p.waitForOtherHolders(evacuated); err != nil {
		return false, err
	}
	for deadline := p.term.Now() + purgeSpaceTimeout; ; {
		isEvacuated, err = p.purgeSegment(candidate, target, p.rewriteIntoReserve)
		if !isOutOfSpace(err) || p.term.Now() > deadline || p.term.Sleep(jobRetryDelay) != nil {
			return isEvacuated, err
		}
		if err := p.mergeSmallSegments(true); err != nil {
			return false, err
		}
	}
}

// rewriteIntoReserve is a segmentRewriter for one segment. The rewrite of its last holder frees at least what it takes,
// like a compaction, so only that one may use the quota of checkpoints.
func (p *Purger) rewriteIntoReserve(records []state.SegmentRecord, cause device.Cause) error {
	layout, counts := records[0].Layout, make(liveByteCounts, 1)
	request := SharedCompactionRequest{ids: SegmentIDs{layout.ID}}
	if err := p.sendSharedRequest(layout.ID.Shard, request, []int{0}, counts); err != nil {
		return fmt.Errorf("ask shard %d for the live bytes of its segment: %w", layout.ID.Shard, err)
	}
	if counts[0] <= p.relocator.getLiveBytes(layout) {
		cause = device.CausePressure
	}
	return p.newRewriter(true).rewriteSegments(records, cause)
}

// waitForOtherHolders returns once no shard has a live tile in those of the segments ids that others have sealed.
func (p *Purger) waitForOtherHolders(ids []chunkstore.SegmentID) error {
	indexesByShard := map[clustermap.ShardID][]int{}
	for index, id := range ids {
		if id.Shard != p.term.ID {
			indexesByShard[id.Shard] = append(indexesByShard[id.Shard], index)
		}
	}
	for deadline := p.term.Now() + purgeFreeTimeout; p.term.Now() < deadline; {
		counts := make(liveByteCounts, len(ids))
		for _, shard := range slices.Sorted(maps.Keys(indexesByShard)) {
			err := p.sendSharedRequest(shard, SharedCompactionRequest{ids: ids}, indexesByShard[shard], counts)
			if err != nil {
				return fmt.Errorf("ask shard %d for the live bytes of its segments: %w", shard, err)
			}
		}
		if !slices.ContainsFunc(counts, func(count int) bool { return count > 0 }) {
			return nil
		}
		if err := p.term.Sleep(jobRetryDelay); err != nil {
			return err
		}
	}
	return fmt.Errorf("other shards still use rewritten segments after %v: %w", purgeFreeTimeout, chunkstore.ErrFull)
}
