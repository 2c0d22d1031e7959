package chunkstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"stripeseal/internal/storage/device"
)

const (
	// The search for a chunk header starts with this many units that are not holes, behind a blank
	// first block and behind any other.
	blankProbeUnitCount, usedProbeUnitCount = 256, 1 << 14
	// maxLabelDamageSize is the number of bytes in which a damaged label may differ from the original.
	maxLabelDamageSize = device.BlockSize / 4
)

var errUnlabeledChunks = errors.New("it holds chunks, but its label is damaged and does not show that they belong to this node; " +
	"once health is ok, erase the whole disk and reload")

// recoverLabel examines a file without a valid label. It returns the original label, or false if the
// file holds no chunk. planned is the label that a format would write.
func (d *capacityDisk) recoverLabel(planned Label) (original Label, hasChunks bool, err error) {
	block := make([]byte, labelSize)
	if err := d.file.ReadAt(block, 0, device.CauseMetadata); err != nil {
		return Label{}, false, err
	}
	probeUnitCount := usedProbeUnitCount
	if bytes.Equal(block, make([]byte, labelSize)) {
		probeUnitCount = blankProbeUnitCount
	}
	original = planned
	if original.DiskID, hasChunks, err = d.searchHeaders(planned, probeUnitCount); err != nil || !hasChunks {
		return Label{}, false, err
	}
	// The damage may have preceded or interrupted the upgrade of the label.
	older := original
	older.Version = unitVersion
	tables, err := d.store.config.MetadataDisk.List(getTableName(original.DiskID))
	if err == nil && len(tables) == 0 && !isDamagedCopy(block, encodeLabel(original)) && !isDamagedCopy(block, encodeLabel(older)) {
		err = fmt.Errorf("%w (disk ID %016x)", errUnlabeledChunks, original.DiskID)
	}
	return original, true, err
}

// recoverUnreadableLabel returns the label of a disk whose first block is a bad sector. Only a slot table of this node
// that locates one of the disk's chunks shows its owner.
func (d *capacityDisk) recoverUnreadableLabel() (original Label, isFound bool) {
	original = d.planLabel(d.file.Size())
	var err error
	if original.DiskID, isFound, err = d.findMatchingTable(original); err != nil || !isFound {
		return Label{}, false
	}
	// After an outage of the whole device the label is intact, and has fields that nothing else records.
	return original, device.IsIOError(d.file.ReadAt(make([]byte, labelSize), 0, device.CauseScrub))
}

// isDamagedCopy requires that stored has the checksum of expected or all of its fields. The label of
// another node has neither.
func isDamagedCopy(stored, expected []byte) bool {
	const checksumOffset = labelSize - checksumSize
	fields := bytes.TrimRight(expected[:checksumOffset], "\x00")
	return countDifferences(stored, expected) <= maxLabelDamageSize &&
		(bytes.HasPrefix(stored, fields) || bytes.Equal(stored[checksumOffset:], expected[checksumOffset:]))
}

func countDifferences(a, b []byte) (count int) {
	for index := range a {
		if a[index] != b[index] {
			count++
		}
	}
	return count
}

// correctHeader returns the first HeaderSize bytes of buffer with at most one byte corrected, or
// false if that gives no valid checksum. Only a header of this disk is worth the search.
func (l *Label) correctHeader(buffer []byte) ([]byte, bool) {
	if hasValidChecksum(buffer[:HeaderSize]) {
		return buffer[:HeaderSize], true
	}
	if countDifferences(binary.LittleEndian.AppendUint64(nil, l.DiskID), buffer[headerDiskIDOffset:]) > 1 {
		return nil, false
	}
	header := bytes.Clone(buffer[:HeaderSize])
	for index := range header {
		// After the last increment the byte has its stored value again.
		for range math.MaxUint8 + 1 {
			if header[index]++; hasValidChecksum(header) {
				return header, true
			}
		}
	}
	return nil, false
}
