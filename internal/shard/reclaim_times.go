package shard

import (
	"errors"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/compaction"
	"stripeseal/internal/kv"
	"stripeseal/internal/wire"
)

// This file keeps the times on which the reclaim bound depends across restarts and leader changes.
// They are Unix milliseconds from the log's write operations, so a replay gives the same ones.

const (
	// reclaimTimeRecordKind is outside getRecordSpan, so the first release copies and deletes these
	// records with their shard, and never reads them. The key's suffix is a segment's ID for its
	// dueAt, or empty for loadSeenAt and loadSeenBytes.
	reclaimTimeRecordKind = 'z'
	// loadSampleDivisor is the share of a shard's live bytes whose writing counts as load.
	loadSampleDivisor = 64
	// maxFutureTime is how far a stored time may be ahead of the cluster time before it counts as unknown.
	maxFutureTime = time.Minute
)

// reclaimTimes is a replica's times that belong to no segment. Zero means unknown.
type reclaimTimes struct {
	// lastWriteAt is the time of the last applied write. It is not stored.
	lastWriteAt int64
	// loadSeenAt is when totals.logicalWritten last grew by a sample, to loadSeenBytes.
	loadSeenAt, loadSeenBytes int64
}

// getTimeSince returns the time from storedAt until now. An unknown time is long past, so that it delays no reclaim.
func getTimeSince(storedAt int64, now time.Time) time.Duration {
	elapsed := now.Sub(time.UnixMilli(storedAt))
	if elapsed < -maxFutureTime {
		return now.Sub(time.UnixMilli(0))
	}
	return max(elapsed, 0)
}

// storeReclaimTimes writes the times that the entries have changed.
func (c *change) storeReclaimTimes() {
	for _, changed := range c.changedSegments {
		isWaiting := changed.liveBytes > 0 && compaction.IsDue(changed.shareBytes, changed.liveBytes)
		if isWaiting && changed.dueAt != changed.storedDueAt {
			changed.storedDueAt = changed.dueAt
			c.batch.Set(c.getSegmentKey(reclaimTimeRecordKind, changed.layout.ID), wire.AppendUvarint([]byte{formatVersion}, changed.dueAt))
		} else if !isWaiting && changed.storedDueAt != 0 {
			changed.storedDueAt = 0
			c.batch.Delete(c.getSegmentKey(reclaimTimeRecordKind, changed.layout.ID))
		}
	}
	times := &c.reclaimTimes
	if times.lastWriteAt != 0 && c.totals.logicalWritten-times.loadSeenBytes > c.totals.liveBytes/loadSampleDivisor {
		times.loadSeenAt, times.loadSeenBytes = times.lastWriteAt, c.totals.logicalWritten
		value := wire.AppendUvarint(wire.AppendUvarint([]byte{formatVersion}, times.loadSeenAt), times.loadSeenBytes)
		c.batch.Set(getRecordKey(c.id, reclaimTimeRecordKind), value)
	}
}

// loadReclaimTimes follows the loading of the segments. The caller holds the mutex.
func (m *stateMachine) loadReclaimTimes() error {
	m.reclaimTimes = reclaimTimes{}
	span := kv.Span{Start: getRecordKey(m.id, reclaimTimeRecordKind), End: getRecordKey(m.id, reclaimTimeRecordKind+1)}
	iterator, err := m.service.Store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		suffix := iterator.Key()[recordKeyPrefixLength:]
		err = decodeVersioned("reclaim time record", iterator.Value(), func(reader *wire.Reader) {
			storedAt := int64(reader.Uvarint())
			if len(suffix) == 0 {
				m.reclaimTimes.loadSeenAt, m.reclaimTimes.loadSeenBytes = storedAt, int64(reader.Uvarint())
			} else if loaded := m.segments[chunkstore.ReadSegmentID(wire.NewReader(suffix))]; loaded != nil {
				loaded.dueAt, loaded.storedDueAt = storedAt, storedAt
			}
		})
	}
	return errors.Join(err, iterator.Close())
}

// measureIdleTime returns the time since any replica of this node had load, or 0 if that is unknown.
func (s *Service) measureIdleTime() time.Duration {
	var loadSeenAt int64
	s.visitReplicas(func(machine *stateMachine) { loadSeenAt = max(loadSeenAt, machine.reclaimTimes.loadSeenAt) })
	now, isAgreed := s.Clock.Read()
	if loadSeenAt == 0 || !isAgreed {
		return 0
	}
	return max(now.Elapsed.Sub(time.UnixMilli(loadSeenAt)), 0)
}
