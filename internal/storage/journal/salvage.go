package journal

import (
	"cmp"
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// Salvage is whatever is intact in a journal that may be damaged. It never writes to the disk.
type Salvage struct {
	extents  []*scannedExtent
	logStart Sequence
}

// OpenSalvage leaves out the extents that cannot be read. Without an intact manifest, it includes
// released records.
func OpenSalvage(scheduler sched.Scheduler, disk device.Disk) (*Salvage, error) {
	names, err := disk.List(extentPrefix)
	if err != nil {
		return nil, err
	}
	content := findManifest(disk, names)
	salvage := &Salvage{logStart: content.logStart}
	for _, name := range names {
		if scanned, err := scanExtents(scheduler, disk, []string{name}, content.journalID); err == nil {
			salvage.extents = append(salvage.extents, scanned...)
		}
	}
	return salvage, nil
}

// findManifest replaces a damaged manifest by the journal ID of the first valid frame that starts an extent.
func findManifest(disk device.Disk, extentNames []string) manifest {
	if file, err := disk.Open(manifestName); err == nil {
		defer file.Close()
		if content, err := readManifest(file); err == nil {
			return content
		}
	}
	for _, name := range extentNames {
		if journalID, isValid := readJournalID(disk, name); isValid {
			return manifest{journalID: journalID}
		}
	}
	return manifest{}
}

func readJournalID(disk device.Disk, extentName string) (journalID uint64, isValid bool) {
	file, err := disk.Open(extentName)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	content, err := readFileRange(file, 0, file.Size(), device.CauseRepair)
	if err != nil || len(content) < frameHeaderSize {
		return 0, false
	}
	const journalIDOffset = 2
	journalID = wire.NewReader(content[journalIDOffset:]).Uint64()
	_, isValid = decodeFrameHeader(content, journalID)
	return journalID, isValid
}

// Close closes the extents.
func (s *Salvage) Close() { closeExtents(s.extents) }

// VisitRecords visits the intact records in order. Their sequences can have gaps.
func (s *Salvage) VisitRecords(visit func(sequence Sequence, log []byte)) {
	logs := map[Sequence][]byte{}
	for _, e := range s.extents {
		collectLogs(logs, e.frames, s.logStart)
	}
	for _, sequence := range slices.Sorted(maps.Keys(logs)) {
		visit(sequence, logs[sequence])
	}
}

// VisitPayloads visits the intact payloads of shard, the latest first, until visit returns an error.
// They can include released ones.
func (s *Salvage) VisitPayloads(shard clustermap.ShardID, visit func(payload Payload) error) error {
	var found []*storedPayload
	for _, e := range s.extents {
		for _, frame := range e.frames {
			for _, payload := range frame.payloads {
				if payload.id.Shard == shard {
					payload.extent = e.extent
					found = append(found, payload)
				}
			}
		}
	}
	slices.SortStableFunc(found, func(a, b *storedPayload) int { return cmp.Compare(b.sequence, a.sequence) })
	for _, payload := range found {
		content, err := payload.readRange(payload.extent, 0, payload.size, device.CauseRepair)
		if err != nil || wire.Checksum(content) != payload.checksum {
			continue
		}
		if err := visit(Payload{ID: payload.id, Parts: [][]byte{content}, Checksum: payload.checksum, Fragment: payload.fragment}); err != nil {
			return err
		}
	}
	return nil
}
