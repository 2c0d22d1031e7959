package journal

import (
	"time"

	"stripeseal/internal/clustermap"
)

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
// is wasted. Independent writers also arrive in its second half, and on other shards. So the
// window gains credit from each frame with such a late arrival, loses credit from each frame without
// one, and is open while it has credit. Only a payload that overlaps one of another shard reopens it,
// which the uploader of a single slide never causes.
type commitWindow struct {
	length        time.Duration
	credit        int
	nextProbeTime time.Duration
	// pendingCount counts the records without MaxDelay that are not durable.
	pendingCount int
	// lastShard is that of the last payload without MaxDelay.
	lastShard clustermap.ShardID
}

// frameTiming is the arrival history of one frame.
type frameTiming struct {
	deadline time.Duration
	// The other fields describe only the records without MaxDelay.
	urgentCount  int
	firstArrival time.Duration
	// lastArrival is that of the last payload whose shard differs from that of the one before it.
	lastArrival time.Duration
	hasWindow   bool
}

// addRecord updates timing for a record that arrives now and brings its frame to frameSize.
func (w *commitWindow) addRecord(timing *frameTiming, record *Record, now time.Duration, frameSize int) {
	maxDelay := record.MaxDelay
	if maxDelay <= 0 {
		isOtherShard := len(record.Payloads) > 0 && record.Payloads[0].ID.Shard != w.lastShard
		if isOtherShard {
			w.lastShard, timing.lastArrival = record.Payloads[0].ID.Shard, now
		}
		if isOtherShard && w.credit == 0 && w.pendingCount > 0 && now >= w.nextProbeTime && w.length > 0 {
			w.credit, w.nextProbeTime = windowProbeCredit, now+windowProbeInterval
		}
		if timing.urgentCount == 0 {
			timing.firstArrival, timing.hasWindow = now, w.credit > 0
		}
		w.pendingCount++
		timing.urgentCount++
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
