package journal

import "time"

const (
	// A frame with this many bytes or undelayed records has little padding for each, and never waits.
	windowFrameSize   = 64 << 10
	windowRecordCount = 8

	windowProbeInterval = 250 * time.Millisecond
	windowProbeCredit   = 2
	windowSuccessCredit = 2
	maxWindowCredit     = 12
)

// commitWindow decides whether a frame waits for more records.
//
// Writers that wait for their own commits all arrive at the start of a window, and the rest of it
// is wasted. Independent writers also arrive in its second half. So the window gains credit from
// each frame with such a late arrival, loses credit from each frame without one, and is open while
// it has credit. Only a record that overlaps another one reopens it, which a lone writer never causes.
type commitWindow struct {
	length        time.Duration
	credit        int
	nextProbeTime time.Duration
	// pendingCount counts the records without MaxDelay that are not durable.
	pendingCount int
}

// frameTiming is the arrival history of one frame.
type frameTiming struct {
	deadline time.Duration
	// The other fields describe only the records without MaxDelay.
	urgentCount  int
	firstArrival time.Duration
	lastArrival  time.Duration
	hasWindow    bool
}

// addRecord updates timing for a record that arrives now and brings its frame to frameSize.
func (w *commitWindow) addRecord(timing *frameTiming, now, maxDelay time.Duration, frameSize int) {
	if maxDelay <= 0 {
		if w.credit == 0 && w.pendingCount > 0 && now >= w.nextProbeTime && w.length > 0 {
			w.credit, w.nextProbeTime = windowProbeCredit, now+windowProbeInterval
		}
		if timing.urgentCount == 0 {
			timing.firstArrival, timing.hasWindow = now, w.credit > 0
		}
		w.pendingCount++
		timing.urgentCount++
		timing.lastArrival = now
		if maxDelay = 0; timing.hasWindow {
			maxDelay = w.length
		}
	}
	if frameSize >= windowFrameSize || timing.urgentCount >= windowRecordCount {
		maxDelay = 0
	}
	if maxDelay < timing.deadline-now {
		timing.deadline = now + maxDelay
	}
}

// completeFrame learns from a frame that has become durable.
func (w *commitWindow) completeFrame(timing *frameTiming) {
	w.pendingCount -= timing.urgentCount
	switch {
	case !timing.hasWindow:
	case timing.lastArrival-timing.firstArrival > w.length/2:
		w.credit = min(maxWindowCredit, w.credit+windowSuccessCredit)
	case timing.deadline >= timing.firstArrival+w.length:
		w.credit = max(0, w.credit-1)
	}
}
