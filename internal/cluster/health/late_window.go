package health

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	windowRoundCount = 64
	// The threshold of level 0 is firstLateThreshold, and each further level doubles it.
	firstLateThreshold = 16 * time.Millisecond
	lateLevelCount     = 8
	// minFaultLevel is the lowest level that can demote a node. Level 0 serves only as its reference.
	minFaultLevel = 1
)

// LateCounts has, for each level, the number of probes that have taken at least its threshold.
type LateCounts [lateLevelCount]uint8

func getLateThreshold(level int) time.Duration { return firstLateThreshold << level }

// lateWindow has, for each of the latest rounds, the number of thresholds that a latency has reached.
type lateWindow [windowRoundCount]uint8

func (w *lateWindow) setLatency(round int, latency time.Duration) {
	w[round%windowRoundCount] = uint8(min(bits.Len64(uint64(latency/firstLateThreshold)), lateLevelCount))
}

func (w *lateWindow) countLate() (counts LateCounts) {
	for _, levelCount := range w {
		for level := range levelCount {
			counts[level]++
		}
	}
	return counts
}

// getMedianOf returns the upper median of the values of items, or the zero value if there is no item.
func getMedianOf[Item any, Value cmp.Ordered](items []Item, getValue func(Item) Value) (median Value) {
	if len(items) == 0 {
		return median
	}
	values := make([]Value, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	return values[len(values)/2]
}
