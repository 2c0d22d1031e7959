package jobs

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// A retained tile moves like a live one, under the key of its version. If a tile is retained or restored during its
// move, the move has no effect, and the tile stays in its source.

// BlockDeleteCost is the deletes of single tiles that take as long to apply as that of a block.
const BlockDeleteCost = 16

// getRecordKey returns the key of the record that locates the tile.
func (t *liveTile) getRecordKey() tile.RoutingKey { return cmp.Or(t.versionKey, t.key) }

// findRetainedTiles returns the retained tiles in ranges at the locations that isSelected accepts. The ranges may
// repeat or contain each other. It sorts them.
func findRetainedTiles(index *tileindex.Reader, ranges []tile.Range, isSelected func(tileindex.Location) bool) (tiles []*liveTile) {
	slices.SortFunc(ranges, func(a, b tile.Range) int { return cmp.Compare(a.Start, b.Start) })
	var start tile.RoutingKey
	for _, keys := range ranges {
		if keys.Start = max(keys.Start, start); !keys.Contains(keys.Start) {
			continue
		}
		for version := range index.VisitVersions(keys) {
			if isSelected(version.Entry.Location) {
				tiles = append(tiles, newLiveTile(version.Key, version.Entry))
			}
		}
		if start = keys.End; start == "" {
			break
		}
	}
	return tiles
}

// HasVersions reports whether the shard has any version. It needs no lock.
func (e *environment) HasVersions() bool {
	e.state.RLock()
	defer e.state.RUnlock()
	return e.state.GetTotals().Versions.Count > 0
}

// hasRetainedBlocks needs no lock.
func (e *environment) hasRetainedBlocks() bool {
	e.state.RLock()
	defer e.state.RUnlock()
	return e.state.GetTotals().Versions.IndexedCount > 0
}

// visitVersionSlices calls visit with the keys of the versions of the tiles in keys, one bounded slice at a time.
func visitVersionSlices(index tileindex.Index, keys tile.Range, includesIndexed bool, visit func(keys []tile.RoutingKey) error) error {
	for start := tile.GetVersionBound(keys.Start); ; {
		var slice []tile.RoutingKey
		err := index.Read(keys, func(reader *tileindex.Reader) {
			if !includesIndexed {
				reader.IgnoreIndexedTiles()
			}
			for version := range reader.VisitVersionsFrom(start, keys) {
				if slice = append(slice, version.Key); len(slice) == importSliceCount {
					break
				}
			}
		})
		if err != nil || len(slice) == 0 {
			return err
		}
		start = slice[len(slice)-1] + "\x00"
		if err := visit(slice); err != nil {
			return err
		}
	}
}
