package tileindex

import (
	"cmp"

	"stripeseal/internal/base/tile"
)

// MaxSlideStepCount bounds the tiles that one step of a SlideMaintenance reads.
const MaxSlideStepCount = 1024

// SlideMaintenance is work on the slide records that changes no tile. A leader chooses it, and every replica does
// it on its own index. A step that does not fit the records has no effect, so it needs no other condition.
type SlideMaintenance struct {
	// Time is the cluster time, in Unix milliseconds. Only a migration needs it.
	Time int64 `cbor:"1,keyasint,omitempty"`
	// MigratedCount is the number of tiles by which the migration advances.
	MigratedCount int `cbor:"2,keyasint,omitempty"`
	// Forgotten is the localities whose tombstones are removed.
	Forgotten  []tile.RoutingKey `cbor:"3,keyasint,omitempty"`
	Steps      []PartitionStep   `cbor:"4,keyasint,omitempty"`
	Completion *PartCompletion   `cbor:"9,keyasint,omitempty"`
}

// MaintainSlides applies work, which is at position.
func (u *Update) MaintainSlides(work *SlideMaintenance, position Position) {
	infersCompletions := !u.HasLevel4
	u.queueAction(func(t *SlideTable) {
		if work.MigratedCount > 0 {
			t.migrate(Stamp{Position: position, Time: work.Time}, work.MigratedCount, infersCompletions)
		}
		for _, locality := range work.Forgotten {
			t.forgetSlide(locality)
		}
		for _, step := range work.Steps {
			t.applyPartitionStep(step)
		}
		if work.Completion != nil {
			t.completePart(work.Completion, position)
		}
	})
}

// NoteEmptyShard precedes a write of feature level 3 to a shard without tiles, which needs no migration.
func (u *Update) NoteEmptyShard(stamp Stamp) {
	u.queueAction(func(t *SlideTable) {
		if t.header.Phase != SlidesKnown {
			t.noteUnknownHistory(stamp)
			t.header.Phase, t.header.cursor = SlidesKnown, ""
		}
	})
}

// noteUnknownHistory accounts for the changes of keys that were not counted: any may just have been deleted.
func (t *SlideTable) noteUnknownHistory(stamp Stamp) {
	t.header.ForgottenThrough = stamp.Position
	t.ungrouped.merge(stamp.getHistory(true))
	t.markChanged(t.ungrouped)
}

// migrate counts the next count tiles.
func (t *SlideTable) migrate(stamp Stamp, count int, infersCompletions bool) {
	if t.header.Phase == SlidesKnown {
		return
	}
	var tiles []countedTile
	t.scanTiles(tile.Range{Start: t.header.cursor}, func(found countedTile) bool {
		tiles = append(tiles, found)
		return len(tiles) <= count
	})
	t.header.Phase = SlidesMigrating
	t.noteUnknownHistory(stamp)
	for _, found := range tiles[:min(count, len(tiles))] {
		if IsSlideKey(found.key) {
			t.header.cursor = found.key + "\x00"
			t.migrateTile(found, stamp, infersCompletions)
		}
	}
	if len(tiles) > count {
		t.header.cursor = findSeparator(tiles[count-1].key, tiles[count].key)
	} else {
		t.header.Phase, t.header.cursor = SlidesKnown, ""
	}
}

// migrateTile adds a tile whose history is unknown. With infersCompletions, as at feature level 3, its slide is complete if
// no tile is newer than the marker, which overlooks deletes.
func (t *SlideTable) migrateTile(found countedTile, stamp Stamp, infersCompletions bool) {
	locality, slide, _ := t.locateKey(found.key)
	wasComplete := slide != nil && slide.IsComplete()
	t.replaceTile(cmp.Or(slide, t.ungrouped), found.key, TileTotals{}, found.TileTotals, stamp.getHistory(true))
	if slide == nil {
		if slide = t.considerLocality(found.key, locality, stamp.Position); slide == nil {
			return
		}
	}
	if isCompletionMarker(found.key, locality) {
		wasComplete, slide.Completion.Time = wasComplete || infersCompletions, found.NewestAt
	}
	if wasComplete && (!infersCompletions || slide.NewestAt <= slide.Completion.Time) {
		slide.Completion.Position = stamp.Position
	} else if wasComplete {
		slide.Completion = Stamp{}
	}
}

// forgetSlide removes a tombstone. The ungrouped tiles take over its history, so that stays an upper bound.
func (t *SlideTable) forgetSlide(locality tile.RoutingKey) {
	slide := t.findSlide(locality)
	if slide == nil || slide == t.ungrouped || slide.TileCount > 0 || t.hasNestedTiles(slide) {
		return
	}
	t.header.ForgottenThrough.raiseTo(slide.LastChange)
	t.ungrouped.merge(slide.History)
	partitions := t.ungrouped.listPartitions(GetLocalityRange(locality))
	for index := range partitions {
		partitions[index].merge(slide.History)
		partitions[index].isChanged = true
	}
	t.markChanged(t.ungrouped)
	t.removeSlide(slide)
}
