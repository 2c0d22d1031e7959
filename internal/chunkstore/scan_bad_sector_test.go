package chunkstore

import (
	"testing"

	"stripeseal/internal/knownbug"
)

// A rebuild of the slot table uses the same scan, and fails the whole disk after its error.
func TestHeaderScanContinuesAfterABadSector(t *testing.T) {
	knownbug.ExpectFailure(t, "the scan found .* input/output error", func(t *testing.T) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 3)
			if _, headers, err := ListChunks(badSectorFile{File: n.openChunkFile(), badOffset: n.findOffset(1)}); len(headers) != 2 {
				t.Errorf("the scan found %d of 2 intact chunks, and returned %v", len(headers), err)
			}
		})
	})
}
