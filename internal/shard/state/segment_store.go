package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

// These start the suffixes of codec.SegmentSummaryRecordKind. The class records sort last.
const (
	isolationSuffix = 'i'
	nodeSuffix      = 'n'
	racksSuffix     = 'r'
	totalsSuffix    = 't'
	classSuffix     = 'x'
)

// segmentStore reads the committed records of a shard's segments. It needs no lock.
type segmentStore struct {
	store kv.Store
	shard clustermap.ShardID
}

func (s segmentStore) getKey(kind byte, id chunkstore.SegmentID) []byte {
	return id.Append(codec.GetRecordKey(s.shard, kind))
}

func (s segmentStore) getSummaryKey(suffix ...byte) []byte {
	return append(codec.GetRecordKey(s.shard, codec.SegmentSummaryRecordKind), suffix...)
}

func (s segmentStore) getSpan(kind byte) kv.Span {
	return kv.Span{Start: codec.GetRecordKey(s.shard, kind), End: codec.GetRecordKey(s.shard, kind+1)}
}

// decodeSegment completes the segment whose record is value. findValue returns its record of another kind, or nil.
func decodeSegment(value []byte, findValue func(kind byte, id chunkstore.SegmentID) []byte) (*Segment, error) {
	var record SegmentRecord
	err := codec.DecodeRecord(codec.SegmentRecordKind, value, func(reader *wire.Reader) { record = readSegmentRecord(reader) })
	if err != nil {
		return nil, err
	}
	decoded := newSealedSegment(record, 0)
	if usage := findValue(codec.SegmentUsageRecordKind, record.Layout.ID); usage != nil {
		err = codec.DecodeRecord(codec.SegmentUsageRecordKind, usage, decoded.readUsage)
	}
	decoded.counted = newCountedSegment(decoded)
	if err != nil || decoded.LiveBytes == 0 || !compaction.IsDue(decoded.AttributedBytes, decoded.LiveBytes) {
		return decoded, err
	}
	if dueAt := findValue(codec.ReclaimTimeRecordKind, record.Layout.ID); dueAt != nil {
		err = codec.DecodeRecord(codec.ReclaimTimeRecordKind, dueAt, func(reader *wire.Reader) { decoded.DueAt = int64(reader.Uvarint()) })
		decoded.storedDueAt = decoded.DueAt
	}
	return decoded, err
}

func (s segmentStore) findValue(iterator kv.Iterator, kind byte, id chunkstore.SegmentID) []byte {
	if value, isFound := iterator.Find(s.getKey(kind, id)); isFound {
		return value
	}
	return nil
}

// readSegments returns those of ids that exist.
func (s segmentStore) readSegments(ids ...chunkstore.SegmentID) (found []*Segment, err error) {
	iterator, err := s.store.NewIterator(codec.GetShardSpan(s.shard))
	if err != nil {
		return nil, err
	}
	findValue := func(kind byte, id chunkstore.SegmentID) []byte { return s.findValue(iterator, kind, id) }
	for _, id := range ids {
		if value := findValue(codec.SegmentRecordKind, id); value != nil {
			decoded, decodeErr := decodeSegment(value, findValue)
			found, err = append(found, decoded), cmp.Or(err, decodeErr)
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, fmt.Errorf("read segment records of shard %d: %w", s.shard, err)
	}
	return found, nil
}

// SegmentRange is the segments whose encoded IDs are from Start up to but excluding End, or all from Start if End is
// empty. The zero value has all segments.
type SegmentRange struct{ Start, End string }

// scanSegments visits up to limit segments of selected, and returns the rest of the range, or nil.
func (s segmentStore) scanSegments(selected SegmentRange, limit int, visit func(*Segment)) (rest *SegmentRange, err error) {
	snapshot := s.store.NewSnapshot()
	var iterators []kv.Iterator
	defer func() {
		for _, iterator := range iterators {
			err = errors.Join(err, iterator.Close())
		}
		err = errors.Join(err, snapshot.Close())
	}()
	for _, kind := range [...]byte{codec.SegmentRecordKind, codec.SegmentUsageRecordKind, codec.ReclaimTimeRecordKind} {
		iterator, err := snapshot.NewIterator(s.getSpan(kind))
		if err != nil {
			return nil, err
		}
		iterators = append(iterators, iterator)
	}
	records, usages, times := iterators[0], iterators[1], iterators[2]
	getSuffix := func(iterator kv.Iterator) []byte { return iterator.Key()[codec.RecordKeyPrefixLength:] }
	hasUsage := usages.SeekGE(append(codec.GetRecordKey(s.shard, codec.SegmentUsageRecordKind), selected.Start...))
	findValue := func(kind byte, id chunkstore.SegmentID) []byte {
		if kind != codec.SegmentUsageRecordKind {
			return s.findValue(times, kind, id)
		}
		for hasUsage && bytes.Compare(getSuffix(usages), getSuffix(records)) < 0 {
			hasUsage = usages.Next()
		}
		if hasUsage && bytes.Equal(getSuffix(usages), getSuffix(records)) {
			return usages.Value()
		}
		return nil
	}
	isValid := records.SeekGE(append(codec.GetRecordKey(s.shard, codec.SegmentRecordKind), selected.Start...))
	for ; isValid && (selected.End == "" || string(getSuffix(records)) < selected.End); isValid = records.Next() {
		if limit--; limit < 0 {
			return &SegmentRange{Start: string(getSuffix(records)), End: selected.End}, nil
		}
		decoded, err := decodeSegment(records.Value(), findValue)
		if err != nil {
			return nil, err
		}
		visit(decoded)
	}
	return nil, nil
}

// classRecord lists one segment under its class.
type classRecord struct {
	class segmentClass
	id    chunkstore.SegmentID
}

// listClassRecords returns the first limit records of the classes from first to last.
func (s segmentStore) listClassRecords(first, last segmentClass, limit int) (records []classRecord, err error) {
	span := kv.Span{Start: s.getSummaryKey(classSuffix, byte(first)), End: s.getSummaryKey(classSuffix, byte(last+1))}
	iterator, err := s.store.NewIterator(span)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && len(records) < limit; isValid = iterator.Next() {
		reader := wire.NewReader(iterator.Key()[len(span.Start)-1:])
		records = append(records, classRecord{segmentClass(reader.Byte()), chunkstore.ReadSegmentID(reader)})
		err = cmp.Or(err, reader.Err())
	}
	return records, errors.Join(err, iterator.Close())
}

func listClassRecordIDs(records []classRecord) []chunkstore.SegmentID {
	ids := make([]chunkstore.SegmentID, len(records))
	for index, record := range records {
		ids[index] = record.id
	}
	return ids
}

// replaceClassRecord moves the segment id from the class before to the class after.
func (s segmentStore) replaceClassRecord(batch kv.Batch, id chunkstore.SegmentID, before, after segmentClass) {
	if before != after && before != classFull {
		batch.Delete(id.Append(s.getSummaryKey(classSuffix, byte(before))))
	}
	if before != after && after != classFull {
		batch.Set(id.Append(s.getSummaryKey(classSuffix, byte(after))), []byte{codec.RecordVersion1})
	}
}

// readSummary returns false if the shard has no stored summary.
func (s segmentStore) readSummary(summary *segmentSummary, isolation *slideIsolation) (isStored bool, err error) {
	span := kv.Span{Start: s.getSummaryKey(), End: s.getSummaryKey(classSuffix)}
	iterator, err := s.store.NewIterator(span)
	if err != nil {
		return false, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		suffix := wire.NewReader(iterator.Key()[len(span.Start):])
		err = codec.DecodeRecord(codec.SegmentSummaryRecordKind, iterator.Value(), func(reader *wire.Reader) {
			switch suffix.Byte() {
			case isolationSuffix:
				isolation.hashes = codec.ReadRoutingKeys(reader)
			case nodeSuffix:
				summary.nodes[clustermap.NodeID(suffix.Uvarint())] = readNodeChunks(reader)
			case racksSuffix:
				for reader.Len() > 0 && reader.Err() == nil {
					summary.racks = append(summary.racks, int(reader.Uvarint()))
				}
			case totalsSuffix:
				summary.readTotals(reader)
				isStored = true
			default:
				reader.Fail()
			}
		})
	}
	return isStored, errors.Join(err, iterator.Close())
}

// writeSummary stores the totals and the records of changedNodes, and the racks if includesRacks.
func (s segmentStore) writeSummary(batch kv.Batch, summary *segmentSummary, changedNodes map[clustermap.NodeID]struct{}, includesRacks bool) {
	batch.Set(s.getSummaryKey(totalsSuffix), summary.appendTotals(append(make([]byte, 0, 128), codec.RecordVersion1)))
	for _, node := range slices.Sorted(maps.Keys(changedNodes)) {
		if key, chunks := wire.AppendUvarint(s.getSummaryKey(nodeSuffix), node), summary.nodes[node]; chunks == (NodeChunks{}) {
			batch.Delete(key)
		} else {
			batch.Set(key, chunks.append([]byte{codec.RecordVersion1}))
		}
	}
	if includesRacks {
		value := []byte{codec.RecordVersion1}
		for _, rack := range summary.racks {
			value = wire.AppendUvarint(value, rack)
		}
		batch.Set(s.getSummaryKey(racksSuffix), value)
	}
}
