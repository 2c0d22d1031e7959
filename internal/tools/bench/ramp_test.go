package bench

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestArrivalsRiseThroughTheRamp(t *testing.T) {
	start := time.Now()
	deadline := start.Add(6 * time.Second)
	schedule := newArrivals(rand.New(rand.NewPCG(1, 1)), start, 800)
	schedule.rampSeconds = 4
	counts := make([]int, 6)
	for next := schedule.drawNext(deadline); next.Before(deadline); next = schedule.drawNext(deadline) {
		counts[next.Sub(start)/time.Second]++
	}
	if expected := []int{100, 300, 500, 700, 800, 800}; !slices.Equal(counts, expected) {
		t.Errorf("the seconds have %v arrivals, expected %v", counts, expected)
	}
}
