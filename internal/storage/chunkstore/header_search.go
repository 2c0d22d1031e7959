package chunkstore

import (
	"encoding/binary"
	"fmt"

	"stripeseal/internal/storage/device"
)

const (
	// The search samples at most sampleWindowCount evenly spaced windows of at least minSampleWindowSize bytes.
	sampleWindowCount, minSampleWindowSize = 1024, 2 << 20
	// tableProbeCount bounds the headers that the search reads for one slot table.
	tableProbeCount = 64
)

// searchHeaders returns the disk ID in a chunk header of a disk without a label. It reads the first
// probeUnitCount units that are not holes, the slots of the node's tables, and samples of the whole disk.
// A copy of the label counts as a header.
func (d *capacityDisk) searchHeaders(planned Label, probeUnitCount int) (diskID uint64, isFound bool, err error) {
	blockCount := planned.getBlockCount()
	diskID, isFound, err = findDiskID(d.file, planned, blockRun{count: blockCount}, probeUnitCount*planned.getAlignment(unitVersion))
	if !isFound && err == nil {
		diskID, isFound, err = d.findMatchingTable(planned)
	}
	if !isFound && err == nil {
		diskID, isFound, err = findLabelCopy(d.file)
	}
	// A window that is inside consecutive chunks contains a header.
	windowBlockCount := max(d.store.config.MaxChunkSize, minSampleWindowSize) / device.BlockSize
	stride := max(blockCount/sampleWindowCount, windowBlockCount)
	for first := 0; first < blockCount && !isFound && err == nil; first += stride {
		diskID, isFound, err = findDiskID(d.file, planned, blockRun{first: first, count: min(stride, blockCount-first)}, windowBlockCount)
	}
	return diskID, isFound, err
}

// findDiskID returns the disk ID of the first intact header that is at its own position, among the
// first probeCount blocks of searched that are not holes.
func findDiskID(file device.File, label Label, searched blockRun, probeCount int) (diskID uint64, isFound bool, err error) {
	reader := blockReader{file: file}
	for block := searched.first; probeCount > 0; block++ {
		if block, err = findDataBlock(file, &label, block); err != nil || block >= searched.getEnd() {
			return 0, false, err
		}
		header, err := reader.readStart(block, min(searched.getEnd(), block+probeCount))
		if err != nil {
			return 0, false, err
		}
		// A chunk counts even if a truncation has cut off its end.
		candidate := Label{DiskID: binary.LittleEndian.Uint64(header[headerDiskIDOffset:]), UnitSize: label.UnitSize, UnitCount: maxUnitCount}
		if hasValidChecksum(header) {
			if _, isValid := candidate.decodeHeader(header, block); isValid {
				return candidate.DiskID, true, nil
			}
		}
		probeCount--
	}
	return 0, false, nil
}

// findMatchingTable returns the disk ID of a stored slot table that locates a chunk of the disk.
func (d *capacityDisk) findMatchingTable(candidate Label) (diskID uint64, isFound bool, err error) {
	names, err := d.store.config.MetadataDisk.List(tableFilePrefix)
	for index := 0; index < len(names) && !isFound && err == nil; index++ {
		if _, scanErr := fmt.Sscanf(names[index], tableFilePrefix+"%x.checkpoint", &candidate.DiskID); scanErr == nil {
			isFound, err = d.matchesTable(candidate)
		}
	}
	return candidate.DiskID, isFound, err
}

// matchesTable is false for a table that an open disk owns, that is damaged, or that does not fit candidate.
func (d *capacityDisk) matchesTable(candidate Label) (bool, error) {
	s := d.store
	s.mutex.Lock()
	owner := s.tableOwners[candidate.DiskID]
	s.mutex.Unlock()
	if owner != nil {
		return false, nil
	}
	log := newTableLog(s.config.MetadataDisk, &candidate)
	defer log.closeFile()
	version, batches, err := log.load()
	stored := newTable(&candidate, version, s.config.MaxChunkSize)
	if err != nil || stored.replay(batches) != nil {
		return false, nil
	}
	for _, entry := range stored.sampleSlots(tableProbeCount) {
		if _, isValid, err := readHeader(d.file, &candidate, entry.block); isValid || err != nil {
			return isValid, err
		}
	}
	return false, nil
}
