package state

import (
	"errors"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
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

// loadReclaimTimes reads the times that belong to no segment. The caller holds the mutex.
func (m *Machine) loadReclaimTimes() error {
	m.reclaimTimes = reclaimTimes{}
	iterator, err := m.store.NewIterator(codec.GetShardSpan(m.id))
	if err != nil {
		return err
	}
	if value, isFound := iterator.Find(codec.GetRecordKey(m.id, codec.ReclaimTimeRecordKind)); isFound {
		err = codec.DecodeRecord(codec.ReclaimTimeRecordKind, value, func(reader *wire.Reader) {
			m.reclaimTimes.loadSeenAt, m.reclaimTimes.loadSeenBytes = int64(reader.Uvarint()), int64(reader.Uvarint())
		})
	}
	return errors.Join(err, iterator.Close())
}
