package shard

import (
	"fmt"
	"slices"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/tile"
)

const (
	// importSliceCount and importSliceBytes bound one importOperation.
	importSliceCount = 1024
	importSliceBytes = 1 << 20
	// importSliceSegmentCount bounds its segment records.
	importSliceSegmentCount = 256
)

// childCopy sends index records to one child. One task uses it at a time.
type childCopy struct {
	*splitCopy
	childID clustermap.ShardID
	// target is the child's lineage during the copy.
	target   lineage
	sequence uint64
	// sending is the import in flight, or nil. The next one is read meanwhile.
	sending      *pendingCall
	sentSegments map[chunkstore.SegmentID]struct{}
	loans        []loan
}

// copyRange empties the child, and copies all keys of its range once.
func (s *childCopy) copyRange() error {
	if _, err := s.callSplitStep(s.childID, &splitOperation{step: stepBeginImport, target: s.target}); err != nil {
		return err
	}
	if err := s.visitKeySlices(s.target.keys, s.copyKeys); err != nil {
		return err
	}
	if err := s.waitForImport(); err != nil {
		return err
	}
	return s.sendBudget(s.childID)
}

// copyOwnKeys copies those of the sorted keys that are in the child's range.
func (s *childCopy) copyOwnKeys(keys []tile.RoutingKey) error {
	own := slices.DeleteFunc(slices.Clone(keys), func(key tile.RoutingKey) bool { return !s.target.keys.Contains(key) })
	for slice := range slices.Chunk(own, importSliceCount) {
		if err := s.copyKeys(slice); err != nil {
			return err
		}
	}
	return s.waitForImport()
}

// copyKeys sends the current records of keys to the child. A tile that moves before its segment is
// pinned or its content is read counts as changed.
func (s *childCopy) copyKeys(keys []tile.RoutingKey) error {
	// The records that are read below include every change so far.
	s.mutex.Lock()
	for _, key := range keys {
		delete(s.changedKeys, key)
	}
	s.mutex.Unlock()
	for len(keys) > 0 {
		records, err := s.readRecords(keys)
		if err != nil {
			return err
		}
		keys = keys[len(records):]
		imported, err := s.buildImport(records)
		if err != nil {
			return err
		}
		body := append([][]byte{imported.append(nil)}, imported.contents...)
		if err := s.waitForImport(); err != nil {
			return err
		}
		s.splitting.pacer.recordCopy(s.keys, len(records))
		sending := &pendingCall{}
		s.sending = sending
		s.service.Scheduler.Go(func() {
			_, err := s.service.Router.Call(background, s.childID, methodImport, splitCallTimeout, body...)
			sending.finish(err)
		})
	}
	return nil
}

func (s *childCopy) waitForImport() error {
	if s.sending == nil {
		return nil
	}
	if err := s.sending.waitForResult(s.service.Scheduler); err != nil {
		return fmt.Errorf("import into shard %d: %w", s.childID, err)
	}
	return nil
}

// readRecords returns the records of as many of keys as fit one importOperation.
func (s *childCopy) readRecords(keys []tile.RoutingKey) (records []importedRecord, err error) {
	size, segments := 0, map[chunkstore.SegmentID]struct{}{}
	err = s.readIndex(allKeys, func(index *indexReader) {
		for _, key := range keys {
			read := readCell(index, key)
			if size += len(key) + len(read.entry.info.Attributes); read.entry.location.isStaged() {
				size += read.entry.info.Size
			}
			if segments[read.entry.location.segment] = struct{}{}; len(records) > 0 && (size > importSliceBytes || len(segments) > importSliceSegmentCount) {
				return
			}
			records = append(records, importedRecord{key: key, exists: read.exists, entry: read.entry, catalogAt: read.generation})
		}
	})
	return records, err
}

func (s *childCopy) buildImport(records []importedRecord) (*importOperation, error) {
	staged := make([]*liveTile, len(records))
	for index, record := range records {
		if record.entry.location.isStaged() {
			staged[index] = newLiveTile(record.key, record.entry)
		}
	}
	if _, err := s.readStagedTiles(slices.DeleteFunc(slices.Clone(staged), func(read *liveTile) bool { return read == nil }), device.CauseRebalance); err != nil {
		return nil, err
	}
	s.sequence++
	imported := &importOperation{attempt: s.attempt, sequence: s.sequence}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, record := range records {
		id := record.entry.location.segment
		holder := s.segments[id]
		switch _, isSent := s.sentSegments[id]; {
		case staged[index] != nil && staged[index].data != nil:
			imported.contents = append(imported.contents, staged[index].data)
		case staged[index] != nil, record.entry.location.isSealed() && !isSent && (holder == nil || holder.liveBytes == 0):
			s.changedKeys[record.key] = struct{}{}
			continue
		case record.entry.location.isSealed() && !isSent:
			s.pinned[id], s.sentSegments[id] = struct{}{}, struct{}{}
			imported.segments = append(imported.segments, holder.segmentRecord)
		}
		imported.records = append(imported.records, record)
	}
	return imported, nil
}
