package chunkstore

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/storage/device"
)

// The freed extents of a rebuilt table may hold chunks whose headers are destroyed. They are retained, which means neither
// reused nor discarded, until the cluster has full redundancy, an erase must reach them, or a repair needs their space.

const (
	// retentionMarkerSuffix names an empty file that exists while extents are retained. A table snapshot lists them as freed.
	retentionMarkerSuffix  = ".retained"
	retentionCheckInterval = 5 * time.Second
	// retentionDivisor gives the part of a disk that may be retained.
	retentionDivisor = 16
)

// retainFreed skips the extents that exceed the limit, such as the free space of a block device.
func (t *table) retainFreed() {
	remainingCount := t.label.getBlockCount() / retentionDivisor
	t.freed = slices.DeleteFunc(t.freed, func(extent freedExtent) bool {
		count := t.countSlotBlocks(extent.size)
		if count > remainingCount {
			return false
		}
		t.retained, t.freedBlockCount, remainingCount = append(t.retained, extent), t.freedBlockCount-count, remainingCount-count
		return true
	})
}

// splitOffEnds makes one largest slot at each end of a run without headers a run of its own, if run exceeds the limit.
// On a block device, a chunk is otherwise one run with the free space next to it.
func (t *table) splitOffEnds(run blockRun) []blockRun {
	count := t.countSlotBlocks(int64(t.maxChunkSize))
	if !t.isBlockDevice || run.count <= max(t.label.getBlockCount()/retentionDivisor, 2*count) {
		return []blockRun{run}
	}
	return []blockRun{{first: run.first, count: count}, {first: run.getEnd() - count, count: count}, {first: run.first + count, count: run.count - 2*count}}
}

func (t *table) releaseRetained() {
	t.addFreed(t.retained...)
	t.retained = nil
}

// markRetention precedes the first table snapshot of rebuilt. Without the marker, the retention ends at the next start.
func (d *capacityDisk) markRetention(rebuilt *table) {
	if config := &d.store.config; config.IsClusterRedundant != nil {
		if rebuilt.retainFreed(); len(rebuilt.retained) > 0 {
			_ = config.MetadataDisk.WriteFile(d.log.name+retentionMarkerSuffix, nil) // a full SSD must not fail the disk
		}
	}
}

// resumeRetention applies the marker to loaded.
func (d *capacityDisk) resumeRetention(loaded *table) error {
	names, err := d.store.config.MetadataDisk.List(d.log.name + retentionMarkerSuffix)
	if len(names) > 0 {
		loaded.retainFreed()
	}
	return err
}

// runRetention ends the retention. Its first check follows the change of the storage epoch, so the shards have verified the disk.
func (d *capacityDisk) runRetention() {
	config := &d.store.config
	for isNeeded := true; isNeeded; {
		if d.stopped.Wait(context.Background(), config.Scheduler, retentionCheckInterval) {
			return
		}
		d.mutex.Lock()
		isNeeded = len(d.table.retained) > 0 && d.admits(device.CauseRepair)
		d.mutex.Unlock()
		isNeeded = isNeeded && !config.IsClusterRedundant()
	}
	d.mutex.Lock()
	d.table.releaseRetained()
	d.mutex.Unlock()
	d.discardSignal.Notify()
	_ = config.MetadataDisk.Remove(d.log.name + retentionMarkerSuffix) // a remaining marker only delays some discards
}
