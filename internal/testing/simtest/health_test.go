package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// maxUnreportedRefusalTime is how long puts may be refused while the health is ok.
const maxUnreportedRefusalTime = 5 * time.Second

// refusalCheck requires that lasting refusals do not coincide with health ok.
type refusalCheck struct {
	*trial
	// refusedSince is the end of the first of the consecutive refused puts, or 0.
	refusedSince time.Duration
}

func (w *workload) startRefusalCheck() {
	check := &refusalCheck{trial: w.trial}
	w.startLoop(w.observer, time.Second, func(context.Context, *caller) { check.putAndCheck() })
}

// putAndCheck makes one put. A status counts only between two refused puts.
func (c *refusalCheck) putAndCheck() {
	isHealthOK := c.refusedSince > 0 && c.World.Now()-c.refusedSince > maxUnreportedRefusalTime && c.GetStatus().Health == status.HealthOK
	err := c.observer.putTiles(background, c.newTile("probe/0", 300))
	switch {
	case !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrFull) && !errors.Is(err, client.ErrUnavailable):
		c.refusedSince = 0
	case isHealthOK:
		c.Fatalf("the health is ok, but puts have been refused since %v: %v", c.refusedSince, err)
	case c.refusedSince == 0:
		c.refusedSince = c.World.Now()
	}
}

// hangDisk lasts beyond device.HangTimeout in half of the calls.
func (n *round) hangDisk(target *simcluster.Machine) {
	disk := choose(n.random, target.SSD, choose(n.random, target.CapacityDisks...))
	n.logEvent("hang disk %d of %s", slices.Index(target.GetDisks(), disk), target.Address)
	disk.InjectHang(true)
	n.Sleep(choose(n.random, 0, device.MaxHangDetectionTime))
	n.scheduleUndo("resume the disk of "+target.Address, func() { disk.InjectHang(false) })
}

func containsText(lines []string, text string) bool {
	return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, text) })
}

func TestHungDeviceCountsAsFailedUntilItResumes(t *testing.T) {
	t.Parallel()
	for diskIndex, kind := range []status.DeviceKind{status.DeviceSSD, status.DeviceCapacity} {
		t.Run(string(kind), func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 8, ShardCount: 2}, func(r *trial) {
				r.putSlide("sealed", 400)
				voters := r.findShard()
				target, others := voters[0], []clustermap.NodeID{voters[1].Node.Identity.NodeID, voters[2].Node.Identity.NodeID}
				process, id := target.Process, target.Node.Identity.NodeID
				r.WaitUntilHealthy()

				target.GetDisks()[diskIndex].InjectHang(true)
				if _, err := status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), others, nil); !errors.Is(err, status.ErrNotHealthy) {
					r.Fatalf("check-stop returned %v just after the hang, expected ErrNotHealthy", err)
				}
				r.WaitForStatus("a named device", device.MaxHangDetectionTime, func(current *status.Status) bool {
					return containsText(current.Warnings, fmt.Sprintf("of node %d (%s) is out of service: hung", id, target.Address))
				})
				r.putSlide("during", 400)
				if repaired := r.WaitUntilHealthy(); kind == status.DeviceSSD && repaired.Nodes[id-1].ReplicaCount > 0 {
					r.Fatalf("the health is ok with %d replicas on the hung SSD", repaired.Nodes[id-1].ReplicaCount)
				}
				voters[1].Kill()
				voters[2].Kill()
				r.readAll()
				startIfStopped(voters...)

				target.GetDisks()[diskIndex].InjectHang(false)
				r.WaitForStatus("a node in service", time.Minute, func(current *status.Status) bool {
					return current.Health == status.HealthOK && len(current.Warnings) == 0 && current.Nodes[id-1].State == clustermap.NodeUp
				})
				if target.Process != process || !target.IsRunning() {
					r.Fatalf("the node has stopped: %v", target.Failure)
				}
			})
		})
	}
}

func TestThreeHungDisksLoseNothing(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.putSlide("sealed", 400)
		hung := r.chooseMachines(3)
		for _, machine := range hung {
			machine.CapacityDisks[0].InjectHang(true)
		}
		r.WaitForStatus("health unavailable", time.Minute, func(current *status.Status) bool { return current.Health == status.HealthUnavailable })
		r.Sleep(time.Minute)
		for _, machine := range hung {
			machine.CapacityDisks[0].InjectHang(false)
		}
	})
}

func TestLastingRefusalIsNamedAndEnds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		setFault func(machine *simcluster.Machine, isSet bool)
		expected string
	}{
		"stalled index": {func(machine *simcluster.Machine, isSet bool) { machine.Store.SetOverloaded(isSet) }, "index takes no writes"},
		"full capacity disks": {func(machine *simcluster.Machine, isSet bool) {
			machine.CapacityDisks[0].SetCapacity(map[bool]int64{true: 1}[isSet])
		}, "full"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{}, func(r *trial) {
				for _, machine := range r.Machines {
					test.setFault(machine, true)
				}
				for index := 0; r.observer.putTiles(background, r.newSlide(fmt.Sprint("filler-", index), 32)...) == nil; index++ {
					continue
				}
				// No client is needed.
				r.Sleep(time.Minute)
				if current := r.GetStatus(); current.Health != status.HealthDegraded || !containsText(current.Problems, test.expected) || r.coverage["writes are being refused"] == 0 {
					r.Fatalf("the health is %s with the problems %q, expected %q and a log line", current.Health, current.Problems, test.expected)
				}
				for _, machine := range r.Machines {
					test.setFault(machine, false)
				}
				r.WaitUntilHealthy()
				r.putSlide("resumed", 32)
			})
		})
	}
}

// No shard reaches a stripe of the largest size. With the larger tiles an extent holds only one, so the
// journal is full long before half of its bytes are live.
func TestJournalOfPartlyLiveExtentsRefusesNoPut(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 5, Settings: clustermap.Settings{ChunkSize: 1 << 20}, Configure: func(config *node.Config) {
		config.JournalCapacity, config.JournalExtentSize = 4<<20, 256<<10
	}}
	for _, size := range []int{6300, 90 << 10, 130 << 10} {
		runTrial(t, options, func(r *trial) {
			for index := range (20 << 20) / size {
				r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("slide-%d/%d", index/21, index), size)))
			}
		})
	}
}

func TestStatusCountsEachTileOnceDuringSplits(t *testing.T) {
	const tileCount = 3000
	runScenario(t, simcluster.Options{Configure: func(config *node.Config) { config.SplitTileCount = tileCount - 1 }}, func(r *trial) {
		var tiles []client.Tile
		for index := range tileCount {
			tiles = append(tiles, r.newTile(fmt.Sprintf("slide-%d/%d", index/100, index), 16))
		}
		r.Require(r.observer.putTiles(background, tiles...))
		// Slow commits prolong each step of the split.
		for _, machine := range r.Machines {
			machine.SSD.InjectDelay(5 * time.Millisecond)
		}
		sched.RunParallel(r.Main, 200, func(index int) {
			r.Sleep(time.Duration(index) * 10 * time.Millisecond)
			if current := r.GetStatus(); !current.HasAllTotals() || current.TileCount != tileCount || current.LogicalBytesWritten != 16*tileCount {
				r.Fatalf("the status has %d tiles of %d bytes with %+v, expected %d tiles", current.TileCount, current.LogicalBytesWritten, current.KnownTotals, tileCount)
			}
		})
		r.waitForEvent("shard has split")
	})
}
