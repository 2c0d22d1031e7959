// Package slidecheck compares the slide records of a replica with a recount of its entries.
package slidecheck

import (
	"cmp"
	"fmt"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// Records is the slide records of a replica.
type Records struct {
	tileindex.SlideStatus
	// Slides is in key order, and starts with tileindex.Ungrouped.
	Slides []*tileindex.Slide
}

// countedTile is an entry that the records must count.
type countedTile struct {
	key  tile.RoutingKey
	info tile.Info
	// oldestAt is below info.ModifiedAt if a block has only bounds of the time.
	oldestAt int64
}

// Verify returns the records of index. The error describes a difference, or is tileindex.ErrSlidesUnknown.
func Verify(index tileindex.Index) (records Records, err error) {
	tiles := map[tile.RoutingKey][]countedTile{}
	err = index.ReadSlides(tileindex.AllKeys, func(slides *tileindex.SlideReader) {
		records = Records{SlideStatus: slides.GetStatus(), Slides: []*tileindex.Slide{slides.GetUngrouped()}}
		for slide := range slides.VisitSlides {
			records.Slides, tiles[slide.Locality] = append(records.Slides, slide), []countedTile{}
		}
		slides.ReadEntries(tileindex.AllKeys, func(entries *tileindex.Reader) {
			for isValid := entries.Seek(""); isValid; isValid = entries.Next() {
				key := entries.GetKey()
				if bucket, _ := key.Split(); key.IsCatalog() || key.IsInAuditLog() || tile.IsInternalBucket(bucket) {
					continue
				}
				owner := key.GetLocality()
				if tiles[owner] == nil {
					owner = tileindex.Ungrouped
				}
				entry := entries.GetEntry()
				tiles[owner] = append(tiles[owner], countedTile{key: key, info: entry.Info, oldestAt: entry.GetOldestAt()})
			}
		})
	})
	if err != nil {
		return records, err
	}
	expected := records.SlideStatus
	expected.SlideCount, expected.TombstoneCount = 0, 0
	for _, slide := range records.Slides {
		if err := verifySlide(slide, tiles[slide.Locality]); err != nil {
			return records, fmt.Errorf("the record of %q: %w", slide.Locality, err)
		}
		if slide.Locality != tileindex.Ungrouped {
			expected.SlideCount += min(slide.TileCount, 1)
			expected.TombstoneCount += 1 - min(slide.TileCount, 1)
		}
	}
	if records.SlideStatus != expected {
		return records, fmt.Errorf("the status is %+v, expected %+v", records.SlideStatus, expected)
	}
	return records, nil
}

func verifySlide(slide *tileindex.Slide, tiles []countedTile) error {
	for _, counted := range tiles {
		locality := counted.key.GetLocality()
		isMarker := strings.HasSuffix(string(locality), "/") && counted.key == locality+tile.CompletionMarker
		if isMarker && slide.Locality == tileindex.Ungrouped {
			return fmt.Errorf("the slide of %q has no record", counted.key)
		}
	}
	err := verifyTotals(slide.TileTotals, slide.History, tileindex.AllKeys, tiles)
	for index, partition := range slide.Partitions {
		if partition.LastChange.Compare(slide.LastChange) > 0 {
			return fmt.Errorf("partition %d has changed at %+v, after its slide", index, partition.LastChange)
		}
		err = cmp.Or(err, verifyTotals(partition.TileTotals, partition.History, slide.GetPartitionRange(index), tiles))
	}
	return err
}

// verifyTotals counts those of tiles that are in keys.
func verifyTotals(totals tileindex.TileTotals, history tileindex.History, keys tile.Range, tiles []countedTile) error {
	var tileCount, size int64
	for _, counted := range tiles {
		if !keys.Contains(counted.key) {
			continue
		}
		tileCount, size = tileCount+1, size+int64(counted.info.GetObjectSize())
		if modifiedAt := counted.info.ModifiedAt; modifiedAt < totals.OldestAt || counted.oldestAt > totals.NewestAt {
			return fmt.Errorf("%+v excludes the time %d of %q", totals, modifiedAt, counted.key)
		}
	}
	switch {
	case totals.TileCount != tileCount || totals.Bytes != size:
		return fmt.Errorf("%q has %+v, expected %d tiles of %d bytes", keys, totals, tileCount, size)
	case tileCount > 0 && history.LastChange == tileindex.Position{}, history.LastDelete.Compare(history.LastChange) > 0:
		return fmt.Errorf("%q has %d tiles and the history %+v", keys, tileCount, history)
	}
	return nil
}
