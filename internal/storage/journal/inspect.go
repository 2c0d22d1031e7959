package journal

import (
	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// FrameInfo describes one frame.
type FrameInfo struct {
	Extent     string
	Generation uint32
	Offset     int64
	Size       int64
	// PaddingSize is the part of Size that only aligns the next frame.
	PaddingSize int64
	IsMove      bool
	// FirstSequence is 0 if RecordCount is 0.
	FirstSequence Sequence
	RecordCount   int
	// IsLogReleased reports that a replay skips all of the frame's records.
	IsLogReleased    bool
	HasValidMetadata bool
	// Payloads lists those that match their checksum.
	Payloads            []PayloadID
	CorruptPayloadCount int
}

// ListFrames returns the frames with a valid header, by extent and offset, without stale ones.
// It does not write to disk.
func ListFrames(scheduler sched.Scheduler, disk device.Disk) ([]FrameInfo, error) {
	file, err := disk.Open(manifestName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := readManifest(file)
	if err != nil {
		return nil, err
	}
	names, err := disk.List(extentPrefix)
	if err != nil {
		return nil, err
	}
	scanned, err := scanExtents(scheduler, disk, names, content.journalID)
	defer closeExtents(scanned)
	var infos []FrameInfo
	for _, e := range scanned {
		for _, frame := range e.frames {
			info := FrameInfo{
				Extent: e.name, Generation: frame.generation, Offset: e.getFileOffset(frame.offset), Size: e.getFileOffset(frame.getSize()),
				PaddingSize: frame.getSize() - int64(frame.getUnpaddedSize()), IsMove: frame.isMove,
				FirstSequence: frame.firstSequence, RecordCount: frame.recordCount,
				IsLogReleased:    frame.getEndSequence() <= content.logStart,
				HasValidMetadata: frame.hasValidMetadata, CorruptPayloadCount: len(frame.corruptPayloads),
			}
			for _, payload := range frame.payloads {
				info.Payloads = append(info.Payloads, payload.id)
			}
			infos = append(infos, info)
		}
	}
	return infos, err
}
