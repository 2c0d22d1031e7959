package journal

import (
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/golden"
)

func buildGoldenFrame(frameLayout layout) frameBuilder {
	content := []byte("payload")
	builder := newFrameBuilder(takePooledBuffer(device.BlockSize), device.BlockSize, frameLayout)
	builder.addLog(5, []byte("log"))
	copy(builder.addPayload(&storedPayload{id: PayloadID{Shard: 1, Term: 2, Index: 3}, sequence: 5, size: len(content), checksum: wire.Checksum(content)}), content)
	return builder
}

func TestGoldenFrame(t *testing.T) {
	builder := buildGoldenFrame(layout{})
	golden.Check(t, "frame", builder.encodeFrame(7, 4, 0)[:builder.getUnpaddedSize()])
	builder = buildGoldenFrame(layout{isStamped: true})
	builder.fileID = 9
	golden.Check(t, "stamped-frame", builder.encodeFrame(7, 4, device.BlockSize)[:device.SectorSize])
}

func TestGoldenManifest(t *testing.T) {
	file, err := device.NewMemoryDisk().Attach(sched.Real{}).Create(manifestName, manifestCopyCount*device.BlockSize)
	if err != nil {
		t.Fatal(err)
	}
	if err := writeManifest(file, manifest{journalID: 7, logStart: 3, syncedSequence: 5}); err != nil {
		t.Fatal(err)
	}
	stored := make([]byte, manifestSize)
	if err := file.ReadAt(stored, 0, device.CauseJournal); err != nil {
		t.Fatal(err)
	}
	golden.Check(t, "manifest", stored)
}
