package chunkstore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"stripeseal/internal/storage/device"
)

// maxScanWindowSize is the largest read of a search for headers.
const maxScanWindowSize = 1 << 20

// A read of a bad sector can take seconds.
const (
	// maxBadSectorCount is the number of unreadable positions that one scan tries and skips. The next one ends it with an error.
	maxBadSectorCount = 64
	// After minBadRegionCount consecutive unreadable blocks, a scan searches for the end of their region.
	minBadRegionCount = 8
)

// findDataBlock returns the first block at or after block that is not a hole, or the block count.
func findDataBlock(file device.File, label *Label, block int) (int, error) {
	offset, err := device.FindData(file, getBlockOffset(block))
	return min(int((offset-labelSize)/device.BlockSize), label.getBlockCount()), err
}

func readHeader(file device.File, label *Label, block int) (header Header, isValid bool, err error) {
	buffer := make([]byte, HeaderSize)
	if err := file.ReadAt(buffer, getBlockOffset(block), device.CauseMetadata); err != nil {
		return Header{}, false, err
	}
	header, isValid = label.decodeHeader(buffer, block)
	return header, isValid, label.checkHeaderVersion(buffer)
}

// checkHeaderVersion returns an error if buffer starts with a header of this disk from a later release.
func (l *Label) checkHeaderVersion(buffer []byte) error {
	if buffer[0] > blockVersion && binary.LittleEndian.Uint64(buffer[headerDiskIDOffset:]) == l.DiskID && hasValidChecksum(buffer[:HeaderSize]) {
		return newVersionError("a chunk header", buffer[0])
	}
	return nil
}

// blockReader reads the starts of ascending blocks. Its reads double while the blocks are consecutive.
type blockReader struct {
	file   device.File
	window blockRun
	buffer []byte
	// badOffsets has the blocks that readStartOrZeros has skipped.
	badOffsets []int64
	// badSectorCount counts those that it has tried, and badRegion is the last consecutive ones.
	badSectorCount int
	badRegion      blockRun
}

// readStart returns the first HeaderSize bytes of block, which are valid until the next call.
func (r *blockReader) readStart(block, blockCount int) ([]byte, error) {
	if block >= r.window.getEnd() {
		count := 1
		if block == r.window.getEnd() {
			count = min(max(2*r.window.count, 1), maxScanWindowSize/device.BlockSize, blockCount-block)
		}
		size := (count-1)*device.BlockSize + HeaderSize
		r.window, r.buffer = blockRun{first: block, count: count}, slices.Grow(r.buffer[:0], size)[:size]
		if err := r.file.ReadAt(r.buffer, getBlockOffset(block), device.CauseMetadata); err != nil {
			r.window = blockRun{}
			return nil, err
		}
	}
	return r.buffer[(block-r.window.first)*device.BlockSize:][:HeaderSize], nil
}

// readStartOrZeros is readStart that returns zeros for a bad sector: one that is unreadable before and after a
// successful read of the label.
func (r *blockReader) readStartOrZeros(block, blockCount int) ([]byte, error) {
	if block < r.badRegion.getEnd() {
		r.badOffsets = append(r.badOffsets, getBlockOffset(block))
		return make([]byte, HeaderSize), nil
	}
	buffer, err := r.readStart(block, blockCount)
	if err != nil {
		// The error may belong to another block of the window.
		buffer, err = r.readStart(block, block+1)
	}
	if err == nil || r.badSectorCount == maxBadSectorCount || !r.isReadable(0) {
		return buffer, err
	}
	if buffer, err = r.readStart(block, block+1); err != nil {
		r.badOffsets, r.badSectorCount = append(r.badOffsets, getBlockOffset(block)), r.badSectorCount+1
		buffer = make([]byte, HeaderSize)
		r.extendBadRegion(block, blockCount)
	}
	return buffer, nil
}

// isReadable reads for a scrub, which bypasses the page cache.
func (r *blockReader) isReadable(offset int64) bool {
	return r.file.ReadAt(make([]byte, device.BlockSize), offset, device.CauseScrub) == nil
}

// extendBadRegion takes an unreadable block. It finds the end of a long region with a logarithmic number of reads.
func (r *blockReader) extendBadRegion(block, blockCount int) {
	if r.badRegion.getEnd() != block {
		r.badRegion = blockRun{first: block}
	}
	if r.badRegion.count++; r.badRegion.count < minBadRegionCount {
		return
	}
	// An outage of the whole device ends the region, and then the scan.
	isBehindRegion := func(distance int) bool {
		offset := getBlockOffset(block + distance)
		return block+distance >= blockCount || r.isReadable(offset) || !r.isReadable(0) || r.isReadable(offset)
	}
	distance := 1
	for !isBehindRegion(distance) {
		distance *= 2
	}
	r.badRegion.count += distance/2 + sort.Search(distance-distance/2-1, func(index int) bool { return isBehindRegion(distance/2 + 1 + index) })
}

// scanBlocks calls visit, in offset order, for each run with a header and, with a nil header, for
// each other position where one could start and that is not a hole, until visit returns false.
func scanBlocks(file device.File, label *Label, visit func(run blockRun, header *Header) bool) error {
	return (&blockReader{file: file}).scanBlocks(label, visit)
}

func (r *blockReader) scanBlocks(label *Label, visit func(run blockRun, header *Header) bool) error {
	return r.scanRuns(label, []blockRun{{count: label.getBlockCount()}}, visit)
}

// scanRuns is scanBlocks for the positions in searched, which is in ascending order.
func (r *blockReader) scanRuns(label *Label, searched []blockRun, visit func(run blockRun, header *Header) bool) error {
	file, step := r.file, label.getAlignment(label.Version)
	for block := 0; len(searched) > 0; {
		var err error
		if block, err = findDataBlock(file, label, max(block, searched[0].first)); err != nil {
			return err
		}
		if block >= searched[0].getEnd() {
			searched = searched[1:]
			continue
		}
		run := blockRun{first: block / step * step, count: step}
		buffer, err := r.readStartOrZeros(run.first, searched[0].getEnd())
		if err != nil {
			return err
		}
		if err := label.checkHeaderVersion(buffer); err != nil {
			return err
		}
		var found *Header
		if header, isValid := label.decodeHeader(buffer, run.first); isValid {
			found, run.count = &header, roundUpTo(countStoredBlocks(header.Length), step)
		}
		if !visit(run, found) {
			return nil
		}
		block = run.getEnd()
	}
	return nil
}

func roundUpTo(count, step int) int { return (count + step - 1) / step * step }

// FoundChunk is a chunk whose headers a scan has found. Its Header describes the whole chunk.
type FoundChunk struct {
	Header
	runs []blockRun
	// isComplete is false if a part of a split slot has no header.
	isComplete bool
}

// partCollector joins the parts of split slots. A disk has parts of at most one write of each chunk;
// see capacityDisk.writeChunk.
type partCollector struct {
	indexes map[ChunkID]int
	parts   [][]Header
}

func (c *partCollector) addPart(header Header) {
	index, isKnown := c.indexes[header.ID]
	if !isKnown {
		if c.indexes == nil {
			c.indexes = map[ChunkID]int{}
		}
		index = len(c.parts)
		c.indexes[header.ID], c.parts = index, append(c.parts, nil)
	}
	c.parts[index] = append(c.parts[index], header)
}

func (c *partCollector) listChunks() (chunks []FoundChunk) {
	for _, parts := range c.parts {
		slices.SortFunc(parts, func(left, right Header) int { return left.partNumber - right.partNumber })
		chunk := FoundChunk{Header: Header{ID: parts[0].ID, Offset: parts[0].Offset, Checksum: parts[0].Checksum}, isComplete: true}
		for index, part := range parts {
			chunk.Length += part.Length
			chunk.runs = append(chunk.runs, part.getRun())
			chunk.isComplete = chunk.isComplete && part.partNumber == index+1 && part.isLastPart == (index == len(parts)-1)
		}
		chunk.isComplete = chunk.isComplete && holdsExactly(chunk.runs, chunk.Length)
		chunks = append(chunks, chunk)
	}
	return chunks
}

// ListChunks returns the label and the chunks of a capacity disk, in offset order. It includes freed
// chunks that are not yet discarded, and does not verify data.
func ListChunks(file device.File) (Label, []FoundChunk, error) {
	label, chunks, _, err := ListChunksAndBadSectors(file)
	return label, chunks, err
}

// ListChunksAndBadSectors is ListChunks that also returns the unreadable offsets at which a chunk may start.
func ListChunksAndBadSectors(file device.File) (Label, []FoundChunk, []int64, error) {
	reader := &blockReader{file: file}
	label, chunks, err := reader.listChunksWhile(func() bool { return true })
	return label, chunks, reader.badOffsets, err
}

// listChunksWhile returns only the first chunks once isRunning is false.
func (r *blockReader) listChunksWhile(isRunning func() bool) (Label, []FoundChunk, error) {
	label, err := ReadLabel(r.file)
	if err != nil {
		return label, nil, err
	}
	var chunks []FoundChunk
	var split partCollector
	err = r.scanBlocks(&label, func(_ blockRun, header *Header) bool {
		if header != nil && header.partNumber > 0 {
			split.addPart(*header)
		} else if header != nil {
			chunks = append(chunks, FoundChunk{Header: *header, runs: []blockRun{header.getRun()}, isComplete: true})
		}
		return isRunning()
	})
	chunks = append(chunks, split.listChunks()...)
	slices.SortFunc(chunks, func(left, right FoundChunk) int { return cmp.Compare(left.Offset, right.Offset) })
	return label, chunks, err
}

// IsIntact reads the chunk from file, which has label, and reports whether it matches its checksum.
func (c *FoundChunk) IsIntact(file device.File, label *Label) bool {
	stored, err := c.read(file, label, device.CauseScrub)
	return err == nil && stored.isIntact
}

func (c *FoundChunk) read(file device.File, label *Label, cause device.Cause) (storedChunk, error) {
	entry := newSlot(c.ID, c.runs[0].first, c.Length, slotStored)
	return label.readSlot(&entry, c.runs, newFileReader(file, cause))
}

func newFileReader(file device.File, cause device.Cause) func(offset int64, length int) ([]byte, error) {
	return func(offset int64, length int) ([]byte, error) {
		buffer := make([]byte, length)
		return buffer, file.ReadAt(buffer, offset, cause)
	}
}
