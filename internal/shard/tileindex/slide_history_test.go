package tileindex

import "testing"

func TestLateChangeOfAPartEndsOnlyThePeriodOfAnEarlierMarker(t *testing.T) {
	const firstMarkerAt, secondMarkerAt, changedAt = 1000, 5000, 9000
	for _, partChangedAt := range []int64{3000, secondMarkerAt, 7000} {
		var slide Slide
		for index, time := range []int64{firstMarkerAt, secondMarkerAt, changedAt} {
			slide.endPeriod(time)
			stamp := Stamp{Position: Position{Index: uint64(index + 1)}, Time: time}
			if slide.merge(stamp.getHistory(false)); time != changedAt {
				slide.Completion = stamp
			}
		}
		slide.CompletionHistory, _ = slide.CompletionHistory.excludeChanges(ChangeSpans{{First: partChangedAt, Last: partChangedAt}})
		for asOf := int64(firstMarkerAt); asOf < changedAt; asOf += 500 {
			expected := asOf < partChangedAt || partChangedAt <= secondMarkerAt && asOf >= secondMarkerAt
			if wasComplete, isKnown := slide.WasComplete(asOf); wasComplete != expected || !isKnown {
				t.Errorf("with a part changed at %d, WasComplete(%d) is %t, %t, expected %t, true", partChangedAt, asOf, wasComplete, isKnown, expected)
			}
		}
	}
}
