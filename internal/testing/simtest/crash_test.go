package simtest

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// defaultCrashCount is the number of steps at which each operation is stopped, unless
// STRIPESEAL_EVERY_STEP is set.
const defaultCrashCount = 16

// crashCase is an operation that is stopped at each of its steps.
type crashCase struct {
	name      string
	chunkSize int
	configure func(config *node.Config)
	// prepare runs before the steps are counted. start causes the operation, which ends within duration.
	prepare, start func(r *trial)
	duration       time.Duration
	// isComplete reports that the operation has happened.
	isComplete func(r *trial) bool
}

// sumWrittenBytes returns what all disks have written for cause.
func (r *trial) sumWrittenBytes(cause device.Cause) (total int64) {
	for _, machine := range r.Machines {
		for _, disk := range machine.GetDisks() {
			total += disk.GetCounters().Written[cause]
		}
	}
	return total
}

// prepareCompaction seals slide "old", and enough other tiles to fund its compaction.
func (r *trial) prepareCompaction() {
	r.Require(r.observer.uploadTiles(background, r.newSlide("old", 120)...))
	r.Require(r.observer.uploadTiles(background, r.newSlide("kept", 400)...))
}

func (r *trial) startCompaction() {
	_ = r.observer.deleteTiles(background, r.chooseKeys("old/", 0.5)...)
}

// raceWithRelocation overwrites and deletes tiles of prefix once their copies are being written.
func (r *trial) raceWithRelocation(prefix string, cause device.Cause) {
	deadline := r.World.Now() + 2*time.Second
	for written := r.sumWrittenBytes(cause); r.sumWrittenBytes(cause) == written && r.World.Now() < deadline; {
		r.Sleep(200 * time.Microsecond)
	}
	var tiles []client.Tile
	for _, key := range r.chooseKeys(prefix, 0.2) {
		tiles = append(tiles, r.newTile(key, 100))
	}
	r.runParallel(
		func() { _ = r.observer.putTiles(background, tiles...) },
		func() { _ = r.observer.deleteTiles(background, r.chooseKeys(prefix, 0.2)...) })
}

var crashCases = []crashCase{
	{
		name: "seal", chunkSize: 32 << 10, duration: 500 * time.Millisecond,
		prepare: func(r *trial) { r.Require(r.observer.putTiles(background, r.newSlide("staged", 10)...)) },
		start: func(r *trial) {
			r.runParallel(
				// With half a stripe beyond its threshold, a seal has no random delay.
				func() { _ = r.observer.putTiles(background, r.newSlide("new", 24)...) },
				func() { r.raceWithRelocation("", device.CauseSeal) })
		},
		isComplete: func(r *trial) bool { return r.coverage["finished a job: seal"] > 0 && r.GetStatus().SegmentCount > 0 },
	},
	{
		name: "direct seal", chunkSize: 32 << 10, duration: 500 * time.Millisecond,
		prepare:    func(r *trial) { r.Require(r.observer.putTiles(background, r.newSlide("slide", 5)...)) },
		start:      func(r *trial) { _ = r.observer.uploadTiles(background, r.newSlide("slide", 40)...) },
		isComplete: func(r *trial) bool { return r.GetStatus().SegmentCount >= 2 },
	},
	{
		name: "compaction", chunkSize: 128 << 10, duration: 1500 * time.Millisecond,
		prepare: (*trial).prepareCompaction,
		start: func(r *trial) {
			r.startCompaction()
			r.raceWithRelocation("old/", device.CauseCompaction)
		},
		isComplete: func(r *trial) bool {
			return r.sumWrittenBytes(device.CauseCompaction) > 0 && r.coverage["finished a job: free"] > 0
		},
	},
	{
		name: "split", chunkSize: 32 << 10, duration: 2 * time.Second,
		configure: func(config *node.Config) { config.SplitTileCount = 40 },
		prepare:   func(r *trial) { r.Require(r.observer.putTiles(background, r.newSlide("slide", 40)...)) },
		start: func(r *trial) {
			_ = r.observer.putTiles(background, r.newSlide("more", 4)...)
			r.raceWithRelocation("", device.CauseIndex)
		},
		isComplete: func(r *trial) bool { return r.coverage["finished a job: split"] >= 2 && r.GetStatus().ShardCount == 2 },
	},
	{
		name: "journal release", chunkSize: 128 << 10, duration: 1500 * time.Millisecond,
		configure: func(config *node.Config) {
			config.JournalCapacity, config.JournalExtentSize, config.TruncationLogSize = 512<<10, 32<<10, 2<<10
		},
		prepare: func(r *trial) {
			for index := range 8 {
				r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprint("kept/", index), 300)))
				r.Require(r.observer.putTiles(background, r.newTile("kept/overwritten", 60<<10)))
			}
		},
		start: func(r *trial) {
			for index := 0; index < 6 && r.observer.putTiles(background, r.newTile(fmt.Sprint("kept/new-", index), 300)) == nil; index++ {
				_ = r.observer.putTiles(background, r.newTile("kept/overwritten", 60<<10))
			}
		},
		isComplete: func(r *trial) bool { return r.sumWrittenBytes(device.CauseJournalMove) > 0 },
	},
}

// runUntilStep starts the operation and pauses all machines before the step with the given number.
// It returns that step, or the number of steps if the operation has fewer.
func (c *crashCase) runUntilStep(r *trial, number int, finished *sched.Event) (stopped simcluster.Step, stepCount int) {
	c.prepare(r)
	r.Sleep(time.Second)
	signal := r.Main.NewSignal()
	r.onStep = func(step simcluster.Step) {
		if stepCount++; stepCount == number {
			stopped = step
			for _, machine := range r.Machines {
				machine.Process.Pause()
			}
			signal.Notify()
			sched.Sleep(step.Machine.Process, 0)
		}
	}
	r.Main.Go(func() {
		c.start(r)
		finished.Set()
	})
	signal.Wait(background, c.duration)
	r.onStep = nil
	return stopped, stepCount
}

func (c *crashCase) getOptions() simcluster.Options {
	return simcluster.Options{
		NodeCount: 7, ShardCount: 1, Configure: c.configure,
		Settings: clustermap.Settings{ChunkSize: c.chunkSize, RepairDelay: time.Second, ReclaimTime: time.Second},
	}
}

// crashAtStep destroys two machines at a step: any two after a power loss everywhere, or else the
// one that takes the step and another, while the rest continue.
func (c *crashCase) crashAtStep(t *testing.T, number int, isPowerLost bool) {
	runTrial(t, c.getOptions(), func(r *trial) {
		var finished sched.Event
		step, stepCount := c.runUntilStep(r, number, &finished)
		if stepCount != number {
			r.Fatalf("the replay has %d steps, expected at least %d", stepCount, number)
		}
		targets := r.chooseMachines(2)
		if isPowerLost {
			r.killAll()
		} else if targets[1] != step.Machine {
			targets[0] = step.Machine
		}
		r.logEvent("destroy %v before a step of kind %d and method %d on %s", listAddresses(targets), step.Kind, step.Method, step.Machine.Address)
		for _, machine := range r.Machines {
			if machine.Process.Resume(); machine == targets[0] || machine == targets[1] {
				machine.Destroy()
			} else {
				startIfStopped(machine)
			}
		}
		finished.Wait(background, r.Main, sched.Forever)
		r.readAll()
		r.verifyCluster()
	})
}

// TestCrashAtEveryStep counts the disk writes, syncs, index flushes and calls of an operation, and
// replays it up to each of them.
func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, c := range crashCases {
		t.Run(c.name, func(t *testing.T) {
			stepCount := 0
			runTrial(t, c.getOptions(), func(r *trial) {
				if _, stepCount = c.runUntilStep(r, 0, &sched.Event{}); !c.isComplete(r) {
					r.Fatalf("the operation is incomplete after %d steps: %v", stepCount, r.coverage)
				}
			})
			crashCount := min(defaultCrashCount, 2*stepCount)
			if os.Getenv("STRIPESEAL_EVERY_STEP") != "" {
				crashCount = 2 * stepCount
			}
			t.Logf("%d steps, %d crashes", stepCount, crashCount)
			sched.RunLimited(sched.Real{}, crashCount, runtime.GOMAXPROCS(0), func(index int) {
				number, isPowerLost := 1+index*stepCount/crashCount, index%2 == 0
				runSubtest(t, fmt.Sprintf("step-%d-power-lost-%v", number, isPowerLost), func(t *testing.T) { c.crashAtStep(t, number, isPowerLost) })
			})
		})
	}
}
