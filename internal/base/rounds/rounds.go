// Package rounds aligns the batches of all nodes by their wall clocks, so that the batches share messages, syncs and
// wakeups. A wrong clock costs only that sharing. See journal/decisions/aligned-rounds.md.
package rounds

import (
	"sync"
	"time"
)

// Period is the time between two aligned rounds.
const Period = 8 * time.Millisecond

// GetDelay returns the time from wallTime to the next aligned round. It is positive.
func GetDelay(wallTime time.Time) time.Duration {
	return Period - time.Duration(uint64(wallTime.UnixNano())%uint64(Period))
}

const (
	phaseCount = 4
	// In each period with a request, a phase with one gains hitCredit, and any other loses 1.
	// So a phase needs a request in one such period of eight.
	hitCredit = 7
	// probeCredit is the number of periods for which a probe delays a closed-loop client.
	probeCredit = 5
	maxCredit   = 32
	// The pause after a failed probe doubles within these limits. It also quadruples if the probe failed at once,
	// which is typical of a closed loop.
	minProbeInterval, maxProbeInterval = 500 * time.Millisecond, 8 * time.Second
	// A request after idleTime without one is not limited by the latency of its predecessor.
	idleTime = 4 * Period
)

// Detector decides whether the requests of one client may wait for aligned rounds. Its zero value is ready.
//
// A closed-loop client sends a request when it gets a response, so any wait lowers its rate. While its requests do wait,
// they all arrive in the same phase of the period. Those of an open-loop client keep arriving in all phases.
type Detector struct {
	mutex sync.Mutex
	// isAligned lasts until a phase has no credit.
	isAligned bool
	credits   [phaseCount]int
	// period is that of the last request, and hitPhases has a bit for each of its phases with a request.
	period    time.Duration
	hitPhases uint8

	lastRequestTime, probeTime, nextProbeTime, probeInterval time.Duration
}

// AddRequest reports whether a request that arrives at the monotonic time now may wait.
func (d *Detector) AddRequest(now time.Duration) (mayWait bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	gap := now - d.lastRequestTime
	d.lastRequestTime = now
	if !d.isAligned && now >= d.nextProbeTime {
		d.isAligned, d.hitPhases, d.probeTime = true, 0, now
		for phase := range d.credits {
			d.credits[phase] = probeCredit
		}
	}
	if period := now / Period; d.isAligned && period != d.period {
		d.finishPeriod(now)
		d.period, d.hitPhases = period, 0
	}
	if gap >= idleTime {
		return true
	}
	d.hitPhases |= 1 << (now % Period / (Period / phaseCount))
	return d.isAligned
}

func (d *Detector) finishPeriod(now time.Duration) {
	if d.hitPhases == 0 {
		return
	}
	minCredit := maxCredit
	for phase := range d.credits {
		if d.hitPhases>>phase&1 != 0 {
			d.credits[phase] = min(d.credits[phase]+hitCredit, maxCredit)
		} else {
			d.credits[phase]--
		}
		minCredit = min(minCredit, d.credits[phase])
	}
	switch {
	case minCredit <= 0:
		d.probeInterval = max(2*d.probeInterval, minProbeInterval)
		if now-d.probeTime < (probeCredit+2)*Period {
			d.probeInterval *= 4
		}
		d.probeInterval = min(d.probeInterval, maxProbeInterval)
		d.isAligned, d.nextProbeTime = false, now+d.probeInterval
	case minCredit > maxCredit/2:
		d.probeInterval = 0
	}
}
