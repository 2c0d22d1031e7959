package tileindex

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// In a bucket with an undelete period, the record of a slide tells when it was complete, so that a restore can copy that.
// It needs feature level 4. All times are in Unix milliseconds.

const (
	// maxCompletionPeriodCount bounds a CompletionHistory. The earliest periods are dropped.
	maxCompletionPeriodCount = 32
	// maxDateRegression is how far the date of a change may be before that of the previous one, while all clocks are right.
	maxDateRegression = 1000
)

// CompletionHistory is empty unless the last change of its slide has left versions. A value is immutable.
type CompletionHistory struct {
	// Start is the time from which Periods follow each other. The last one ends with the last change.
	Start   int64
	Periods []CompletionPeriod
}

// CompletionPeriod is a time in which a slide was complete, or was not. It excludes End.
type CompletionPeriod struct {
	End        int64
	IsComplete bool
}

func (h CompletionHistory) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, h.Start), len(h.Periods))
	previous := h.Start
	for _, period := range h.Periods {
		buffer, previous = wire.AppendBool(wire.AppendUvarint(buffer, period.End-previous), period.IsComplete), period.End
	}
	return buffer
}

func readCompletionHistory(reader *wire.Reader) CompletionHistory {
	history := CompletionHistory{Start: int64(reader.Uvarint()), Periods: make([]CompletionPeriod, reader.Int(maxCompletionPeriodCount))}
	previous := history.Start
	for index := range history.Periods {
		previous += int64(reader.Uvarint())
		history.Periods[index] = CompletionPeriod{End: previous, IsComplete: reader.Bool()}
	}
	return history
}

// endPeriod precedes a change of the slide, or of its completion, at changedAt. That is 0 for a change without versions.
func (s *Slide) endPeriod(changedAt int64) {
	history, ended := &s.CompletionHistory, CompletionPeriod{End: changedAt, IsComplete: s.IsComplete()}
	switch count := len(history.Periods); {
	case changedAt == 0:
		*history = CompletionHistory{}
	case count == 0 || changedAt < history.Periods[count-1].End-maxDateRegression:
		*history = CompletionHistory{Start: min(s.getStateStart(), changedAt), Periods: []CompletionPeriod{ended}}
	case changedAt <= history.Periods[count-1].End:
	// A further marker starts its own period, so that excludeChanges does not end it with an earlier change of a part.
	case history.Periods[count-1].IsComplete == ended.IsComplete && (!ended.IsComplete || s.Completion.Time < history.Periods[count-1].End-ImagePartMargin):
		history.Periods = append(history.Periods[:count-1:count-1], ended)
	case count == maxCompletionPeriodCount:
		*history = CompletionHistory{Start: history.Periods[0].End, Periods: append(history.Periods[1:count:count], ended)}
	default:
		history.Periods = append(slices.Clip(history.Periods), ended)
	}
}

// getStateStart returns a time since which the slide has been as complete as it is.
func (s *Slide) getStateStart() int64 { return max(s.ChangedAt, s.Completion.Time) }

// WasComplete reports whether the slide was complete in this shard at asOf.
func (s *Slide) WasComplete(asOf int64) (wasComplete, isKnown bool) {
	history := &s.CompletionHistory
	if len(history.Periods) == 0 {
		return s.IsComplete(), s.getStateStart() <= asOf
	} else if index := slices.IndexFunc(history.Periods, func(period CompletionPeriod) bool { return period.End > asOf }); index >= 0 {
		return history.Periods[index].IsComplete, history.Start <= asOf
	}
	return s.IsComplete(), true
}

// WasComplete is that of the record of a locality or a nested slide, if it has one.
func (r *SlideReader) WasComplete(slide tile.RoutingKey, asOf int64) (wasComplete, isKnown bool) {
	if record := r.store.findSlide(slide); record != nil {
		return record.WasComplete(asOf)
	}
	return false, false
}

// ListUnvisitedSlides returns parent, which is the locality of key, and the records of the nested slides of key. It omits
// those in isVisited, and adds the others.
func (r *SlideReader) ListUnvisitedSlides(parent *Slide, key tile.RoutingKey, isVisited map[tile.RoutingKey]bool) (slides []*Slide) {
	if !isVisited[parent.Locality] {
		slides, isVisited[parent.Locality] = append(slides, parent), true
	}
	for directory := range visitDirectories(key, parent.Locality) {
		if parent.HasNestedSlides && !isVisited[directory] {
			isVisited[directory] = true
			if nested := r.store.findSlide(directory); nested != nil {
				slides = append(slides, nested)
			}
		}
	}
	return slides
}

// DateChanges makes the following changes ones that leave versions with the time changedAt. The caller then calls it with 0.
func (u *Update) DateChanges(changedAt int64) {
	u.queueAction(func(t *SlideTable) { t.changedAt = changedAt })
}

// NotePurgedTile follows the purge of a tile that key had from createdAt to removedAt. No restore completes its slides as of then.
func (u *Update) NotePurgedTile(key tile.RoutingKey, createdAt, removedAt int64) {
	lacksTile := func(period CompletionPeriod) bool {
		return period.IsComplete && createdAt < period.End && period.End <= removedAt
	}
	u.queueAction(func(t *SlideTable) {
		locality, parent, _ := t.locateKey(key)
		if parent == nil {
			return
		}
		slides := []*Slide{parent}
		for directory := range visitDirectories(key, locality) {
			if parent.HasNestedSlides {
				slides = append(slides, t.findSlide(directory))
			}
		}
		for _, slide := range slides {
			if slide == nil || !slices.ContainsFunc(slide.CompletionHistory.Periods, lacksTile) {
				continue
			}
			periods := slices.Clone(slide.CompletionHistory.Periods)
			for index := range periods {
				periods[index].IsComplete = periods[index].IsComplete && !lacksTile(periods[index])
			}
			slide.CompletionHistory.Periods = periods
			t.markChanged(slide)
		}
	})
}
