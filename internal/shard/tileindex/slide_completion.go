package tileindex

import (
	"iter"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// This file has the completion of the slides that are not one locality in one shard, and what the change feed reads.
//
// A nested slide is a coordinate directory that has had a completion marker, such as slides/0017/ in the locality
// slides/. Its record has a history and a completion, but counts no tile, so all else treats it as a tombstone.

// Change is a change of one slide. A tile that is in a nested slide has one Change for each slide around it.
type Change struct {
	Stamp
	Slide tile.RoutingKey
	Key   tile.RoutingKey
	Flags ChangeFlags
}

// ChangeFlags is stored.
type ChangeFlags uint8

const (
	// ChangeIsPlain means that the slide has tiles afterwards, and is not complete.
	ChangeIsPlain ChangeFlags = 1 << iota
	// ChangeIsUrgent means that the slide has become complete, incomplete or empty in this shard.
	ChangeIsUrgent
	// ChangeIsInLargeSlide means that the slide has partitions.
	ChangeIsInLargeSlide
	// ChangeIsWhole means that any tile of the slide may have changed. Key then equals Slide.
	ChangeIsWhole
	// ChangeIsDeletedDirectory stands for deleted slides at any depth under Slide. Only a coalesced outbox has it.
	ChangeIsDeletedDirectory
)

// PartCompletion completes a slide in a shard that does not have the key of its completion marker.
type PartCompletion struct {
	Slide tile.RoutingKey `cbor:"1,keyasint"`
	// LastChange is the encoded SlidePart.LastChange. The part is complete only while that stays the same.
	LastChange []byte `cbor:"2,keyasint"`
	// Time is that of the marker's put.
	Time int64 `cbor:"3,keyasint"`
	// IsRevoked ends the completion at LastChange instead, in the shard that has the marker. It needs feature level 4.
	IsRevoked bool `cbor:"4,keyasint,omitempty"`
	// EndsBefore, unless 0, only ends a completion that is dated before it, because a part of the image in another locality has
	// changed at Time. It needs feature level 4.
	EndsBefore int64 `cbor:"5,keyasint,omitempty"`
	// PartChanges has that change and the earlier ones, which also end past completions.
	PartChanges ChangeSpans `cbor:"6,keyasint,omitempty"`
}

// SlidePart is the state of a slide in one shard.
type SlidePart struct {
	HasTiles, IsComplete, HasNestedSlides bool
	// LastChange is zero if the slide has no record.
	LastChange Position
	// ChangedAt and CompletedAt are in Unix milliseconds.
	ChangedAt, CompletedAt int64
}

// GetCompletedSlide returns the slide that a put of key completes, if key is a completion marker.
func GetCompletedSlide(key tile.RoutingKey) (slide tile.RoutingKey, isMarker bool) {
	if !strings.HasSuffix(string(key), "/"+tile.CompletionMarker) || !IsSlideKey(key) {
		return "", false
	}
	return key[:len(key)-len(tile.CompletionMarker)], true
}

// IsNested reports whether the record is that of a nested slide.
func (s *Slide) IsNested() bool { return s.Locality != Ungrouped && isNested(s.Locality) }

func isNested(slide tile.RoutingKey) bool { return slide.GetLocality() != slide }

// visitDirectories yields the directories of key that are longer than outer, outermost first.
func visitDirectories(key, outer tile.RoutingKey) iter.Seq[tile.RoutingKey] {
	return func(yield func(tile.RoutingKey) bool) {
		for index := len(outer); index < len(key); index++ {
			if key[index] == '/' && !yield(key[:index+1]) {
				return
			}
		}
	}
}

// finishChange follows the update of slide's history. slide is nil for a directory without a record.
func (t *SlideTable) finishChange(slide *Slide, directory tile.RoutingKey, event *slideEvent, wasComplete bool) {
	change := Change{Stamp: event.stamp, Slide: directory, Key: event.record.Key}
	isMarker, isDelete := isCompletionMarker(change.Key, directory), event.after.TileCount == 0
	if isMarker && event.isPut {
		slide.Completion = event.stamp
	} else if isMarker && isDelete && slide != nil {
		slide.Completion = Stamp{}
	}
	// The tiles of the marker's own write have its position, wherever they are in that write.
	isComplete := slide != nil && slide.IsComplete()
	if !isDelete && !isComplete {
		change.Flags |= ChangeIsPlain
	}
	if isComplete || wasComplete || slide != nil && slide.TileCount == 0 && !slide.IsNested() {
		change.Flags |= ChangeIsUrgent
	}
	if slide != nil && len(slide.Partitions) > 0 {
		change.Flags |= ChangeIsInLargeSlide
	}
	t.reportChange(change)
}

// finishBlockDelete follows the delete of all tiles of block, which are in slide. With hasLevel4, it names each descriptor,
// since the completion of its image must end.
func (t *SlideTable) finishBlockDelete(slide *Slide, block *LoadedBlock, stamp Stamp, hasLevel4 bool) {
	if !slide.HasNestedSlides && len(slide.Partitions) == 0 {
		t.reportChange(Change{Stamp: stamp, Slide: slide.Locality, Key: slide.Locality, Flags: ChangeIsWhole | ChangeIsUrgent})
		for key := range block.VisitEntries {
			if hasLevel4 && strings.HasSuffix(string(key), tile.DeepZoomExtension) {
				t.reportChange(Change{Stamp: stamp, Slide: slide.Locality, Key: key, Flags: ChangeIsUrgent})
			}
		}
		return
	}
	event := slideEvent{record: &Record{}, stamp: stamp}
	for event.record.Key = range block.VisitEntries {
		t.finishChange(slide, slide.Locality, &event, true)
		t.changeNestedSlides(slide, slide.Locality, &event)
	}
}

// reportChange passes change to the feed. No cursor of that exists before all shards have the phase SlidesKnown.
func (t *SlideTable) reportChange(change Change) {
	if t.header.Phase == SlidesKnown && t.OnChange != nil {
		t.OnChange(change)
	}
}

// changeNestedSlides applies event to the nested slides of its key. parent is the record of locality, or nil.
func (t *SlideTable) changeNestedSlides(parent *Slide, locality tile.RoutingKey, event *slideEvent) {
	key := event.record.Key
	// From level 4, a marker that completes nothing makes its directory a slide too.
	isStored := event.isPut || event.hasLevel4 && event.after.TileCount > 0
	if completed, isMarker := GetCompletedSlide(key); isMarker && isStored && completed != locality {
		t.ensureRecord(completed)
	} else if parent == nil || !parent.HasNestedSlides {
		return
	}
	for directory := range visitDirectories(key, locality) {
		nested := t.findSlide(directory)
		if nested == nil {
			t.cached[directory] = nil
			continue
		}
		wasComplete := nested.IsComplete()
		nested.endPeriod(t.changedAt)
		nested.merge(event.stamp.getHistory(event.after.TileCount == 0))
		t.markChanged(nested)
		t.finishChange(nested, directory, event, wasComplete)
	}
}

// ensureRecord returns the record of a locality or of a nested slide, and adds it if there is none.
func (t *SlideTable) ensureRecord(directory tile.RoutingKey) *Slide {
	slide := t.findSlide(directory)
	if directory == Ungrouped || !isNested(directory) {
		if slide == nil {
			slide = t.promoteLocality(directory, t.listTiles(directory))
		}
		return slide
	}
	// The tombstone of a locality may have been removed before those of its nested slides.
	parent := t.ensureRecord(directory.GetLocality())
	parent.HasNestedSlides = true
	t.markChanged(parent)
	if slide == nil {
		slide = t.addSlide(directory)
		slide.History = parent.getHistory(GetLocalityRange(directory))
	}
	return slide
}

// completePart only adds the record if the sender has seen none. A delayed completion replaces no later one.
func (t *SlideTable) completePart(request *PartCompletion, position Position) {
	directory := request.Slide
	completion := Stamp{Position: ReadPosition(wire.NewReader(request.LastChange)), Time: request.Time}
	if t.header.Phase != SlidesKnown {
		return
	} else if request.EndsBefore != 0 {
		t.endCompletion(request, position)
		return
	}
	slide := t.ensureRecord(directory)
	if slide.LastChange == (Position{}) {
		slide.LastChange = position
	}
	t.markChanged(slide)
	if len(slide.CompletionHistory.Periods) > 0 && request.Time != 0 {
		slide.endPeriod(request.Time)
	}
	if request.IsRevoked {
		if slide.Completion.Position == completion.Position {
			slide.Completion.Position = Position{}
		}
	} else if completion.Position != (Position{}) && completion.Position.Compare(slide.Completion.Position) >= 0 {
		slide.Completion = completion
		stamp := Stamp{Position: position, Time: completion.Time}
		t.reportChange(Change{Stamp: stamp, Slide: directory, Key: directory + tile.CompletionMarker, Flags: ChangeIsUrgent})
	}
}

// endCompletion counts as a change of the slide, so that no delayed PartCompletion undoes it.
func (t *SlideTable) endCompletion(request *PartCompletion, position Position) {
	slide, stamp := t.findSlide(request.Slide), Stamp{Position: position, Time: request.Time}
	if slide == nil {
		return
	}
	if slide.IsComplete() && slide.Completion.Time < request.EndsBefore {
		slide.endPeriod(request.Time)
		slide.merge(stamp.getHistory(false))
		t.markChanged(slide)
		t.reportChange(Change{Stamp: stamp, Slide: request.Slide, Key: request.Slide + tile.CompletionMarker, Flags: ChangeIsUrgent})
	}
	if corrected, isChanged := slide.CompletionHistory.excludeChanges(request.PartChanges); isChanged {
		slide.CompletionHistory = corrected
		t.markChanged(slide)
	}
}

// hasNestedTiles reports whether slide, which counts no tile, is a nested slide that has tiles.
func (t *SlideTable) hasNestedTiles(slide *Slide) (hasTiles bool) {
	if slide.IsNested() {
		t.scanTiles(GetLocalityRange(slide.Locality), func(countedTile) bool {
			hasTiles = true
			return false
		})
	}
	return hasTiles
}

// DescribePart returns the state of the tiles of slide in keys. isCounted means that keys has all of the slide's tiles
// that the index has, so that a record's count can replace a read of the entries.
func (r *SlideReader) DescribePart(slide tile.RoutingKey, keys tile.Range, isCounted bool) (part SlidePart) {
	record := r.store.findSlide(slide)
	if record != nil {
		part = SlidePart{
			HasTiles: record.TileCount > 0, IsComplete: record.IsComplete(), HasNestedSlides: record.HasNestedSlides,
			LastChange: record.LastChange, ChangedAt: record.ChangedAt, CompletedAt: record.Completion.Time,
		}
		if isCounted && !record.IsNested() {
			return part
		}
	}
	r.ReadEntries(keys, func(entries *Reader) {
		part.HasTiles = entries.Seek(keys.Start)
		for count, isValid := 0, part.HasTiles; record == nil && isValid && count < MinSlideTileCount; count++ {
			part.ChangedAt, isValid = max(part.ChangedAt, entries.GetEntry().Info.ModifiedAt), entries.Next()
		}
	})
	return part
}

// IsTombstone reports whether no tile belongs to slide.
func (r *SlideReader) IsTombstone(slide *Slide) bool {
	return slide.TileCount == 0 &&
		(!slide.IsNested() || !r.DescribePart(slide.Locality, GetLocalityRange(slide.Locality), false).HasTiles)
}

// ListNestedSlides returns the first limit nested slides that start in keys, which is a part of one locality.
func (r *SlideReader) ListNestedSlides(keys tile.Range, limit int) (slides []tile.RoutingKey) {
	iterator, prefixLength := r.store.iterator, len(getSlideKey(r.store.id, ""))
	end := string(getSlideKey(r.store.id, keys.End))
	isValid := iterator.SeekGE(getSlideKey(r.store.id, keys.Start))
	for ; isValid && string(iterator.Key()) < end && len(slides) < limit; isValid = iterator.Next() {
		if slide := tile.RoutingKey(iterator.Key()[prefixLength:]); isNested(slide) {
			slides = append(slides, slide)
		}
	}
	return slides
}

// ListEnclosingSlides returns the nested slides of locality that start before key, and contain it.
func (r *SlideReader) ListEnclosingSlides(key, locality tile.RoutingKey) (slides []tile.RoutingKey) {
	for directory := range visitDirectories(key[:len(key)-1], locality) {
		if r.store.findSlide(directory) != nil {
			slides = append(slides, directory)
		}
	}
	return slides
}
