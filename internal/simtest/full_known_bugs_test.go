package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

// Compactions whose frees wait for a checkpoint fill the smallest disk beyond the reserve level of repair.
func TestKnownBugReplacedDiskOfTheSmallestNodeIsNotRepaired(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a complete repair", func(t *testing.T) {
		isFailing := false
		options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 5 << 20, Configure: func(config *node.Config) {
			config.Transport = partRejector{config.Transport, &isFailing}
			if config.Location.Address == config.Seeds[0] {
				config.CapacityDisks[0].Size = 4 << 20
			}
		}}
		runTrial(t, options, func(r *trial) {
			r.fillUntilRefused()
			r.Sleep(time.Minute)
			isFailing = true
			r.Require(r.observer.deleteTiles(background, r.chooseKeys("filler-", 0.4)...))
			r.Sleep(time.Minute)
			r.Machines[0].Kill()
			r.Machines[0].WipeCapacityDisks()
			r.Machines[0].Start()
			r.WaitForStatus("a complete repair", time.Minute, func(current *status.Status) bool {
				return current.IsFullyRedundant && current.CapacityBytesWritten["repair"] > 0
			})
		})
	})
}
