package chunkstore

import (
	"encoding/binary"

	"stripeseal/internal/device"
)

// findDataUnit returns the first unit at or after unit that is not a hole, or UnitCount.
func findDataUnit(file device.File, label *Label, unit int) (int, error) {
	offset, err := device.FindData(file, label.getOffset(unit))
	return min(int((offset-labelSize)/int64(label.UnitSize)), label.UnitCount), err
}

func readHeader(file device.File, label *Label, unit int) (header Header, isValid bool, err error) {
	buffer := make([]byte, HeaderSize)
	if err := file.ReadAt(buffer, label.getOffset(unit), device.CauseMetadata); err != nil {
		return Header{}, false, err
	}
	if buffer[0] > formatVersion && hasValidChecksum(buffer) && binary.LittleEndian.Uint64(buffer[headerDiskIDOffset:]) == label.DiskID {
		return Header{}, false, newVersionError("a chunk header", buffer[0])
	}
	header, isValid = label.decodeHeader(buffer, unit)
	return header, isValid, nil
}

// scanUnits calls visit, in offset order, for each slot and, with a nil header, for each other
// unit that is not a hole, until visit returns false.
func scanUnits(file device.File, label *Label, visit func(unit int, header *Header) bool) error {
	for unit := 0; ; {
		var err error
		if unit, err = findDataUnit(file, label, unit); err != nil || unit == label.UnitCount {
			return err
		}
		header, isValid, err := readHeader(file, label, unit)
		if err != nil {
			return err
		}
		found, unitCount := &header, label.countUnits(getStoredSize(header.Length))
		if !isValid {
			found, unitCount = nil, 1
		}
		if !visit(unit, found) {
			return nil
		}
		unit += unitCount
	}
}

// ListHeaders returns the label and the chunk headers of a capacity disk, in offset order. It
// includes freed chunks that are not yet discarded, and does not verify data.
func ListHeaders(file device.File) (Label, []Header, error) {
	label, err := ReadLabel(file)
	if err != nil {
		return label, nil, err
	}
	var headers []Header
	err = scanUnits(file, &label, func(_ int, header *Header) bool {
		if header != nil {
			headers = append(headers, *header)
		}
		return true
	})
	return label, headers, err
}
