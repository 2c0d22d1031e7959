package clock

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Tolerance is the largest error of a clock that counts as right.
	Tolerance = 500 * time.Millisecond
	// wrongClockCount is the number of clocks that may be wrong by any amount.
	wrongClockCount = 2
	// minSampleCount is the least number of clocks that includes a right one.
	minSampleCount = wrongClockCount + 1
)

// bounds is a range of offsets from the local monotonic clock to Unix time.
type bounds struct{ earliest, latest time.Duration }

// newSample returns the offset of a clock that showed wallTime between the monotonic times sentAt and receivedAt.
func newSample(wallTime time.Time, sentAt, receivedAt time.Duration) bounds {
	unixTime := time.Duration(wallTime.UnixNano())
	return bounds{earliest: unixTime - receivedAt, latest: unixTime - sentAt}
}

// combineSamples returns bounds that contain the true offset if at most wrongClockCount samples are
// wrong. From five samples these are the medians. From fewer than minSampleCount they span all samples.
func combineSamples(samples []bounds) bounds {
	var earliest, latest []time.Duration
	for _, sample := range samples {
		earliest, latest = append(earliest, sample.earliest), append(latest, sample.latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	last := len(samples) - 1
	rank := min(max(wrongClockCount, len(samples)/2), last)
	return bounds{earliest: earliest[last-rank], latest: latest[rank]}
}

// isConclusive reports whether further samples could not narrow the bounds by more than Tolerance.
func isConclusive(samples []bounds) bool {
	if len(samples) < minSampleCount {
		return false
	}
	combined := combineSamples(samples)
	return combined.latest-combined.earliest <= Tolerance
}

// convertToTime returns the calendar time that offset gives to the monotonic time now.
func convertToTime(offset, now time.Duration) time.Time { return time.Unix(0, int64(offset+now)).UTC() }

// findLikelyOffset returns the latest offset of the sample that agrees with the most others. Among equals it takes the
// one that is nearest to the result of combineSamples.
func findLikelyOffset(samples []bounds) time.Duration {
	combined := combineSamples(samples).latest
	return slices.MaxFunc(samples, func(a, b bounds) int {
		return cmp.Or(countAgreeing(samples, a)-countAgreeing(samples, b), cmp.Compare((b.latest-combined).Abs(), (a.latest-combined).Abs()))
	}).latest
}

// countAgreeing returns the number of samples within Tolerance of sample.
func countAgreeing(samples []bounds, sample bounds) (count int) {
	for _, other := range samples {
		if other.earliest-Tolerance <= sample.latest && sample.earliest-Tolerance <= other.latest {
			count++
		}
	}
	return count
}
