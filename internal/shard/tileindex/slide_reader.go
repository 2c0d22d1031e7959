package tileindex

import (
	"cmp"
	"errors"
	"iter"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
)

// ErrSlidesUnknown means that the slide records do not count all tiles yet. It says nothing about any slide.
var ErrSlidesUnknown = errors.New("the slide records of the shard are incomplete")

// SlideReader reads one state of a shard's slide records. Its results count only if ReadSlides returns nil.
type SlideReader struct {
	store  *slideStore
	header slideHeader
	keys   tile.Range
}

// ReadSlides calls read with a reader of the slides that overlap keys, or returns ErrSlidesUnknown. keys must be
// within the shard's range. Until a split has ended, the totals of a slide include tiles that a child has taken.
func (x Index) ReadSlides(keys tile.Range, read func(slides *SlideReader)) error {
	isKnown := false
	err := x.readSlidesInAnyPhase(keys, func(slides *SlideReader) {
		if isKnown = slides.header.Phase == SlidesKnown; isKnown {
			read(slides)
		}
	})
	if err == nil && !isKnown {
		return ErrSlidesUnknown
	}
	return err
}

func (x Index) readSlidesInAnyPhase(keys tile.Range, read func(slides *SlideReader)) error {
	store, err := x.openSlideStore()
	if err != nil {
		return err
	}
	read(&SlideReader{store: store, header: store.readHeader(), keys: keys})
	return store.close()
}

// GetStatus returns the status of the whole shard.
func (r *SlideReader) GetStatus() SlideStatus { return r.header.SlideStatus }

// GetUngrouped returns the record of the tiles, of all buckets, whose localities have none.
func (r *SlideReader) GetUngrouped() *Slide { return r.store.readUngrouped() }

// GetSlide describes any locality for which IsSlideKey holds. For one without a record, it counts the entries, and
// takes the History from the ungrouped tiles around it.
func (r *SlideReader) GetSlide(locality tile.RoutingKey) (slide *Slide, hasRecord bool) {
	if slide = r.store.findSlide(locality); slide != nil {
		return slide, true
	}
	keys := GetLocalityRange(locality)
	slide = &Slide{Locality: locality, History: r.GetUngrouped().getHistory(keys)}
	r.ReadEntries(keys, func(entries *Reader) {
		for isValid := entries.Seek(keys.Start); isValid; isValid = entries.Next() {
			if key := entries.GetKey(); key.GetLocality() == locality {
				slide.add(entries.getTotals())
			}
		}
	})
	return slide, false
}

// ReadEntries is Index.Read in the state of the records. read must not use r.
func (r *SlideReader) ReadEntries(keys tile.Range, read func(entries *Reader)) {
	store := r.store
	store.iterator.SetSpan(getIndexSpan(store.id, keys))
	entries := newReader(store.id, store.iterator, keys)
	read(entries)
	store.err = cmp.Or(store.err, entries.close())
	store.iterator.SetSpan(getSlideSpan(store.id))
}

// VisitSlides yields the records in key order, tombstones too, but not Ungrouped.
func (r *SlideReader) VisitSlides(yield func(*Slide) bool) {
	iterator := r.store.iterator
	// A locality that starts below the range has the same hash as the range's start.
	from := max(r.keys.Start.GetHashPrefix(), "\x00")
	// yield may move the iterator.
	for iterator.SeekGE(getSlideKey(r.store.id, from)) {
		key := iterator.Key()
		locality := tile.RoutingKey(key[codec.RecordKeyPrefixLength:])
		if key[codec.RecordKeyPrefixLength-1] != codec.SlideRecordKind || r.keys.End != "" && locality >= r.keys.End {
			return
		}
		if r.keys.Overlaps(GetLocalityRange(locality)) && !yield(r.store.decodeSlide(locality, iterator.Value())) {
			return
		}
		from = locality + "\x00"
	}
}

// VisitIdleSlides yields those of VisitSlides that have had no change from the Unix milliseconds idleSince on.
func (r *SlideReader) VisitIdleSlides(idleSince int64) iter.Seq[*Slide] {
	return func(yield func(*Slide) bool) {
		r.VisitSlides(func(slide *Slide) bool { return slide.ChangedAt >= idleSince || yield(slide) })
	}
}
