package rounds

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// getResponseTime returns when a request that arrives at now is answered.
func getResponseTime(now time.Duration, waits bool) time.Duration {
	const wallClockOffset, latency = 3300 * time.Microsecond, 1500 * time.Microsecond
	if waits {
		now += GetDelay(time.Unix(0, int64(now+wallClockOffset)), Period)
	}
	return now + latency
}

// The client reuses the connection with the latest response.
func TestOpenLoopRequestsWait(t *testing.T) {
	for rate, minShare := range map[float64]float64{2: 0.85, 15: 0.8, 60: 0.8, 300: 0.9, 2000: 0.9} {
		random, requestCount, waitingCount := rand.New(rand.NewPCG(1, 1)), 0, 0
		for range 5 {
			var detector Detector
			var responseTimes []time.Duration
			for now := time.Second; now < time.Minute; now += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
				var idleTime time.Duration
				if index, _ := slices.BinarySearch(responseTimes, now); index > 0 {
					idleTime, responseTimes = now-responseTimes[index-1], slices.Delete(responseTimes, index-1, index)
				}
				waits := detector.AddRequest(now, idleTime)
				responseTimes = append(responseTimes, getResponseTime(now, waits))
				slices.Sort(responseTimes)
				if requestCount++; waits {
					waitingCount++
				}
			}
		}
		share := float64(waitingCount) / float64(requestCount)
		if t.Logf("%v: %.2f", rate, share); share < minShare {
			t.Errorf("at %v requests a second, %.2f of them may wait; expected at least %.2f", rate, share, minShare)
		}
	}
}

type closedLoop struct {
	connectionCount int
	// Each pause between a response and the next request is up to maxPause.
	maxPause time.Duration
	// hasPoller adds a request of the same host on an idle connection every 100 ms.
	hasPoller bool
}

func (l closedLoop) countRequests(duration time.Duration, mayWait func(now, idleTime time.Duration) bool) (count int) {
	type request struct{ arrival, pause time.Duration }
	random, next, pollTime := rand.New(rand.NewPCG(1, 1)), make([]request, l.connectionCount), time.Duration(0)
	for ; next[0].arrival < duration; count++ {
		if l.hasPoller && next[0].arrival >= pollTime {
			mayWait(next[0].arrival, time.Second)
			pollTime += 100 * time.Millisecond
		}
		pause := time.Duration(random.Int64N(int64(l.maxPause)))
		next[0] = request{getResponseTime(next[0].arrival, mayWait(next[0].arrival, next[0].pause)) + pause, pause}
		slices.SortFunc(next, func(a, b request) int { return cmp.Compare(a.arrival, b.arrival) })
	}
	return count
}

func TestClosedLoopClientsKeepTheirRate(t *testing.T) {
	for _, connectionCount := range []int{1, 4, 16} {
		for loop, minShare := range map[closedLoop]float64{
			{connectionCount, time.Millisecond, false}:       1,
			{connectionCount, 10 * time.Millisecond, false}:  1,
			{connectionCount, 100 * time.Millisecond, false}: 0.9,
			{connectionCount, time.Millisecond, true}:        0.97,
		} {
			expected := loop.countRequests(20*time.Second, func(_, _ time.Duration) bool { return false })
			if count := loop.countRequests(20*time.Second, new(Detector).AddRequest); float64(count) < minShare*float64(expected) {
				t.Errorf("%+v made %d requests, expected %.2f of %d", loop, count, minShare, expected)
			}
		}
	}
}
