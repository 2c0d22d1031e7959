package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// The five nodes with space can hold 3+2 stripes, but not the wider ones that were sealed.
func TestRepairNarrowsStripesBesideAFullFileSystem(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 8, ShardCount: 1}, func(r *trial) {
		full := r.Machines[0].CapacityDisks[0]
		full.SetCapacity(full.GetAllocatedSize())
		putTilesNamed(r.Cluster, r.observer.client, 600, 6000, func(index int) string { return fmt.Sprint("tiles/", index) })
		r.Sleep(10 * time.Second)
		r.Machines[1].Kill()
		r.Machines[2].Kill()
		r.WaitForStatus("a complete repair", 2*time.Minute, func(current *status.Status) bool {
			return current.IsFullyRedundant && current.CapacityBytesWritten["repair"] > 0
		})
	})
}
