package shard

import (
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// afterAllKeys is above every key of a tile.
var afterAllKeys = strings.Repeat("\xff", tile.MaxStoredKeyLength+1)

// expirySkipper lets the expiry of one locality skip the slide, or those of its partitions, whose record shows that
// no tile is old enough. It only ever keeps tiles.
type expirySkipper struct {
	index tileindex.Index
	// shardKeys is the range of the shard, and base that of the keyScan.
	shardKeys tile.Range
	base      tile.RoutingKey

	keptCount int
	// checkedEnd is the end of the last range whose record was read.
	checkedEnd string
}

// skipYoungTiles takes a key that slice keeps for its time. It returns the key to continue from, or "" for the next.
func (s *expirySkipper) skipYoungTiles(key string, slice *deleteSlice) (skipTo string) {
	// A smaller locality is scanned faster than a record is read.
	if s.keptCount++; s.keptCount < tileindex.MinSlideTileCount || key < s.checkedEnd {
		return ""
	}
	s.checkedEnd = afterAllKeys
	routingKey := s.base + tile.RoutingKey(key)
	if !tileindex.IsSlideKey(routingKey) {
		return ""
	}
	var keys tile.Range
	var totals tileindex.TileTotals
	err := s.index.ReadSlides(s.shardKeys, func(slides *tileindex.SlideReader) {
		slide, _ := slides.GetSlide(routingKey.GetLocality())
		keys, totals = slide.FindTotals(routingKey)
	})
	if err != nil {
		return "" // The scan needs no record.
	}
	// The record says nothing about the slide's tiles in the next shard.
	for _, end := range [...]tile.RoutingKey{keys.End, s.shardKeys.End} {
		if endKey, isInScan := strings.CutPrefix(string(end), string(s.base)); isInScan {
			s.checkedEnd = min(s.checkedEnd, endKey)
		}
	}
	if totals.OldestAt < slice.modifiedBefore {
		return ""
	}
	slice.oldestKeptAt = min(slice.oldestKeptAt, totals.OldestAt)
	return s.checkedEnd
}
