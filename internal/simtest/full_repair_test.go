package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

// Checkpoints may fill a disk further than repair may, so a replacement of the same size cannot take all its chunks.
func TestReplacedDiskOfAFullClusterIsRepaired(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a complete repair", func(t *testing.T) {
		runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 10, CapacitySize: 4 << 20}, func(r *trial) {
			r.fillUntilRefused()
			// Each delete causes a checkpoint, and frees no segment.
			for index := range 120 {
				r.Require(r.observer.deleteTiles(background, r.chooseKeys(fmt.Sprint("filler-", index%30, "/"), 0.03)...))
				r.Sleep(3 * time.Second)
			}
			for _, machine := range r.Machines {
				repairedBytes := r.GetStatus().CapacityBytesWritten["repair"]
				machine.Kill()
				machine.WipeCapacityDisks()
				machine.Start()
				r.WaitForStatus("a complete repair", time.Minute, func(current *status.Status) bool {
					return current.IsFullyRedundant && current.CapacityBytesWritten["repair"] > repairedBytes
				})
			}
			r.Require(r.observer.deletePrefix(background, "filler-"))
		})
	})
}
