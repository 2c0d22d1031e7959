package shard

import (
	"testing"
	"time"

	"stripeseal/internal/admission"
	"stripeseal/internal/sched"
	"stripeseal/internal/sim"
)

func TestSealsPaceDeletesOnANodeWithoutPuts(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		meter := activityMeter{governor: admission.NewGovernor(process)}
		for _, step := range []struct {
			sealBytes int64
			expected  time.Duration
		}{{0, 0}, {1 << 20, 100 * time.Millisecond}, {1 << 20, 100 * time.Millisecond}, {1 << 20, 0}} {
			sched.Sleep(process, scheduleInterval)
			meter.sampleWrites(step.sealBytes, process.Now())
			meter.governor.Reserve(admission.Delete, baseDeleteRate/10)
			if pause := meter.governor.GetPause(admission.Delete); pause.Round(time.Millisecond) != step.expected {
				t.Errorf("at %v the second request pauses for %v, expected %v", process.Now(), pause, step.expected)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadsOfDisksKeepBackgroundWorkPaced(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
		meter := activityMeter{governor: admission.NewGovernor(process)}
		for _, step := range []struct {
			readBytes int64
			isPacing  bool
		}{{0, false}, {4096, true}, {4096, false}} {
			sched.Sleep(process, time.Minute)
			meter.sampleReads(step.readBytes)
			if isPacing := meter.governor.IsPacing(); isPacing != step.isPacing {
				t.Errorf("at %v pacing is %t, expected %t", process.Now(), isPacing, step.isPacing)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
