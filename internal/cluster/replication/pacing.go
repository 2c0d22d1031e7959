package replication

import (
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
)

// roundTripMeter has the least round trips to a peer in the last two periods with a sample. The zero value has none.
type roundTripMeter struct {
	current, previous time.Duration
	periodEndTick     int64
}

func (m *roundTripMeter) addSample(sample time.Duration, tick int64) {
	if tick >= m.periodEndTick {
		*m = roundTripMeter{current: sample, previous: m.current, periodEndTick: tick + roundTripTicks}
	}
	m.current = min(m.current, sample)
}

// getLeast returns 0 before the second period.
func (m *roundTripMeter) getLeast() time.Duration { return min(m.current, m.previous) }

// updatePacing is called once per tick, with the least round trip of each live peer.
func (h *Host) updatePacing(roundTrips []time.Duration) {
	slices.Sort(roundTrips)
	isPaced := len(roundTrips) > 0 && roundTrips[len(roundTrips)/2] >= minPacedRoundTrip
	if !h.isPaced.Swap(isPaced) && isPaced {
		h.config.Logger.Debug("pacing the batches to distant peers")
	}
}

// IsPaced implements Replica.
func (r *replica) IsPaced() bool { return r.host.isPaced.Load() }
