package chunkstore

import (
	"context"
	"errors"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// An old copy of a block device can have residue that its table records as erased, and no header that shows it. So the
// label and a file beside the table both count the erases, and a label that is behind makes all unused blocks residue.

const (
	eraseNumberSuffix = ".erased"
	// maxSearchedResidueBlocks bounds the residue that findResidueInFile assumes behind one block with data.
	maxSearchedResidueBlocks = 128 << 20 / device.BlockSize
)

// runNumberedErase calls erase, which discards all residue. It needs an erase in progress.
func (d *capacityDisk) runNumberedErase(erase func() error) error {
	if !device.IsBlockDevice(d.file) {
		return errors.Join(d.findResidueInFile(), erase())
	}
	d.eraseLock.Acquire(context.Background(), 1, sched.Forever)
	defer d.eraseLock.Release(1)
	ssd, name := d.store.config.MetadataDisk, d.log.name+eraseNumberSuffix
	content, err := ssd.ReadFile(name)
	// Only the holder of eraseLock changes the label's number.
	tableNumber, labelNumber := wire.NewReader(content).Uint64(), d.storedLabel.trailer.eraseNumber
	if labelNumber < tableNumber || device.IsFileDamaged(err) {
		d.store.config.Logger.Warn("the device may be a copy from before an earlier purge; erasing all its unused blocks", "file", d.config.Path)
		d.mutex.Lock()
		d.table.assumeResidue()
		d.changeCount++
		d.mutex.Unlock()
	}
	if err := erase(); err != nil {
		return err
	}
	number := max(tableNumber, labelNumber) + 1
	if err := d.updateLabel(func(stored *storedLabel) { stored.trailer.eraseNumber = number }); err != nil {
		return err
	}
	return ssd.WriteFile(name, wire.AppendUint64(nil, number))
}

// findResidueInFile marks the clean blocks that are not holes as residue. An old copy of a capacity file has such
// blocks, and the spot check at its opening tests only maxHoleCheckCount runs. One search covers an open file.
func (d *capacityDisk) findResidueInFile() error {
	for block := 0; !d.isResidueSearched.Load(); {
		d.mutex.Lock()
		cleanBlock, isFound := d.table.allocator.clean.findMember(block)
		d.mutex.Unlock()
		if !isFound {
			d.isResidueSearched.Store(true)
			break
		}
		err := d.useFiles(func() (err error) {
			block, err = findDataBlock(d.file, &d.label, cleanBlock)
			return err
		})
		if err != nil {
			return err
		}
		d.mutex.Lock()
		if run, isFound := d.table.allocator.clean.findLast(block); isFound && run.getEnd() > block {
			run = blockRun{first: block, count: min(run.getEnd()-block, maxSearchedResidueBlocks)}
			d.table.addResidue(run)
			d.changeCount++
			block = run.getEnd()
		}
		d.mutex.Unlock()
	}
	return nil
}

// assumeResidue records that every clean block, freed extent and tail may hold old data.
func (t *table) assumeResidue() {
	for run := range t.allocator.clean.iterateRuns() {
		t.addResidue(run)
	}
	for index, extent := range t.freed {
		t.freed[index].size = t.getFreedRun(extent).getSize()
	}
	if t.version == unitVersion {
		t.setFirstTailSequence(1)
	}
}
