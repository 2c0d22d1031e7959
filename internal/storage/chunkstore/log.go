package chunkstore

import (
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

const (
	tableFilePrefix = "slots-"
	frameHeaderSize = 9
	// The log grows with the disk, so that table snapshots cost little for each chunk.
	logBytesPerSlot = 64
	minLogSize      = 1 << 20
	maxLogSize      = 64 << 20
)

var errLogCorrupt = errors.New("slot log has a damaged frame before an intact one")

// tableLog stores the slot table of one capacity disk. It is not safe for concurrent use.
type tableLog struct {
	disk device.Disk
	name string
	size int64
	// file is nil until the log is loaded or has its first table snapshot.
	file   device.File
	nonce  uint64
	offset int64
	// needsTableSnapshot is set if the current table snapshot's nonce is not known for certain.
	needsTableSnapshot bool
	marker             rebuildMarker
}

func getTableName(diskID uint64) string { return fmt.Sprintf("%s%016x", tableFilePrefix, diskID) }

func newTableLog(disk device.Disk, label *Label) *tableLog {
	size := device.RoundUp(int64(label.UnitCount / unitsPerChunk * logBytesPerSlot))
	return &tableLog{disk: disk, name: getTableName(label.DiskID), size: min(max(size, minLogSize), maxLogSize), needsTableSnapshot: true}
}

func getFrameSize(recordsSize int) int64 { return device.RoundUp(int64(frameHeaderSize + recordsSize)) }

func computeFrameChecksum(nonce uint64, offset int64, records []byte) uint32 {
	return wire.Checksum(wire.AppendUint64(wire.AppendUint64(nil, nonce), uint64(offset)), records)
}

// decodeFrames returns the records of the frames in content, and the offset after the last one.
func decodeFrames(content []byte, nonce uint64) (batches [][]byte, end int64, err error) {
	for offset := int64(0); offset < int64(len(content)); {
		reader := wire.NewReader(content[offset:])
		version, checksum, records := reader.Byte(), reader.Uint32(), reader.Raw(int(reader.Uint32()))
		if version != formatVersion || reader.Err() != nil || checksum != computeFrameChecksum(nonce, offset, records) {
			offset += device.BlockSize
			continue
		}
		if offset != end {
			return nil, 0, errLogCorrupt
		}
		batches = append(batches, records)
		offset += getFrameSize(len(records))
		end = offset
	}
	return batches, end, nil
}

// exists reports whether the table snapshot and the log are known to exist.
func (l *tableLog) exists() bool {
	names, _ := l.disk.List(l.name) // after an error, load finds out
	return slices.Contains(names, l.name+".checkpoint") && slices.Contains(names, l.name+".log")
}

// load returns the version and the records of the table snapshot, and the records of each frame.
func (l *tableLog) load() (version byte, batches [][]byte, err error) {
	tableSnapshot, err := l.disk.ReadFile(l.name + ".checkpoint")
	if err != nil {
		return 0, nil, err
	}
	reader := wire.NewReader(tableSnapshot)
	version = reader.Byte()
	if version > blockVersion {
		return 0, nil, newVersionError("the slot table", version)
	}
	nonce, records := reader.Uint64(), reader.Rest()
	if err := reader.Err(); err != nil {
		return 0, nil, err
	}
	if l.file, err = l.disk.Open(l.name + ".log"); err != nil {
		return 0, nil, err
	}
	content := make([]byte, l.file.Size())
	// The sync covers frames that an earlier process wrote without one.
	if err := errors.Join(l.file.ReadAt(content, 0, device.CauseMetadata), l.file.Sync()); err != nil {
		return 0, nil, err
	}
	frames, end, err := decodeFrames(content, nonce)
	l.nonce, l.offset, l.needsTableSnapshot = nonce, end, err != nil
	return version, append([][]byte{records}, frames...), err
}

// closeFile ignores errors, because every acknowledged frame was synced.
func (l *tableLog) closeFile() {
	if l.file != nil {
		_ = l.file.Close()
	}
}

func (l *tableLog) canAppend(recordsSize int) bool {
	return !l.needsTableSnapshot && l.offset+getFrameSize(recordsSize) <= l.file.Size()
}

// appendFrame durably appends records. After an error, the next frame takes the same offset.
func (l *tableLog) appendFrame(records []byte) error {
	frame := device.AllocateBuffer(int(getFrameSize(len(records))))
	header := wire.AppendUint32(append(frame[:0], formatVersion), computeFrameChecksum(l.nonce, l.offset, records))
	copy(frame[len(wire.AppendUint32(header, uint32(len(records)))):], records)
	if err := l.file.WriteAt(frame, l.offset, device.CauseMetadata); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.offset += int64(len(frame))
	return nil
}

// writeTableSnapshot durably replaces the table snapshot, which empties the log.
func (l *tableLog) writeTableSnapshot(state *snapshot, nonce uint64) error {
	l.needsTableSnapshot = true
	if l.file == nil {
		file, err := l.disk.Create(l.name+".log", l.size)
		if err != nil {
			return err
		}
		l.file = file
	}
	l.marker.coverLoadedSlots(state.entries)
	if err := l.saveMarker(); err != nil {
		return err
	}
	if err := l.disk.WriteFile(l.name+".checkpoint", state.appendRecords(wire.AppendUint64([]byte{state.encoder.version}, nonce))); err != nil {
		return err
	}
	l.nonce, l.offset, l.needsTableSnapshot = nonce, 0, false
	return nil
}
