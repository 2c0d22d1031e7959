package admission

import (
	"testing"
	"time"

	"stripeseal/internal/sched"
	"stripeseal/internal/sim"
)

func runSimulation(t *testing.T, scenario func(process *sim.Process)) {
	t.Helper()
	if err := sim.NewWorld(1).Run(time.Hour, scenario); err != nil {
		t.Fatal(err)
	}
}

func TestRateFollowsTheDelay(t *testing.T) {
	const millisecond = time.Millisecond
	runSimulation(t, func(process *sim.Process) {
		governor := NewGovernor(process)
		// Each case continues from the state of the previous one.
		for _, test := range []struct {
			name             string
			latencies        []time.Duration
			repair, restores float64
		}{
			{"not measured", nil, 1, 1},
			{"slow network without delay", []time.Duration{30 * millisecond, 33 * millisecond}, maxFactor, defaultLimits[Restore].maxFactor},
			{"late", []time.Duration{millisecond, millisecond, 20 * millisecond}, 1, 1},
			{"stalled", []time.Duration{millisecond, time.Second, time.Second}, minFactor, 1},
			{"recovered", []time.Duration{millisecond}, maxFactor, defaultLimits[Restore].maxFactor},
		} {
			for range 1000 {
				sched.Sleep(process, 100*millisecond)
				governor.RecordWrites()
				governor.GetRate(Repair)
				governor.GetRate(Restore)
				for _, latency := range test.latencies {
					governor.RecordLatency(QuorumRoundTrip, latency)
				}
			}
			for class, factor := range map[Class]float64{Repair: test.repair, Restore: test.restores} {
				governor.Reserve(class, int64(factor*defaultLimits[class].baseRate))
				if pause := governor.GetPause(class); pause.Round(millisecond) != time.Second {
					t.Errorf("%s: %v times the base rate of class %d takes %v, expected 1s", test.name, factor, class, pause)
				}
			}
		}
	})
}

func TestOnlyWritesCausePacing(t *testing.T) {
	runSimulation(t, func(process *sim.Process) {
		governor := NewGovernor(process)
		measurePause := func(g *Governor, class Class) time.Duration {
			g.Reserve(class, 1<<40)
			return g.Reserve(class, 1)
		}
		if measurePause(governor, Repair) != 0 || measurePause(nil, Repair) != 0 {
			t.Error("an idle or nil governor paces repair")
		}
		governor.RecordWrites()
		if measurePause(governor, Repair) == 0 {
			t.Error("repair is not paced while clients write")
		}
		if pause, expected := measurePause(governor, Delete), defaultLimits[Delete].maxPause; pause != expected {
			t.Errorf("a delete pauses for %v, expected the limit of %v", pause, expected)
		}
		sched.Sleep(process, writeIdleTime)
		if pause := governor.GetPause(Repair); pause != 0 {
			t.Errorf("repair pauses for %v after the writes have stopped", pause)
		}
	})
}

func TestNewWorkStartsAtItsBaseRate(t *testing.T) {
	runSimulation(t, func(process *sim.Process) {
		governor := NewGovernor(process)
		measureFactor := func(duration time.Duration) float64 {
			for range duration / controlInterval {
				sched.Sleep(process, controlInterval)
				governor.RecordLatency(WriteCommit, time.Millisecond)
			}
			governor.RecordWrites()
			return governor.GetRate(Repair) / defaultLimits[Repair].baseRate
		}
		if first, later := measureFactor(time.Minute), measureFactor(2*controlInterval); first != 1 || later != 3 {
			t.Errorf("repair starts at %v times its base rate and continues at %v, expected 1 and 3", first, later)
		}
	})
}
