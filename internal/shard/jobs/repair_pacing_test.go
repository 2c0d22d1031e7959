package jobs

import (
	"testing"
	"time"
)

func TestRepairRateFollowsTheMeasuredDelay(t *testing.T) {
	const millisecond = time.Millisecond
	var pacer repairPacer
	// Each case continues from the state of the previous one.
	for _, test := range []struct {
		name        string
		roundTrips  []time.Duration
		margin      int
		least, most time.Duration
	}{
		{"not measured", nil, 1, time.Second, time.Second},
		{"slow network without delay", []time.Duration{30 * millisecond, 33 * millisecond}, 1, time.Second / maxRepairSpeedup, time.Second / maxRepairSpeedup},
		{"2 ms late", []time.Duration{millisecond, 8 * millisecond}, 1, 390 * millisecond, 400 * millisecond},
		{"late", []time.Duration{millisecond, 90 * millisecond}, 1, time.Second, time.Second},
		{"late without a spare chunk", nil, 0, time.Second / 2, time.Second / 2},
		{"stalled", []time.Duration{millisecond, time.Second}, 1, maxRepairSlowdown * time.Second, maxRepairSlowdown * time.Second},
		{"recovered", []time.Duration{millisecond}, 1, time.Second / maxRepairSpeedup, time.Second / maxRepairSpeedup},
	} {
		for range 40 {
			pacer.recordRebuild(test.roundTrips)
		}
		if interval := pacer.getInterval(baseRepairBytesPerSecond, test.margin); interval < test.least || interval > test.most {
			t.Errorf("%s: rebuilds start %v apart, expected %v to %v", test.name, interval, test.least, test.most)
		}
	}
}
