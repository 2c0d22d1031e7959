package changelog

import (
	"encoding/binary"
	"math"
	"sync/atomic"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// Outbox has the changes of a shard that the change log may lack, in one record for each log entry. The apply
// writes them together with the tiles. They stay in their shard when that splits.
//
// Only GetLastIndex, GetLastChangeTime and VisitChanges may be called outside the apply.
type Outbox struct {
	records   recordSequence
	lastIndex atomic.Uint64
	changedAt atomic.Int64
	// firstIndex is the least entry that is not released.
	firstIndex uint64

	// These describe the running apply. value is the unfinished record, which ends with previous.
	batch        kv.Batch
	key, value   []byte
	previous     tileindex.Change
	writtenIndex uint64
}

// NewOutbox returns the outbox of shard id, which is empty until Load.
func NewOutbox(store kv.Store, id clustermap.ShardID) *Outbox {
	records := recordSequence{store: store, id: id, kind: codec.OutboxRecordKind}
	return &Outbox{records: records, key: records.getKey(0)}
}

// Load reads at most one record.
func (o *Outbox) Load(appliedIndex uint64) error {
	o.firstIndex, o.writtenIndex = 0, 0
	o.changedAt.Store(0)
	defer o.FinishApply()
	return o.records.visitRange(0, math.MaxUint64, func(index uint64, _ *wire.Reader) bool {
		o.firstIndex, o.writtenIndex = index, appliedIndex
		return false
	})
}

// BeginApply precedes Add, Replace and Release, which change batch.
func (o *Outbox) BeginApply(batch kv.Batch) { o.batch = batch }

// Release removes the changes of the entries through index. That includes those that this apply has yet to add.
func (o *Outbox) Release(index uint64) {
	if index >= o.firstIndex {
		o.records.deleteRange(o.batch, o.firstIndex, index+1)
		o.firstIndex = index + 1
	}
	if index >= o.writtenIndex {
		o.writtenIndex = 0
	}
}

// Add takes the changes in log order.
func (o *Outbox) Add(change tileindex.Change) {
	if change.Time > o.changedAt.Load() {
		o.changedAt.Store(change.Time)
	}
	if change.Position.Index < o.firstIndex {
		return
	}
	if change.Position.Index != o.previous.Position.Index {
		o.WriteRecord()
		o.value = append(o.value, codec.RecordVersion1)
	}
	o.value, o.previous = appendChange(o.value, o.previous, change), change
}

func appendChange(value []byte, previous, change tileindex.Change) []byte {
	value = wire.AppendKey(append(value, byte(change.Flags)), previous.Key, change.Key)
	return wire.AppendUvarint(wire.AppendUvarint(value, len(change.Slide)), change.Time^previous.Time)
}

// CoalescedRecord replaces the records of the applied entries from FirstIndex through LastIndex.
type CoalescedRecord struct {
	FirstIndex uint64 `cbor:"1,keyasint"`
	LastIndex  uint64 `cbor:"2,keyasint"`
	// Value is empty if no change remains.
	Value []byte `cbor:"3,keyasint,omitempty"`
}

// NewCoalescedRecord returns the record with changes.
func NewCoalescedRecord(firstIndex, lastIndex uint64, changes []tileindex.Change) *CoalescedRecord {
	record := &CoalescedRecord{FirstIndex: firstIndex, LastIndex: lastIndex}
	var previous tileindex.Change
	for _, change := range changes {
		record.Value, previous = appendChange(record.Value, previous, change), change
	}
	return record
}

// Replace requires that record.LastIndex is not released.
func (o *Outbox) Replace(record *CoalescedRecord) {
	o.records.deleteRange(o.batch, record.FirstIndex, record.LastIndex+1)
	if len(record.Value) > 0 {
		o.batch.Set(o.records.getKey(record.LastIndex), append([]byte{codec.RecordVersion1}, record.Value...))
	}
}

// WriteRecord follows the last Add of an apply.
func (o *Outbox) WriteRecord() {
	if len(o.value) > 0 {
		o.writtenIndex = o.previous.Position.Index
		o.batch.Set(binary.BigEndian.AppendUint64(o.key[:codec.RecordKeyPrefixLength], o.writtenIndex), o.value)
		o.value, o.previous = o.value[:0], tileindex.Change{}
	}
}

// FinishApply follows the commit of the batch.
func (o *Outbox) FinishApply() { o.lastIndex.Store(o.writtenIndex) }

// GetLastIndex returns an applied entry after which none has a change. It is 0 if the outbox is empty.
func (o *Outbox) GetLastIndex() uint64 { return o.lastIndex.Load() }

// GetLastChangeTime returns the latest Time of the changes since Load, or 0.
func (o *Outbox) GetLastChangeTime() int64 { return o.changedAt.Load() }

// VisitChanges visits the changes of the entries from first through last, without their positions. It stops before the
// entry with which their keys would exceed maxBytes, unless that is the first with a change. It returns the entry
// through which it has read.
func (o *Outbox) VisitChanges(first, last uint64, maxBytes int, visit func(tileindex.Change)) (uint64, error) {
	var changes []tileindex.Change
	var visitedIndex uint64
	err := o.records.visitRange(first, last+1, func(index uint64, reader *wire.Reader) bool {
		var change tileindex.Change
		for changes = changes[:0]; reader.Len() > 0 && reader.Err() == nil; changes = append(changes, change) {
			change.Flags, change.Key = tileindex.ChangeFlags(reader.Byte()), tile.RoutingKey(reader.Key(string(change.Key)))
			change.Slide, change.Time = change.Key[:reader.Int(len(change.Key))], change.Time^int64(reader.Uvarint())
			maxBytes -= len(change.Key)
		}
		if reader.Err() != nil || maxBytes < 0 && visitedIndex != 0 {
			last = visitedIndex
			return false
		}
		for _, change := range changes {
			visit(change)
		}
		visitedIndex = index
		return true
	})
	return last, err
}
