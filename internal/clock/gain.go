package clock

import (
	"sync"
	"time"
)

const (
	// A monotonic clock runs fast if it gains more than one part in maxDriftDivisor on minOutrunPeerCount peers.
	maxDriftDivisor    = 1000
	minOutrunPeerCount = minSampleCount - 1
	// MaxGainDivisor bounds the gain of a fast clock to one part in it. Linux slews a clock by at most 10%.
	MaxGainDivisor = 8
	// HasRunFast waits up to gainRoundTimeout for a round of at most maxGainRoundAge.
	maxGainRoundAge  = 100 * time.Millisecond
	gainRoundTimeout = 20 * time.Millisecond
)

// peerOffset is the lower bound of a peer's offset at the monotonic time sampledAt.
type peerOffset struct{ earliest, sampledAt time.Duration }

// gainDetector compares the local monotonic clock with the clock of each peer. Its maps are keyed by address.
type gainDetector struct {
	mutex    sync.Mutex
	offsets  map[string]peerOffset
	outrunAt map[string]time.Duration
}

func newGainDetector() *gainDetector {
	return &gainDetector{offsets: map[string]peerOffset{}, outrunAt: map[string]time.Duration{}}
}

// addSample keeps the tightest bound, so that the small gains between frequent samples add up.
func (d *gainDetector) addSample(address string, sample bounds, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known, isKnown := d.offsets[address]; isKnown {
		if earliest := known.earliest - (now-known.sampledAt)/maxDriftDivisor; sample.latest+time.Microsecond < earliest {
			d.outrunAt[address] = now
		} else {
			sample.earliest = max(sample.earliest, earliest)
		}
	}
	d.offsets[address] = peerOffset{sample.earliest, now}
}

func (d *gainDetector) countOutrunPeers(since time.Duration) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, outrunAt := range d.outrunAt {
		if outrunAt >= since {
			count++
		}
	}
	return count
}

// HasRunFast reports whether peers show that the local monotonic clock has run fast after its time since, or just before.
// The node then overstates the ages that it measures.
func (c *Clock) HasRunFast(since time.Duration) bool {
	_, _ = c.ReadSince(c.config.Scheduler.Now()-maxGainRoundAge, gainRoundTimeout) // After a timeout, the earlier rounds decide.
	return c.gains.countOutrunPeers(since-roundInterval) >= minOutrunPeerCount
}
