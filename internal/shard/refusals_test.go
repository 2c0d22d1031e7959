package shard

import (
	"log/slog"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/protocol"
)

func TestRefusalsOfAnUnknownCauseAreReportedWhileTheyRecur(t *testing.T) {
	service := &Service{refusals: refusalMonitor{logger: slog.New(slog.DiscardHandler)}}
	if err := sim.NewWorld(1).Run(time.Hour, func(process *sim.Process) {
		for _, step := range []struct {
			status   protocol.Status
			duration time.Duration
			expected string
		}{
			{protocol.StatusNotLeader, time.Minute, ""},
			{protocol.StatusOverloaded, time.Second, ""},
			{protocol.StatusOK, refusalQuietTime, ""},
			{protocol.StatusOverloaded, minRefusalTime + time.Second, "reason"},
			{protocol.StatusOK, time.Second, "reason"},
			{protocol.StatusOK, refusalQuietTime, ""},
		} {
			for range step.duration / scheduleInterval {
				service.refusals.recordResponse(&protocol.Header{Status: step.status, Message: "reason"}, process)
				sched.Sleep(process, scheduleInterval)
				service.refusals.observeState(nil, process.Now())
			}
			if actual := service.GetRefusal(); actual != step.expected {
				t.Errorf("the refusal is %q after the step %+v", actual, step)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
}
