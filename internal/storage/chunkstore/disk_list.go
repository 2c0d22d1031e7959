package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	// rebuildWaitTime is how long SetDisks waits for rebuilds and deferred loads, which then continue in the background.
	rebuildWaitTime = 2 * time.Second
	// closeWaitTime is how long SetDisks waits for the last I/O of a disk that is out of service.
	closeWaitTime = 5 * time.Second
)

var (
	errOffline = errors.New("it is configured as offline")
	errRemoved = errors.New("it has been removed")
)

// DiskConfig names one capacity disk.
type DiskConfig struct {
	Disk     device.Disk
	FileName string
	// Path identifies the disk in SetDisks and in messages.
	Path string
	// Size is the size of the file if it is created. An existing file keeps its size.
	Size int64
	// MayFormat allows formatting a file that is absent or has no valid label. Otherwise such a
	// disk is out of service.
	MayFormat bool
	// IsDraining moves the disk's chunks to the other disks, and gives it no new ones.
	IsDraining bool
	// IsOffline keeps the disk closed. Its chunks count as missing.
	IsOffline bool
}

func (s *Store) getDisks() []*capacityDisk { return *s.disks.Load() }

// SetDisks replaces the list of disks while the store serves. It opens the new disks and those that
// are out of service, and closes the removed ones. It stores no state of its own, so a crash at any
// step is recovered by Open with the same list.
//
// After an error the list is unchanged. It is an error to remove a disk that is in service and not
// drained, to add one that cannot be opened, or to list one that matches ErrIncompatible.
func (s *Store) SetDisks(configs []DiskConfig) error {
	s.changeLock.Acquire(context.Background(), 1, sched.Forever)
	defer s.changeLock.Release(1)
	return s.applyDisks(configs)
}

// repeatDeferredChange applies the last SetDisks again if it has left out a hung disk, whose path may
// have another disk by now.
func (s *Store) repeatDeferredChange() {
	s.changeLock.Acquire(context.Background(), 1, sched.Forever)
	defer s.changeLock.Release(1)
	if s.deferredConfigs == nil {
		return
	}
	if err := s.applyDisks(s.deferredConfigs); err != nil {
		s.config.Logger.Error("cannot apply the last reload to a disk that has resumed", "error", err)
	}
}

// applyDisks needs changeLock.
func (s *Store) applyDisks(configs []DiskConfig) error {
	removed := slices.Clone(s.getDisks())
	previous := make([]*capacityDisk, len(configs))
	for index, config := range configs {
		if position := slices.IndexFunc(removed, func(disk *capacityDisk) bool { return disk.config.Path == config.Path }); position >= 0 {
			previous[index] = removed[position]
			removed = slices.Delete(removed, position, position+1)
		}
	}
	for _, disk := range removed {
		if status := disk.getStatus(); !status.IsOutOfService() && !status.IsDrained() {
			return fmt.Errorf("%s is in service with %d chunks; drain it, or set it offline, before its removal", status.Path, status.ChunkCount)
		}
	}
	if err := s.failDisksWithReplacedFiles(configs, previous); err != nil {
		return err
	}
	disks := slices.Clone(previous)
	var openings []*diskOpening
	var openedIndexes []int
	var deferredConfigs []DiskConfig
	for index, config := range configs {
		if previous[index] != nil && (previous[index].getStatus().State == DiskHung || previous[index].isInspectionPending()) {
			// A check of its path would block, and a block device cannot be opened twice.
			deferredConfigs = configs
			continue
		}
		if previous[index] == nil || !config.IsOffline && previous[index].getState() == DiskFailed && previous[index].waitForClose() {
			openings, openedIndexes = append(openings, s.newOpening(config, previous[index])), append(openedIndexes, index)
		}
	}
	if err := s.openDisks(openings); err != nil {
		return err
	}
	for position, opening := range openings {
		if disks[openedIndexes[position]] = opening.disk; errors.Is(opening.err, device.ErrHung) {
			deferredConfigs = configs
		}
	}
	s.disks.Store(&disks)
	s.deferredConfigs = deferredConfigs
	for index, config := range configs {
		if config.IsOffline {
			disks[index].isSetOffline.Store(true)
			disks[index].fail(errOffline)
			disks[index].waitForClose()
		}
	}
	for _, disk := range removed {
		// A hung disk may have resumed since the check above, so the leaders may count its chunks again.
		if wasDrained := disk.getStatus().IsDrained(); disk.stopService(errRemoved) && !wasDrained {
			s.changeEpoch()
		}
		disk.waitForClose()
	}
	s.startDisks(openings)
	// A drain would pause if its destinations were not in service yet.
	for index, config := range configs {
		disks[index].setDraining(config.IsDraining)
	}
	if err := s.removeOtherTables(); err != nil {
		s.config.Logger.Warn("cannot remove the slot tables of earlier disks", "error", err)
	}
	return nil
}

func (s *Store) newOpening(config DiskConfig, previous *capacityDisk) *diskOpening {
	return &diskOpening{disk: s.newDisk(config), isRequired: previous == nil && s.isOpen.Load() && !config.IsOffline}
}

// failDisksWithReplacedFiles fails the disks that are not at their paths, because the next start would not find
// their chunks. It fails none if configs is refused. previous has the disk of each config, or nil.
func (s *Store) failDisksWithReplacedFiles(configs []DiskConfig, previous []*capacityDisk) error {
	var openings []*diskOpening
	var replaced []*capacityDisk
	pathErrors := make([]error, len(configs))
	for index, disk := range previous {
		if disk != nil {
			state := disk.getStatus().State
			if configs[index].IsOffline || state == DiskHung {
				continue
			}
			if state == DiskReadOnly {
				// A copy at its path has the same label.
				pathErrors[index] = device.ErrFileReplaced
			} else if state != DiskFailed {
				if pathErrors[index] = disk.checkPath(configs[index]); pathErrors[index] == nil {
					continue
				}
			}
			if replaced = append(replaced, disk); state == DiskFailed && !disk.closed.IsSet() {
				continue
			}
		}
		openings = append(openings, s.newOpening(configs[index], disk))
	}
	if errors.Join(pathErrors...) == nil {
		return nil
	}
	if err := s.validateDisks(openings, replaced); err != nil {
		return err
	}
	for index, err := range pathErrors {
		if err != nil {
			previous[index].fail(err)
		}
	}
	return nil
}

func (s *Store) startDisks(openings []*diskOpening) {
	scheduler := s.config.Scheduler
	var started sched.Event
	scheduler.Go(func() {
		sched.RunParallel(scheduler, len(openings), func(index int) { openings[index].startDisk() })
		started.Set()
	})
	started.Wait(context.Background(), scheduler, rebuildWaitTime)
}

// removeOtherTables keeps every table while a disk is out of service, since its ID may be unknown.
func (s *Store) removeOtherTables() error {
	if slices.ContainsFunc(s.getDisks(), func(disk *capacityDisk) bool { return disk.getState() == DiskFailed }) {
		return nil
	}
	// A disk that fails meanwhile releases its table, but stays in the list.
	var tableNames []string
	for _, disk := range s.getDisks() {
		tableNames = append(tableNames, getTableName(disk.label.DiskID))
	}
	names, err := s.config.MetadataDisk.List(tableFilePrefix)
	for _, name := range names {
		if tableName, _, _ := strings.Cut(name, "."); err == nil && !slices.Contains(tableNames, tableName) {
			err = s.config.MetadataDisk.Remove(name)
		}
	}
	return err
}
