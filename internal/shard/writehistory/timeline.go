package writehistory

import (
	"slices"
	"sort"
	"time"

	"stripeseal/internal/base/wire"
)

// interval is the log entries after those of the previous interval, through position. Their times are from first to last.
type interval struct {
	position    Position
	first, last time.Duration
}

// Append appends the encoding of an interval whose times are whole milliseconds.
func (i interval) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(i.position.Append(buffer), i.first.Milliseconds())
	return wire.AppendUvarint(buffer, (i.last - i.first).Milliseconds())
}

func readInterval(reader *wire.Reader) interval {
	position, first := ReadPosition(reader), time.Duration(reader.Uvarint())*time.Millisecond
	return interval{position, first, first + time.Duration(reader.Uvarint())*time.Millisecond}
}

// timeline relates ascending positions to times. Its precision falls with age, so its length grows logarithmically.
type timeline []interval

// add extends the last interval if that then spans at most resolution, or else starts one.
func (t *timeline) add(added interval, resolution time.Duration) {
	if count := len(*t); count > 0 {
		last := &(*t)[count-1]
		merged := interval{added.position, min(last.first, added.first), max(last.last, added.last)}
		if merged.last-merged.first <= resolution || last.position == added.position {
			*last = merged
			return
		}
	}
	*t = append(*t, added)
}

// coarsen merges adjacent intervals while they span at most their age divided by ageDivisor.
func (t *timeline) coarsen(ageDivisor time.Duration) {
	intervals := *t
	*t = nil
	for _, next := range intervals {
		t.add(next, (intervals[len(intervals)-1].last-next.last).Abs()/ageDivisor)
	}
}

// findTime returns an upper bound of the time of position, unless that is after the last interval.
func (t timeline) findTime(position Position) (_ time.Duration, isFound bool) {
	index := sort.Search(len(t), func(index int) bool { return !position.IsAfter(t[index].position) })
	if index == len(t) {
		return 0, false
	}
	return t[index].last, true
}

// findPositionBefore returns the last position whose time is certainly at most limit. The times must ascend.
func (t timeline) findPositionBefore(limit time.Duration) Position {
	if index := sort.Search(len(t), func(index int) bool { return t[index].last > limit }); index > 0 {
		return t[index-1].position
	}
	return Position{}
}

// findLastPosition returns an upper bound of the positions whose time is at most limit. The times may have any order.
func (t timeline) findLastPosition(limit time.Duration) Position {
	for _, candidate := range slices.Backward(t) {
		if candidate.first <= limit {
			return candidate.position
		}
	}
	return Position{}
}
