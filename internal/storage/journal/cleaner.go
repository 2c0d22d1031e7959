package journal

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	// keptFreeExtentCount free extents stay permanently. The others are removed after maxFreeTime without a payload:
	// each sync of a new file also writes the file system's own journal.
	keptFreeExtentCount = 2
	maxFreeTime         = 10 * time.Second
	// The manifest records a frame as synced within idleTime, so that its loss or damage is
	// not taken for the end of the journal or for a torn write.
	idleTime           = time.Second
	spaceCheckInterval = time.Second
	erasePollInterval  = 2 * time.Millisecond
)

func (j *extentJournal) runCleaner() {
	var checkedGeneration uint32
	var nextSpaceCheck time.Duration
	for {
		var step func() error
		var timeout time.Duration
		j.runLocked(func() {
			now := j.config.Scheduler.Now()
			if checkedGeneration != j.nextGeneration || now >= nextSpaceCheck {
				checkedGeneration, nextSpaceCheck = j.nextGeneration, now+spaceCheckInterval
				j.isCleanerOutOfSpace = false
				step = j.updateCapacity
			} else if step, timeout = j.planCleanerStep(now); j.isShortOfSpace() {
				timeout = min(timeout, nextSpaceCheck-now)
			}
		})
		if step == nil {
			j.cleanerSignal.Wait(context.Background(), timeout)
		} else if err := step(); errors.Is(err, device.ErrNoSpace) {
			nextSpaceCheck = j.config.Scheduler.Now() + spaceCheckInterval
			j.runLocked(func() { j.isCleanerOutOfSpace = true })
			sched.Sleep(j.config.Scheduler, noSpaceRetryInterval)
		} else if err != nil {
			j.reportFailure(err)
			return
		}
	}
}

// planCleanerStep returns the most urgent I/O, or else the time until some becomes due.
func (j *extentJournal) planCleanerStep(now time.Duration) (step func() error, timeout time.Duration) {
	j.advanceErase()
	removable, timeout := j.takeRemovableExtent(now)
	if removable != nil {
		return func() error { return j.removeExtent(removable) }, 0
	}
	isManifestDue := j.manifest.logStart < j.logStart && j.hasExtent(func(e *extent) bool {
		return e.mustErase || e != j.logExtent && e.logEnd > j.manifest.logStart && e.logEnd <= j.logStart
	})
	if j.manifest.syncedSequence < j.durableSequence {
		remaining := j.confirmationTime - now
		// Only the manifest shows the loss of a record that has been moved.
		isMoveDue := j.hasExtent(func(e *extent) bool { return e.mustErase && e.logEnd > j.manifest.syncedSequence+1 })
		isManifestDue, timeout = isManifestDue || isMoveDue || remaining <= 0, min(timeout, remaining)
	}
	if isManifestDue {
		return j.saveManifest, 0
	}
	if j.needsSpareExtent() {
		name := j.takeExtentName()
		return func() error { return j.createSpareExtent(name) }, 0
	}
	if source := j.selectMoveSource(); source != nil && !j.isCleanerOutOfSpace {
		source.readerCount++
		return func() error {
			defer j.unpinExtent(source)
			return j.evacuateExtent(source)
		}, 0
	}
	return nil, timeout
}

// Confirm fails with device.ErrNoSpace while the file system is full.
func (j *extentJournal) Confirm() error {
	sequence := j.GetDurableSequence()
	return j.waitUntil(func() bool {
		if j.manifest.syncedSequence >= sequence {
			return true
		}
		j.confirmationTime = 0
		j.cleanerSignal.Notify()
		return false
	})
}

// confirmDurable records the durable sequence in the first copy of the manifest, which is the one that Open reads.
// It waits for space as long as necessary. The cleaner still writes both copies at its usual time.
func (j *extentJournal) confirmDurable() error {
	for ; ; sched.Sleep(j.config.Scheduler, noSpaceRetryInterval) {
		j.manifestLock.Acquire(context.Background(), 1, sched.Forever)
		content := j.manifest
		content.syncedSequence = j.GetDurableSequence()
		err := writeManifestCopies(j.manifestFile, content, 1)
		j.manifestLock.Release(1)
		if !errors.Is(err, device.ErrNoSpace) {
			return err
		}
	}
}

func (j *extentJournal) saveManifest() error {
	j.manifestLock.Acquire(context.Background(), 1, sched.Forever)
	defer j.manifestLock.Release(1)
	var content manifest
	j.runLocked(func() {
		j.confirmationTime = j.config.Scheduler.Now() + idleTime
		content = manifest{journalID: j.journalID, logStart: j.logStart, syncedSequence: j.durableSequence}
	})
	if err := writeManifest(j.manifestFile, content); err != nil {
		return err
	}
	j.runLocked(func() {
		j.manifest = content
		j.updateExtents()
	})
	return nil
}

// takeRemovableExtent unlists a free extent that is not worth keeping, or returns the time until
// there is one.
func (j *extentJournal) takeRemovableExtent(now time.Duration) (*extent, time.Duration) {
	freeCount, oldestIndex := 0, -1
	for index, e := range j.extents {
		if !e.isFree {
			continue
		}
		if e.mustErase || e.layout != j.chooseLayout() || e.size != j.config.ExtentSize || j.isShortOfSpace() {
			j.extents = slices.Delete(j.extents, index, index+1)
			return e, 0
		}
		if freeCount++; oldestIndex < 0 || e.freeTime < j.extents[oldestIndex].freeTime {
			oldestIndex = index
		}
	}
	if freeCount <= keptFreeExtentCount {
		return nil, sched.Forever
	}
	oldest := j.extents[oldestIndex]
	if remaining := max(oldest.freeTime, j.lastPayloadTime) + maxFreeTime - now; remaining > 0 {
		return nil, remaining
	}
	j.extents = slices.Delete(j.extents, oldestIndex, oldestIndex+1)
	return oldest, 0
}

// Erase fails with device.ErrNoSpace while the file system is full.
func (j *extentJournal) Erase() error {
	var lastSequence Sequence
	j.runLocked(func() { lastSequence = j.nextSequence - 1 })
	if err := j.waitUntil(func() bool { return j.durableSequence >= lastSequence }); err != nil {
		return err
	}
	var number uint64
	j.runLocked(func() {
		j.requestedErase++
		number = j.requestedErase
	})
	j.cleanerSignal.Notify()
	return j.waitUntil(func() bool { return j.completedErase >= number })
}

// waitUntil polls condition with the mutex held.
func (j *extentJournal) waitUntil(condition func() bool) (err error) {
	for isMet := false; ; sched.Sleep(j.config.Scheduler, erasePollInterval) {
		j.runLocked(func() {
			isMet, err = condition(), j.failure
			if err == nil && !isMet && (j.isWriterOutOfSpace || j.isCleanerOutOfSpace) {
				err = device.ErrNoSpace
			}
		})
		if isMet || err != nil {
			return err
		}
	}
}

// advanceErase ends a pass that has removed its extents, and starts the next. It runs between
// the cleaner's steps, when no move holds copies in memory.
func (j *extentJournal) advanceErase() {
	for j.completedErase < j.requestedErase && !j.hasExtent(func(e *extent) bool { return e.mustErase }) {
		if j.completedErase < j.startedErase {
			j.completedErase = j.startedErase
			continue
		}
		j.startedErase = j.requestedErase
		for _, e := range j.extents {
			hasReleasedLog := slices.ContainsFunc(e.logRanges, func(r sequenceRange) bool { return r.first < j.logStart })
			e.mustErase = e.hasGarbage || hasReleasedLog
			if open := j.getOpenExtent(e.isMove); e.mustErase && *open == e {
				*open = nil
			}
		}
		j.updateExtents()
	}
}
