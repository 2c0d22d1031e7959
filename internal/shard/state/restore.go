package state

import (
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// Restorer turns the records of a checkpoint into those of a shard that has lost its journals.
type Restorer struct {
	// Target is the shard as the map has it. Source has written the checkpoint: Target, or an ancestor.
	Target clustermap.Shard
	Source clustermap.ShardID
	// Ancestors is those of Target that the map names, from its parent on.
	Ancestors []clustermap.ShardID
	// Manifest is nil if there is no checkpoint, and the shard starts empty.
	Manifest *checkpoint.Manifest
	// LocateChunks corrects a layout whose chunks have moved since the checkpoint.
	LocateChunks func(*segment.Layout) *segment.Layout
	// Put takes each record. value is nil for a delete.
	Put func(key, value []byte) error

	// LoadPayloadRecords sets these. stagedTiles is keyed like the checkpoint's records.
	payloadRecords map[uint64][]byte
	stagedTiles    map[string]restoredTile
}

// Restore writes the whole state.
func (r *Restorer) Restore(readPart checkpoint.PartReader) error {
	restored := RangeState{Keys: r.Target.Range, Depth: uint64(len(r.Ancestors))}
	if r.Target.Parent != 0 {
		// The parent must fill it before it can activate it.
		restored.Phase, restored.Peer = PhaseImporting, r.Target.Parent
	}
	if r.Manifest != nil {
		if err := checkpoint.VisitRecords(r.Manifest.Runs, readPart, r.restoreRecord); err != nil {
			return err
		}
		if err := r.restorePayloads(); err != nil {
			return err
		}
		restored.Depth = r.Manifest.Depth + uint64(slices.Index(r.Ancestors, r.Source)+1)
		// The last step of a split drops the entries outside the range, with all that depends on them.
		if r.Manifest.Keys != r.Target.Range {
			restored.Phase, restored.Peer = PhaseHandingOff, r.Target.ID
		}
	}
	return r.Put(codec.GetRecordKey(r.Target.ID, codec.RangeStateRecordKind), restored.Append([]byte{codec.RecordVersion1}))
}

// convertedKinds is the records that a restore may change, beside the index. It copies all others.
var convertedKinds = [...]byte{codec.SegmentRecordKind, codec.SegmentUsageRecordKind, codec.TotalsRecordKind}

func (r *Restorer) restoreRecord(key, value []byte) (err error) {
	delete(r.stagedTiles, string(key))
	if stored := (tileindex.StoredRecord{Key: key, Value: value}); stored.IsEntry() {
		value, err = stored.Relocate(func(entry *tileindex.Entry) tileindex.Location { return r.locateTile(key, entry) })
	} else if value != nil && slices.Contains(convertedKinds[:], key[0]) {
		value, err = r.convertValue(key[0], value)
	}
	if err != nil {
		return err
	}
	return r.Put(append(codec.GetRecordKey(r.Target.ID, key[0]), key[1:]...), value)
}

// locateTile returns the location of a restored tile. A staged tile has none unless its payload has a record.
func (r *Restorer) locateTile(key []byte, entry *tileindex.Entry) tileindex.Location {
	if r.payloadRecords[entry.Location.PayloadIndex] != nil {
		r.stagedTiles[string(key)] = restoredTile{payloadIndex: entry.Location.PayloadIndex, size: entry.Info.Size}
	} else if entry.Location.IsStaged() {
		return tileindex.Location{}
	}
	return entry.Location
}

// convertValue keeps the bytes that follow the fields which it changes.
func (r *Restorer) convertValue(kind byte, value []byte) (converted []byte, err error) {
	isInherited := r.Source != r.Target.ID
	err = codec.DecodeRecord(kind, value, func(reader *wire.Reader) {
		converted = []byte{codec.GetRecordVersion(value)}
		switch {
		case kind == codec.SegmentRecordKind:
			converted = r.LocateChunks(segment.ReadLayout(reader)).Append(converted)
		case kind == codec.SegmentUsageRecordKind && isInherited:
			var usage Segment
			usage.readUsage(reader)
			usage.OwnerShard, usage.References = r.Source, nil
			converted = usage.appendUsage(nil)
		case kind == codec.TotalsRecordKind:
			var totals Totals
			totals.read(reader)
			totals.results = resultLog{floor: totals.position, previousEnd: totals.position}
			if isInherited {
				totals.LogicalWritten, totals.LogicalSealed = 0, 0
			}
			converted = totals.append(nil)
		}
		converted = append(converted, reader.Rest()...)
	})
	return converted, err
}

// AdoptOperation tells the owner of segments that a shard refers to them. The checkpoints of the two may be of
// different times, so the owner may lack the reference, or even the segment.
type AdoptOperation struct {
	Segments []SegmentRecord
	// References has one element for each segment.
	References []SegmentReference
}

// Append implements Operation.
func (o *AdoptOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(codec.AppendSlice(append(buffer, adoptKind), o.Segments), o.References)
}

func readAdoptOperation(reader *wire.Reader) *AdoptOperation {
	o := &AdoptOperation{Segments: codec.ReadSlice(reader, readSegmentRecord), References: codec.ReadSlice(reader, ReadSegmentReference)}
	if len(o.Segments) != len(o.References) {
		reader.Fail()
	}
	return o
}

func (o *AdoptOperation) loadRecords(*tileindex.Update) {}

func (o *AdoptOperation) apply(c *applyContext) WriteResult {
	for index, reference := range o.References {
		holder := c.findSegment(reference.Segment)
		if holder == nil {
			holder = c.addAdoptedSegment(reference.Segment, o.Segments[index])
		}
		if !slices.ContainsFunc(holder.References, func(other SegmentReference) bool { return other.ReferencingShard == reference.ReferencingShard }) {
			reference.Bytes = min(reference.Bytes, max(holder.AttributedBytes-holder.LiveBytes, 0))
			holder.References = append(slices.Clone(holder.References), reference)
			holder.AttributedBytes -= reference.Bytes
			c.markChanged(holder)
		}
	}
	return WriteResult{}
}

func (c *applyContext) addAdoptedSegment(id chunkstore.SegmentID, record SegmentRecord) *Segment {
	adopted := c.insertSegment(record)
	if id.Shard != c.id {
		adopted.OwnerShard = id.Shard
	}
	return adopted
}
