package shard

import (
	"testing"
	"time"
)

func TestSealsPaceDeletesOnANodeWithoutPuts(t *testing.T) {
	var pacer deletePacer
	for index, step := range []struct {
		sealBytes int64
		expected  time.Duration
	}{{0, 0}, {1 << 20, 100 * time.Millisecond}, {1 << 20, 100 * time.Millisecond}, {1 << 20, 0}} {
		now := time.Duration(index+1) * scheduleInterval
		pacer.sampleWrites(step.sealBytes, now)
		pacer.takeTurn(baseDeleteRate/10, now)
		if pause := pacer.takeTurn(baseDeleteRate/10, now); pause != step.expected {
			t.Errorf("at %v the second request pauses for %v, expected %v", now, pause, step.expected)
		}
	}
}
