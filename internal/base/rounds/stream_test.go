package rounds

import (
	"math/rand/v2"
	"testing"
	"time"
)

// measureWaitingShare offers bursts of burstSize requests, burstGap apart within a burst, at burstRate a second.
func measureWaitingShare(burstRate float64, burstSize int, burstGap time.Duration) float64 {
	var detector StreamDetector
	random, requestCount, waitingCount := rand.New(rand.NewPCG(1, 1)), 0, 0
	for now := time.Second; now < testDuration; now += time.Duration(random.ExpFloat64() / burstRate * float64(time.Second)) {
		for range burstSize {
			now += burstGap
			if requestCount++; detector.AddRequest(now) {
				waitingCount++
			}
		}
	}
	return float64(waitingCount) / float64(requestCount)
}

func TestOnlyASteadyStreamWaits(t *testing.T) {
	for name, test := range map[string]struct{ share, minShare, maxShare float64 }{
		"a viewer":                  {measureWaitingShare(1, 35, 200*time.Microsecond), 0, 0},
		"rare requests":             {measureWaitingShare(20, 1, 0), 0, 0.02},
		"the peak share":            {measureWaitingShare(667, 1, 0), 0.95, 1},
		"the peak share, in bursts": {measureWaitingShare(333, 2, 0), 0.9, 1},
		"six times the peak share":  {measureWaitingShare(4000, 1, 0), 0.95, 1},
	} {
		if test.share < test.minShare || test.share > test.maxShare {
			t.Errorf("%s: %.2f of the requests may wait, expected %.2f to %.2f", name, test.share, test.minShare, test.maxShare)
		}
	}
}

func TestClosedLoopReadersKeepTheirRate(t *testing.T) {
	const duration, minShare = 5 * time.Second, 0.96
	for _, connectionCount := range []int{1, 4, 43} {
		for _, latency := range []time.Duration{300 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
			expected := countClosedLoopRequests(connectionCount, latency, duration, func(time.Duration) bool { return false })
			if count := countClosedLoopRequests(connectionCount, latency, duration, new(StreamDetector).AddRequest); float64(count) < minShare*float64(expected) {
				t.Errorf("%d connections with a latency of %v made %d requests, expected %.2f of %d", connectionCount, latency, count, minShare, expected)
			}
		}
	}
}

// Each period has 40 requests in half of its phases, and one in each other phase.
func TestUnevenPhasesEndTheWait(t *testing.T) {
	var detector StreamDetector
	requestCount, waitingCount := 0, 0
	for now := time.Second; now < testDuration; now += Period / phaseCount {
		for range [phaseCount]int{20, 20, 1, 1}[getPhase(now)] {
			if requestCount++; detector.AddRequest(now) {
				waitingCount++
			}
		}
	}
	if waitingCount*50 > requestCount {
		t.Errorf("%d of %d requests may wait, expected at most 2%%", waitingCount, requestCount)
	}
}
