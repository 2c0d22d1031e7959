package chunkstore

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// defaultMinTableCopyDiskSize takes about five minutes to scan.
	defaultMinTableCopyDiskSize = 64 << 30
	// maxRestoreTime is how long a disk that loads or restores its table postpones the repair of its chunks.
	maxRestoreTime = 30 * time.Minute
)

// EstimateTableMemory returns the size of the slot table of a disk that is full of chunks of chunkSize.
func EstimateTableMemory(diskSize int64, chunkSize int) int64 {
	const bytesPerSlot = 96
	return diskSize / int64(chunkSize) * bytesPerSlot
}

// planTable follows the reading or planning of the label.
func (d *capacityDisk) planTable() {
	config, size := &d.store.config, getBlockOffset(d.label.getBlockCount())
	if config.ReserveTableMemory != nil {
		config.ReserveTableMemory(d.config.Path, EstimateTableMemory(size, config.MaxChunkSize))
	}
	if area := planCopyArea(&d.label); size >= cmp.Or(config.MinTableCopyDiskSize, defaultMinTableCopyDiskSize) && area.first > area.count {
		d.copy.area = area
	}
}

// hasCurrentCopy reports whether the disk has the copy that loaded has written last. The disk is then no older than
// any rebuild of loaded.
func (d *capacityDisk) hasCurrentCopy(loaded *table) bool {
	if loaded.copyNonce == 0 {
		return false
	}
	root, err := planCopyArea(&d.label).readRoot(d.file, &d.label)
	return err == nil && root.nonce == loaded.copyNonce
}

// hasTableToRestore reports whether the table is lost, and the disk may have a copy. A table that contradicts the disk
// needs a search of all blocks.
func (o *diskOpening) hasTableToRestore() bool {
	return o.rebuildReason != nil && o.table == nil && o.disk.copy.area.count > 0
}

// restoreFromCopy reports whether it has set the table.
func (o *diskOpening) restoreFromCopy() bool {
	d, logger := o.disk, o.disk.store.config.Logger
	if !o.hasTableToRestore() {
		return false
	}
	err := d.useFiles(func() (err error) { o.table, err = d.restoreTable(); return err })
	if err == nil {
		logger.Warn("restored the slot table from its copy", "file", d.config.Path, "reason", o.rebuildReason)
		return true
	}
	if !errors.Is(err, errNoTableCopy) {
		logger.Warn("cannot restore the slot table from its copy", "file", d.config.Path, "error", err)
	}
	return false
}

func (d *capacityDisk) setRestoreDeadline(deadline time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.restoreDeadline = deadline
}

// checkRestores returns ErrBusy while a disk is about to know its chunks again, which must not be reported as missing.
func (s *Store) checkRestores() error {
	for _, disk := range s.getDisks() {
		disk.mutex.Lock()
		isRestoring := disk.state == DiskRebuilding && s.config.Scheduler.Now() < disk.restoreDeadline
		isRestoring = isRestoring && (disk.rebuildWatchdog == nil || !disk.rebuildWatchdog.IsHung())
		disk.mutex.Unlock()
		if isRestoring {
			return ErrBusy
		}
	}
	return nil
}

// restoreTable is rebuildTable that searches only the dirty blocks.
func (d *capacityDisk) restoreTable() (*table, error) {
	area := d.copy.area
	root, err := area.readRoot(d.file, &d.label)
	if err != nil {
		return nil, err
	}
	records, recordsErr := area.readRecords(d.file, root)
	runs, _, err := area.readFrames(d.file, &d.label, root)
	restored, dirty := d.newTable(blockVersion), newBlockSet()
	if err := errors.Join(recordsErr, err, restored.replay([][]byte{records})); err != nil {
		return nil, err
	}
	for _, run := range runs {
		dirty.addRun(run)
	}
	for entry := range restored.index.iterate(slotStored) {
		if runs := restored.getRuns(entry); slices.ContainsFunc(runs, dirty.overlapsRun) {
			for _, run := range runs {
				dirty.addRun(run)
			}
			restored.remove(entry)
		}
	}
	if _, err := d.checkStoredSlots(restored); err != nil {
		return nil, err
	}
	restored.setCopyNonce(0)
	if _, err := d.addFoundSlots(restored, nil, slices.Collect(dirty.iterateRuns())); err != nil {
		return nil, err
	}
	if restored.isBlockDevice {
		restored.assumeResidue()
	}
	return restored, nil
}

// keepCopyArea reserves the area of rebuilt unless the search has found a chunk in it, and removes it from unknown, the
// data without a header. Chunks would otherwise fill the gaps between the parts of an earlier copy.
func (d *capacityDisk) keepCopyArea(rebuilt *table, unknown *blockSet) {
	area := d.copy.area.blockRun
	if rebuilt.hasCopyArea || area.count == 0 || rebuilt.version != blockVersion || !d.store.config.HasLevel3() {
		return
	}
	if rebuilt.resetAllocator(); rebuilt.allocator.clean.containsRun(area) {
		rebuilt.setCopyNonce(0)
		unknown.removeRun(area)
	}
}
