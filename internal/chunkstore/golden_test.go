package chunkstore

import (
	"bytes"
	"slices"
	"testing"

	"stripeseal/internal/device"
	"stripeseal/internal/golden"
	"stripeseal/internal/sched"
)

var goldenChunk = ChunkID{Segment: SegmentID{Shard: 1, WriteID: WriteID{Term: 2, Sequence: 3}}, Position: 4, Write: WriteID{Term: 5, Sequence: 6}}

func TestGoldenCapacityDisk(t *testing.T) {
	label := Label{ClusterID: "cluster", NodeID: 3, DiskID: 77, UnitSize: 16 << 10, UnitCount: 1000}
	block := encodeLabel(label)
	golden.Check(t, "label", slices.Concat(bytes.TrimRight(block[:labelSize-checksumSize], "\x00"), block[labelSize-checksumSize:]))
	header := make([]byte, HeaderSize)
	label.encodeHeader(header, 9, Header{ID: goldenChunk, Length: 4032, Checksum: 8})
	golden.Check(t, "chunk-header", header)
}

func TestGoldenSlotTable(t *testing.T) {
	const nonce = 11
	stored, writing := newSlot(goldenChunk, 9, 4032, slotStored), newSlot(goldenChunk, 10, 4032, slotWriting)
	log := &tableLog{disk: device.NewMemoryDisk().Attach(sched.Real{}), name: "table", size: device.BlockSize}
	if err := log.writeCheckpoint(&snapshot{entries: []slot{stored}, firstTailSequence: 2, scrub: scrubPosition{startedAt: 12, unit: 13}}, nonce); err != nil {
		t.Fatal(err)
	}
	records := appendFreedRecord(appendSlotRecord(nil, &writing), freedExtent{unit: 14, size: 4096})
	if err := log.appendFrame(appendResidueRecord(appendDiscardRecord(records, 14), 15, 16)); err != nil {
		t.Fatal(err)
	}
	checkpoint, err := log.disk.ReadFile("table.checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	golden.Check(t, "table-checkpoint", checkpoint)
	frame := make([]byte, device.BlockSize)
	if err := log.file.ReadAt(frame, 0, device.CauseMetadata); err != nil {
		t.Fatal(err)
	}
	golden.Check(t, "table-frame", bytes.TrimRight(frame, "\x00"))
	golden.Check(t, "table-record-kinds", []byte{recordIntent, recordStored, recordCompletion, recordFree, recordFreed, recordDiscard, recordScrub, recordResidue, recordTail})
}
