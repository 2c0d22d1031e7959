package journal

import (
	"bytes"
	"testing"
)

func TestOneBadByteInAnUnconfirmedFrameLosesNoRecord(t *testing.T) {
	const size, unpaddedSize = 30, frameHeaderSize + 30 + 50
	for offset := range int64(unpaddedSize + checksumSize) {
		runSimulation(t, 1, func(h *harness) {
			h.commitRecords(1, 2, size)
			h.process.Kill()
			frames, err := ListFrames(h.main, h.disk.Attach(h.main))
			h.requireNoError(err)
			h.disk.CorruptBytes(frames[1].Extent, frames[1].Offset+offset, 1)
			// The second start finds the frame confirmed, and needs the correction on the disk.
			for range 2 {
				h.requireNoError(h.restartJournal())
				if !bytes.Equal(h.replayed[2], makeLog(2)) {
					t.Fatalf("the last record is lost after damage to byte %d of its frame", offset)
				}
				h.requirePayload(2, size)
			}
		})
	}
}
