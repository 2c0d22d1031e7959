package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// chronyd slews a large offset at 8.3%, and Linux applies the slew to CLOCK_MONOTONIC.
func TestCommonSlewExpiresNoTileEarly(t *testing.T) {
	t.Parallel()
	const rate, age = 1.083, 20 * time.Minute
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.setExpiryAge(age)
		r.putSlide("slide", 5)
		for _, machine := range r.Machines {
			machine.Process.SlewClock(rate)
		}
		for elapsed := time.Duration(0); elapsed < age-5*time.Second; elapsed += time.Second {
			setClockOffsets(r.Machines, time.Duration(float64(elapsed)*(rate-1)))
			r.Sleep(time.Second)
		}
		r.requireTileCount(5)
		r.Sleep(2 * time.Minute)
		r.requireTileCount(0)
	})
}
