package jobs

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/segment"
)

// See journal/decisions/packing.md for the measurements behind these values.
const (
	// targetChunkSize is the chunk size from which a viewport costs few seeks.
	targetChunkSize = 512 << 10
	maxWindowBytes  = 128 << 20
	// windowIdleTime is the time without a put after which the window is one largest stripe again.
	windowIdleTime = time.Second
	// windowPressureDelay is how long it stays so after a journal was running out of space.
	windowPressureDelay = time.Minute
)

// sealWindow decides how much a shard stages before it seals. Slides that arrive interleaved divide
// the window among themselves, so it grows with their number.
type sealWindow struct {
	// interleavedCount is the result of countInterleavedSlides in the last plan.
	interleavedCount int
	logicalWritten   int64
	idleAt           time.Duration
	narrowUntil      time.Duration
}

// recordActivity notes the shard's total of written bytes, and the state of its journals.
func (w *sealWindow) recordActivity(logicalWritten int64, isUnderPressure bool, now time.Duration) {
	if logicalWritten != w.logicalWritten {
		w.logicalWritten, w.idleAt = logicalWritten, now+windowIdleTime
	}
	if isUnderPressure {
		w.narrowUntil = now + windowPressureDelay
	}
}

// getSize returns the staged bytes from which the shard seals: at least one largest stripe.
func (w *sealWindow) getSize(limits stripeLimits, now time.Duration) int {
	if now >= w.idleAt {
		return limits.getCapacity()
	}
	return max(limits.getCapacity(), w.getActiveSize(limits, now))
}

// getActiveSize returns the bytes that the interleaved slides need while puts arrive, or 0 after journal pressure.
func (w *sealWindow) getActiveSize(limits stripeLimits, now time.Duration) int {
	if now < w.narrowUntil {
		return 0
	}
	// The oldest slide is sealed first, and holds almost twice the mean.
	slideBytes := segment.GetStripeCapacity(limits.geometry, min(limits.maxChunkSize, targetChunkSize))
	return min(w.interleavedCount*slideBytes*2/3, maxWindowBytes)
}

// findOlderSlides returns the slides that have a tile in the older half of tiles, which is in
// arrival order.
func findOlderSlides(tiles []*liveTile) map[tile.RoutingKey]bool {
	return collectSlides(tiles[:(len(tiles)+1)/2])
}

func collectSlides(tiles []*liveTile) map[tile.RoutingKey]bool {
	slides := map[tile.RoutingKey]bool{}
	for _, member := range tiles {
		slides[member.getSlide()] = true
	}
	return slides
}

// countInterleavedSlides returns the number of slides that have tiles in both the third and the
// last quarter of tiles. That leaves out the slides that are complete.
func countInterleavedSlides(tiles []*liveTile) int {
	count := 0
	newest := collectSlides(tiles[len(tiles)*3/4:])
	for slide := range collectSlides(tiles[len(tiles)/2 : len(tiles)*3/4]) {
		if newest[slide] {
			count++
		}
	}
	return count
}

// packOlderSlides is packStripes without the slides that have only begun to arrive, whose first
// tiles would otherwise share a stripe with the last tiles of others. It includes them only if the
// older slides fill no stripe.
func packOlderSlides(tiles []*liveTile, limits stripeLimits, isEnough func(restBytes, restCount int) bool) [][]*liveTile {
	isOlder := findOlderSlides(tiles)
	older := slices.DeleteFunc(slices.Clone(tiles), func(member *liveTile) bool { return !isOlder[member.getSlide()] })
	newerBytes, newerCount := sumSizes(tiles)-sumSizes(older), len(tiles)-len(older)
	stripes, _ := packStripes(older, limits, func(restBytes, restCount int) bool { return isEnough(restBytes+newerBytes, restCount+newerCount) })
	if len(stripes) == 0 && newerCount > 0 {
		stripes, _ = packStripes(tiles, limits, isEnough)
	}
	return stripes
}
