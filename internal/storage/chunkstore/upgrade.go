package chunkstore

import (
	"context"
	"math"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// upgradeWeight is the weight of an upgrade in capacityDisk.formatLock, where a write has weight 1.
	upgradeWeight        = math.MaxInt32
	upgradeCheckInterval = time.Second
)

func (s *Store) getWritableVersion() byte {
	if s.config.keepsUnitVersion != nil && s.config.keepsUnitVersion() {
		return unitVersion
	}
	return blockVersion
}

// runUpgrade converts a disk of unitVersion. No chunk moves.
func (d *capacityDisk) runUpgrade() {
	for d.store.getWritableVersion() < blockVersion || d.upgradeLabel() != nil {
		if d.stopped.Wait(context.Background(), d.store.config.Scheduler, upgradeCheckInterval) {
			return
		}
	}
	d.upgradeTable()
	_ = d.commit() // after an error, the next commit writes the table snapshot
}

// upgradeLabel precedes any slot of blockVersion, so that no scan by units can take one for garbage.
func (d *capacityDisk) upgradeLabel() error {
	return d.checkWriteError(d.updateLabel(func(stored *storedLabel) { stored.isUpgraded = true }))
}

// upgradeTable waits until no write, discard or commit is in progress.
func (d *capacityDisk) upgradeTable() {
	d.formatLock.Acquire(context.Background(), upgradeWeight, sched.Forever)
	defer d.formatLock.Release(upgradeWeight)
	for _, lock := range []*sched.Semaphore{d.discardLock, d.commitLock} {
		lock.Acquire(context.Background(), 1, sched.Forever)
		defer lock.Release(1)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.table.upgrade()
	d.log.needsTableSnapshot = true
	d.changeCount++
}

// upgrade releases the blocks between the end of each chunk and the end of its unit. A table snapshot
// must follow.
func (t *table) upgrade() {
	for entry := range t.index.iterate(slotStored) {
		if size := getStoredSize(int(entry.length)); t.hasTailResidue(entry) {
			t.residue.addRun(blockRun{first: entry.block + countBlocks(size), count: t.countSlotBlocks(size) - countBlocks(size)})
		}
	}
	t.firstTailSequence = 0
	t.setVersion(blockVersion)
	t.resetAllocator()
}
