package rounds

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const testDuration = time.Minute

func TestOpenLoopRequestsWait(t *testing.T) {
	for rate, minShare := range map[float64]float64{2: 0.95, 15: 0.85, 60: 0.85, 300: 0.98, 5000: 0.99} {
		random, requestCount, waitingCount := rand.New(rand.NewPCG(1, 1)), 0, 0
		for range 20 {
			var detector Detector
			for now := time.Second; now < testDuration; now += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
				if requestCount++; detector.AddRequest(now) {
					waitingCount++
				}
			}
		}
		if share := float64(waitingCount) / float64(requestCount); share < minShare {
			t.Errorf("at %v requests a second, %.2f of them may wait; expected at least %.2f", rate, share, minShare)
		}
	}
}

// countClosedLoopRequests simulates connections whose requests each take 1 to 1.5 times latency, after any wait.
func countClosedLoopRequests(connectionCount int, latency, duration time.Duration, mayWait func(time.Duration) bool) (count int) {
	const wallClockOffset = 3300 * time.Microsecond
	random, arrivals := rand.New(rand.NewPCG(1, 1)), slices.Repeat([]time.Duration{time.Second}, connectionCount)
	for ; arrivals[0] < time.Second+duration; count++ {
		if mayWait(arrivals[0]) {
			arrivals[0] += GetDelay(time.Unix(0, int64(arrivals[0]+wallClockOffset)))
		}
		arrivals[0] += latency + time.Duration(random.Int64N(int64(min(latency, Period/2)/2)))
		slices.Sort(arrivals)
	}
	return count
}

func TestClosedLoopClientsKeepTheirRate(t *testing.T) {
	for _, connectionCount := range []int{1, 4, 16} {
		for _, latency := range []time.Duration{300 * time.Microsecond, time.Millisecond, 5 * time.Millisecond} {
			for duration, minShare := range map[time.Duration]float64{3 * time.Second: 0.96, testDuration: 0.98} {
				expected := countClosedLoopRequests(connectionCount, latency, duration, func(time.Duration) bool { return false })
				count := countClosedLoopRequests(connectionCount, latency, duration, new(Detector).AddRequest)
				if float64(count) < minShare*float64(expected) {
					t.Errorf("%d connections with a latency of %v made %d requests in %v, expected %.2f of %d", connectionCount, latency, count, duration, minShare, expected)
				}
			}
		}
	}
}
