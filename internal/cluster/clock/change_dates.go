package clock

import (
	"cmp"
	"slices"
	"time"
)

// A restore compares the time of a change with one that a user gives, so no bound can stand for it. While fewer than three
// samples agree, the verified time tells which of them is right, since no step of a wall clock moves it.

// maxVerifiedError is how far the verified time of a node may be from that of another.
const maxVerifiedError = 2 * Tolerance

// dateOffsets dates the changes that follow one round.
type dateOffsets struct {
	likely time.Duration
	// possible contains the true offset. It is zero unless that may be over Tolerance from likely.
	possible bounds
	// verifiedLag is how far the verified time of epoch was behind, when three samples last agreed.
	verifiedLag time.Duration
	epoch       uint64
}

// findDateOffsets takes the result for the previous round, and the node's verified time, which may be nil.
func findDateOffsets(samples []bounds, verified *verifiedOffset, previous dateOffsets) (dates dateOffsets) {
	if verified != nil && verified.epoch == previous.epoch {
		dates.verifiedLag = previous.verifiedLag
	}
	if verified != nil {
		dates.epoch = verified.epoch
	}
	dates.likely = findLikelyOffset(samples)
	if slices.ContainsFunc(samples, func(sample bounds) bool { return countAgreeing(samples, sample) >= minSampleCount }) {
		if verified != nil {
			dates.verifiedLag = dates.likely - verified.offset
		}
		return dates
	}
	possible := combineSamples(samples)
	if verified != nil {
		getError := func(sample bounds) time.Duration {
			expected := verified.offset + dates.verifiedLag
			return max(sample.earliest-expected, expected-sample.latest)
		}
		if nearest := slices.MinFunc(samples, func(a, b bounds) int { return cmp.Compare(getError(a), getError(b)) }); getError(nearest) <= maxVerifiedError {
			dates.likely = nearest.latest
			return dates
		}
		// The verified time loses shutdowns, so it rules out only the earlier clocks.
		later := slices.DeleteFunc(slices.Clone(samples), func(sample bounds) bool { return sample.latest < verified.offset-maxVerifiedError })
		if len(later) > 0 {
			dates.likely = findLikelyOffset(later)
			possible.earliest = max(possible.earliest, slices.MinFunc(later, func(a, b bounds) int { return cmp.Compare(a.earliest, b.earliest) }).earliest)
		}
	}
	if possible.latest-possible.earliest > Tolerance {
		dates.possible = possible
	}
	return dates
}
