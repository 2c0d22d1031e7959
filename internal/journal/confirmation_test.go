package journal

import (
	"errors"
	"testing"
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
