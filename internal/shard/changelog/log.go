package changelog

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// Extent is the offsets that a Log has. An offset counts the bytes that were appended before it.
type Extent struct {
	Start uint64 `cbor:"1,keyasint,omitempty"`
	End   uint64 `cbor:"2,keyasint,omitempty"`
	// IsOpen means that all shards were found to keep outboxes, so that the log may have readers.
	IsOpen bool `cbor:"3,keyasint,omitempty"`
	// Widened needs feature level 4.
	Widened WidenedPart `cbor:"4,keyasint,omitzero"`
}

// WidenedPart is the records before the offset End, whose ranges may have been joined. They have at most Size bytes.
type WidenedPart struct {
	End  uint64 `cbor:"1,keyasint,omitempty"`
	Size uint64 `cbor:"2,keyasint,omitempty"`
}

// GetWidenedPart returns Widened without the records before Start.
func (e Extent) GetWidenedPart() WidenedPart {
	end := max(e.Widened.End, e.Start)
	return WidenedPart{End: end, Size: min(e.Widened.Size, end-e.Start)}
}

// GetSize returns an upper bound of the bytes of the records.
func (e Extent) GetSize() uint64 {
	widened := e.GetWidenedPart()
	return widened.Size + e.End - widened.End
}

// Record is the changes of one publication.
type Record struct {
	Offset uint64 `cbor:"1,keyasint,omitempty"`
	// AppendedAt is the cluster time, in Unix milliseconds.
	AppendedAt int64            `cbor:"2,keyasint,omitempty"`
	Changes    protocol.Changes `cbor:"3,keyasint"`
}

func (r *Record) encodeValue() []byte {
	return r.Changes.Append(wire.AppendUvarint([]byte{codec.RecordVersion1}, r.AppendedAt))
}

// GetStoredSize returns the size of the record's key and value.
func (r *Record) GetStoredSize() uint64 {
	return uint64(codec.RecordKeyPrefixLength + 8 + len(r.encodeValue()))
}

// Publication is a Record that a shard's leader appends. One that arrives after a later one of its shard is dropped.
type Publication struct {
	Shard clustermap.ShardID `cbor:"1,keyasint"`
	// Number counts the publications of the leader's Term.
	Term   uint64 `cbor:"2,keyasint"`
	Number uint64 `cbor:"3,keyasint"`
	Record Record `cbor:"4,keyasint"`
}

// GetPosition orders the publications of one shard.
func (p *Publication) GetPosition() protocol.Fence {
	return protocol.Fence{Term: p.Term, Index: p.Number}
}

// Update is a change of a Log.
type Update struct {
	Publication *Publication `cbor:"1,keyasint,omitempty"`
	// Replacement replaces the record at its offset.
	Replacement *Record `cbor:"2,keyasint,omitempty"`
	// Start is the offset before which the records are removed.
	Start     uint64 `cbor:"3,keyasint,omitempty"`
	IsOpening bool   `cbor:"4,keyasint,omitempty"`
	// These need feature level 4. Each of WidenedRecords replaces the record at its offset.
	WidenedRecords []Record    `cbor:"5,keyasint,omitempty"`
	Widened        WidenedPart `cbor:"6,keyasint,omitzero"`
}

// Log is the published changes of the whole cluster. It is empty in all shards but the first.
//
// Only GetExtent, ReadLastPublication and VisitRecords may be called outside the apply.
type Log struct {
	header, publishers, records recordSequence
	committed                   atomic.Pointer[Extent]
	extent                      Extent
	// lastPublications has the term and the number of the last publication of each shard.
	lastPublications map[clustermap.ShardID]protocol.Fence
}

// NewLog returns the log of shard id. It needs Load.
func NewLog(store kv.Store, id clustermap.ShardID) *Log {
	return &Log{
		header:     recordSequence{store: store, id: id, kind: codec.ChangeLogHeaderRecordKind},
		publishers: recordSequence{store: store, id: id, kind: codec.PublisherRecordKind},
		records:    recordSequence{store: store, id: id, kind: codec.ChangeLogRecordKind},
	}
}

// Load reads one record for each shard that has published.
func (l *Log) Load() error {
	l.extent, l.lastPublications = Extent{}, map[clustermap.ShardID]protocol.Fence{}
	headerErr := l.header.visitRange(0, 1, func(_ uint64, reader *wire.Reader) bool {
		reader.StrictCBOR(&l.extent)
		return false
	})
	l.committed.Store(new(l.extent))
	return errors.Join(headerErr, l.publishers.visitRange(0, math.MaxUint64, func(shard uint64, reader *wire.Reader) bool {
		l.lastPublications[clustermap.ShardID(shard)] = protocol.ReadFence(reader)
		return true
	}))
}

// Apply adds the effect of update to batch.
func (l *Log) Apply(batch kv.Batch, update *Update) {
	if update.Publication != nil {
		l.appendPublication(batch, update.Publication)
	}
	if update.Replacement != nil {
		l.replaceRecord(batch, update.Replacement)
	}
	for index := range update.WidenedRecords {
		l.replaceRecord(batch, &update.WidenedRecords[index])
	}
	l.extent.Widened = cmp.Or(update.Widened, l.extent.Widened)
	if update.Start > l.extent.Start {
		l.records.deleteRange(batch, l.extent.Start, update.Start)
		l.extent.Start = update.Start
	}
	l.extent.IsOpen = l.extent.IsOpen || update.IsOpening
	batch.Set(l.header.getKey(0), wire.AppendCBOR([]byte{codec.RecordVersion1}, &l.extent))
}

func (l *Log) appendPublication(batch kv.Batch, publication *Publication) {
	position := publication.GetPosition()
	if !l.lastPublications[publication.Shard].IsBefore(position) {
		return
	}
	l.lastPublications[publication.Shard] = position
	batch.Set(l.publishers.getKey(uint64(publication.Shard)), position.Append([]byte{codec.RecordVersion1}))
	l.extent.End += uint64(l.writeRecord(batch, l.extent.End, &publication.Record))
}

func (l *Log) replaceRecord(batch kv.Batch, record *Record) {
	if record.Offset >= l.extent.Start {
		l.writeRecord(batch, record.Offset, record)
	}
}

// writeRecord returns the size of the record's key and value.
func (l *Log) writeRecord(batch kv.Batch, offset uint64, record *Record) int {
	key, value := l.records.getKey(offset), record.encodeValue()
	batch.Set(key, value)
	return len(key) + len(value)
}

// FinishApply follows the commit of the batch. It reports whether the extent has changed.
func (l *Log) FinishApply() bool {
	if l.GetExtent() == l.extent {
		return false
	}
	l.committed.Store(new(l.extent))
	return true
}

// PrepareCommit precedes the commit of the batch, so that no reader finds a record missing that GetExtent still has.
func (l *Log) PrepareCommit() {
	if visible := l.GetExtent(); visible.Start != l.extent.Start {
		visible.Start = l.extent.Start
		l.committed.Store(new(visible))
	}
}

// GetExtent returns the committed extent.
func (l *Log) GetExtent() Extent { return *l.committed.Load() }

// ReadLastPublication returns the Publication.GetPosition of the last publication of shard.
func (l *Log) ReadLastPublication(shard clustermap.ShardID) (position protocol.Fence, err error) {
	err = l.publishers.visitRange(uint64(shard), uint64(shard)+1, func(_ uint64, reader *wire.Reader) bool {
		position = protocol.ReadFence(reader)
		return false
	})
	return position, err
}

// VisitRecords visits the records from the offset start up to but excluding end. visit returns whether to continue.
// No record is missing if GetExtent still has start afterwards.
func (l *Log) VisitRecords(start, end uint64, visit func(Record) bool) error {
	return l.records.visitRange(start, end, func(offset uint64, reader *wire.Reader) bool {
		record := Record{Offset: offset, AppendedAt: int64(reader.Uvarint()), Changes: protocol.ReadChanges(reader)}
		return reader.Err() == nil && visit(record)
	})
}
