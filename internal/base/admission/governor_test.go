package admission

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

func runSimulation(t *testing.T, scenario func(process *sim.Process)) {
	t.Helper()
	if err := sim.NewWorld(1).Run(time.Hour, scenario); err != nil {
		t.Fatal(err)
	}
}

func TestRateFollowsTheDelay(t *testing.T) {
	const millisecond, long = time.Millisecond, 100 * time.Second
	stalled := append(slices.Repeat([]time.Duration{millisecond}, 4), 60*millisecond)
	for _, class := range []Class{Repair, UrgentRepair, Restore} {
		runSimulation(t, func(process *sim.Process) {
			governor := NewGovernor(process)
			// Each case continues from the state of the previous one.
			for _, test := range []struct {
				name      string
				latencies []time.Duration
				duration  time.Duration
				factors   map[Class]float64
			}{
				{"not measured", nil, long, map[Class]float64{Repair: 1, UrgentRepair: 1, Restore: 1}},
				{"slow network without delay", []time.Duration{30 * millisecond, 33 * millisecond}, long, map[Class]float64{Repair: 16, UrgentRepair: 16, Restore: 2}},
				{"late", []time.Duration{millisecond, millisecond, 20 * millisecond}, long, map[Class]float64{Repair: 1, UrgentRepair: 1, Restore: 1}},
				{"stalled", stalled, 30 * time.Second, map[Class]float64{Repair: 1.0 / 16, UrgentRepair: 0.25, Restore: 1}},
				{"stalled for long", stalled, long, map[Class]float64{Repair: 0.25, UrgentRepair: 0.25, Restore: 1}},
				{"late again", []time.Duration{millisecond, 20 * millisecond}, 3 * time.Second, map[Class]float64{Repair: 1, UrgentRepair: 1, Restore: 1}},
				{"recovered", []time.Duration{millisecond}, long, map[Class]float64{Repair: 16, UrgentRepair: 16, Restore: 2}},
			} {
				for range test.duration / (100 * millisecond) {
					sched.Sleep(process, 100*millisecond)
					governor.RecordActivity()
					governor.GetRate(class)
					for _, latency := range test.latencies {
						governor.RecordLatency(QuorumRoundTrip, latency)
					}
				}
				governor.Reserve(class, int64(test.factors[class]*defaultLimits[class].baseRate))
				if pause := governor.GetPause(class); pause.Round(millisecond) != time.Second {
					t.Errorf("%s: %v times the base rate of class %d takes %v, expected 1s", test.name, test.factors[class], class, pause)
				}
			}
		})
	}
}

func TestOnlyRepairWithSpareChunksYieldsToReplicas(t *testing.T) {
	for _, other := range []Class{Snapshot, Restore} {
		runSimulation(t, func(process *sim.Process) {
			governor := NewGovernor(process)
			sched.Sleep(process, time.Second)
			governor.RecordActivity()
			governor.Reserve(other, 1)
			getFactor := func(class Class) float64 { return governor.GetRate(class) / defaultLimits[class].baseRate }
			during, urgent := getFactor(Repair), getFactor(UrgentRepair)
			sched.Sleep(process, yieldTime)
			if after := getFactor(Repair); during != 0.25 || urgent != 1 || after != 1 {
				t.Errorf("beside class %d, repair has factor %v and urgent repair %v, and repair then %v; expected 0.25, 1 and 1", other, during, urgent, after)
			}
		})
	}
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
		governor.RecordActivity()
		if measurePause(governor, Repair) == 0 {
			t.Error("repair is not paced while clients write")
		}
		if pause, expected := measurePause(governor, Delete), defaultLimits[Delete].maxPause; pause != expected {
			t.Errorf("a delete pauses for %v, expected the limit of %v", pause, expected)
		}
		sched.Sleep(process, clientIdleTime)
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
			governor.RecordActivity()
			return governor.GetRate(Repair) / defaultLimits[Repair].baseRate
		}
		if first, later := measureFactor(time.Minute), measureFactor(2*controlInterval); first != 1 || later != 3 {
			t.Errorf("repair starts at %v times its base rate and continues at %v, expected 1 and 3", first, later)
		}
	})
}
