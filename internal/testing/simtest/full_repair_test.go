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

// The delete of one slide may free no slot above the reserve of compaction. Repair must use every one that there is.
func TestRepairFillsANodeThatHasLostCapacityUpToItsReserve(t *testing.T) {
	t.Parallel()
	const chunkSize = 64 << 10
	runSeeds(t, 0, 3, func(t *testing.T, seed uint64) {
		options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, CapacityDiskCount: 2, CapacitySize: 4 << 20}
		options.Settings.ChunkSize = chunkSize
		runTrial(t, options, func(r *trial) {
			r.fillUntilRefused()
			r.Machines[0].CapacityDisks[0].InjectHang(true)
			r.Require(r.observer.deleteTiles(background, r.chooseKeys("filler-0/", 1)...))
			r.Sleep(time.Minute)
			disk := r.GetStatus().Nodes[0].Devices[2]
			// For a repair, an eightieth of the disk counts toward the quota of checkpoints.
			usableBytes := disk.SizeBytes - disk.UsedBytes - disk.SizeBytes/40 - max(disk.ReservedBytes-disk.SizeBytes/80, 0)
			if usableBytes >= chunkSize || disk.UsedBytes > disk.SizeBytes*98/100 {
				r.Fatalf("%d of %d bytes are used and %d are left for a repair, expected at most 98%% and less than a chunk", disk.UsedBytes, disk.SizeBytes, usableBytes)
			}
			r.Machines[0].CapacityDisks[0].InjectHang(false)
		})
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
