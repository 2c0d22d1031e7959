package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// Checkpoints may fill a disk beyond the reserve level of repair. A replacement of the same size must still take all its chunks.
func TestReplacedDiskOfAFullClusterIsRepaired(t *testing.T) {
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
}

// The chunks of the lost disk do not fit the node's other disk, on which compaction must keep its reserve.
func TestRepairLeavesTheReserveOfANodeThatHasLostCapacity(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, CapacityDiskCount: 2, CapacitySize: 4 << 20}, func(r *trial) {
		r.fillUntilRefused()
		r.Machines[0].CapacityDisks[0].InjectHang(true)
		// A full disk may have no slot for a repair. Once that waits, the deletes free several, but far fewer than the lost disk had.
		r.Sleep(20 * time.Second)
		for index := range 12 {
			r.Require(r.observer.deleteTiles(background, r.chooseKeys(fmt.Sprint("filler-", index, "/"), 1)...))
		}
		r.Sleep(time.Minute)
		if current := r.GetStatus(); current.CapacityBytesWritten["repair"] == 0 || current.IsFullyRedundant {
			r.Fatalf("repair has written %d bytes and full redundancy is %t, expected a partial repair", current.CapacityBytesWritten["repair"], current.IsFullyRedundant)
		}
		if disk := r.GetStatus().Nodes[0].Devices[2]; disk.UsedBytes < disk.SizeBytes*90/100 || disk.UsedBytes > disk.SizeBytes*98/100 {
			r.Fatalf("repair has filled %d of %d bytes, expected 90%% to 98%%", disk.UsedBytes, disk.SizeBytes)
		}
		r.Machines[0].CapacityDisks[0].InjectHang(false)
	})
}
