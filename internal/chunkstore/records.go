package chunkstore

import (
	"maps"
	"math"
	"slices"

	"stripeseal/internal/wire"
)

// A record is its kind (1 byte) and the fields below. Numbers are varints.
const (
	recordIntent     byte = iota + 1 // chunk ID, unit, length, sequence
	recordStored                     // as recordIntent, for a durable chunk in a checkpoint
	recordCompletion                 // chunk ID
	recordFree                       // chunk ID
	recordFreed                      // unit, size: a freed extent in a checkpoint, or one that was residue
	recordDiscard                    // unit
	recordScrub                      // start time, unit
	recordResidue                    // unit, unit count
	recordTail                       // table.firstTailSequence
)

func appendSlotRecord(buffer []byte, entry *slot) []byte {
	kind := recordStored
	if entry.state == slotWriting {
		kind = recordIntent
	}
	buffer = entry.getID().Append(append(buffer, kind))
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, entry.unit), entry.length), entry.sequence)
}

func appendDiscardRecord(buffer []byte, unit int) []byte {
	return wire.AppendUvarint(append(buffer, recordDiscard), unit)
}

func appendFreedRecord(buffer []byte, extent freedExtent) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(buffer, recordFreed), extent.unit), extent.size)
}

func appendResidueRecord(buffer []byte, unit, count int) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(buffer, recordResidue), unit), count)
}

func appendTailRecord(buffer []byte, sequence uint32) []byte {
	return wire.AppendUvarint(append(buffer, recordTail), sequence)
}

func appendScrubRecord(buffer []byte, position scrubPosition) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(buffer, recordScrub), position.startedAt), position.unit)
}

// snapshot is a copy of a table's durable state, so that it can be encoded without the lock.
type snapshot struct {
	entries           []slot
	freed             []freedExtent
	scrub             scrubPosition
	residue           unitSet
	firstTailSequence uint32
}

func (t *table) takeSnapshot() snapshot {
	return snapshot{
		entries: slices.Clone(t.index.entries), freed: slices.Concat(t.discarding, t.freed), scrub: t.scrub,
		residue: t.residue.clone(), firstTailSequence: t.firstTailSequence,
	}
}

func (s *snapshot) appendRecords(buffer []byte) []byte {
	for index := range s.entries {
		if entry := &s.entries[index]; entry.state != slotUnused {
			buffer = appendSlotRecord(buffer, entry)
		}
	}
	for _, extent := range s.freed {
		buffer = appendFreedRecord(buffer, extent)
	}
	for unit, count := range s.residue.iterateRuns() {
		buffer = appendResidueRecord(buffer, unit, count)
	}
	if s.firstTailSequence != 0 {
		buffer = appendTailRecord(buffer, s.firstTailSequence)
	}
	return appendScrubRecord(buffer, s.scrub)
}

// replay applies batches of records to an empty table.
func (t *table) replay(batches [][]byte) error {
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
	for _, unit := range slices.Sorted(maps.Keys(freedSizes)) {
		t.addFreed(freedExtent{unit: unit, size: freedSizes[unit]})
	}
	return nil
}

func (t *table) replayRecord(reader *wire.Reader, freedSizes map[int]int64) {
	unitCount, unitSize := t.label.UnitCount, t.label.UnitSize
	switch kind := reader.Byte(); kind {
	case recordIntent, recordStored:
		id, unit := ReadChunkID(reader), reader.Int(unitCount)
		entry := newSlot(id, unit, reader.Int(chunkSizeLimit), slotStored)
		entry.sequence = uint32(reader.Int(math.MaxUint32))
		if kind == recordIntent {
			entry.state = slotWriting
		}
		if t.index.find(id) != nil || unit+t.label.countUnits(getStoredSize(int(entry.length))) > unitCount {
			reader.Fail()
			return
		}
		delete(freedSizes, unit)
		t.insert(entry)
	case recordCompletion, recordFree:
		switch entry := t.index.find(ReadChunkID(reader)); {
		case entry == nil:
			reader.Fail()
		case kind == recordCompletion:
			entry.state = slotStored
		default:
			extent := t.remove(entry)
			freedSizes[extent.unit] = extent.size
		}
	case recordFreed:
		unit := reader.Int(unitCount)
		freedSizes[unit] = int64(reader.Int((unitCount - unit) * unitSize))
		t.residue.removeUnits(unit, t.label.countUnits(freedSizes[unit]))
	case recordDiscard:
		unit := reader.Int(unitCount)
		t.allocator.mark(unit, t.label.countUnits(freedSizes[unit]), true)
		delete(freedSizes, unit)
	case recordResidue:
		unit := reader.Int(unitCount)
		t.residue.addUnits(unit, reader.Int(unitCount-unit))
	case recordTail:
		t.firstTailSequence = uint32(reader.Int(math.MaxUint32))
		// The slot with that sequence may be freed, and a later slot must not get a lower one.
		t.lastSequence = max(t.lastSequence, t.firstTailSequence)
	case recordScrub:
		t.scrub = scrubPosition{startedAt: int64(reader.Uvarint()), unit: reader.Int(unitCount)}
	default:
		reader.Fail()
	}
}
