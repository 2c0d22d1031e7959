package journal

import (
	"errors"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestLostEndOfTheJournalIsCorruption(t *testing.T) {
	const size = 100
	damageLastHeader := func(h *harness, recordCount int) {
		frames, err := ListFrames(h.main, h.disk.Attach(h.main))
		h.requireNoError(err)
		h.disk.CorruptBytes(frames[recordCount-1].Extent, frames[recordCount-1].Offset, frameHeaderSize)
	}
	for name, loseRecords := range map[string]func(*harness){
		"after Confirm": func(h *harness) {
			h.commitRecords(1, 5, size)
			h.requireNoError(h.Confirm())
			damageLastHeader(h, 5)
		},
		"after a record that needs confirmation": func(h *harness) {
			commitRecord(h.main, h.Journal, Record{Log: makeLog(1), NeedsConfirmation: true})
			h.process.Kill()
			damageLastHeader(h, 1)
		},
		"without an idle second": func(h *harness) {
			for index := range uint64(10) {
				h.commitRecords(index+1, index+1, size)
				h.sleep(idleTime / 4)
			}
			for recordCount := 10; recordCount >= 5; recordCount-- {
				damageLastHeader(h, recordCount)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, func(h *harness) {
				loseRecords(h)
				if err := h.restartJournal(); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("Open returned %v, expected ErrCorrupt", err)
				}
			})
		})
	}
}

func TestManifestThatIsTruncatedToOneCopyStaysUsable(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.commitRecords(1, 3, 100)
		h.process.Kill()
		disk := h.disk.Attach(h.main)
		file, err := disk.Open(manifestName)
		h.requireNoError(err)
		block := device.AllocateBuffer(device.BlockSize)
		h.requireNoError(errors.Join(file.ReadAt(block, 0, device.CauseJournal), disk.Remove(manifestName)))
		file, err = disk.Create(manifestName, device.BlockSize)
		h.requireNoError(err)
		h.requireNoError(errors.Join(file.WriteAt(block, 0, device.CauseJournal), file.Sync()))
		h.requireNoError(h.restartJournal())
		h.commitRecords(4, 4, 100)
		h.requireNoError(errors.Join(h.Confirm(), h.restartJournal()))
		if len(h.replayed) != 4 {
			t.Fatalf("replayed %d records, expected 4", len(h.replayed))
		}
	})
}
