package jobs

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

// Under the seal limit, the stripes of one plan start one after another, so no running job represents the later ones.
func TestPurgeWaitsForEveryPlannedSealAndNoLaterOne(t *testing.T) {
	const plannedCount = 3
	set, _ := newReportingSet(t, nil)
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		set.term.Scheduler = process
		sealer := set.Sealer
		sealer.selections = newSealSelections(make([][]*liveTile, plannedCount))
		startedAt := process.Now()
		process.Go(func() {
			for range 2 * plannedCount {
				sched.Sleep(process, time.Second)
				sealer.selections = append(sealer.selections[1:], newSealSelection(nil))
			}
		})
		err := sealer.waitForPlannedSeals()
		if duration := (process.Now() - startedAt).Round(time.Second); err != nil || duration != plannedCount*time.Second {
			t.Errorf("waitForPlannedSeals returned %v after %v of simulated time, expected %d s", err, duration, plannedCount)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
