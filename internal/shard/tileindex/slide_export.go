package tileindex

import (
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
)

// A split's child counts the entries that it imports. From the records of its parent it takes only what entries
// do not tell: which localities have records, and their partitions, histories and completions.

// maxExportedTombstoneCount bounds one result of ExportTombstones.
const maxExportedTombstoneCount = 512

// exportedSlides is the part of an Export that needs feature level 3.
type exportedSlides struct {
	forgottenThrough Position
	// slides starts with Ungrouped.
	slides []*Slide
}

func (r *SlideReader) beginExport() *exportedSlides {
	return &exportedSlides{forgottenThrough: r.header.ForgottenThrough, slides: []*Slide{r.GetUngrouped()}}
}

// addSlides adds the records of the slides of exported.Records, if they are known. If not, the child migrates.
func (x Index) addSlides(exported *Export) error {
	return ignoreUnknownSlides(x.ReadSlides(AllKeys, func(reader *SlideReader) {
		exported.slides = reader.beginExport()
		// records has nil for a directory without one.
		records := map[tile.RoutingKey]*Slide{}
		addRecord := func(directory tile.RoutingKey) *Slide {
			slide, isRead := records[directory]
			if !isRead {
				if slide = reader.store.findSlide(directory); slide != nil {
					exported.slides.slides = append(exported.slides.slides, slide)
				}
				records[directory] = slide
			}
			return slide
		}
		for _, record := range exported.Records {
			key := record.Key
			if !IsSlideKey(key) {
				continue
			}
			if parent := addRecord(key.GetLocality()); parent != nil && parent.HasNestedSlides {
				for directory := range visitDirectories(key, parent.Locality) {
					addRecord(directory)
				}
			}
		}
	}))
}

// ExportSpanningSlides calls send with the records of the slides that span a bound of keys, if there are any. A change
// of their other keys may have completed them, or have ended their completion.
func (x Index) ExportSpanningSlides(keys tile.Range, send func(Export) error) error {
	var exported *exportedSlides
	err := x.ReadSlides(keys, func(reader *SlideReader) {
		exported = reader.beginExport()
		for _, bound := range [...]tile.RoutingKey{keys.Start, keys.End} {
			for directory := range visitDirectories(bound, bound.GetHashPrefix()) {
				if slide := reader.store.findSlide(directory); slide != nil && directory != keys.End {
					exported.slides = append(exported.slides, slide)
				}
			}
		}
	})
	if err != nil || len(exported.slides) == 1 {
		return ignoreUnknownSlides(err)
	}
	return send(Export{slides: exported})
}

// ExportTombstones calls send with exports of the records in keys that no entry leads to.
func (x Index) ExportTombstones(keys tile.Range, send func(Export) error) error {
	for last, hasMore := Ungrouped, true; hasMore; keys.Start = max(keys.Start, last) {
		var exported *exportedSlides
		hasMore = false
		err := x.ReadSlides(keys, func(reader *SlideReader) {
			exported = reader.beginExport()
			for slide := range reader.VisitSlides {
				if hasMore = len(exported.slides) > maxExportedTombstoneCount; hasMore {
					return
				}
				// All tiles of a slide that spans a bound may be outside keys.
				slideKeys := GetLocalityRange(slide.Locality)
				isSpanning := slideKeys.Contains(keys.Start) || slideKeys.Contains(keys.End)
				if slide.Locality > last && (slide.TileCount == 0 || isSpanning) {
					exported.slides, last = append(exported.slides, slide), slide.Locality
				}
			}
		})
		if err != nil {
			return ignoreUnknownSlides(err)
		}
		if err := send(Export{slides: exported}); err != nil {
			return err
		}
	}
	return nil
}

func ignoreUnknownSlides(err error) error {
	if errors.Is(err, ErrSlidesUnknown) {
		return nil
	}
	return err
}

// BeginImport discards the slide records of an earlier attempt of a split.
func (u *Update) BeginImport() { u.queueAction((*SlideTable).clear) }

// ImportSlides precedes ImportRecord for the records of exported. isEmpty means that the shard has no tile.
func (u *Update) ImportSlides(exported *Export, isEmpty bool) {
	if exported.slides == nil {
		return
	}
	u.queueAction(func(t *SlideTable) {
		if t.header.Phase != SlidesKnown && !isEmpty {
			return // The parent has finished its migration during the split.
		}
		t.header.Phase, t.header.ForgottenThrough = SlidesKnown, exported.slides.forgottenThrough
		for _, source := range exported.slides.slides {
			t.importSlide(source)
		}
	})
}

// ImportRecord gives target the state of exported. That is not a change of its slide.
func (u *Update) ImportRecord(target *Record, exported *ExportedRecord) {
	target.Entry, target.Generation, target.Exists = exported.Entry, exported.Generation, exported.Exists
	target.Version, target.IsChanged = exported.Version, true
	u.NoteChange(target, Stamp{}, false)
}

// DropSlides follows ImportRecord for the records of dropped. It removes the slides outside keys that they have
// emptied. Those are not deleted, so they leave no tombstone.
func (u *Update) DropSlides(dropped *Export, keys tile.Range) {
	u.queueAction(func(t *SlideTable) {
		for _, record := range dropped.Records {
			_, slide, _ := t.locateKey(record.Key)
			if slide != nil && slide.TileCount == 0 && !keys.Overlaps(GetLocalityRange(slide.Locality)) {
				t.removeSlide(slide)
			}
		}
	})
}

func (t *SlideTable) importSlide(source *Slide) {
	slide := t.ensureRecord(source.Locality)
	if slide.TileCount == 0 && len(slide.Partitions) == 0 {
		for _, partition := range source.Partitions {
			slide.Partitions = append(slide.Partitions, Partition{Start: partition.Start, isChanged: true})
		}
	}
	slide.History, slide.Completion, slide.CompletionHistory = source.History, source.Completion, source.CompletionHistory
	for index := range slide.Partitions {
		partition, history := &slide.Partitions[index], source.getHistory(slide.GetPartitionRange(index))
		partition.History, partition.isChanged = history, partition.isChanged || partition.History != history
	}
	t.markChanged(slide)
}

func (e *exportedSlides) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(e.forgottenThrough.Append(buffer), len(e.slides))
	for _, slide := range e.slides {
		buffer = slide.appendFields(wire.AppendBytes(buffer, slide.Locality))
		var previous tile.RoutingKey
		for _, partition := range slide.Partitions {
			buffer, previous = wire.AppendKey(buffer, previous, partition.Start), partition.Start
			buffer = appendSummary(buffer, &partition.TileTotals, &partition.History)
		}
	}
	return buffer
}

func readExportedSlides(reader *wire.Reader) *exportedSlides {
	return &exportedSlides{forgottenThrough: ReadPosition(reader), slides: codec.ReadSlice(reader, readExportedSlide)}
}

func readExportedSlide(reader *wire.Reader) *Slide {
	slide := &Slide{Locality: tile.RoutingKey(reader.Text())}
	var partition Partition
	for count := slide.readFields(reader); count > 0 && reader.Err() == nil; count-- {
		partition.Start = tile.RoutingKey(reader.Key(string(partition.Start)))
		partition.TileTotals, partition.History = readSummary(reader)
		slide.Partitions = append(slide.Partitions, partition)
	}
	return slide
}
