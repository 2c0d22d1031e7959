package jobs

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/sim"
)

func TestRunnerAppliesExclusionsAndSegmentLocks(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		machine := state.NewMachine(process, kv.NewMemory().Attach(process), clustermap.Shard{ID: 1})
		if _, err := machine.Load(0); err != nil {
			t.Error(err)
			return
		}
		term := &leadership.Term{Node: &leadership.Node{Scheduler: process, Logger: slog.New(slog.DiscardHandler)}, State: machine.GetView()}
		set := NewSet(NewNode(process, nil, 0, 0), term, nil)
		locked := &state.Segment{SegmentRecord: state.SegmentRecord{Layout: &segment.Layout{}}}
		requireState := func(when string, canSplit, canPurge, isIdle bool) {
			actual := [...]bool{set.runner.canStart(jobSplit), set.runner.canStart(jobPurge), set.locks.isIdle(locked)}
			if expected := [...]bool{canSplit, canPurge, isIdle}; actual != expected {
				t.Errorf("%s, split, purge and the segment are available as in %v, expected %v", when, actual, expected)
			}
		}
		set.runner.start(task{kind: jobPurge, segments: []state.SegmentRecord{locked.SegmentRecord}, run: func() error {
			sched.Sleep(process, time.Second)
			return errors.New("failure of the test")
		}})
		requireState("during a purge", false, false, false)
		sched.Sleep(process, time.Second+jobRetryDelay/2)
		requireState("after its failure", true, false, true)
		sched.Sleep(process, jobRetryDelay)
		requireState("after the retry delay", true, true, true)
	})
	if err != nil {
		t.Fatal(err)
	}
}
