package tileindex

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
)

// The marker's shard learns of the changes of an image's descriptor and named directories seconds later, when the slide may have
// another marker. So it corrects the CompletionHistory afterwards. All times are in Unix milliseconds.

const (
	// ImagePartMargin is the difference from which the dates of two shards order a change after a marker.
	ImagePartMargin = 250
	// maxChangeSpanCount bounds ChangeSpans.
	maxChangeSpanCount = 16
)

// ChangeSpan is the first and the last of some changes. Others may be anywhere between them.
type ChangeSpan struct {
	First int64 `cbor:"1,keyasint"`
	Last  int64 `cbor:"2,keyasint"`
}

// ChangeSpans is disjoint and ascending.
type ChangeSpans []ChangeSpan

// Add may modify s. It merges the spans that are within ImagePartMargin of each other, and the closest two beyond the limit.
func (s ChangeSpans) Add(added ChangeSpan) ChangeSpans {
	position, _ := slices.BinarySearchFunc(s, added, func(a, b ChangeSpan) int { return cmp.Compare(a.First, b.First) })
	for s = slices.Insert(s, position, added); len(s) > 1; {
		closest := 1
		for index := range s[1:] {
			if s[index+1].First-s[index].Last < s[closest].First-s[closest-1].Last {
				closest = index + 1
			}
		}
		if s[closest].First-s[closest-1].Last > ImagePartMargin && len(s) <= maxChangeSpanCount {
			break
		}
		s[closest-1].Last = max(s[closest-1].Last, s[closest].Last)
		s = slices.Delete(s, closest, closest+1)
	}
	return s
}

// GetLast returns the time of the last change. s is not empty.
func (s ChangeSpans) GetLast() int64 { return s[len(s)-1].Last }

// excludeChanges returns the history in which each complete period ends with the first of spans that follows its start.
func (h CompletionHistory) excludeChanges(spans ChangeSpans) (_ CompletionHistory, isChanged bool) {
	corrected, start := CompletionHistory{Start: h.Start}, h.Start
	for _, period := range h.Periods {
		index := slices.IndexFunc(spans, func(span ChangeSpan) bool { return span.Last > start+ImagePartMargin })
		if index >= 0 && period.IsComplete {
			if end := max(spans[index].First, start+ImagePartMargin); end < period.End {
				corrected.Periods = append(corrected.Periods, CompletionPeriod{End: end, IsComplete: true})
				period.IsComplete, isChanged = false, true
			}
		}
		corrected.Periods, start = append(corrected.Periods, period), period.End
	}
	if excess := len(corrected.Periods) - maxCompletionPeriodCount; excess > 0 {
		corrected = CompletionHistory{Start: corrected.Periods[excess-1].End, Periods: corrected.Periods[excess:]}
	}
	return corrected, isChanged
}

// HasPeriodEndedBy reports whether spans ends a past completion of slide earlier than its record says.
func (r *SlideReader) HasPeriodEndedBy(slide tile.RoutingKey, spans ChangeSpans) (isEnded bool) {
	if record := r.store.findSlide(slide); record != nil {
		_, isEnded = record.CompletionHistory.excludeChanges(spans)
	}
	return isEnded
}
