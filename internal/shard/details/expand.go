package details

import (
	"cmp"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
)

// expandSliceCount and expandSliceBytes bound the tiles of one state.ExpandOperation.
const expandSliceCount, expandSliceBytes = 1024, 256 << 10

// Expand gives the indexed tiles among keys entries of their own, and returns the record of each key. The caller has
// pinned keys. After ErrUnreadable, only the unreadable tiles are still indexed.
func (s *Source) Expand(keys []tile.RoutingKey, access Access) ([]tileindex.Record, error) {
	records, err := s.ReadRecords(keys)
	if err != nil {
		return nil, err
	}
	indexed := selectIndexed(records)
	if len(indexed) == 0 {
		return records, nil
	}
	readErr := s.Complete(records, access)
	return records, cmp.Or(s.CommitEntries(indexed), readErr)
}

// ReadRecords returns the current record of each key.
func (s *Source) ReadRecords(keys []tile.RoutingKey) ([]tileindex.Record, error) {
	records := make([]tileindex.Record, len(keys))
	err := s.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for index, key := range keys {
			records[index] = tileindex.ReadRecord(reader, key)
		}
	})
	return records, err
}

// CommitEntries expands those of records that Complete has completed. The caller pinned their keys before it read them.
func (s *Source) CommitEntries(records []*tileindex.Record) error {
	operation, size := &state.ExpandOperation{}, 0
	for index, record := range records {
		if record.IsIndexable() {
			expanded := tileindex.ExportedRecord{Key: record.Key, Exists: true, Entry: record.Entry, Version: record.Version}
			operation.Records = append(operation.Records, expanded)
			size += len(record.Key) + len(record.Entry.Info.Attributes)
		}
		if len(operation.Records) == expandSliceCount || size >= expandSliceBytes || index == len(records)-1 && size > 0 {
			if err := s.term.CommitWithRetry(operation, nil); err != nil {
				return err
			}
			operation, size = &state.ExpandOperation{}, 0
		}
	}
	return nil
}

// ExpandBlock expands all tiles of the block with blockKey, which removes the block. It is no error if there
// is none, or if isSelected is false for it. isSelected may be nil.
func (s *Source) ExpandBlock(blockKey tile.RoutingKey, isSelected func(*tileindex.LoadedBlock) bool, cause device.Cause) error {
	var keys []tile.RoutingKey
	err := s.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		if block := reader.LoadBlock(blockKey); block != nil && (isSelected == nil || isSelected(block)) {
			for key := range block.VisitEntries {
				keys = append(keys, key)
			}
		}
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	defer s.PinKeys(keys)()
	_, err = s.Expand(keys, Access{Cause: cause})
	return err
}

// HasIndexedTiles reports whether the shard has a block. If not, the keys that are pinned by now need no Expand.
func (s *Source) HasIndexedTiles() bool {
	s.term.State.RLock()
	defer s.term.State.RUnlock()
	return s.term.State.GetTotals().Indexed.BlockCount > 0
}
