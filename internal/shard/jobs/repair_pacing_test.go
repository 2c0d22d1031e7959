package jobs

import (
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/testing/sim"
)

// deposedReplica gives the governor no measurement, so that its factor stays 1.
type deposedReplica struct{ replication.Replica }

func (r deposedReplica) ConfirmLeadership(uint64) replication.Confirmation { return r }
func (deposedReplica) Wait() error                                         { return replication.ErrNotLeader }

func TestRebuildsAreSpacedOnlyWhileClientsWrite(t *testing.T) {
	const rebuildCount, stripeSize = 5, 32 << 20
	for _, test := range []struct {
		name      string
		hasWrites bool
		margin    int
		expected  time.Duration
	}{
		{"idle", false, 1, 0},
		{"writes", true, 1, (rebuildCount - 1) * time.Second},
		{"writes and no spare chunk", true, 0, (rebuildCount - 1) * time.Second / 2},
	} {
		err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
			governor := admission.NewGovernor(process)
			if test.hasWrites {
				governor.RecordActivity()
			}
			term := &leadership.Term{Node: &leadership.Node{Scheduler: process, Governor: governor}, Replica: deposedReplica{}}
			tested := repairer{environment: &environment{node: NewNode(process, nil, 0, 0), term: term}}
			requestedAt := process.Now()
			var startTimes []time.Duration
			sched.RunParallel(process, rebuildCount, func(int) {
				tested.runPacedRebuild(stripeSize, test.margin, func() { startTimes = append(startTimes, process.Now()) })
			})
			if delay := startTimes[0] - requestedAt; delay >= repairStartDelay != test.hasWrites || delay > 2*repairStartDelay {
				t.Errorf("%s: the first rebuild started after %v", test.name, delay)
			}
			if elapsed := startTimes[rebuildCount-1] - startTimes[0]; (elapsed - test.expected).Abs() > 10*time.Millisecond {
				t.Errorf("%s: %d rebuilds took %v, expected %v", test.name, rebuildCount, elapsed, test.expected)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
