package jobs

import (
	"maps"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
)

// maxHandoffReferenceCount keeps the handoff within one command. A reference has 10 to 20 bytes, so there is space
// for the segments that are sealed during the split.
const maxHandoffReferenceCount = replication.MaxCommandSize / 32

// limitChildren returns starts, or the start of a single child if the handoff might have too many references.
func (s *Splitter) limitChildren(starts []tile.RoutingKey) ([]tile.RoutingKey, error) {
	s.state.RLock()
	segmentCount := int(s.state.GetSegments().GetTotals().LiveCount)
	s.state.RUnlock()
	if segmentCount*len(starts) <= maxHandoffReferenceCount {
		return starts, nil
	}
	child, lastKeys := tile.Range{Start: starts[len(starts)/2], End: s.state.GetRange().End}, map[chunkstore.SegmentID]tile.RoutingKey{}
	err := visitKeySlices(s.term, child, true, func(keys []tile.RoutingKey) error {
		return s.term.Index.Read(child, func(index *tileindex.Reader) {
			for _, key := range keys {
				entry := tileindex.ReadRecord(index, key).Entry
				if entry.IsIndexed() {
					lastKeys[entry.GetPage().Segment] = max(lastKeys[entry.GetPage().Segment], key.GetTileKey())
				}
				if entry.Location.IsSealed() {
					lastKeys[entry.Location.Segment] = max(lastKeys[entry.Location.Segment], key.GetTileKey())
				}
			}
		})
	})
	return []tile.RoutingKey{raiseChildStart(child.Start, lastKeys)}, err
}

// raiseChildStart returns start, or a later key from which at most maxHandoffReferenceCount segments have a tile.
func raiseChildStart(start tile.RoutingKey, lastKeys map[chunkstore.SegmentID]tile.RoutingKey) tile.RoutingKey {
	excessCount := len(lastKeys) - maxHandoffReferenceCount
	if excessCount <= 0 {
		return start
	}
	sorted := slices.Sorted(maps.Values(lastKeys))
	// A wide interval has a short separator.
	return findSeparator(sorted[excessCount-1], sorted[excessCount+maxHandoffReferenceCount/5])
}
