package journal

import (
	"errors"
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

func TestLastFrameOfANewerVersionIsNotTakenForATornOne(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 2, 100)
		h.process.Kill()
		disk := h.disk.Attach(h.main)
		frames, err := ListFrames(h.main, disk)
		h.requireNoError(err)
		last := frames[len(frames)-1]
		file, err := disk.Open(last.Extent)
		h.requireNoError(err)
		block := device.AllocateBuffer(device.BlockSize)
		h.requireNoError(file.ReadAt(block, last.Offset, device.CauseJournal))
		block[0] = stampedFrameVersion + 1
		header := block[:frameHeaderSize-checksumSize]
		wire.AppendUint32(header, wire.Checksum(header))
		h.requireNoError(errors.Join(file.WriteAt(block, last.Offset, device.CauseJournal), file.Sync()))
		if err := h.restartJournal(); !errors.Is(err, device.ErrNewerFormat) {
			t.Fatalf("the error is %v, expected ErrNewerFormat", err)
		}
	})
}
