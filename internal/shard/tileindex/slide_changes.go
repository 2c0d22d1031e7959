package tileindex

import (
	"cmp"

	"stripeseal/internal/base/tile"
)

// This file makes the slide records follow the changes of tiles. An Update queues them while the state's mutex is
// held, and the table follows in Update.Write, where it may read the store.

// slideEvent is the change of one tile, or else an action.
type slideEvent struct {
	record *Record
	after  TileTotals
	// stamp is zero for an import, which is not a change.
	stamp            Stamp
	isPut, hasLevel4 bool
	action           func(*SlideTable)
}

// NoteChange follows a put, a change of attributes or a delete of record.
func (u *Update) NoteChange(record *Record, stamp Stamp, isPut bool) {
	if u.events == nil {
		u.events = make([]slideEvent, 0, len(u.requests))
	}
	u.events = append(u.events, slideEvent{record: record, after: record.getTotals(), stamp: stamp, isPut: isPut, hasLevel4: u.HasLevel4})
}

func (u *Update) queueAction(action func(*SlideTable)) {
	u.events = append(u.events, slideEvent{action: action})
}

func (t *SlideTable) applyEvent(event *slideEvent) {
	if event.action != nil {
		event.action(t)
		return
	}
	key, before := event.record.Key, event.record.counted
	event.record.counted = event.after
	// A migration cannot tell whether a delete has followed a marker. One from feature level 4 gets its record at once.
	_, completesSlide := GetCompletedSlide(key)
	if completesSlide = completesSlide && event.isPut && event.hasLevel4; completesSlide && t.header.Phase == SlidesNotStarted {
		t.header.Phase = SlidesMigrating
		t.noteUnknownHistory(event.stamp)
	}
	if t.header.Phase == SlidesNotStarted || before.TileCount+event.after.TileCount == 0 {
		return
	}
	locality, slide, isSlideKey := t.locateKey(key)
	if !isSlideKey {
		return
	}
	isDelete := event.after.TileCount == 0
	history := event.stamp.getHistory(isDelete)
	if !t.header.isCounted(key) {
		if completesSlide {
			slide = t.ensureRecord(locality)
		}
		t.replaceTile(cmp.Or(slide, t.ungrouped), key, TileTotals{}, TileTotals{}, history)
		if event.hasLevel4 && event.stamp != (Stamp{}) {
			t.finishChange(slide, locality, event, false)
			t.changeNestedSlides(slide, locality, event)
		}
		return
	}
	wasComplete := slide != nil && slide.IsComplete()
	t.replaceTile(cmp.Or(slide, t.ungrouped), key, before, event.after, history)
	isMarker := isCompletionMarker(key, locality)
	if slide == nil && event.isPut && (before.TileCount == 0 || isMarker) {
		slide = t.considerLocality(key, locality, event.stamp.Position)
	}
	if event.stamp != (Stamp{}) {
		t.finishChange(slide, locality, event, wasComplete)
		t.changeNestedSlides(slide, locality, event)
	}
}

// locateKey returns the locality of key, and its record or nil.
func (t *SlideTable) locateKey(key tile.RoutingKey) (locality tile.RoutingKey, slide *Slide, isSlideKey bool) {
	if !IsSlideKey(key) {
		return "", nil, false
	}
	locality = key.GetLocality()
	return locality, t.findSlide(locality), true
}

// considerLocality follows the addition of key to the ungrouped tiles. It returns the record of its locality if it
// gets one now, or else nil.
func (t *SlideTable) considerLocality(key, locality tile.RoutingKey, position Position) *Slide {
	if isCompletionMarker(key, locality) {
		return t.promoteLocality(locality, t.listTiles(locality))
	}
	isRecent, needsCount := t.header.candidates.addInsert(key, locality, position)
	if isRecent {
		t.cached[locality] = nil
	}
	if !needsCount {
		return nil
	}
	tiles := t.listTiles(locality)
	if t.header.candidates.setTileCount(locality, len(tiles)); len(tiles) < MinSlideTileCount {
		return nil
	}
	return t.promoteLocality(locality, tiles)
}

// promoteLocality moves all tiles of locality from the ungrouped ones to a new record.
func (t *SlideTable) promoteLocality(locality tile.RoutingKey, tiles []countedTile) *Slide {
	slide := t.addSlide(locality)
	slide.History = t.ungrouped.getHistory(GetLocalityRange(locality))
	for _, moved := range tiles {
		t.replaceTile(t.ungrouped, moved.key, moved.TileTotals, TileTotals{}, History{})
		t.replaceTile(slide, moved.key, TileTotals{}, moved.TileTotals, History{})
	}
	return slide
}

// countedTile is a tile as the table has seen it. The totals count only if IsSlideKey.
type countedTile struct {
	key tile.RoutingKey
	TileTotals
}

// listTiles returns the counted tiles of locality.
func (t *SlideTable) listTiles(locality tile.RoutingKey) (tiles []countedTile) {
	t.scanTiles(GetLocalityRange(locality), func(found countedTile) bool {
		if !t.header.isCounted(found.key) {
			return false
		}
		// A locality below this one may have the same hash.
		if found.key.GetLocality() == locality {
			tiles = append(tiles, found)
		}
		return true
	})
	return tiles
}

// scanTiles visits the tiles of keys as they are at the current event: those of the store, overlaid with those of the
// running update. It skips the catalog, whose changes are no events. visit returns whether to continue.
func (t *SlideTable) scanTiles(keys tile.Range, visit func(countedTile) bool) {
	err := t.index.Read(keys, func(stored *Reader) {
		overlay := t.records[searchRecords(t.records, keys.Start):]
		// storedKey is empty after the last stored record.
		var storedKey tile.RoutingKey
		setStoredKey := func(isValid bool) {
			for isValid {
				if storedKey = stored.GetKey(); !storedKey.IsCatalog() {
					return
				}
				bucket, _ := storedKey.Split()
				isValid = stored.Seek(tile.GetPrefixEnd(tile.NewCatalogKey(bucket, "")))
			}
			storedKey = ""
		}
		for setStoredKey(stored.Seek(keys.Start)); ; {
			var next countedTile
			switch hasOverlay := len(overlay) > 0 && keys.Contains(overlay[0].Key); {
			case hasOverlay && (storedKey == "" || overlay[0].Key <= storedKey):
				next, overlay = countedTile{overlay[0].Key, overlay[0].counted}, overlay[1:]
			case storedKey != "":
				entry := stored.GetEntry()
				next = countedTile{storedKey, (&Record{Exists: !t.isRemoved(&entry), Entry: entry}).getTotals()}
			default:
				return
			}
			if next.key == storedKey {
				setStoredKey(stored.Next())
			}
			if next.TileCount > 0 && !next.key.IsCatalog() && !visit(next) {
				return
			}
		}
	})
	t.err = cmp.Or(t.err, err)
}

// getTotals requires a tile at the reader's position.
func (r *Reader) getTotals() TileTotals {
	return (&Record{Exists: true, Entry: r.GetEntry()}).getTotals()
}
