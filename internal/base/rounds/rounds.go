// Package rounds aligns the batches of all nodes by their wall clocks, so that the batches share messages, syncs and
// wakeups. A wrong clock costs only that sharing. See journal/decisions/aligned-rounds.md.
package rounds

import (
	"math/bits"
	"sync"
	"time"
)

// Period is the time between two aligned rounds.
const Period = 8 * time.Millisecond

// LongPeriod replaces it on a busy node whose peers are far away.
const LongPeriod = 2 * Period

// GetDelay returns the time from wallTime to the next aligned round of period. It is positive.
func GetDelay(wallTime time.Time, period time.Duration) time.Duration {
	return period - time.Duration(uint64(wallTime.UnixNano())%uint64(period))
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
	// A request on a connection that has been idle for spareTime is not limited by the latency of its predecessor.
	spareTime = 50 * time.Millisecond
	// A client has spare connections once startSlotCount of the last eight slots have had such a request,
	// and until fewer than keepSlotCount have.
	slotTime                      = 100 * time.Millisecond
	startSlotCount, keepSlotCount = 3, 2
)

// Detector decides whether the requests of one client may wait for aligned rounds. Its zero value is ready.
//
// A closed-loop client sends a request when it gets a response, so any wait lowers its rate. It keeps its connections
// busy, and while its requests wait, they tend to arrive in one phase of the period. An open-loop client has spare
// connections for its bursts, and its requests keep arriving in all phases. A client must show both.
type Detector struct {
	mutex sync.Mutex
	// spareSlots has a bit for each recent slot in which a spare connection was used. The lowest is for slot.
	slot                time.Duration
	spareSlots          uint8
	hasSpareConnections bool

	// isAligned lasts until a phase has no credit.
	isAligned bool
	credits   [phaseCount]int
	// period is that of the last request, and hitPhases has a bit for each of its phases with a request.
	period    time.Duration
	hitPhases uint8

	probeTime, nextProbeTime, probeInterval time.Duration
}

// AddRequest reports whether a request that arrives at the monotonic time now may wait. connectionIdleTime is the time
// since the last response on its connection, or 0 if that is unknown.
func (d *Detector) AddRequest(now, connectionIdleTime time.Duration) (mayWait bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isSpare := connectionIdleTime >= spareTime
	if d.updateSpareConnections(now, isSpare); !d.hasSpareConnections {
		return isSpare
	}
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
	if !isSpare {
		d.hitPhases |= 1 << (now % Period / (Period / phaseCount))
	}
	return d.isAligned || isSpare
}

// AddUnalignedRequest is AddRequest for a request whose wait does not end in a fixed phase. Only spare connections count.
func (d *Detector) AddUnalignedRequest(now, connectionIdleTime time.Duration) (mayWait bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isSpare := connectionIdleTime >= spareTime
	d.updateSpareConnections(now, isSpare)
	return isSpare || d.hasSpareConnections
}

func (d *Detector) updateSpareConnections(now time.Duration, isSpare bool) {
	if slot := now / slotTime; slot > d.slot {
		d.slot, d.spareSlots = slot, d.spareSlots<<(slot-d.slot)
	}
	if isSpare {
		d.spareSlots |= 1
	}
	count := bits.OnesCount8(d.spareSlots)
	d.hasSpareConnections = count >= startSlotCount || d.hasSpareConnections && count >= keepSlotCount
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
