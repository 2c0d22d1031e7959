package journal

import (
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// isWorthMoving reports whether space is scarce enough to move the live payloads out of e. A move
// extent must have lost payloads since it was written, or have space for as much again, so that
// moving always terminates.
func (j *extentJournal) isWorthMoving(e *extent) bool {
	if j.usedSize <= j.capacity*5/8 || e.liveCount == 0 || e.logEnd > j.logStart || j.isOpen(e) {
		return false
	}
	filledSize := e.size
	if e.isMove && e.getMinFileSize(2*e.writeOffset) >= e.size {
		filledSize = e.payloadSize
	}
	if j.usedSize > j.capacity*11/16 {
		return e.liveSize < filledSize*3/4
	}
	return e.liveSize < filledSize/2
}

// selectMoveSource returns an extent that Erase waits for, else the emptiest one worth moving.
func (j *extentJournal) selectMoveSource() (source *extent) {
	for _, e := range j.extents {
		if e.mustErase && !j.isOpen(e) && (e.liveCount > 0 || e.logEnd > j.manifest.logStart) {
			return e
		}
		if j.isWorthMoving(e) && (source == nil || e.liveSize < source.liveSize) {
			source = e
		}
	}
	return source
}

// mover packs copies into move frames.
type mover struct {
	journal *extentJournal
	frame   frameBuilder
}

// evacuateExtent copies what pins source to move extents. Only Erase moves log records.
func (j *extentJournal) evacuateExtent(source *extent) error {
	var payloads []*storedPayload
	var logStart Sequence
	j.runLocked(func() {
		logStart = j.manifest.logStart
		for _, payload := range source.payloads {
			if payload.extent == source {
				payloads = append(payloads, payload)
			}
		}
	})
	m := &mover{journal: j}
	hasLog := source.mustErase && source.logEnd > logStart
	if hasLog {
		if err := m.copyLog(source, logStart); err != nil {
			return err
		}
	}
	for _, payload := range payloads {
		if err := m.copyPayload(source, payload); err != nil {
			return err
		}
	}
	if err := m.flushFrame(); err != nil || !hasLog {
		return err
	}
	j.runLocked(func() { source.logRanges, source.logEnd = nil, 0 })
	return nil
}

func (m *mover) copyLog(source *extent, logStart Sequence) error {
	content, err := source.readContent(0, int(source.writeOffset), device.CauseJournalMove)
	if err != nil {
		return err
	}
	logs := map[Sequence][]byte{}
	collectLogs(logs, source.scanFrames(content, m.journal.journalID), logStart)
	for _, logRange := range source.logRanges {
		for sequence := max(logRange.first, logStart); sequence < logRange.end; sequence++ {
			log, isFound := logs[sequence]
			if !isFound {
				return fmt.Errorf("%w: record %d in %s is damaged", ErrCorrupt, sequence, source.name)
			}
			if m.frame.recordCount > 0 && sequence != m.frame.getEndSequence() {
				if err := m.flushFrame(); err != nil {
					return err
				}
			}
			if err := m.reserveCapacity(len(log) + maxLogOverhead); err != nil {
				return err
			}
			m.frame.addLog(sequence, log)
		}
	}
	return nil
}

// copyPayload sets aside a corrupt payload instead of copying it. Only a move changes the
// offset of an attached payload, so the read needs no mutex.
func (m *mover) copyPayload(source *extent, payload *storedPayload) error {
	content, err := payload.readRange(source, 0, payload.size, device.CauseJournalMove)
	if err != nil {
		return err
	}
	isCorrupt := wire.Checksum(content) != payload.checksum
	m.journal.runLocked(func() { isCorrupt = isCorrupt || payload.isCorrupt })
	if isCorrupt {
		return m.journal.dropCorruptPayload(payload, content)
	}
	if err := m.reserveCapacity(payload.size + maxDescriptorSize); err != nil {
		return err
	}
	copy(m.frame.addPayload(payload), content)
	return nil
}

func (m *mover) reserveCapacity(encodedSize int) error {
	if m.frame.hasCapacity(encodedSize) {
		return nil
	}
	if err := m.flushFrame(); err != nil {
		return err
	}
	m.frame = m.journal.startFrame(encodedSize, m.journal.chooseLayout())
	m.frame.isMove = true
	return nil
}

func (m *mover) flushFrame() error {
	j, frame := m.journal, m.frame
	if frame.frameBuffer == nil {
		return nil
	}
	m.frame = frameBuilder{}
	defer frame.releaseBuffer()
	destination, err := j.acquireExtent(&frame)
	if err != nil {
		return err
	}
	err = j.writeFrame(destination, &frame, device.CauseJournalMove, 0)
	j.runLocked(func() {
		if err == nil {
			j.completeFrame(destination, &frame)
			return
		}
		destination.isWriting, destination.hasGarbage, j.moveExtent = false, true, nil
		j.updateExtents()
	})
	return err
}
