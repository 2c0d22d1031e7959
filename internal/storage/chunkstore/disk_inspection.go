package chunkstore

import (
	"context"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const inspectionPollInterval = time.Second

// inspectUnlessHung runs inspectDisk, and returns opening. If the disk hangs, it returns a replacement that has
// failed with device.ErrHung. Once the disk resumes, its files are closed and the last SetDisks is repeated.
func (s *Store) inspectUnlessHung(opening *diskOpening) *diskOpening {
	scheduler := s.config.Scheduler
	var done sched.Event
	var openedFile atomic.Pointer[device.File]
	scheduler.Go(func() {
		opening.err = opening.inspectDisk(func(file device.File) { openedFile.Store(&file) })
		done.Set()
	})
	// An inspection can take minutes, so only the duration of one I/O shows a hang.
	var watchdog *device.Watchdog
	for pollCount := 1; !done.Wait(context.Background(), scheduler, inspectionPollInterval); pollCount++ {
		if file := openedFile.Load(); file != nil && watchdog == nil {
			watchdog = s.watchWithoutProbes(*file, &done)
		}
		if watchdog == nil && pollCount >= int(device.HangTimeout/inspectionPollInterval) || watchdog != nil && watchdog.IsHung() {
			scheduler.Go(func() {
				done.Wait(context.Background(), scheduler, sched.Forever)
				opening.disk.closeFiles()
				s.repeatDeferredChange()
			})
			replacement := s.newDisk(opening.disk.config)
			replacement.hungInspection = opening.disk
			return &diskOpening{disk: replacement, isRequired: opening.isRequired, err: device.ErrHung}
		}
	}
	return opening
}

// watchWithoutProbes is for a file that has I/O of its own until done.
func (s *Store) watchWithoutProbes(file device.File, done *sched.Event) *device.Watchdog {
	return device.StartWatchdog(device.WatchdogConfig{
		Scheduler: s.config.Scheduler, File: file, Stopped: done, OnChange: func(bool) {}, RunProbe: func(func() error) error { return nil },
	})
}

// watchRebuild makes a hang show in the disk's status until it is in service, which must precede done.
func (d *capacityDisk) watchRebuild(done *sched.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.rebuildWatchdog = d.store.watchWithoutProbes(d.file, done)
}

// isInspectionPending reports whether a hung inspection may still have the disk open.
func (d *capacityDisk) isInspectionPending() bool {
	return d.hungInspection != nil && !d.hungInspection.closed.IsSet()
}
