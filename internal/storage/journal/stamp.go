package journal

import (
	"encoding/binary"
	"hash/crc32"

	"stripeseal/internal/storage/device"
)

// This file converts between the content of an extent, in which frames have their offsets, and its file.

const (
	// stampSize is the generation and the checksum that end each sector of a stamped extent.
	stampSize         = 8
	sectorContentSize = device.SectorSize - stampSize
	sectorsPerBlock   = device.BlockSize / device.SectorSize
	// blankGeneration is in the stamp of a sector that belongs to no frame.
	blankGeneration = 0
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// layout says how a file stores the content of an extent. It never changes for a file.
type layout struct{ isStamped bool }

// getBlockSize returns the bytes of content in one block of the file.
func (l layout) getBlockSize() int {
	if l.isStamped {
		return sectorsPerBlock * sectorContentSize
	}
	return device.BlockSize
}

func (l layout) getPadding(size int) int {
	blockSize := l.getBlockSize()
	return (blockSize - size%blockSize) % blockSize
}

// getFileOffset converts a content offset at which a block starts.
func (l layout) getFileOffset(offset int64) int64 {
	return offset / int64(l.getBlockSize()) * device.BlockSize
}

// getMinFileSize returns the size of the smallest file for frames that end at contentSize. The last block of a
// stamped file stays unused, so that a truncation shows.
func (l layout) getMinFileSize(contentSize int64) int64 {
	if l.isStamped {
		return l.getFileOffset(contentSize) + device.BlockSize
	}
	return contentSize
}

func computeStampChecksum(sector []byte, journalID uint64, fileOffset int64) uint32 {
	return crc32.Update(uint32(journalID)^uint32(fileOffset/device.SectorSize), castagnoliTable, sector[:device.SectorSize-checksumSize])
}

// stampSectors spreads the content at the start of blocks over all their sectors.
func stampSectors(blocks []byte, journalID uint64, generation uint32, fileOffset int64) {
	for index := len(blocks)/device.SectorSize - 1; index >= 0; index-- {
		sector := blocks[index*device.SectorSize:][:device.SectorSize]
		copy(sector, blocks[index*sectorContentSize:][:sectorContentSize])
		binary.LittleEndian.PutUint32(sector[sectorContentSize:], generation)
		checksum := computeStampChecksum(sector, journalID, fileOffset+int64(index*device.SectorSize))
		binary.LittleEndian.PutUint32(sector[device.SectorSize-checksumSize:], checksum)
	}
}

// readStamp returns false for a sector that stampSectors has not written at fileOffset.
func readStamp(sector []byte, journalID uint64, fileOffset int64) (generation uint32, isValid bool) {
	checksum := binary.LittleEndian.Uint32(sector[device.SectorSize-checksumSize:])
	return binary.LittleEndian.Uint32(sector[sectorContentSize:]), checksum == computeStampChecksum(sector, journalID, fileOffset)
}

// removeStamps is the inverse of stampSectors. It returns the content.
func removeStamps(sectors []byte) []byte {
	content := sectors[:0]
	for ; len(sectors) >= device.SectorSize; sectors = sectors[device.SectorSize:] {
		content = append(content, sectors[:sectorContentSize]...)
	}
	return content
}

// writeBlankBlock does not sync.
func writeBlankBlock(file device.File, journalID uint64, fileOffset int64) error {
	block := device.AllocateBuffer(device.BlockSize)
	stampSectors(block, journalID, blankGeneration, fileOffset)
	return file.WriteAt(block, fileOffset, device.CauseJournal)
}

// readContent returns length bytes at an offset of the content, without verifying them.
func (e *extent) readContent(offset int64, length int, cause device.Cause) ([]byte, error) {
	if !e.isStamped {
		return readFileRange(e.file, offset, int64(length), cause)
	}
	skippedSize := int(offset % sectorContentSize)
	sectorCount := (skippedSize + length + sectorContentSize - 1) / sectorContentSize
	sectors, err := readFileRange(e.file, offset/sectorContentSize*device.SectorSize, int64(sectorCount)*device.SectorSize, cause)
	if err != nil {
		return nil, err
	}
	return removeStamps(sectors)[skippedSize:][:length], nil
}
