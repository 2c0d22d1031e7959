package chunkstore

import (
	"bytes"

	"stripeseal/internal/storage/device"
)

// FindUnidentifiedData returns the offset of each run of data that is not zero and belongs to no chunk
// with a valid header, nor to a copy of the slot table. On a raw block device the result includes the residue of freed chunks.
func FindUnidentifiedData(file device.File, label *Label) (offsets []int64, err error) {
	content := make([]byte, label.getAlignment(label.Version)*device.BlockSize)
	zeros := make([]byte, len(content))
	var readErr error
	reportedEnd, area := -1, planCopyArea(label)
	if area.first <= 0 {
		area = copyArea{}
	} else if _, err := area.readRoot(file, label); err != nil {
		area = copyArea{}
	}
	err = scanBlocks(file, label, func(run blockRun, header *Header) bool {
		switch {
		case header != nil, run.first >= area.first && run.first < area.getEnd():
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
