package journal

import "time"

const (
	// A frame with this many bytes or undelayed records has little padding for each, and never waits.
	windowFrameSize   = 64 << 10
	windowRecordCount = 16
	// A frame stops waiting once its padding is small. The limit rises from minStopPadding at the start
	// of the window to maxStopPadding at its end, when few further records can improve on it.
	minStopPadding = 128
	maxStopPadding = 1280

	// fewWriterCount writers that wait for their commits cannot put more payloads into a frame.
	fewWriterCount = 4

	// At a node's peak share, about one frame in eight succeeds. See journal/decisions/ssd-journal-commit-window.md.
	windowProbeCredit   = 6
	windowSuccessCredit = 24
	maxWindowCredit     = 96
	// The interval doubles with each probe, until a frame succeeds.
	minWindowProbeInterval = 125 * time.Millisecond
	maxWindowProbeInterval = 4 * time.Second
)

// commitWindow decides whether a frame waits for more records.
//
// A window slows writers that wait for their own commits, and gathers few of their records. A frame
// succeeds if it shows independent writers instead: it has more than fewWriterCount payloads, and
// one of another shard arrives in the second half of its window. The window gains credit from each
// such frame, loses credit from one that gathers little, and is open while it has credit. Only a payload that
// overlaps one of another shard reopens it, which the uploader of a single slide never causes. The payloads
// of one shard count as those of several while streamMeter finds them slow.
type commitWindow struct {
	length        time.Duration
	credit        int
	nextProbeTime time.Duration
	probeInterval time.Duration
	// pendingCount counts the records without MaxDelay that are not durable.
	pendingCount int
	stream       streamMeter
}

// frameTiming is the arrival history of one frame.
type frameTiming struct {
	deadline time.Duration
	// The other fields describe only the records without MaxDelay.
	urgentCount  int
	payloadCount int
	firstArrival time.Duration
	// lastArrival is that of the last payload that counts as independent of the one before it.
	lastArrival time.Duration
	// window is how long the frame may wait, or 0.
	window time.Duration
}

// getLength halves the window of a probe, which may be delaying writers that wait for their commits.
func (w *commitWindow) getLength() time.Duration {
	switch {
	case w.credit == 0:
		return 0
	case w.credit <= windowProbeCredit:
		return w.length / 2
	}
	return w.length
}

func getStopPadding(elapsed, window time.Duration) int {
	share := float64(min(elapsed, window)) / float64(window)
	return minStopPadding + int((maxStopPadding-minStopPadding)*share*share)
}

// maySplit reports whether the frame of timing should stop waiting because record can fill its padding.
// The first 3/8 of a whole window are left out, which bounds the rate of syncs.
func (w *commitWindow) maySplit(timing *frameTiming, record *Record, now time.Duration) bool {
	return record.MaxDelay <= 0 && timing.window == w.length && now < timing.deadline && now-timing.firstArrival >= w.length*3/8
}

// addRecord updates timing for a record that arrives now and brings its frame to frameSize and padding.
func (w *commitWindow) addRecord(timing *frameTiming, record *Record, now time.Duration, frameSize, padding int) {
	maxDelay := record.MaxDelay
	if maxDelay <= 0 {
		isIndependent, isMeasured := false, false
		if len(record.Payloads) > 0 {
			isIndependent = record.Payloads[0].ID.Shard != w.stream.shard || w.stream.isSlow
			isMeasured = w.stream.addPayload(&record.Payloads[0], now)
		}
		if isIndependent {
			timing.lastArrival = now
		}
		if isIndependent && w.credit == 0 && w.pendingCount > 0 && now >= w.nextProbeTime && w.length > 0 {
			w.probeInterval = min(max(2*w.probeInterval, minWindowProbeInterval), maxWindowProbeInterval)
			w.credit, w.nextProbeTime = windowProbeCredit, now+w.probeInterval
		}
		if timing.urgentCount == 0 {
			timing.firstArrival, timing.window = now, w.getLength()
		}
		w.pendingCount++
		timing.urgentCount++
		timing.payloadCount += min(len(record.Payloads), 1)
		maxDelay = timing.window
		if isMeasured || timing.window > 0 && padding <= getStopPadding(now-timing.firstArrival, timing.window) {
			maxDelay = 0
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
	hasLateArrival := timing.lastArrival-timing.firstArrival > timing.window/2
	switch {
	case timing.window == 0:
	case hasLateArrival && timing.payloadCount > fewWriterCount:
		w.credit, w.probeInterval = min(maxWindowCredit, w.credit+windowSuccessCredit), 0
	case hasLateArrival && timing.payloadCount > fewWriterCount/2: // This is no evidence either way.
	case timing.deadline >= timing.firstArrival+timing.window:
		w.credit = max(0, w.credit-1)
	}
}
