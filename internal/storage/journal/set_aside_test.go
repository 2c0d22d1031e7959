package journal

import (
	"testing"

	"stripeseal/internal/storage/device"
)

func TestTornFirstWriteToARecycledExtentIsNotCorruption(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		record := Record{Log: makeLog(1)}
		for index := range uint64(1000) {
			record.Payloads = append(record.Payloads, makePayload(makeID(100+index), makeContent(100+index, 32)))
		}
		commitRecord(h.main, h.Journal, record)
		h.commitRecords(2, 2, testExtentSize/2)
		for _, payload := range record.Payloads {
			h.ReleasePayload(payload.ID)
		}
		h.ReleaseLog(2)
		h.sleep(2 * idleTime)
		h.process.Kill()
		// The next frame has reached these blocks of the free extent, but not the first, which has the header.
		h.disk.CorruptBytes("journal-00000001", device.BlockSize, 4*device.BlockSize)
		for range 2 {
			h.requireNoError(h.restartJournal())
			h.requirePayload(2, testExtentSize/2)
		}
	})
}
