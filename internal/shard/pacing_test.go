package shard

import (
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

func TestReadsOfDisksKeepBackgroundWorkPaced(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
		meter := activityMeter{governor: admission.NewGovernor(process)}
		for _, step := range []struct {
			readBytes int64
			isPacing  bool
		}{{0, false}, {4096, true}, {4096, false}} {
			sched.Sleep(process, time.Minute)
			meter.sampleActivity(step.readBytes, process.Now())
			if isPacing := meter.governor.IsPacing(); isPacing != step.isPacing {
				t.Errorf("at %v pacing is %t, expected %t", process.Now(), isPacing, step.isPacing)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
