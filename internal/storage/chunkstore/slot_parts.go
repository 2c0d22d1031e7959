package chunkstore

import (
	"iter"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// A slot is one run of blocks, or is split over several. Each run starts with a header, and the
// data fills all runs but the last.

// slotPart is the share of a chunk's data that one run holds.
type slotPart struct {
	// number and isLast are those of its header.
	number int
	isLast bool
	block  int
	// start is the offset of the part in the chunk's data.
	start, length int
}

func (p slotPart) getRun() blockRun {
	return blockRun{first: p.block, count: countStoredBlocks(p.length)}
}

func countBlocks(size int64) int { return int(device.RoundUp(size) / device.BlockSize) }

func countStoredBlocks(length int) int { return countBlocks(getStoredSize(length)) }

func getDataCapacity(run blockRun) int { return int(run.getSize()) - HeaderSize }

// iterateParts yields the parts of a chunk with length bytes of data in runs.
func iterateParts(runs []blockRun, length int) iter.Seq[slotPart] {
	return func(yield func(slotPart) bool) {
		start := 0
		for index, run := range runs {
			part := slotPart{block: run.first, start: start, length: min(getDataCapacity(run), length-start)}
			if len(runs) > 1 {
				part.number, part.isLast = index+1, index == len(runs)-1
			}
			if !yield(part) {
				return
			}
			start += part.length
		}
	}
}

// holdsExactly reports whether runs is a slot for length bytes of data.
func holdsExactly(runs []blockRun, length int) bool {
	for _, run := range runs[:len(runs)-1] {
		length -= getDataCapacity(run)
	}
	return length > 0 && countStoredBlocks(length) == runs[len(runs)-1].count
}

// matches reports whether header is that of this part of the chunk id.
func (p slotPart) matches(header Header, id ChunkID) bool {
	return header.ID == id && header.Length == p.length && header.partNumber == p.number && header.isLastPart == p.isLast
}

// storedChunk is what a slot was found to hold.
type storedChunk struct {
	header Header
	data   []byte
	// hasHeaders means that every part has its header, and isIntact that the data matches them.
	hasHeaders, isIntact bool
}

// readSlot reads and verifies the chunk of entry in runs. It stops at the first error of read.
func (l *Label) readSlot(entry *slot, runs []blockRun, read func(offset int64, length int) ([]byte, error)) (chunk storedChunk, err error) {
	var pieces [][]byte
	for part := range iterateParts(runs, int(entry.length)) {
		stored, err := read(getBlockOffset(part.block), HeaderSize+part.length)
		if err != nil {
			return storedChunk{}, err
		}
		header, isValid := l.decodeHeader(stored, part.block)
		if !isValid || !part.matches(header, entry.getID()) {
			return storedChunk{}, nil
		}
		chunk.header = Header{ID: header.ID, Length: int(entry.length), Checksum: header.Checksum}
		pieces = append(pieces, stored[HeaderSize:])
	}
	chunk.data = joinPieces(pieces)
	chunk.hasHeaders, chunk.isIntact = true, wire.Checksum(chunk.data) == chunk.header.Checksum
	return chunk, nil
}

// joinPieces concatenates pieces, without a copy if there is one.
func joinPieces(pieces [][]byte) []byte {
	if len(pieces) == 1 {
		return pieces[0]
	}
	return slices.Concat(pieces...)
}
