package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

var errOtherDisk = errors.New("another disk is at its path")

// diskOpening is a disk on its way into service.
type diskOpening struct {
	disk *capacityDisk
	// isRequired makes any error refuse the change. Otherwise the disk is listed as failed.
	isRequired bool
	// formatSize is not zero if the disk has no label yet.
	formatSize int64
	// table must be rebuilt, and may be nil, if there is a rebuildReason.
	table         *table
	rebuildReason error
	// isLoadDeferred means that startDisk loads the table, which takes seconds for a large disk.
	isLoadDeferred bool
	// suspects are the chunks of table that may be torn or damaged.
	suspects []ChunkID
	// isLabelRecovered means that the disk's label is damaged or has Config.FormerNodeID, and must be written again.
	isLabelRecovered bool
	// hasNewGeneration means that the label must be written with another Generation.
	hasNewGeneration bool
	err              error
}

// openDisks formats a disk only if no other is refused. After an error it closes all of them.
func (s *Store) openDisks(openings []*diskOpening) error {
	return s.runOpeningSteps(openings, (*diskOpening).claimTable, (*diskOpening).formatDisk, (*diskOpening).verifyFormat)
}

// validateDisks returns the error with which openDisks would refuse openings once the disks of
// replaced are closed. It changes nothing, and closes the disks of openings.
func (s *Store) validateDisks(openings []*diskOpening, replaced []*capacityDisk) error {
	s.mutex.Lock()
	owners := maps.Clone(s.tableOwners)
	s.mutex.Unlock()
	maps.DeleteFunc(owners, func(_ uint64, owner *capacityDisk) bool { return slices.Contains(replaced, owner) })
	if err := s.runOpeningSteps(openings, func(o *diskOpening) error { return o.addOwner(owners) }); err != nil {
		return err
	}
	closeOpenings(openings)
	return nil
}

func closeOpenings(openings []*diskOpening) {
	for _, opening := range openings {
		opening.disk.closeFiles()
	}
}

// runOpeningSteps inspects all disks, and then runs each step on all. After a refusal it closes them.
// It replaces the elements of openings whose disks hang.
func (s *Store) runOpeningSteps(openings []*diskOpening, steps ...func(*diskOpening) error) error {
	sched.RunParallel(s.config.Scheduler, len(openings), func(index int) { openings[index] = s.inspectUnlessHung(openings[index]) })
	var refusal error
	for _, step := range steps {
		for _, opening := range openings {
			if opening.err == nil {
				opening.err = step(opening)
			}
			if opening.err != nil && (opening.isRequired || errors.Is(opening.err, ErrIncompatible)) {
				refusal = errors.Join(refusal, fmt.Errorf("%s: %w", opening.disk.config.Path, opening.err))
			}
		}
		if refusal != nil {
			closeOpenings(openings)
			return refusal
		}
	}
	return nil
}

// inspectDisk opens the disk, and reads its label and, unless that is deferred, its table. It writes nothing.
func (o *diskOpening) inspectDisk(onOpen func(device.File)) (err error) {
	d := o.disk
	config := &d.store.config
	if d.config.IsOffline {
		return errOffline
	}
	if d.file, err = d.config.Disk.Open(d.config.FileName); err == nil {
		onOpen(d.file)
		d.label, d.initialTrailer, err = readLabelAndTrailer(d.file)
		d.storedLabel.trailer = d.initialTrailer
		if device.IsIOError(err) {
			if original, isFound := d.recoverUnreadableLabel(); isFound {
				d.label, o.isLabelRecovered, err = original, true, nil
			}
		}
	}
	if errors.Is(err, ErrNoLabel) && !d.needsNewFile() {
		if original, hasChunks, recoveryErr := d.recoverLabel(d.planLabel(d.file.Size())); hasChunks || recoveryErr != nil {
			d.label, o.isLabelRecovered, err = original, hasChunks, recoveryErr
		}
	}
	if err == nil {
		if isFormer, err := config.isFormerDisk(&d.label); err != nil {
			return err
		} else if isFormer {
			d.label.NodeID, o.isLabelRecovered = config.NodeID, true
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoLabel):
		if !d.config.MayFormat {
			return fmt.Errorf("formatting is not allowed: %w", err)
		}
		return o.planFormat()
	case err != nil:
		return err
	case d.label.ClusterID != config.ClusterID || d.label.NodeID != config.NodeID:
		return fmt.Errorf("%w: it belongs to node %d of cluster %q, not to node %d of cluster %q",
			ErrIncompatible, d.label.NodeID, d.label.ClusterID, config.NodeID, config.ClusterID)
	case config.MaxChunkSize > d.label.UnitCount*d.label.UnitSize:
		return newSizeError(o.isLabelRecovered,
			fmt.Errorf("its %d units of %d bytes cannot hold chunks of %d bytes", d.label.UnitCount, d.label.UnitSize, config.MaxChunkSize))
	}
	// The sync covers chunks that were written without one before the disk was last closed.
	if err := d.file.Sync(); err != nil {
		return err
	}
	d.log = newTableLog(config.MetadataDisk, &d.label)
	d.planTable()
	if o.isLoadDeferred = d.copy.area.count > 0 && d.log.exists(); o.isLoadDeferred {
		d.setRestoreDeadline(config.Scheduler.Now() + maxRestoreTime)
	} else if err := o.loadTable(); err != nil {
		return err
	}
	if errors.Is(o.rebuildReason, fs.ErrNotExist) {
		o.hasNewGeneration, d.label.Generation = d.label.Generation != config.Generation, config.Generation
	} else if d.label.Generation > config.Generation {
		return fmt.Errorf("%w: the node's SSD has generation %d, but the disk has been used with another SSD since forced recovery %d; "+
			"start the node with that SSD, or with an empty one", ErrIncompatible, config.Generation, d.label.Generation)
	}
	return nil
}

// loadTable returns an error only if no rebuild may follow.
func (o *diskOpening) loadTable() error {
	d := o.disk
	if o.table, o.suspects, o.rebuildReason = d.loadTable(); errors.Is(o.rebuildReason, ErrIncompatible) {
		return o.rebuildReason
	}
	if o.hasTableToRestore() {
		d.setRestoreDeadline(d.store.config.Scheduler.Now() + maxRestoreTime)
	}
	return nil
}

// newSizeError marks err as a configuration error, unless the file may be truncated, which fails only that disk.
func newSizeError(mayBeTruncated bool, err error) error {
	if mayBeTruncated {
		return err
	}
	return fmt.Errorf("%w: %w", ErrIncompatible, err)
}

func (d *capacityDisk) needsNewFile() bool { return d.file == nil || d.file.Size() <= labelSize }

// planLabel returns the label of a disk of size bytes, without a DiskID.
func (d *capacityDisk) planLabel(size int64) Label {
	config := &d.store.config
	unitSize := device.RoundUp(config.MaxChunkSize / unitsPerChunk)
	return Label{
		Version: d.store.getWritableVersion(), ClusterID: config.ClusterID, NodeID: config.NodeID, Generation: config.Generation,
		UnitSize: unitSize, UnitCount: int(min((size-labelSize)/int64(unitSize), maxUnitCount)),
	}
}

// planFormat chooses the label of a disk that has none.
func (o *diskOpening) planFormat() error {
	d := o.disk
	config := &d.store.config
	if o.formatSize = d.config.Size; !d.needsNewFile() {
		o.formatSize = d.file.Size() / device.BlockSize * device.BlockSize
	}
	d.label = d.planLabel(o.formatSize)
	d.label.DiskID = config.Scheduler.Random()
	if config.IsBootstrapping == nil || !config.IsBootstrapping() {
		d.label.FormatTime = config.Scheduler.WallTime().UnixMilli()
	}
	if d.label.UnitCount*d.label.UnitSize < 2*roundUpTo(config.MaxChunkSize, d.label.UnitSize) {
		return newSizeError(!d.needsNewFile(), fmt.Errorf("its size of %d bytes cannot hold two chunks of %d bytes", o.formatSize, config.MaxChunkSize))
	}
	d.log, o.table = newTableLog(config.MetadataDisk, &d.label), d.newTable(d.label.Version)
	o.table.resetAllocator()
	d.planTable()
	o.table.scrub = scrubPosition{startedAt: config.Scheduler.WallTime().Unix(), block: d.label.getBlockCount()}
	return nil
}

// claimTable gives the disk the exclusive use of its slot table, until closeFiles.
func (o *diskOpening) claimTable() error {
	s := o.disk.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return o.addOwner(s.tableOwners)
}

func (o *diskOpening) addOwner(owners map[uint64]*capacityDisk) error {
	id := o.disk.label.DiskID
	if owner := owners[id]; owner != nil {
		return fmt.Errorf("%w: %s has the same ID %016x", ErrIncompatible, owner.config.Path, id)
	}
	owners[id] = o.disk
	return nil
}

func (o *diskOpening) formatDisk() (err error) {
	d := o.disk
	switch {
	case o.isLabelRecovered:
		d.store.config.Logger.Warn("rewriting a damaged label", "file", d.config.Path)
	case o.hasNewGeneration:
	case o.formatSize == 0:
		return nil
	case d.needsNewFile():
		if d.file != nil {
			_ = d.file.Close() // nothing was written to it
		}
		d.file, err = d.config.Disk.Create(d.config.FileName, o.formatSize)
	default:
		err = o.discardIfUsed()
	}
	if err != nil {
		return err
	}
	return errors.Join(d.file.WriteAt(encodeLabel(d.label), 0, device.CauseMetadata), d.file.Sync())
}

// discardIfUsed empties a disk without chunks whose first block is not blank. A
// block device keeps the data as residue.
func (o *diskOpening) discardIfUsed() error {
	file, block := o.disk.file, make([]byte, labelSize)
	if err := file.ReadAt(block, 0, device.CauseMetadata); err != nil || bytes.Equal(block, make([]byte, labelSize)) {
		return err
	}
	if o.table.isBlockDevice {
		o.table.addResidue(blockRun{count: o.disk.label.getBlockCount()})
		return nil
	}
	return errors.Join(file.Discard(labelSize, o.formatSize-labelSize), file.Sync())
}

// verifyFormat detects two paths of one file, of which the later format has replaced the earlier.
func (o *diskOpening) verifyFormat() error {
	if o.formatSize == 0 {
		return nil
	}
	err := o.disk.checkPath(o.disk.config)
	if errors.Is(err, errOtherDisk) {
		return fmt.Errorf("%w: another listed path leads to the same file", ErrIncompatible)
	}
	return err
}

// checkPath returns an error if the file of config is known to be absent, unlabeled or another disk.
// A block device that is open cannot be opened again, and gives no error.
func (d *capacityDisk) checkPath(config DiskConfig) error {
	var label Label
	file, err := config.Disk.Open(config.FileName)
	if err == nil {
		label, err = ReadLabel(file)
		_ = file.Close() // nothing was written to it
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoLabel) {
		return err
	} else if err == nil && label.DiskID != d.label.DiskID {
		return errOtherDisk
	}
	return nil
}

// startDisk puts the disk in service, or out of service. It blocks during a rebuild.
func (o *diskOpening) startDisk() {
	d, err := o.disk, o.err
	if err == nil {
		var done sched.Event
		defer done.Set()
		d.watchRebuild(&done)
		if err := d.useFiles(d.writeLabelCopy); err != nil { // The chunks may still be readable.
			d.store.config.Logger.Warn("cannot write the copy of the label", "file", d.config.Path, "error", err)
		}
	}
	if err == nil && o.isLoadDeferred {
		err = d.useFiles(o.loadTable)
	}
	if err == nil && o.rebuildReason == nil {
		err = d.useFiles(func() error {
			headerless, mismatch := d.checkRebuiltSlots(o.table, o.suspects)
			o.suspects, o.rebuildReason = append(o.suspects, headerless...), mismatch
			return nil
		})
	}
	if err == nil && o.rebuildReason != nil && !o.restoreFromCopy() {
		d.setRestoreDeadline(0)
		d.store.config.Logger.Warn("rebuilding the slot table from chunk headers", "file", d.config.Path, "reason", o.rebuildReason)
		var headerless []ChunkID
		if err = d.useFiles(func() (err error) { o.table, headerless, err = d.rebuildTable(o.table); return err }); err != nil {
			err = fmt.Errorf("rebuilding the slot table: %w", err)
		}
		o.suspects = append(o.suspects, headerless...)
	}
	if err != nil {
		d.fail(err)
		// A hung inspection has its own retry.
		if d.file == nil && !d.config.IsOffline && d.hungInspection == nil {
			d.store.config.Scheduler.Go(d.waitForFile)
		}
		return
	}
	d.startService(o.table, o.formatSize > 0 || o.rebuildReason != nil, append(o.suspects, d.loadDamaged()...))
	// A reload may have found the disk hung meanwhile.
	d.store.config.Scheduler.Go(d.store.repeatDeferredChange)
}
