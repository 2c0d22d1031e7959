package chunkstore

import (
	"bytes"

	"stripeseal/internal/storage/device"
)

// FindUnidentifiedData returns the offset of each run of data that is not zero and belongs to no chunk
// with a valid header. On a raw block device the result includes the residue of freed chunks.
func FindUnidentifiedData(file device.File, label *Label) (offsets []int64, err error) {
	content := make([]byte, label.getAlignment(label.Version)*device.BlockSize)
	zeros := make([]byte, len(content))
	var readErr error
	reportedEnd := -1
	err = scanBlocks(file, label, func(run blockRun, header *Header) bool {
		switch {
		case header != nil:
		case run.first == reportedEnd:
			reportedEnd = run.getEnd()
		default:
			readErr = file.ReadAt(content, getBlockOffset(run.first), device.CauseMetadata)
			if !bytes.Equal(content, zeros) {
				offsets, reportedEnd = append(offsets, getBlockOffset(run.first)), run.getEnd()
			}
		}
		return readErr == nil
	})
	if readErr != nil {
		return nil, readErr
	}
	return offsets, err
}
