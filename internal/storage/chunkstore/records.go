package chunkstore

import (
	"maps"
	"math"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// A record is its kind (1 byte) and the fields below. Numbers are varints. Positions and counts are
// in units if the table snapshot has unitVersion, and otherwise in blocks.
const (
	recordIntent     byte = iota + 1 // chunk ID, position, length, sequence
	recordStored                     // as recordIntent, for a durable chunk in a table snapshot
	recordCompletion                 // chunk ID
	recordFree                       // chunk ID
	recordFreed                      // position, size: a freed extent in a table snapshot, or one that was residue
	recordDiscard                    // position
	recordScrub                      // start time, position
	recordResidue                    // position, count
	recordTail                       // table.firstTailSequence
	recordCopy                       // table.copyNonce (8 bytes): the copy area is reserved. From feature level 3.
	// From blockVersion, recordIntent and recordStored end with the number of runs, which is 0 unless
	// the slot is split, and the position and count of each.
)

// recordEncoder appends the records of one version.
type recordEncoder struct {
	version   byte
	alignment int
}

func (t *table) getEncoder() recordEncoder {
	return recordEncoder{version: t.version, alignment: t.alignment}
}

func (e recordEncoder) appendBlock(buffer []byte, block int) []byte {
	return wire.AppendUvarint(buffer, block/e.alignment)
}

func (e recordEncoder) appendRun(buffer []byte, run blockRun) []byte {
	return e.appendBlock(e.appendBlock(buffer, run.first), run.count)
}

func (e recordEncoder) appendSlot(buffer []byte, entry *slot, splitRuns []blockRun) []byte {
	kind := recordStored
	if entry.state == slotWriting {
		kind = recordIntent
	}
	buffer = entry.getID().Append(append(buffer, kind))
	buffer = wire.AppendUvarint(wire.AppendUvarint(e.appendBlock(buffer, entry.block), entry.length), entry.sequence)
	if e.version == unitVersion {
		return buffer
	}
	buffer = wire.AppendUvarint(buffer, len(splitRuns))
	for _, run := range splitRuns {
		buffer = e.appendRun(buffer, run)
	}
	return buffer
}

func (e recordEncoder) appendDiscard(buffer []byte, block int) []byte {
	return e.appendBlock(append(buffer, recordDiscard), block)
}

func (e recordEncoder) appendFreed(buffer []byte, extent freedExtent) []byte {
	return wire.AppendUvarint(e.appendBlock(append(buffer, recordFreed), extent.block), extent.size)
}

func (e recordEncoder) appendResidue(buffer []byte, run blockRun) []byte {
	return e.appendRun(append(buffer, recordResidue), run)
}

func appendTailRecord(buffer []byte, sequence uint32) []byte {
	return wire.AppendUvarint(append(buffer, recordTail), sequence)
}

func appendCopyRecord(buffer []byte, nonce uint64) []byte {
	return wire.AppendUint64(append(buffer, recordCopy), nonce)
}

func (e recordEncoder) appendScrub(buffer []byte, position scrubPosition) []byte {
	return e.appendBlock(wire.AppendUvarint(append(buffer, recordScrub), position.startedAt), position.block)
}

// snapshot is a copy of a table's durable state, so that it can be encoded without the lock.
type snapshot struct {
	encoder           recordEncoder
	entries           []slot
	splitRuns         map[uint32][]blockRun
	freed             []freedExtent
	scrub             scrubPosition
	residue           []blockRun
	firstTailSequence uint32
	hasCopyArea       bool
	copyNonce         uint64
}

func (t *table) takeSnapshot() snapshot {
	return snapshot{
		encoder: t.getEncoder(), entries: slices.Clone(t.index.entries), splitRuns: maps.Clone(t.splitRuns),
		freed: slices.Concat(t.discarding, t.freed, t.retained), scrub: t.scrub,
		residue: slices.Collect(t.residue.iterateRuns()), firstTailSequence: t.firstTailSequence,
		hasCopyArea: t.hasCopyArea, copyNonce: t.copyNonce,
	}
}

func (s *snapshot) appendRecords(buffer []byte) []byte {
	const usualRecordSize = 28
	buffer = slices.Grow(buffer, usualRecordSize*len(s.entries))
	for index := range s.entries {
		if entry := &s.entries[index]; entry.state != slotUnused {
			buffer = s.encoder.appendSlot(buffer, entry, s.splitRuns[entry.sequence])
		}
	}
	for _, extent := range s.freed {
		buffer = s.encoder.appendFreed(buffer, extent)
	}
	for _, run := range s.residue {
		buffer = s.encoder.appendResidue(buffer, run)
	}
	if s.firstTailSequence != 0 {
		buffer = appendTailRecord(buffer, s.firstTailSequence)
	}
	if s.hasCopyArea {
		buffer = appendCopyRecord(buffer, s.copyNonce)
	}
	return s.encoder.appendScrub(buffer, s.scrub)
}

// estimateSlotCount returns slightly more than the slots in the records of a table snapshot.
func estimateSlotCount(records []byte) (count int) {
	// Each field of a slot's record ends with its only byte that is below 0x80.
	const fieldsPerSlot = 11
	for _, value := range records {
		count += int(^value >> 7)
	}
	count /= fieldsPerSlot
	return count + count/32
}

// replay applies batches of records to an empty table.
func (t *table) replay(batches [][]byte) error {
	if len(batches) > 0 {
		t.index.reserve(estimateSlotCount(batches[0]))
	}
	freedSizes := map[int]int64{}
	for _, batch := range batches {
		reader := wire.NewReader(batch)
		for reader.Len() > 0 {
			t.replayRecord(reader, freedSizes)
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	for _, block := range slices.Sorted(maps.Keys(freedSizes)) {
		t.addFreed(freedExtent{block: block, size: freedSizes[block]})
	}
	t.index.linkNewEntries()
	t.resetAllocator()
	return nil
}

// readBlock reads a position or a count of at most limit blocks.
func (t *table) readBlock(reader *wire.Reader, limit int) int {
	return reader.Int(limit/t.alignment) * t.alignment
}

func (t *table) readRun(reader *wire.Reader) blockRun {
	first := t.readBlock(reader, t.label.getBlockCount())
	return blockRun{first: first, count: t.readBlock(reader, t.label.getBlockCount()-first)}
}

func (t *table) replaySlot(reader *wire.Reader, state slotState, freedSizes map[int]int64) {
	id, block := ReadChunkID(reader), t.readBlock(reader, t.label.getBlockCount())
	length := reader.Int(chunkSizeLimit)
	entry := newSlot(id, block, length, state)
	entry.sequence = uint32(reader.Int(math.MaxUint32))
	var runs []blockRun
	if t.version >= blockVersion {
		for range reader.Int(lastPartFlag - 1) {
			runs = append(runs, t.readRun(reader))
		}
	}
	isValid := block+countStoredBlocks(length) <= t.label.getBlockCount()
	if len(runs) > 0 {
		isValid = len(runs) > 1 && runs[0].first == block && holdsExactly(runs, length)
	}
	// A table snapshot has no duplicates, and the search for them would take a third of a restart.
	if !isValid || state != slotStored && t.index.find(id) != nil || t.splitRuns[entry.sequence] != nil {
		reader.Fail()
		return
	}
	delete(freedSizes, block)
	t.insert(entry, runs)
}

func (t *table) replayRecord(reader *wire.Reader, freedSizes map[int]int64) {
	blockCount := t.label.getBlockCount()
	switch kind := reader.Byte(); kind {
	case recordIntent:
		t.replaySlot(reader, slotWriting, freedSizes)
	case recordStored:
		t.replaySlot(reader, slotStored, freedSizes)
	case recordCompletion, recordFree:
		switch entry := t.index.find(ReadChunkID(reader)); {
		case entry == nil:
			reader.Fail()
		case kind == recordCompletion:
			t.markStored(entry)
		default:
			for _, extent := range t.remove(entry) {
				freedSizes[extent.block] = extent.size
			}
		}
	case recordFreed:
		block := t.readBlock(reader, blockCount)
		freedSizes[block] = int64(reader.Int((blockCount - block) * device.BlockSize))
		t.residue.removeRun(t.getFreedRun(freedExtent{block: block, size: freedSizes[block]}))
	case recordDiscard:
		delete(freedSizes, t.readBlock(reader, blockCount))
	case recordResidue:
		t.residue.addRun(t.readRun(reader))
	case recordTail:
		t.firstTailSequence = uint32(reader.Int(math.MaxUint32))
		// The slot with that sequence may be freed, and a later slot must not get a lower one.
		t.lastSequence = max(t.lastSequence, t.firstTailSequence)
	case recordCopy:
		t.hasCopyArea, t.copyNonce = true, reader.Uint64()
		t.residue.removeRun(planCopyArea(t.label).blockRun)
	case recordScrub:
		t.scrub = scrubPosition{startedAt: int64(reader.Uvarint()), block: t.readBlock(reader, blockCount)}
	default:
		reader.Fail()
	}
}
