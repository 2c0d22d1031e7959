package chunkstore

import (
	"errors"

	"stripeseal/internal/storage/device"
)

// A large block device has a copy of its label behind its last unit, if a block is left there. No search of
// bounded time could otherwise show that such a device without a label holds no chunk.

// maxUnitSize bounds the space behind the last unit.
const maxUnitSize = chunkSizeLimit / unitsPerChunk

func (l *Label) getCopyOffset() int64 { return getBlockOffset(l.getBlockCount()) }

// findLabelCopy returns the disk ID in the copy of the label, for any unit size.
func findLabelCopy(file device.File) (diskID uint64, isFound bool, err error) {
	if !device.IsBlockDevice(file) {
		return 0, false, nil
	}
	end := file.Size() / device.BlockSize * device.BlockSize
	start := max(end-device.RoundUp(int64(maxUnitSize)), 0)
	tail := make([]byte, end-start)
	if err := file.ReadAt(tail, start, device.CauseMetadata); err != nil {
		return 0, false, err
	}
	for offset := start; offset < end; offset += labelSize {
		if label, err := decodeLabel(tail[offset-start:][:labelSize]); err == nil && label.getCopyOffset() == offset {
			return label.DiskID, true, nil
		}
	}
	return 0, false, nil
}

// writeLabelCopy adds the copy to a block device that lacks it, unless searchHeaders reads all of its blocks.
func (d *capacityDisk) writeLabelCopy() error {
	offset := d.label.getCopyOffset()
	if !device.IsBlockDevice(d.file) || d.file.Size() <= sampleWindowCount*minSampleWindowSize || offset+labelSize > d.file.Size() {
		return nil
	}
	if diskID, isFound, _ := findLabelCopy(d.file); isFound && diskID == d.label.DiskID {
		return nil
	}
	return errors.Join(d.file.WriteAt(encodeLabel(d.label), offset, device.CauseMetadata), d.file.Sync())
}
