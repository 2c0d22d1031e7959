package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	// moveWeight is the weight of a move in Store.moveLock, where a free has weight 1.
	moveWeight = math.MaxInt32
	// maxDrainFillPercent keeps a drain from taking the space that seals need.
	maxDrainFillPercent = 90
	drainRetryDelay     = 5 * time.Second
)

var errNoDrainSpace = fmt.Errorf("the node's other disks are out of service or %d%% full", maxDrainFillPercent)

func (d *capacityDisk) setDraining(isDraining bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDraining != isDraining {
		d.isDraining, d.drainError = isDraining, nil
	}
	d.drainSignal.Notify()
}

// runDrain moves the disk's chunks to the node's other disks while it is draining. A chunk keeps its
// ID and its node, so no shard takes part. A crash leaves at most one chunk on two disks.
func (d *capacityDisk) runDrain() {
	for !d.stopped.IsSet() {
		timeout := sched.Forever
		if status := d.getStatus(); status.IsDraining && !status.IsDrained() {
			if d.setDrainError(d.moveChunks()); d.getStatus().IsDrained() {
				d.store.config.Logger.Info("capacity disk is drained", "file", d.config.Path)
			} else {
				timeout = drainRetryDelay
			}
		}
		d.drainSignal.Wait(context.Background(), timeout)
	}
}

func (d *capacityDisk) setDrainError(err error) {
	d.mutex.Lock()
	isNew := err != nil && !errors.Is(err, d.drainError)
	d.drainError = err
	d.mutex.Unlock()
	if isNew {
		d.store.config.Logger.Warn("the drain of a capacity disk is paused", "file", d.config.Path, "error", err)
	}
}

func (d *capacityDisk) moveChunks() error {
	ids, _ := d.listIDs(0, math.MaxInt)
	for _, id := range ids {
		if !d.getStatus().IsDraining {
			return nil
		}
		if d.store.GetStatus().FillPercent >= maxDrainFillPercent {
			return errNoDrainSpace
		}
		if err := d.moveChunk(id); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
		d.setDrainError(nil)
	}
	return nil
}

func (d *capacityDisk) moveChunk(id ChunkID) error {
	s := d.store
	entry, isFound := d.findSlot(id)
	if !isFound {
		return nil
	}
	header, data, err := d.readVerified(entry, s.getBackgroundClass(), device.CauseRebalance)
	if err != nil {
		return err
	}
	// A free must not miss the new copy. The lock waits for those in progress, and later ones wait for the write.
	// It is released first, so that a disk that hangs blocks only the frees of this chunk.
	s.waitForWrite(id, true)
	defer s.endWrite(id)
	s.moveLock.Acquire(context.Background(), moveWeight, sched.Forever)
	s.moveLock.Release(moveWeight)
	if !d.hasSlot(entry) {
		return nil
	}
	for _, other := range s.getDisks() {
		if _, isDuplicate := other.findSlot(id); isDuplicate && other != d {
			if err := other.freeCopy(id); err != nil {
				return err
			}
		}
	}
	if err := s.writeToAnyDisk(header, data, device.File.WriteAt, classSeal, device.CauseRebalance, false); err != nil {
		return err
	}
	return d.freeCopy(id)
}

// freeCopy frees the disk's copy of a chunk that another disk holds too. The caller has claimed id with waitForWrite.
func (d *capacityDisk) freeCopy(id ChunkID) error {
	d.store.moveCount.Add(1)
	return d.freeChunks([]ChunkID{id})
}
