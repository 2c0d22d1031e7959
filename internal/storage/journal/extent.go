package journal

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/storage/device"
)

const (
	extentPrefix  = "journal-"
	readPieceSize = 1 << 20
	// indexSpaceDivisor gives the part of Capacity that is left free on the file system, so that
	// the index can still flush and thereby release the log.
	indexSpaceDivisor = 8
	// maxIndexReserveSize bounds the reserve that follows from the index's size, as its table size bounds a compaction.
	maxIndexReserveSize = 1 << 30
)

// sequenceRange is the records from first up to but excluding end.
type sequenceRange struct{ first, end Sequence }

// extent is one use of an extent file. Recycling replaces the struct.
type extent struct {
	layout
	name       string
	file       device.File
	size       int64
	generation uint32
	isMove     bool
	// stampedSize is the size of the leading blocks of the file that have durable stamps. It is below writeOffset
	// if Open has found a torn move or damage.
	stampedSize int64
	// provesEnd means that Open would check the block at writeOffset.
	provesEnd bool
	// writeOffset is the end of the last synced frame in the content.
	writeOffset int64

	logRanges []sequenceRange
	// logEnd is above the sequence of every record in the extent.
	logEnd Sequence
	// payloads includes those that have been released or moved since.
	payloads    []*storedPayload
	payloadSize int64
	liveCount   int
	liveSize    int64

	readerCount int
	isWriting   bool
	isFree      bool
	freeTime    time.Duration
	// isSpare marks a free extent whose file has no frame yet, and takes next to no space.
	isSpare bool
	// hasGarbage reports stale frames or released payloads.
	hasGarbage bool
	mustErase  bool
}

func (e *extent) addLogRange(added sequenceRange) {
	if added.first == added.end {
		return
	}
	if last := len(e.logRanges) - 1; last >= 0 && e.logRanges[last].end == added.first {
		e.logRanges[last].end = added.end
	} else {
		e.logRanges = append(e.logRanges, added)
	}
	e.logEnd = max(e.logEnd, added.end)
}

func (e *extent) attachPayload(payload *storedPayload, offset int64) {
	payload.extent, payload.offset, payload.parts = e, offset, nil
	e.payloads = append(e.payloads, payload)
	e.payloadSize += int64(payload.size)
	e.liveCount++
	e.liveSize += int64(payload.size)
	e.hasGarbage = e.hasGarbage || payload.isCorrupt
}

// readFileRange reads in pieces, so that concurrent commits do not queue behind one long request.
func readFileRange(file device.File, start, size int64, cause device.Cause) ([]byte, error) {
	content := make([]byte, size)
	for offset := int64(0); offset < size; offset += readPieceSize {
		if err := file.ReadAt(content[offset:min(size, offset+readPieceSize)], start+offset, cause); err != nil {
			return nil, err
		}
	}
	return content, nil
}

// chooseLayout returns the layout of new frames.
func (j *extentJournal) chooseLayout() layout {
	if !j.isStamping.Load() && j.config.HasLevel3 != nil && j.config.HasLevel3() {
		j.isStamping.Store(true)
	}
	return layout{isStamped: j.isStamping.Load()}
}

// createFile sets the file of an extent that is not listed yet.
func (j *extentJournal) createFile(e *extent) (err error) {
	e.file, err = j.config.Disk.Create(e.name, e.size)
	return err
}

// isOpen reports whether e may still receive frames.
func (j *extentJournal) isOpen(e *extent) bool {
	return e == j.logExtent || e == j.moveExtent || e.isWriting
}

// updateExtents frees the extents that nothing pins and recomputes the usage. It is called
// whenever an extent gains its first pin of a kind or loses its last.
func (j *extentJournal) updateExtents() {
	if e := j.moveExtent; e != nil && !e.isWriting && e.liveCount == 0 && e.logEnd <= j.logStart {
		j.moveExtent = nil
	}
	previousUsedSize := j.usedSize
	j.usedSize, j.logPinnedSize = 0, 0
	hasFreed := false
	for _, e := range j.extents {
		switch {
		case e.isFree:
		case e.logEnd > j.logStart:
			j.logPinnedSize += e.size
			j.usedSize += e.size
		case e.liveCount > 0 || j.isOpen(e):
			j.usedSize += e.size
		case e.logEnd > j.manifest.logStart || e.readerCount > 0:
			// The extent is free after the next manifest write or read.
			j.usedSize += e.size
		default:
			e.isFree, e.freeTime, e.payloads = true, j.config.Scheduler.Now(), nil
			hasFreed = true
		}
	}
	if hasFreed && previousUsedSize >= j.config.Capacity {
		j.writerSignal.Notify()
	}
	j.cleanerSignal.Notify()
}

func (j *extentJournal) getOpenExtent(isMove bool) **extent {
	if isMove {
		return &j.moveExtent
	}
	return &j.logExtent
}

// acquireExtent returns an extent with isWriting set and space for frame, or nil if the journal is
// at its capacity.
func (j *extentJournal) acquireExtent(frame *frameBuilder) (*extent, error) {
	var acquired *extent
	j.runLocked(func() { acquired = j.selectExtent(frame) })
	if acquired == nil || acquired.file != nil {
		return acquired, nil
	}
	if err := j.createFile(acquired); err != nil {
		return nil, err
	}
	j.runLocked(func() {
		j.extents = append(j.extents, acquired)
		*j.getOpenExtent(frame.isMove) = acquired
		j.updateExtents()
	})
	return acquired, nil
}

// selectExtent returns the open extent, the most recently freed one, or one without a file.
func (j *extentJournal) selectExtent(frame *frameBuilder) *extent {
	open := j.getOpenExtent(frame.isMove)
	if e := *open; e != nil {
		if e.layout == frame.layout && e.getMinFileSize(e.writeOffset+frame.getSize()) <= e.size {
			e.isWriting = true
			return e
		}
		*open = nil
		j.updateExtents()
	}
	if !frame.isMove && j.usedSize >= j.config.Capacity && frame.firstSequence > j.lastExemptSequence {
		return nil
	}
	selected := &extent{
		layout: frame.layout, size: max(j.config.ExtentSize, frame.getMinFileSize(frame.getSize())),
		generation: j.nextGeneration, isMove: frame.isMove, isWriting: true,
	}
	j.nextGeneration++
	recycledIndex := -1
	for index, e := range j.extents {
		isUsable := e.isFree && !e.mustErase && e.size == selected.size && e.layout == selected.layout
		if isUsable && (recycledIndex < 0 || e.freeTime > j.extents[recycledIndex].freeTime) {
			recycledIndex = index
		}
	}
	if recycledIndex < 0 {
		selected.name = j.takeExtentName()
		return selected
	}
	recycled := j.extents[recycledIndex]
	selected.name, selected.file, selected.hasGarbage = recycled.name, recycled.file, !recycled.isSpare
	selected.stampedSize = recycled.stampedSize
	j.extents[recycledIndex], *open = selected, selected
	j.updateExtents()
	return selected
}

func (j *extentJournal) takeExtentName() string {
	j.nextNumber++
	return fmt.Sprintf("%s%08d", extentPrefix, j.nextNumber-1)
}

// needsSpareExtent reports whether the writer would have to create its next extent.
func (j *extentJournal) needsSpareExtent() bool {
	return j.logExtent != nil && j.usedSize < j.config.Capacity && !j.isShortOfSpace() && !j.hasExtent(func(e *extent) bool { return e.isFree })
}

// createSpareExtent takes the syncs of a file's creation off the path of a commit.
func (j *extentJournal) createSpareExtent(name string) error {
	spare := &extent{layout: j.chooseLayout(), name: name, size: j.config.ExtentSize, isFree: true, isSpare: true}
	err := j.createFile(spare)
	if err == nil {
		j.runLocked(func() { j.extents = append(j.extents, spare) })
	}
	return err
}

// writeFrame writes and syncs frame at the end of e. Its last repairSize bytes count as repair.
func (j *extentJournal) writeFrame(e *extent, frame *frameBuilder, cause device.Cause, repairSize int) error {
	offset := e.getFileOffset(e.writeOffset)
	blocks := frame.encodeFrame(j.journalID, e.generation, offset)
	split := len(blocks) - min(len(blocks), device.RoundUp(repairSize))
	if split > 0 {
		if err := e.file.WriteAt(blocks[:split], offset, cause); err != nil {
			return err
		}
	}
	if split < len(blocks) {
		if err := e.file.WriteAt(blocks[split:], offset+int64(split), device.CauseRepair); err != nil {
			return err
		}
	}
	return e.file.Sync()
}

// completeFrame records that frame is synced at the end of e.
func (j *extentJournal) completeFrame(e *extent, frame *frameBuilder) {
	offset, headSize := e.writeOffset+int64(frameHeaderSize-frame.headSize), frame.headSize
	// The filler stays unused if the next frame starts another extent.
	e.hasGarbage = e.hasGarbage || len(frame.filler) > 0
	for _, payload := range frame.payloads {
		payload.headSize = headSize
		headSize = 0
		if payload.isReleased {
			e.hasGarbage = true
		} else {
			j.detachPayload(payload)
			e.attachPayload(payload, offset)
		}
		offset += int64(payload.size)
	}
	wasLogPinned := e.logEnd > j.logStart
	e.addLogRange(sequenceRange{first: frame.firstSequence, end: frame.getEndSequence()})
	if e.getFileOffset(e.writeOffset) <= e.stampedSize {
		e.stampedSize = max(e.stampedSize, e.getFileOffset(e.writeOffset+frame.getSize()))
	}
	e.writeOffset += frame.getSize()
	e.isWriting = false
	if !wasLogPinned || e != j.logExtent {
		j.updateExtents()
	}
}

// removeExtent deletes the file of an extent that takeRemovableExtent returned.
func (j *extentJournal) removeExtent(e *extent) error {
	if err := e.file.Close(); err != nil {
		return err
	}
	return j.config.Disk.Remove(e.name)
}

// updateCapacity lowers or restores the capacity according to the file system's free space.
func (j *extentJournal) updateCapacity() error {
	space, err := j.manifestFile.GetFileSystemSpace()
	if err != nil {
		return err
	}
	j.runLocked(func() {
		available, unflushedSize := space.Free, int64(0)
		for _, e := range j.extents {
			size := e.size
			if j.isOpen(e) || e.isSpare {
				size = e.getFileOffset(e.writeOffset)
			}
			available += size
			if e.logEnd > j.logStart {
				// The index may grow by as much before these records are released.
				unflushedSize += size
			}
		}
		j.fileSystemCapacity = available - j.config.Capacity/indexSpaceDivisor
		j.capacity = min(j.config.Capacity, max(j.fileSystemCapacity, minExtentCount*j.config.ExtentSize))
		j.minFreeSize = j.getDiskReserveSize(space) + unflushedSize - (available - space.Free)
		j.spareSize = space.Free - j.minFreeSize
	})
	return nil
}

// getDiskReserveSize returns the space for the log records, index flushes and index compactions of
// deletes. It is at least twice the smallest journal.
func (j *extentJournal) getDiskReserveSize(space device.Space) int64 {
	size := max(2*minExtentCount*j.config.ExtentSize, min(j.config.Capacity/2, space.Total/4))
	if j.config.GetIndexSize != nil {
		size = max(size, min(j.config.GetIndexSize(), maxIndexReserveSize))
	}
	return size
}

func (j *extentJournal) isShortOfSpace() bool {
	return j.capacity < j.config.Capacity || j.spareSize < 0 || j.isWriterOutOfSpace || j.isCleanerOutOfSpace
}

func (j *extentJournal) hasExtent(matches func(*extent) bool) bool {
	return slices.ContainsFunc(j.extents, matches)
}
