package state

import (
	"errors"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

// This file keeps the times on which the reclaim bound depends across restarts and leader changes.
// They are Unix milliseconds from the log's write operations, so a replay gives the same ones.

const (
	// loadSampleDivisor is the share of a shard's live bytes whose writing counts as load.
	loadSampleDivisor = 64
)

// reclaimTimes is a replica's times that belong to no segment. Zero means unknown.
type reclaimTimes struct {
	// lastWriteAt is the time of the last applied write. It is not stored.
	lastWriteAt int64
	// loadSeenAt is when totals.LogicalWritten last grew by a sample, to loadSeenBytes.
	loadSeenAt, loadSeenBytes int64
}

// storeReclaimTimes writes the times that the entries have changed.
func (c *applyContext) storeReclaimTimes() {
	for _, changed := range c.changedSegments {
		isWaiting := changed.LiveBytes > 0 && compaction.IsDue(changed.AttributedBytes, changed.LiveBytes)
		if isWaiting && changed.DueAt != changed.storedDueAt {
			changed.storedDueAt = changed.DueAt
			c.batch.Set(c.getSegmentKey(codec.ReclaimTimeRecordKind, changed.Layout.ID), wire.AppendUvarint([]byte{codec.RecordVersion1}, changed.DueAt))
		} else if !isWaiting && changed.storedDueAt != 0 {
			changed.storedDueAt = 0
			c.batch.Delete(c.getSegmentKey(codec.ReclaimTimeRecordKind, changed.Layout.ID))
		}
	}
	times := &c.reclaimTimes
	if times.lastWriteAt != 0 && c.totals.LogicalWritten-times.loadSeenBytes > c.totals.LiveBytes/loadSampleDivisor {
		times.loadSeenAt, times.loadSeenBytes = times.lastWriteAt, c.totals.LogicalWritten
		value := wire.AppendUvarint(wire.AppendUvarint([]byte{codec.RecordVersion1}, times.loadSeenAt), times.loadSeenBytes)
		c.batch.Set(codec.GetRecordKey(c.id, codec.ReclaimTimeRecordKind), value)
	}
}

// loadReclaimTimes follows the loading of the segments. The caller holds the mutex.
func (m *Machine) loadReclaimTimes() error {
	m.reclaimTimes = reclaimTimes{}
	span := kv.Span{Start: codec.GetRecordKey(m.id, codec.ReclaimTimeRecordKind), End: codec.GetRecordKey(m.id, codec.ReclaimTimeRecordKind+1)}
	iterator, err := m.store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		suffix := iterator.Key()[codec.RecordKeyPrefixLength:]
		err = codec.DecodeRecord(codec.ReclaimTimeRecordKind, iterator.Value(), func(reader *wire.Reader) {
			storedAt := int64(reader.Uvarint())
			if len(suffix) == 0 {
				m.reclaimTimes.loadSeenAt, m.reclaimTimes.loadSeenBytes = storedAt, int64(reader.Uvarint())
			} else if loaded := m.segments[chunkstore.ReadSegmentID(wire.NewReader(suffix))]; loaded != nil {
				loaded.DueAt, loaded.storedDueAt = storedAt, storedAt
			}
		})
	}
	return errors.Join(err, iterator.Close())
}
