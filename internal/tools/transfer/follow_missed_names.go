package transfer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
)

// A missed name is a key that the source has put and deleted before its partition could copy it. It may have been a name
// of a renamed tile, whose next one is in a later change. The feed names only the bounds of its ranges, so those are examined.

// countMissedNames returns the bounds of changes that both listed and the destination lack.
func (r *round) countMissedNames(ctx context.Context, changes []client.Change, listed keySet) (count uint64, err error) {
	bounds := map[string]bool{}
	for _, change := range changes {
		for _, keys := range change.Ranges {
			for _, key := range []string{keys.First, keys.Last} {
				if len(key) > len(r.SourceLocation.Prefix) && strings.HasPrefix(key, r.SourceLocation.Prefix) && !tile.IsCompletionMarker(key) && !listed.contains(key) {
					bounds[key] = true
				}
			}
		}
	}
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(bounds)), s3client.MaxBatchKeyCount) {
		for index, stored := range r.importer.headDestination(ctx, r.getRelativeKeys(batch)) {
			if stored.Err != nil && !isTileError(stored.Err) {
				return 0, fmt.Errorf("look up %q in the destination: %w", r.importer.getDestinationName(batch[index]), stored.Err)
			} else if stored.Err != nil {
				count++
			}
		}
	}
	return count, nil
}

// noteMissedNames follows the copies of changes, whose listing has found the keys of listed, and precedes their deletes.
func (r *round) noteMissedNames(ctx context.Context, changes []client.Change, listed keySet) error {
	count, err := r.countMissedNames(ctx, changes, listed)
	r.progress.MissedNameCount += count
	return err
}

// sumMissedNames returns a number that changes when any partition has missed a name.
func (f *follower) sumMissedNames() uint64 {
	if f.Partition.Count <= 1 {
		return f.progress.MissedNameCount
	}
	return f.getSummary().MissedNameCount + f.later.stalledMissCount
}
