package chunkstore

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
)

const openRetryInterval = 2 * time.Second

// waitForFile puts a disk whose file could not be opened, as before its mount, in service once it can be. It ends
// when SetDisks replaces or removes the disk, or sets it offline.
func (d *capacityDisk) waitForFile() {
	s := d.store
	for {
		if sched.Sleep(s.config.Scheduler, openRetryInterval); d.isSetOffline.Load() || !slices.Contains(s.getDisks(), d) {
			return
		}
		if file, err := d.config.Disk.Open(d.config.FileName); err == nil {
			_ = file.Close() // nothing was written to it
			s.reopenDisk(d)
		}
	}
}

// reopenDisk formats nothing, and leaves the other failed disks to the operator.
func (s *Store) reopenDisk(failed *capacityDisk) {
	s.changeLock.Acquire(context.Background(), 1, sched.Forever)
	defer s.changeLock.Release(1)
	disks := slices.Clone(s.getDisks())
	index := slices.Index(disks, failed)
	if index < 0 || failed.isSetOffline.Load() {
		return
	}
	config := failed.config
	config.MayFormat = false
	openings := []*diskOpening{s.newOpening(config, failed)}
	_ = s.openDisks(openings) // The opening has the same error, which becomes the disk's failure.
	disks[index] = openings[0].disk
	s.disks.Store(&disks)
	s.startDisks(openings)
	disks[index].setDraining(config.IsDraining)
}
