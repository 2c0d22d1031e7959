package journal

import (
	"context"
	"errors"
	"sync"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const noSpaceRetryInterval = 100 * time.Millisecond

// queuedFrame is the records of one group commit.
type queuedFrame struct {
	frameBuilder
	timing frameTiming
	// copyLock is read-locked by each Append that still copies payloads into the frame.
	copyLock   sync.RWMutex
	queuedSize int64
	// offeredSize is the bytes of the first payload with which the previous frame ends, or is expected to.
	offeredSize int
	repairSize  int
	callbacks   []func()
	// needsConfirmation is Record.NeedsConfirmation of any record, the first of which arrived at confirmationRequestTime.
	needsConfirmation       bool
	confirmationRequestTime time.Duration
	// replaced holds earlier copies of the payloads, which are kept until the frame is durable.
	replaced []*storedPayload
}

// Append copies payloads on the caller's task and outside the mutex, so that the copies overlap
// each other and the I/O of the previous frame.
func (j *extentJournal) Append(record Record) Sequence {
	payloadsSize := 0
	for _, payload := range record.Payloads {
		payloadsSize += wire.SumLengths(payload.Parts)
	}
	sequence, frame, destination := j.enqueueRecord(&record, payloadsSize)
	defer frame.copyLock.RUnlock()
	for _, payload := range record.Payloads {
		for _, part := range payload.Parts {
			destination = destination[copy(destination, part):]
		}
	}
	return sequence
}

// enqueueRecord returns the record's frame, read-locked, and the space for its payloads.
func (j *extentJournal) enqueueRecord(record *Record, payloadsSize int) (Sequence, *queuedFrame, []byte) {
	size := len(record.Log) + payloadsSize
	j.mutex.Lock()
	defer j.mutex.Unlock()
	now := j.config.Scheduler.Now()
	frame := j.getFillingFrame(record, size, now)
	frame.copyLock.RLock()
	sequence := j.nextSequence
	j.nextSequence++
	destination := frame.blocks[frameHeaderSize+frame.payloadsSize:][:payloadsSize]
	frame.addLog(sequence, record.Log)
	for _, payload := range record.Payloads {
		stored := &storedPayload{id: payload.ID, sequence: sequence, size: wire.SumLengths(payload.Parts), checksum: payload.Checksum, fragment: payload.Fragment, parts: payload.Parts}
		frame.addPayload(stored)
		if previous := j.indexPayload(stored); previous != nil {
			frame.replaced = append(frame.replaced, previous)
		}
	}
	if record.OnDurable != nil {
		frame.callbacks = append(frame.callbacks, record.OnDurable)
	}
	if record.NeedsConfirmation && !frame.needsConfirmation {
		frame.needsConfirmation, frame.confirmationRequestTime = true, now
	}
	if record.Cause == device.CauseRepair {
		frame.repairSize += size
	}
	frame.queuedSize += int64(size)
	j.queuedSize += int64(size)
	previousDeadline := frame.timing.deadline
	frameSize := frame.getUnpaddedSize() - frame.offeredSize
	j.window.addRecord(&frame.timing, record, now, frameSize, frame.getPadding(frameSize))
	isExempt := len(record.Payloads) == 0
	if isExempt {
		j.lastExemptSequence = sequence
	} else {
		j.lastPayloadTime = now
	}
	if record.IsFinal {
		j.isStopping.Store(true)
	}
	if frame.timing.deadline < previousDeadline || isExempt && j.usedSize >= j.config.Capacity {
		j.writerSignal.Notify()
	}
	return sequence, frame, destination
}

// getFillingFrame returns the frame for a record of size bytes that arrives now.
func (j *extentJournal) getFillingFrame(record *Record, size int, now time.Duration) *queuedFrame {
	encodedSize, offeredSize := size+maxLogOverhead+len(record.Payloads)*maxDescriptorSize, 0
	if len(j.queue) > 0 {
		last := j.queue[len(j.queue)-1]
		padding := last.getPadding(last.getUnpaddedSize() - last.offeredSize)
		if size > padding && len(record.Payloads) > 0 && isSplittable(record.Payloads[0].Fragment) && j.window.maySplit(&last.timing, record, now) {
			offeredSize = min(padding, wire.SumLengths(record.Payloads[0].Parts))
		} else if last.hasCapacity(encodedSize) {
			return last
		}
		j.writerSignal.Notify()
	}
	frame := &queuedFrame{timing: frameTiming{deadline: sched.Forever}, offeredSize: offeredSize}
	if frameLayout := j.chooseLayout(); frameLayout.getFrameFileSize(encodedSize) <= j.frameLimit {
		frame.frameBuilder = newFrameBuilder(j.buffers.take(j.frameLimit, j.queuedSize), j.frameLimit, frameLayout)
	} else {
		frame.frameBuilder = j.startFrame(encodedSize, frameLayout)
	}
	j.queue = append(j.queue, frame)
	return frame
}

// startFrame returns an empty frame with space for at least encodedSize bytes.
func (j *extentJournal) startFrame(encodedSize int, frameLayout layout) frameBuilder {
	fileSize := max(j.frameLimit, frameLayout.getFrameFileSize(encodedSize))
	return newFrameBuilder(takePooledBuffer(fileSize), fileSize, frameLayout)
}

// getFrameFileSize returns the bytes that a frame with encodedSize bytes of records takes in a file.
func (l layout) getFrameFileSize(encodedSize int) int {
	size := frameHeaderSize + encodedSize
	return int(l.getFileOffset(int64(size + l.getPadding(size))))
}

func (j *extentJournal) runWriter() {
	for {
		frame, timeout := j.takeDueFrame()
		if frame == nil {
			j.writerSignal.Wait(context.Background(), timeout)
		} else if err := j.commitFrame(frame); err != nil {
			j.reportFailure(err)
			return
		}
	}
}

// takeDueFrame dequeues the first frame, or returns the time until it is due.
func (j *extentJournal) takeDueFrame() (*queuedFrame, time.Duration) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.queue) == 0 || j.failure != nil {
		return nil, sched.Forever
	}
	frame := j.queue[0]
	if remaining := frame.timing.deadline - j.config.Scheduler.Now(); remaining > 0 && len(j.queue) == 1 {
		return nil, remaining
	}
	remainingCount := copy(j.queue, j.queue[1:])
	j.queue[remainingCount] = nil
	j.queue = j.queue[:remainingCount]
	return frame, 0
}

func (j *extentJournal) commitFrame(frame *queuedFrame) error {
	frame.copyLock.Lock()
	frame.copyLock.Unlock() //nolint:staticcheck // The lock only waits for the copies.
	startTime := j.config.Scheduler.Now()
	destination, err := j.persistFrame(frame)
	if err != nil {
		return err
	}
	if frame.needsConfirmation {
		latency.JournalQueue.Record(startTime - frame.confirmationRequestTime)
		latency.JournalSync.Record(j.config.Scheduler.Now() - startTime)
	}
	frame.releaseBuffer()
	mustConfirm := false
	j.runLocked(func() {
		if err = j.failure; err != nil {
			return
		}
		if j.durableSequence == j.manifest.syncedSequence {
			j.confirmationTime = j.config.Scheduler.Now() + idleTime
			j.cleanerSignal.Notify()
		}
		// Open looks for this frame only if the manifest makes it miss an earlier record of the same extent.
		isProvable := destination.provesEnd && frame.fileID != noFileID && j.logStart < frame.firstSequence
		mustConfirm = frame.needsConfirmation && !isProvable
		destination.provesEnd = frame.fileID != noFileID && (isProvable || mustConfirm)
		j.completeFrame(destination, &frame.frameBuilder)
		for _, payload := range frame.replaced {
			j.releasePayload(payload)
		}
		j.durableSequence = frame.getEndSequence() - 1
		j.queuedSize -= frame.queuedSize
		j.isWriterOutOfSpace = false
		j.window.completeFrame(&frame.timing)
		j.lonePayloads.addFrame(&frame.frameBuilder)
		j.advanceLogStart()
	})
	if err == nil && mustConfirm {
		err = j.confirmDurable()
	}
	if err != nil {
		return err
	}
	for _, callback := range frame.callbacks {
		callback()
	}
	return nil
}

// persistFrame waits for space as long as necessary. It repeats a failed write at the same
// offset, so that no partial copy of the frame remains.
func (j *extentJournal) persistFrame(frame *queuedFrame) (destination *extent, err error) {
	for {
		if destination == nil {
			destination, err = j.acquireExtent(&frame.frameBuilder)
			if destination != nil {
				j.splitPayloads(frame, destination)
				if !j.isStopping.Load() {
					frame.fileID = destination.chooseFileID(frame.getSize())
				}
			}
		}
		if destination != nil {
			err = j.writeFrame(destination, &frame.frameBuilder, device.CauseJournal, frame.repairSize)
		}
		switch {
		case errors.Is(err, device.ErrNoSpace):
			j.runLocked(func() { j.isWriterOutOfSpace = true })
			j.cleanerSignal.Notify()
			sched.Sleep(j.config.Scheduler, noSpaceRetryInterval)
		case err == nil && destination == nil:
			j.writerSignal.Wait(context.Background(), sched.Forever)
		default:
			return destination, err
		}
	}
}

// splitPayloads removes from frame what the previous frame holds, and fills its padding from the next.
func (j *extentJournal) splitPayloads(frame *queuedFrame, destination *extent) {
	if frame.offeredSize > 0 && destination.writeOffset > 0 {
		frame.removeHead(frame.offeredSize)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.queue) > 0 && len(j.queue[0].payloads) > 0 {
		j.queue[0].offeredSize = frame.fillPadding(j.queue[0].payloads[0])
	}
}
