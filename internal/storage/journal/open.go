package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const scanConcurrency = 4

// scannedExtent is an extent file with its current frames.
type scannedExtent struct {
	*extent
	number uint64
	frames []*scannedFrame
	// blocks and actualFileID are set for a stamped extent.
	blocks       []blockState
	actualFileID uint32
}

// Open recovers the journal on config.Disk, or creates one. Before it returns, it calls replay
// for each unreleased record in order; replay may retain log. A torn last frame is dropped, and
// corrupt payloads are set aside. Damage to any other unreleased record gives ErrCorrupt.
func Open(config Config, replay func(sequence Sequence, log []byte) error) (Journal, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	j := &extentJournal{
		config: config, frameLimit: int(min(maxFrameSize, device.RoundUp(config.ExtentSize/4))),
		writerSignal: config.Scheduler.NewSignal(), cleanerSignal: config.Scheduler.NewSignal(),
		window: commitWindow{length: config.CommitWindow}, payloads: map[PayloadID]*storedPayload{},
		manifestLock: sched.NewSemaphore(config.Scheduler, 1), nextNumber: 1, nextGeneration: 1,
	}
	if err := j.recoverState(replay); err != nil {
		for _, e := range j.extents {
			_ = e.file.Close()
		}
		if j.manifestFile != nil {
			_ = j.manifestFile.Close()
		}
		return nil, err
	}
	config.Scheduler.Go(j.runWriter)
	config.Scheduler.Go(j.runCleaner)
	return j, nil
}

func (j *extentJournal) recoverState(replay func(Sequence, []byte) error) error {
	names, err := j.config.Disk.List(extentPrefix)
	if err != nil {
		return err
	}
	if err := j.openManifest(len(names) > 0 || j.config.MustExist); err != nil {
		return err
	}
	j.journalID, j.logStart = j.manifest.journalID, j.manifest.logStart
	scanned, err := scanExtents(j.config.Scheduler, j.config.Disk, names, j.journalID)
	if err != nil {
		return err
	}
	for _, e := range scanned {
		j.extents = append(j.extents, e.extent)
		j.nextNumber, j.nextGeneration = max(j.nextNumber, e.number+1), max(j.nextGeneration, e.generation+1)
		for _, state := range e.blocks {
			j.nextGeneration = max(j.nextGeneration, state.maxGeneration+1)
		}
		if e.isStamped {
			j.isStamping.Store(true)
		}
	}
	tail, isTorn := findTail(scanned), false
	j.nextSequence = max(j.logStart, j.manifest.syncedSequence+1)
	if tail != nil {
		if isTorn, err = tail.checkEnd(j.manifest.syncedSequence); err != nil {
			return err
		}
		j.logExtent = tail.extent
		if last := tail.frames[len(tail.frames)-1]; isTorn {
			j.nextSequence = max(j.nextSequence, last.firstSequence)
			tail.frames, tail.writeOffset = tail.frames[:len(tail.frames)-1], last.offset
		}
	}
	logs := j.loadFrames(scanned)
	j.durableSequence = j.nextSequence - 1
	for sequence := j.logStart; sequence < j.nextSequence; sequence++ {
		if _, isFound := logs[sequence]; !isFound {
			return fmt.Errorf("%w: record %d is damaged or missing, but records up to %d were synced", ErrCorrupt, sequence, j.durableSequence)
		}
	}
	if err := j.setAsideScanned(scanned); err != nil {
		return err
	}
	if err := j.persistRecovery(tail, isTorn); err != nil {
		return err
	}
	for sequence := j.logStart; sequence < j.nextSequence; sequence++ {
		if err := replay(sequence, logs[sequence]); err != nil {
			return err
		}
	}
	return j.updateCapacity()
}

// openManifest creates a manifest if there is no valid one, unless mustExist.
func (j *extentJournal) openManifest(mustExist bool) (err error) {
	if j.manifestFile, err = j.config.Disk.Open(manifestName); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %s is missing", ErrCorrupt, manifestName)
	} else if err == nil {
		j.manifest, err = readManifest(j.manifestFile)
	}
	if mustExist || !errors.Is(err, ErrCorrupt) {
		return err
	}
	if j.manifestFile != nil {
		_ = j.manifestFile.Close()
	}
	if j.manifestFile, err = j.config.Disk.Create(manifestName, manifestCopyCount*device.BlockSize); err != nil {
		return err
	}
	j.manifest = manifest{journalID: j.config.Scheduler.Random(), logStart: 1}
	return writeManifest(j.manifestFile, j.manifest)
}

// scanExtents opens and decodes the named extents. On an error it closes them all.
func scanExtents(scheduler sched.Scheduler, disk device.Disk, names []string, journalID uint64) ([]*scannedExtent, error) {
	scanned, errs := make([]*scannedExtent, len(names)), make([]error, len(names))
	sched.RunLimited(scheduler, len(names), scanConcurrency, func(index int) {
		scanned[index] = &scannedExtent{extent: &extent{name: names[index], hasGarbage: true}}
		errs[index] = scanned[index].scanFile(disk, journalID)
	})
	if err := errors.Join(errs...); err != nil {
		closeExtents(scanned)
		return nil, err
	}
	return scanned, nil
}

func closeExtents(scanned []*scannedExtent) {
	for _, e := range scanned {
		if e.file != nil {
			_ = e.file.Close()
		}
	}
}

func (e *scannedExtent) scanFile(disk device.Disk, journalID uint64) (err error) {
	if e.number, err = strconv.ParseUint(strings.TrimPrefix(e.name, extentPrefix), 10, 63); err != nil {
		return fmt.Errorf("file %s has the prefix of a journal extent, but no number: %w", e.name, err)
	}
	if e.file, err = disk.Open(e.name); err != nil {
		return err
	}
	e.size = e.file.Size()
	content, err := readFileRange(e.file, 0, e.size, device.CauseJournal)
	if err != nil {
		return err
	}
	isNewer := hasNewerFrame(content, journalID)
	if e.layout = findLayout(content, journalID); e.isStamped {
		if e.blocks, err = scanBlocks(e.file, content, journalID); err != nil {
			return err
		}
		if e.actualFileID, err = getFileID(e.file); err != nil {
			return err
		}
		e.stampedSize, content = getStampedSize(e.blocks), removeStamps(content)
	}
	if e.frames = e.scanFrames(content, journalID); len(e.frames) > 0 {
		last := e.frames[len(e.frames)-1]
		e.generation, e.isMove, e.writeOffset = last.generation, last.isMove, last.offset+last.getSize()
	}
	if isNewer || slices.ContainsFunc(e.frames, func(frame *scannedFrame) bool { return frame.isUndecodable }) {
		return fmt.Errorf("%w: %s has a frame of an unknown format", device.ErrNewerFormat, e.name)
	}
	return nil
}

// findTail returns the extent that ends with the writer's last frame.
func findTail(scanned []*scannedExtent) (tail *scannedExtent) {
	var last *scannedFrame
	for _, e := range scanned {
		if len(e.frames) == 0 || e.isMove {
			continue
		}
		if frame := e.frames[len(e.frames)-1]; last == nil || frame.firstSequence > last.firstSequence {
			tail, last = e, frame
		}
	}
	return tail
}

func collectLogs(logs map[Sequence][]byte, frames []*scannedFrame, logStart Sequence) {
	for _, frame := range frames {
		for index, log := range frame.logs {
			if sequence := frame.firstSequence + Sequence(index); sequence >= logStart {
				logs[sequence] = log
			}
		}
	}
}

// loadFrames indexes the payloads, raises nextSequence, and returns the unreleased records.
func (j *extentJournal) loadFrames(scanned []*scannedExtent) map[Sequence][]byte {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	logs := map[Sequence][]byte{}
	for _, e := range scanned {
		collectLogs(logs, e.frames, j.logStart)
		for _, frame := range e.frames {
			j.nextSequence = max(j.nextSequence, frame.getEndSequence())
			e.addLogRange(sequenceRange{first: frame.firstSequence, end: frame.firstSequence + Sequence(len(frame.logs))})
			for _, payload := range frame.payloads {
				// Of two copies of one append, the moved one wins, so that the move is not repeated.
				current := j.payloads[payload.id]
				if current == nil || payload.sequence > current.sequence || payload.sequence == current.sequence && (e.isMove || !current.extent.isMove) {
					payload.extent = e.extent
					j.indexPayload(payload)
				}
			}
		}
	}
	for _, e := range scanned {
		for _, frame := range e.frames {
			for _, payload := range frame.payloads {
				if j.payloads[payload.id] == payload {
					e.attachPayload(payload, payload.offset)
				} else {
					e.payloadSize += int64(payload.size)
				}
			}
		}
	}
	j.updateExtents()
	return logs
}

// persistRecovery makes this recovery's decisions final. A process that died without a power
// loss leaves unsynced bytes readable, so every file is synced. Then the manifest confirms the
// accepted records, and a torn frame is overwritten.
func (j *extentJournal) persistRecovery(tail *scannedExtent, isTorn bool) error {
	if err := j.manifestFile.Sync(); err != nil {
		return err
	}
	for _, e := range j.extents {
		if err := e.file.Sync(); err != nil {
			return err
		}
	}
	if j.manifest.syncedSequence < j.durableSequence {
		if err := j.saveManifest(); err != nil {
			return err
		}
	}
	if tail == nil {
		return nil
	}
	return tail.eraseTornFrame(j.journalID, isTorn)
}
