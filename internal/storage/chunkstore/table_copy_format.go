package chunkstore

import (
	"bytes"
	"errors"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// This file has the format of the copy area. See the package comment.

const (
	copyMagic = "STRPCOPY"
	// copySectorSize is the used part of the root's block and of a frame's, so that no write can tear them.
	copySectorSize = 512
	runsPerFrame   = 32
	// The area takes 1/copyAreaDivisor of a disk, and the log 1/logDivisor of each half.
	copyAreaDivisor, logDivisor = 1024, 4
	minHalfBlockCount           = 32
	maxFrameCount               = 1 << 16
	// frameBatchCount is the frames of one read.
	frameBatchCount = 256
)

var (
	errNoTableCopy      = errors.New("the disk has no copy of its slot table")
	errTableCopyCorrupt = errors.New("the disk's copy of its slot table is corrupt")
)

// copyArea is a root block and two halves, each with a log and the records of one copy.
type copyArea struct {
	blockRun
	halfBlockCount, frameCount int
}

// planCopyArea leaves out the last unit, by which checkCleanBlocks recognizes a sparse file.
func planCopyArea(label *Label) copyArea {
	halfBlockCount := max(label.getBlockCount()/copyAreaDivisor/2, minHalfBlockCount)
	end, count := label.getBlockCount()-label.getAlignment(unitVersion), 1+2*halfBlockCount
	return copyArea{blockRun{first: end - count, count: count}, halfBlockCount, min(halfBlockCount/logDivisor, maxFrameCount)}
}

func (a copyArea) getFrameOffset(half, frame int) int64 {
	return getBlockOffset(a.first + 1 + half*a.halfBlockCount + frame)
}

func (a copyArea) getRecordsOffset(half int) int64 { return a.getFrameOffset(half, a.frameCount) }

func (a copyArea) getMaxRecordsSize() int {
	return (a.halfBlockCount - a.frameCount) * device.BlockSize
}

// copyRoot names the current copy. The zero value names none.
type copyRoot struct {
	nonce       uint64
	half        int
	recordsSize int
	checksum    uint32
}

func (r copyRoot) encode(label *Label) []byte {
	block := device.AllocateBuffer(device.BlockSize)
	fields := wire.AppendUint64(wire.AppendUint64(append(block[:0], copyMagic...), label.DiskID), r.nonce)
	wire.AppendUint32(wire.AppendUvarint(append(fields, formatVersion, byte(r.half)), r.recordsSize), r.checksum)
	appendChecksum(block[:copySectorSize])
	return block
}

func (a copyArea) readRoot(file device.File, label *Label) (root copyRoot, err error) {
	sector := make([]byte, copySectorSize)
	if err := file.ReadAt(sector, getBlockOffset(a.first), device.CauseMetadata); err != nil {
		return root, err
	}
	reader := wire.NewReader(sector)
	if !hasValidChecksum(sector) || string(reader.Raw(len(copyMagic))) != copyMagic || reader.Uint64() != label.DiskID {
		return root, errNoTableCopy
	}
	nonce, version := reader.Uint64(), reader.Byte()
	root = copyRoot{nonce: nonce, half: reader.Int(1), recordsSize: reader.Int(a.getMaxRecordsSize()), checksum: reader.Uint32()}
	if reader.Err() != nil || version != formatVersion || nonce == 0 {
		return copyRoot{}, errTableCopyCorrupt
	}
	return root, nil
}

func (a copyArea) readRecords(file device.File, root copyRoot) ([]byte, error) {
	records := make([]byte, root.recordsSize)
	if err := file.ReadAt(records, a.getRecordsOffset(root.half), device.CauseMetadata); err != nil {
		return nil, err
	}
	if wire.Checksum(records) != root.checksum {
		return nil, errTableCopyCorrupt
	}
	return records, nil
}

// encodeFrames returns one block for each runsPerFrame runs.
func encodeFrames(nonce uint64, runs []blockRun) []byte {
	frames := device.AllocateBuffer(roundUpTo(len(runs), runsPerFrame) / runsPerFrame * device.BlockSize)
	rest := frames
	for batch := range slices.Chunk(runs, runsPerFrame) {
		fields := append(wire.AppendUint64(rest[:0], nonce), byte(len(batch)))
		for _, run := range batch {
			fields = wire.AppendUvarint(wire.AppendUvarint(fields, run.first), run.count)
		}
		appendChecksum(rest[:copySectorSize])
		rest = rest[device.BlockSize:]
	}
	return frames
}

// readFrames returns the runs in the log of root. The log ends at zeros or at a frame of another copy.
func (a copyArea) readFrames(file device.File, label *Label, root copyRoot) (runs []blockRun, frameCount int, err error) {
	var buffer []byte
	for ; frameCount < a.frameCount; frameCount, buffer = frameCount+1, buffer[device.BlockSize:] {
		if len(buffer) == 0 {
			buffer = make([]byte, min(frameBatchCount, a.frameCount-frameCount)*device.BlockSize)
			if err := file.ReadAt(buffer, a.getFrameOffset(root.half, frameCount), device.CauseMetadata); err != nil {
				return nil, 0, err
			}
		}
		sector := buffer[:copySectorSize]
		reader, isIntact := wire.NewReader(sector), hasValidChecksum(sector)
		if reader.Uint64() != root.nonce && (isIntact || bytes.Equal(sector, make([]byte, copySectorSize))) {
			// A later frame of this log means that this one is lost.
			for block := range slices.Chunk(buffer, device.BlockSize) {
				if wire.NewReader(block).Uint64() == root.nonce {
					return nil, 0, errTableCopyCorrupt
				}
			}
			break
		}
		for range reader.Int(runsPerFrame) {
			first := reader.Int(label.getBlockCount())
			runs = append(runs, blockRun{first: first, count: reader.Int(label.getBlockCount() - first)})
		}
		if !isIntact || reader.Err() != nil {
			return nil, 0, errTableCopyCorrupt
		}
	}
	return runs, frameCount, nil
}
