package simtest

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// changeDisks reloads a node after its configuration has changed, until isDone. Half of the calls
// cut its power at one of the next steps of its disks.
func (r *trial) changeDisks(target *simcluster.Machine, isDone func(disks []chunkstore.DiskStatus) bool) {
	target.StartReload()
	if skippedCount := r.random.IntN(12); r.drawBool(0.5) {
		r.waitForStep(time.Second, func(step simcluster.Step) bool {
			if step.Machine == target && step.Kind != simcluster.StepCall {
				skippedCount--
			}
			return skippedCount < 0
		})
		r.logEvent("crash %s", target.Address)
		target.Kill()
		target.Start()
	}
	r.Sleep(time.Second)
	r.waitUntil(func() error {
		if target.Node == nil {
			return fmt.Errorf("%s does not serve", target.Address)
		} else if disks := target.Node.Chunks.GetStatus().Disks; !isDone(disks) {
			return fmt.Errorf("the disks of %s are %v", target.Address, disks)
		}
		return nil
	})
}

func TestDiskChangesFailNoRequest(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		options := simcluster.Options{Seed: first + uint64(index), NodeCount: 5, IsThrottled: index%2 == 0}
		runSubtest(t, fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				r.putSlide("sealed", 400)
				load, target := r.startWorkload(), choose(r.random, r.Machines...)

				r.logEvent("add a disk, and drain the first")
				target.CapacityDisks, target.IsFirstDiskDraining = append(target.CapacityDisks, device.NewMemoryDisk()), true
				r.changeDisks(target, func(disks []chunkstore.DiskStatus) bool { return disks[0].IsDrained() })

				r.logEvent("replace the drained disk")
				target.CapacityDisks[0], target.IsFirstDiskDraining = device.NewMemoryDisk(), false
				areInService := func(disks []chunkstore.DiskStatus) bool {
					return !slices.ContainsFunc(disks, func(disk chunkstore.DiskStatus) bool { return disk.State != chunkstore.DiskOK || disk.IsDraining })
				}
				r.changeDisks(target, areInService)
				if written := r.WaitUntilHealthy().CapacityBytesWritten; written["repair"] > 0 || written["rebalance"] == 0 {
					r.Fatalf("the capacity disks have written %v, expected a rebalance and no repair", written)
				}

				r.logEvent("replace the other disk after its failure")
				target.CapacityDisks[1].InjectError(device.OperationRead, errInjected)
				target.CapacityDisks[1].InjectError(device.OperationSync, errInjected)
				r.Sleep(r.drawDuration(5 * time.Second))
				target.CapacityDisks[1] = device.NewMemoryDisk()
				r.changeDisks(target, areInService)
				r.WaitUntilHealthy()

				load.stop()
				if index := slices.IndexFunc(r.operations, hasFailed); index >= 0 {
					r.Fatalf("a request has failed: %v", r.operations[index])
				}
				r.verifyCluster()
			})
		})
	})
}
