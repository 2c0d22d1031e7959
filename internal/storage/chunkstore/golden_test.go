package chunkstore

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/golden"
)

var goldenChunk = ChunkID{Segment: SegmentID{Shard: 1, WriteID: WriteID{Term: 2, Sequence: 3}}, Position: 4, Write: WriteID{Term: 5, Sequence: 6}}

func TestGoldenCapacityDisk(t *testing.T) {
	label := Label{Version: unitVersion, ClusterID: "cluster", NodeID: 3, DiskID: 77, UnitSize: 16 << 10, UnitCount: 1000}
	block := encodeLabel(label)
	golden.Check(t, "label", slices.Concat(bytes.TrimRight(block[:labelSize-checksumSize], "\x00"), block[labelSize-checksumSize:]))
	header := make([]byte, HeaderSize)
	label.encodeHeader(header, unitVersion, slotPart{block: 9 * 4, length: 4032}, Header{ID: goldenChunk, Checksum: 8})
	golden.Check(t, "chunk-header", header)
}

func TestGoldenSlotTable(t *testing.T) {
	const nonce, unit = 11, 4
	encoder := recordEncoder{version: unitVersion, alignment: unit}
	stored, writing := newSlot(goldenChunk, 9*unit, 4032, slotStored), newSlot(goldenChunk, 10*unit, 4032, slotWriting)
	log := &tableLog{disk: device.NewMemoryDisk().Attach(sched.Real{}), name: "table", size: device.BlockSize}
	if err := log.writeTableSnapshot(&snapshot{encoder: encoder, entries: []slot{stored}, firstTailSequence: 2, scrub: scrubPosition{startedAt: 12, block: 13 * unit}}, nonce); err != nil {
		t.Fatal(err)
	}
	records := encoder.appendFreed(encoder.appendSlot(nil, &writing, nil), freedExtent{block: 14 * unit, size: 4096})
	if err := log.appendFrame(encoder.appendResidue(encoder.appendDiscard(records, 14*unit), blockRun{first: 15 * unit, count: 16 * unit})); err != nil {
		t.Fatal(err)
	}
	tableSnapshot, err := log.disk.ReadFile("table.checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	golden.Check(t, "table-checkpoint", tableSnapshot)
	frame := make([]byte, device.BlockSize)
	if err := log.file.ReadAt(frame, 0, device.CauseMetadata); err != nil {
		t.Fatal(err)
	}
	golden.Check(t, "table-frame", bytes.TrimRight(frame, "\x00"))
	golden.Check(t, "table-record-kinds", []byte{recordIntent, recordStored, recordCompletion, recordFree, recordFreed, recordDiscard, recordScrub, recordResidue, recordTail})
}

func TestGoldenTableCopy(t *testing.T) {
	golden.Check(t, "copy-record", appendCopyRecord(nil, 11))
	golden.Check(t, "copy-root", copyRoot{nonce: 11, half: 1, recordsSize: 300, checksum: 8}.encode(&Label{DiskID: 77})[:copySectorSize])
	golden.Check(t, "copy-frame", encodeFrames(11, []blockRun{{first: 9, count: 512}, {first: 1 << 33, count: 1}})[:copySectorSize])
	area := planCopyArea(&Label{UnitSize: 128 << 10, UnitCount: 200_000_000})
	golden.Check(t, "copy-area", fmt.Appendf(nil, "%d %d %d %d", area.first, area.count, area.halfBlockCount, area.frameCount))
}

func TestGoldenSplitSlot(t *testing.T) {
	label, header := Label{DiskID: 77}, make([]byte, HeaderSize)
	label.encodeHeader(header, blockVersion, slotPart{number: 2, isLast: true, block: 20, length: 968}, Header{ID: goldenChunk, Checksum: 8})
	golden.Check(t, "split-header", header)
	stored := newSlot(goldenChunk, 9, 5000, slotStored)
	runs := []blockRun{{first: 9, count: 1}, {first: 20, count: 1}}
	golden.Check(t, "split-record", recordEncoder{version: blockVersion, alignment: 1}.appendSlot(nil, &stored, runs))
}
