package device

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

// runWatchdog calls scenario with the watchdog of an idle disk, and returns the arguments of OnChange.
func runWatchdog(t *testing.T, scenario func(main, process *sim.Process, disk *MemoryDisk, watchdog *Watchdog)) (changes []bool) {
	world, disk := sim.NewWorld(1), NewMemoryDisk()
	if err := world.Run(time.Hour, func(main *sim.Process) {
		process := world.NewProcess()
		var watchdog *Watchdog
		process.Go(func() {
			file, err := disk.Attach(process).Create("file", BlockSize)
			if err != nil {
				t.Fatal(err)
			}
			watchdog = StartWatchdog(WatchdogConfig{Scheduler: process, File: file, OnChange: func(isHung bool) { changes = append(changes, isHung) }})
		})
		sched.Sleep(main, time.Minute)
		scenario(main, process, disk, watchdog)
	}); err != nil {
		t.Fatal(err)
	}
	return changes
}

func TestWatchdogDetectsTheHangOfAnIdleDiskWithoutAWrite(t *testing.T) {
	changes := runWatchdog(t, func(main, _ *sim.Process, disk *MemoryDisk, watchdog *Watchdog) {
		disk.InjectHang(true)
		sched.Sleep(main, HangTimeout-time.Second)
		if watchdog.IsHung() {
			t.Error("the disk is hung before HangTimeout")
		}
		sched.Sleep(main, MaxHangDetectionTime-HangTimeout+time.Second)
		if !watchdog.IsHung() {
			t.Error("the disk is not hung after MaxHangDetectionTime")
		}
		disk.InjectHang(false)
		sched.Sleep(main, 2*watchdogInterval)
		if counters := disk.GetCounters(); counters.SumBytes() != 0 || disk.GetAllocatedSize() != 0 {
			t.Errorf("the counters are %v, expected zeros", counters)
		}
	})
	if !slices.Equal(changes, []bool{true, false}) {
		t.Errorf("the changes are %v, expected a hang and its end", changes)
	}
}

func TestSlowDiskAndPausedProcessAreNoHang(t *testing.T) {
	changes := runWatchdog(t, func(main, process *sim.Process, disk *MemoryDisk, _ *Watchdog) {
		disk.InjectDelay(7 * time.Second)
		for range 10 {
			sched.Sleep(main, 7*time.Second)
			process.Pause()
			sched.Sleep(main, time.Minute)
			process.Resume()
		}
	})
	if len(changes) > 0 {
		t.Errorf("the changes are %v, expected none", changes)
	}
}

func TestProbeOfADirectoryChangesNothing(t *testing.T) {
	for _, isVolatile := range []bool{false, true} {
		directory, err := OpenDirectory(t.TempDir(), Options{IsVolatile: isVolatile})
		if err != nil {
			t.Fatal(err)
		}
		file, err := directory.Create("file", BlockSize)
		if err != nil {
			t.Fatal(err)
		}
		stopped := &sched.Event{}
		watchdog := StartWatchdog(WatchdogConfig{Scheduler: sched.Real{}, File: file, OnChange: func(bool) {}, Stopped: stopped})
		if !watchdog.Verify(time.Minute) {
			t.Error("a working disk is not responsive")
		}
		if offset, err := FindData(file, 0); err != nil || offset != BlockSize {
			t.Errorf("the file has data at offset %d with error %v, expected a hole", offset, err)
		}
		directory.InjectHang(true)
		if watchdog.Verify(10 * time.Millisecond) {
			t.Error("a hung disk is responsive")
		}
		directory.InjectHang(false)
		stopped.Set()
	}
}
