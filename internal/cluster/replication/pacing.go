package replication

import (
	"cmp"
	"slices"
	"time"
)

// A node whose peers are far away paces its batches: a wait of a few round trips then costs a request little, and
// saves most packets. On a fast network it would slow closed-loop clients. See journal/decisions/paced-ring.md.

const (
	// minPacedRoundTrip is the least round trip to the median peer at which a node paces.
	minPacedRoundTrip = time.Millisecond
	// From minBusyPayloadRate payloads a second, reads also wait for each other. A quiet node has processor time to spare.
	minBusyPayloadRate = 150
	// roundTripTicks is the period over which the least round trip is taken. A busy processor rarely delays all samples.
	roundTripTicks = 30
	// maxRoundTripSample limits the effect of a pause on the mean, which averages over roundTripSampleCount samples.
	maxRoundTripSample, roundTripSampleCount = 250 * time.Millisecond, 8
)

// roundTripMeter has the least round trips to a peer in the last two periods with a sample, and their moving
// average. The zero value has none.
type roundTripMeter struct {
	current, previous, mean time.Duration
	periodEndTick           int64
}

func (m *roundTripMeter) addSample(sample time.Duration, tick int64) {
	if tick >= m.periodEndTick {
		m.current, m.previous, m.periodEndTick = sample, m.current, tick+roundTripTicks
	}
	m.current = min(m.current, sample)
	m.mean += (min(max(sample, 0), maxRoundTripSample) - m.mean) / roundTripSampleCount
}

// getLeast returns 0 before the second period.
func (m *roundTripMeter) getLeast() time.Duration { return min(m.current, m.previous) }

// findMedian returns the median of getValue, or 0 without meters.
func findMedian(meters []roundTripMeter, getValue func(*roundTripMeter) time.Duration) time.Duration {
	if len(meters) == 0 {
		return 0
	}
	slices.SortFunc(meters, func(a, b roundTripMeter) int { return cmp.Compare(getValue(&a), getValue(&b)) })
	return getValue(&meters[len(meters)/2])
}

// updateRoundTrips is called once per tick, with the meter of each live peer.
func (h *Host) updateRoundTrips(meters []roundTripMeter) {
	h.meanRoundTrip.Store(int64(findMedian(meters, func(m *roundTripMeter) time.Duration { return m.mean })))
	isPaced := findMedian(meters, (*roundTripMeter).getLeast) >= minPacedRoundTrip
	if !h.isPaced.Swap(isPaced) && isPaced {
		h.config.Logger.Debug("pacing the batches to distant peers")
	}
}

// IsPaced implements Replica.
func (r *replica) IsPaced() bool { return r.host.isPaced.Load() }
