package chunkstore

import (
	"context"
	"errors"
	"math"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/sched"
)

const (
	// moveWeight is the weight of a move in Store.moveLock, where a free has weight 1.
	moveWeight = math.MaxInt32
	// maxDrainFillPercent keeps a drain from taking the space that seals need.
	maxDrainFillPercent = 90
	drainRetryDelay     = 5 * time.Second
)

// runDrain moves the disk's chunks to the node's other disks. A chunk keeps its ID and its node, so
// no shard takes part. A crash leaves at most one chunk on two disks.
func (d *capacityDisk) runDrain() {
	config := &d.store.config
	for lastError := error(nil); d.getState() == DiskOK; sched.Sleep(config.Scheduler, drainRetryDelay) {
		err := d.moveChunks()
		if status := d.getStatus(); status.State == DiskOK && status.ChunkCount == 0 {
			config.Logger.Info("capacity disk is drained", "file", d.config.getName())
			return
		}
		if err != nil && !errors.Is(err, lastError) {
			config.Logger.Warn("the drain of a capacity disk is paused", "file", d.config.getName(), "error", err)
		}
		lastError = err
	}
}

func (d *capacityDisk) moveChunks() error {
	ids, _ := d.listIDs(0, math.MaxInt)
	for _, id := range ids {
		if d.store.GetStatus().FillPercent >= maxDrainFillPercent {
			return ErrFull
		}
		if err := d.moveChunk(id); err != nil && !errors.Is(err, ErrMissing) {
			return err
		}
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
	// The lock keeps a free from missing the new copy.
	s.moveLock.Acquire(context.Background(), moveWeight, sched.Forever)
	defer s.moveLock.Release(moveWeight)
	if current, isFound := d.findSlot(id); !isFound || current.sequence != entry.sequence {
		return nil
	}
	for _, other := range s.disks {
		if _, isDuplicate := other.findSlot(id); isDuplicate && other != d {
			if err := other.freeChunks([]ChunkID{id}, false); err != nil {
				return err
			}
		}
	}
	if err := s.writeToAnyDisk(header, data, device.File.WriteAt, classSeal, device.CauseRebalance); err != nil {
		return err
	}
	return d.freeChunks([]ChunkID{id}, false)
}
