package clock

import (
	"sync"
	"time"
)

const (
	// A monotonic clock runs fast if it gains more than one part in maxDriftDivisor on minGainPeerCount peers.
	maxDriftDivisor  = 1000
	minGainPeerCount = minSampleCount - 1
	// MaxGainDivisor bounds the gain of a fast clock to one part in it. Linux slews a clock by at most 10%.
	MaxGainDivisor = 8
	// HasRunFast waits up to gainRoundTimeout for a round of at most maxGainRoundAge.
	maxGainRoundAge  = 100 * time.Millisecond
	gainRoundTimeout = 20 * time.Millisecond
	// HasLostTime ignores up to minLostTime.
	minLostTime = time.Millisecond
	// HasStopped ignores up to minStopTime between two samples, which is far more than a slewed clock loses.
	minStopTime = 2 * roundInterval
)

// peerOffset is the bounds of a peer's offset at the monotonic time sampledAt.
type peerOffset struct {
	bounds
	sampledAt time.Duration
}

// gainDetector compares the local monotonic clock with the clock of each peer. Its maps are keyed by address.
type gainDetector struct {
	mutex   sync.Mutex
	offsets map[string]peerOffset
	// gainObservedAt and laggedAt are when the local clock was last found to have gained and lost time.
	gainObservedAt, laggedAt map[string]time.Duration
	// stoppedAt is laggedAt for a loss above minStopTime.
	stoppedAt map[string]time.Duration
}

func newGainDetector() *gainDetector {
	return &gainDetector{offsets: map[string]peerOffset{}, gainObservedAt: map[string]time.Duration{}, laggedAt: map[string]time.Duration{}, stoppedAt: map[string]time.Duration{}}
}

// addSample keeps the tightest bound, so that the small gains between frequent samples add up.
func (d *gainDetector) addSample(address string, sample bounds, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known, isKnown := d.offsets[address]; isKnown {
		if earliest := known.earliest - (now-known.sampledAt)/maxDriftDivisor; sample.latest+time.Microsecond < earliest {
			d.gainObservedAt[address] = now
		} else {
			sample.earliest = max(sample.earliest, earliest)
		}
		if latest := known.latest + (now-known.sampledAt)/maxDriftDivisor; sample.earliest > latest+minLostTime {
			d.laggedAt[address] = now
			if sample.earliest > latest+minStopTime {
				d.stoppedAt[address] = now
			}
		} else {
			sample.latest = min(sample.latest, latest)
		}
	}
	d.offsets[address] = peerOffset{sample, now}
}

func (d *gainDetector) countPeers(detectedAt map[string]time.Duration, since time.Duration) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, detectionTime := range detectedAt {
		if detectionTime >= since {
			count++
		}
	}
	return count
}

// HasRunFast reports whether peers show that the local monotonic clock has run fast after its time since, or just before.
// The node then overstates the ages that it measures.
func (c *Clock) HasRunFast(since time.Duration) bool {
	_, _ = c.ReadSince(c.config.Scheduler.Now()-maxGainRoundAge, gainRoundTimeout) // After a timeout, the earlier rounds decide.
	return c.gains.countPeers(c.gains.gainObservedAt, since-roundInterval) >= minGainPeerCount
}

// HasLostTime reports whether peers show that the local monotonic clock may have stopped or run slow between its time
// since and this call. An age from another node then converts to a local time that is too early.
func (c *Clock) HasLostTime(since time.Duration) bool {
	_, _ = c.ReadSince(c.config.Scheduler.Now(), gainRoundTimeout) // After a timeout, the samples so far decide.
	return c.gains.countPeers(c.gains.laggedAt, since) >= minGainPeerCount
}

// HasStopped is HasLostTime for a single loss above minStopTime.
func (c *Clock) HasStopped(since time.Duration) bool {
	return c.HasLostTime(since) && c.gains.countPeers(c.gains.stoppedAt, since) >= minGainPeerCount
}
