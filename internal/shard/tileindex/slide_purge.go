package tileindex

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
)

// Slide records hold names in three forms, each of which is the start of a routing key: localities, the starts of
// partitions, and the cursor of the migration. A name is dead if no key of the index and no version starts with it.

// MaxMaintainedSlideCount bounds the slides and partitions that one SlideMaintenance names.
const MaxMaintainedSlideCount = 256

// PurgeSlides calls commit with the work that removes the dead names that match from the slide records. commit sets
// its Time. It does not need the phase SlidesKnown.
func (x Index) PurgeSlides(matches func(name tile.RoutingKey) bool, commit func(*SlideMaintenance) error) error {
	for from := Ungrouped; ; {
		work, last, err := x.planSlidePurge(from, matches)
		if err == nil && work.MigratedCount+work.countNames() > 0 {
			err = commit(&work)
		}
		if err != nil || work.countNames() < MaxMaintainedSlideCount {
			return err
		}
		from = last
	}
}

func (m *SlideMaintenance) countNames() int { return len(m.Forgotten) + len(m.Steps) }

// planSlidePurge starts at the locality from, and returns the last one that it has examined.
func (x Index) planSlidePurge(
	from tile.RoutingKey, matches func(name tile.RoutingKey) bool,
) (work SlideMaintenance, last tile.RoutingKey, err error) {
	err = x.readSlidesInAnyPhase(tile.Range{Start: from}, func(reader *SlideReader) {
		isFull := func() bool { return work.countNames() >= MaxMaintainedSlideCount }
		isPurged := func(name tile.RoutingKey) (isDead bool) {
			if matches(name) {
				reader.ReadEntries(AllKeys, func(entries *Reader) { isDead = entries.isDeadName(name) })
			}
			return isDead
		}
		planSlide := func(slide *Slide) bool {
			last = slide.Locality
			// A restore of the slide's other tiles needs its CompletionHistory.
			if matches(slide.Locality) && reader.IsTombstone(slide) && (len(slide.CompletionHistory.Periods) == 0 || isPurged(slide.Locality)) {
				work.Forgotten = append(work.Forgotten, slide.Locality)
				return !isFull()
			}
			for _, partition := range slide.Partitions {
				if !isFull() && isPurged(partition.Start) {
					step := PartitionStep{Action: MergePartition, Locality: slide.Locality, Start: partition.Start}
					work.Steps = append(work.Steps, step)
				}
			}
			return !isFull()
		}
		if isPurged(reader.header.cursor) {
			work.MigratedCount = 1
		}
		if planSlide(reader.GetUngrouped()) {
			reader.VisitSlides(planSlide)
		}
	})
	return work, last, err
}

// isDeadName requires a reader of AllKeys.
func (r *Reader) isDeadName(name tile.RoutingKey) bool {
	r.setRange(GetLocalityRange(name))
	hasTile := r.Seek(name)
	if r.setRange(AllKeys); hasTile {
		return false
	}
	_, hasVersion := r.FindVersionedKey(GetLocalityRange(name))
	return !hasVersion
}

// IsSlideRecord reports whether the record is of any kind that a SlideTable writes.
func (s StoredRecord) IsSlideRecord() bool {
	return s.Key[0] >= codec.SlideHeaderRecordKind && s.Key[0] <= codec.SlidePartitionRecordKind
}

// HasDeadName reports whether the record has a name that matches and is dead in current, which reads AllKeys. It is
// also true for a malformed record. It requires IsSlideRecord.
func (s StoredRecord) HasDeadName(current *Reader, matches func(name tile.RoutingKey) bool) bool {
	name := tile.RoutingKey(s.Key[1:])
	switch {
	case s.Key[0] == codec.SlidePartitionRecordKind:
		locality, start := parsePartitionKey(s.Key[1:])
		name = max(locality, start)
	case s.Key[0] == codec.SlideHeaderRecordKind && s.Value != nil:
		var header slideHeader
		if codec.DecodeRecord(codec.SlideHeaderRecordKind, s.Value, header.read) != nil {
			return true
		}
		name = header.cursor
	}
	return matches(name) && current.isDeadName(name)
}
