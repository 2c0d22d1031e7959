package chunkstore

import (
	"errors"
	"syscall"
	"testing"

	"stripeseal/internal/storage/device"
)

// A rebuild of the slot table uses the same scan.
func TestHeaderScanContinuesAfterABadSector(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		if _, headers, err := ListChunks(badSectorFile{File: n.openChunkFile(), badOffset: n.findOffset(1)}); err != nil || len(headers) != 2 {
			t.Errorf("the scan found %d of 2 intact chunks, and returned %v", len(headers), err)
		}
		if _, _, offsets, _ := ListChunksAndBadSectors(badSectorFile{File: n.openChunkFile(), badOffset: n.findOffset(1)}); len(offsets) != 1 || offsets[0] != n.findOffset(1) {
			t.Errorf("the scan reported bad sectors at %v, expected one at %d", offsets, n.findOffset(1))
		}
	})
}

// interruptedFile fails the next failureCount reads, at any offset.
type interruptedFile struct {
	device.File
	failureCount int
}

func (f *interruptedFile) ReadAt(buffer []byte, offset int64, cause device.Cause) error {
	if f.failureCount--; f.failureCount >= 0 {
		return syscall.EIO
	}
	return f.File.ReadAt(buffer, offset, cause)
}

func TestHeaderScanSkipsNoChunkDuringAnOutageOfTheDevice(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		file := n.openChunkFile()
		label, err := ReadLabel(file)
		if err != nil {
			t.Error(err)
		}
		for failureCount := range 10 {
			headerCount := 0
			err := scanBlocks(&interruptedFile{File: file, failureCount: failureCount}, &label, func(_ blockRun, header *Header) bool {
				if header != nil {
					headerCount++
				}
				return true
			})
			if headerCount != 3 && !errors.Is(err, syscall.EIO) {
				t.Errorf("after %d failed reads the scan found %d of 3 chunks, and returned %v", failureCount, headerCount, err)
			}
		}
	})
}
