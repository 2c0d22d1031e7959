package rounds

import (
	"slices"
	"sync"
	"time"
)

const (
	// minStreamTime exceeds the burst of a viewer, which fetches a viewport over a few connections.
	minStreamTime = time.Second
	maxStreamGap  = 8 * Period
	// The phases are compared from minPhaseSampleCount requests in minPhaseSampleTime. The quietest one
	// needs a share of 1 in maxPhaseShareDivisor.
	minPhaseSampleCount  = 192
	minPhaseSampleTime   = 4 * Period
	maxPhaseShareDivisor = 10
)

// StreamDetector is a Detector for reads, whose latency a round multiplies. Only an even stream of requests may wait.
// Its zero value is ready.
type StreamDetector struct {
	detector Detector

	mutex sync.Mutex
	// No request waits before resumeTime. pause is the last one for uneven phases.
	lastRequestTime, resumeTime, pause time.Duration
	// phaseCounts counts the waiting requests since sampleStartTime. Hundreds of closed-loop connections
	// reach every phase, but not evenly.
	phaseCounts     [phaseCount]int
	sampleCount     int
	sampleStartTime time.Duration
}

// AddRequest reports whether a request that arrives at the monotonic time now may wait.
func (s *StreamDetector) AddRequest(now time.Duration) (mayWait bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now-s.lastRequestTime >= maxStreamGap {
		s.resumeTime = max(s.resumeTime, now+minStreamTime)
	}
	if s.lastRequestTime = now; now < s.resumeTime || !s.detector.AddRequest(now) {
		s.sampleCount = 0
		return false
	}
	if s.sampleCount == 0 {
		s.phaseCounts, s.sampleStartTime = [phaseCount]int{}, now
	}
	s.phaseCounts[getPhase(now)]++
	if s.sampleCount++; s.sampleCount >= minPhaseSampleCount && now-s.sampleStartTime >= minPhaseSampleTime {
		s.finishSample(now)
	}
	return true
}

func (s *StreamDetector) finishSample(now time.Duration) {
	if slices.Min(s.phaseCounts[:])*maxPhaseShareDivisor < s.sampleCount {
		s.pause = min(max(2*s.pause, minStreamTime), maxProbeInterval)
		s.resumeTime = now + s.pause
	} else {
		s.pause = 0
	}
	s.sampleCount = 0
}
