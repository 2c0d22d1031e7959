package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	minScrubBytesPerSecond = 1 << 20
	// scrubTimeShare is the part of the period in which a pass is planned to finish.
	scrubTimeShare = 0.8
	// scrubWindowCount is the number of ranges of a disk, each found by one scan of the table.
	scrubWindowCount    = 256
	scrubCommitInterval = time.Minute

	minDefaultScrubPeriod = 14 * 24 * time.Hour
	// defaultScrubBytesPerYear is a tenth of the rated workload of a nearline drive.
	defaultScrubBytesPerYear = 55e12
	year                     = 365 * 24 * time.Hour
)

// planScrubPeriod returns configured, or else the default for a disk that stores storedBytes.
func planScrubPeriod(configured time.Duration, storedBytes int64) time.Duration {
	return cmp.Or(configured, max(minDefaultScrubPeriod, time.Duration(float64(storedBytes)/defaultScrubBytesPerYear*float64(year))))
}

func (d *capacityDisk) getScrubPeriod() time.Duration {
	configured := d.store.config.GetScrubPeriod()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return planScrubPeriod(configured, d.table.storedBytes)
}

// waitForScrubPass returns once a period has passed since startedAt, or false if the disk has stopped.
// The period can change meanwhile.
func (d *capacityDisk) waitForScrubPass(startedAt time.Time) bool {
	scheduler := d.store.config.Scheduler
	for waitingSince := scheduler.Now(); ; {
		remaining := d.getScrubPeriod() - max(scheduler.WallTime().Sub(startedAt), scheduler.Now()-waitingSince)
		if d.stopped.Wait(context.Background(), scheduler, min(remaining, scrubCommitInterval)) {
			return false
		}
		if remaining <= scrubCommitInterval {
			return true
		}
	}
}

// runScrub verifies all chunks in offset order, once in each period.
func (d *capacityDisk) runScrub() {
	scheduler := d.store.config.Scheduler
	d.mutex.Lock()
	position := d.table.scrub
	d.mutex.Unlock()
	for d.getState() == DiskOK {
		if position.block == d.label.getBlockCount() {
			if !d.waitForScrubPass(time.Unix(position.startedAt, 0)) {
				return
			}
			position.block = 0
		}
		if position.block == 0 {
			position.startedAt = scheduler.WallTime().Unix()
		}
		startedAt := scheduler.Now()
		d.scrubFrom(position)
		position.block = d.label.getBlockCount()
		// The start time has a resolution of one second, which a shorter period must not spin on.
		sched.Sleep(scheduler, min(d.getScrubPeriod(), time.Second)-(scheduler.Now()-startedAt))
	}
}

// scrubFrom completes a pass.
func (d *capacityDisk) scrubFrom(position scrubPosition) {
	scheduler := d.store.config.Scheduler
	committedAt, nextReadAt := scheduler.Now(), scheduler.Now()
	for position.block < d.label.getBlockCount() {
		end := min(position.block+d.label.getBlockCount()/scrubWindowCount+1, d.label.getBlockCount())
		entries, storedBytes := d.listSlots(position.block, end)
		bytesPerSecond := max(float64(storedBytes)/(scrubTimeShare*d.getScrubPeriod().Seconds()), minScrubBytesPerSecond)
		for _, entry := range entries {
			sched.Sleep(scheduler, nextReadAt-scheduler.Now())
			nextReadAt = scheduler.Now() + time.Duration(float64(getStoredSize(int(entry.length)))/bytesPerSecond*float64(time.Second))
			d.scrubChunk(entry.getID())
			if scheduler.Now()-committedAt >= scrubCommitInterval {
				d.saveScrubPosition(scrubPosition{startedAt: position.startedAt, block: entry.block + 1})
				committedAt = scheduler.Now()
			}
		}
		position.block = end
	}
	d.saveScrubPosition(position)
}

// listSlots returns the chunks that start in a range of blocks, and the size of all chunks.
func (d *capacityDisk) listSlots(firstBlock, endBlock int) (entries []slot, storedBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for entry := range d.table.index.iterate(slotStored) {
		if d.state == DiskOK && entry.block >= firstBlock && entry.block < endBlock {
			entries = append(entries, *entry)
		}
	}
	slices.SortFunc(entries, func(a, b slot) int { return cmp.Compare(a.block, b.block) })
	return entries, d.table.storedBytes
}

func (d *capacityDisk) scrubChunk(id ChunkID) {
	for state := d.getStatus().State; state == DiskHung || state == DiskReadOnly; state = d.getStatus().State {
		sched.Sleep(d.store.config.Scheduler, time.Second)
	}
	for entry, isFound := d.findSlot(id); isFound; entry, isFound = d.findSlot(id) {
		if _, data, err := d.readVerified(entry, classBackground, device.CauseScrub); !errors.Is(err, ErrBusy) {
			d.mutex.Lock()
			d.scrubbedBytes += int64(len(data))
			d.mutex.Unlock()
			return
		}
		sched.Sleep(d.store.config.Scheduler, time.Second)
	}
}

func (d *capacityDisk) saveScrubPosition(position scrubPosition) {
	d.mutex.Lock()
	if d.state == DiskOK {
		d.table.setScrubPosition(position)
		d.changeCount++
	}
	d.mutex.Unlock()
	_ = d.commit() // after an error the record stays pending
}
