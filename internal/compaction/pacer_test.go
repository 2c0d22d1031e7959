package compaction

import (
	"testing"
	"time"
)

func TestPacer(t *testing.T) {
	const jobBytes, liveBytes = 1000, 300_000
	for name, test := range map[string]struct {
		sample   PacerSample
		expected int
	}{
		"all live bytes within half the reclaim time": {PacerSample{HasWrites: true, LiveBytes: liveBytes}, maxCostFactor * liveBytes / jobBytes},
		"as fast as seals":                            {PacerSample{HasWrites: true, SealBytes: 2 * jobBytes}, 600},
		"idle":                                        {PacerSample{LiveBytes: liveBytes}, 3000},
	} {
		var pacer Pacer
		test.sample.ReclaimTime = testReclaimTime
		jobCount := 0
		for now := time.Second; now <= testReclaimTime/2; now += time.Second {
			pacer.Update(test.sample, now)
			for attempt := 0; attempt < 10 && pacer.CanStart(); attempt++ {
				pacer.RecordJob(jobBytes)
				jobCount++
			}
		}
		if jobCount != test.expected {
			t.Errorf("%s: started %d jobs, expected %d", name, jobCount, test.expected)
		}
	}
}
