package jobs

import (
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// A shard splits by the size of its index, in units of one entry. A block counts as the entries that would take its space.

// entrySize is the bytes of a typical entry before compression.
const entrySize = 100

// getTileWeight returns the size of the shard's entries and blocks, without the versions.
func getTileWeight(totals state.Totals) int64 {
	return totals.TileCount - totals.Versions.Count - totals.CountLiveIndexedTiles() + (totals.Indexed.Bytes-totals.Versions.BlockBytes)/entrySize
}

// weightedKey is the key of a record, or the first key of a block.
type weightedKey struct {
	key  tile.RoutingKey
	size int64
}

// visitWeights calls visit for the shard's records and blocks in key order, with the weight up to and including each,
// until it returns false.
func (s *Splitter) visitWeights(visit func(key tile.RoutingKey, weight int64) bool) error {
	var totalSize int64
	for keys := s.state.GetRange(); keys.Contains(keys.Start); {
		slice, err := s.readWeights(keys)
		if err = errors.Join(err, s.term.Sleep(0)); err != nil || len(slice) == 0 {
			return err
		}
		for _, weighted := range slice {
			if totalSize += weighted.size; !visit(weighted.key, totalSize/entrySize) {
				return nil
			}
		}
		keys.Start = slice[len(slice)-1].key + "\x00"
	}
	return nil
}

// readWeights returns the first importSliceCount records and blocks that start in keys.
func (s *Splitter) readWeights(keys tile.Range) (slice []weightedKey, err error) {
	err = s.term.Index.Read(keys, func(index *tileindex.Reader) {
		index.IgnoreIndexedTiles()
		for isValid := index.Seek(keys.Start); isValid && len(slice) < importSliceCount; isValid = index.Next() {
			slice = append(slice, weightedKey{index.GetKey(), entrySize})
		}
		limit := len(slice) + importSliceCount
		for block := range index.VisitBlocks {
			if len(slice) == limit {
				return
			} else if block.FirstKey >= keys.Start {
				slice = append(slice, weightedKey{block.FirstKey, int64(block.GetStoredSize())})
			}
		}
	})
	slices.SortStableFunc(slice, func(a, b weightedKey) int { return cmp.Compare(a.key, b.key) })
	return slice[:min(len(slice), importSliceCount)], err
}

func (s *Splitter) measureWeight() (total int64, err error) {
	err = s.visitWeights(func(_ tile.RoutingKey, weight int64) bool {
		total = weight
		return true
	})
	return total, err
}

// FindMiddleKey returns a boundary with 40 to 60% of an index of totalWeight below it: between localities if possible.
func (s *Splitter) FindMiddleKey(totalWeight int64) (tile.RoutingKey, error) {
	var low, middle, locality tile.RoutingKey
	err := s.visitWeights(func(key tile.RoutingKey, weight int64) bool {
		previous := locality
		if locality = key.GetLocality(); middle == "" && weight >= totalWeight/2 {
			middle = key
		}
		if 5*weight <= 2*totalWeight {
			low = key
		} else if locality != previous {
			middle = locality
			return false
		}
		return 5*weight <= 3*totalWeight
	})
	return findSeparator(low, middle), err
}
