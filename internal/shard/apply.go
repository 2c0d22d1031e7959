package shard

import (
	"fmt"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/compaction"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// change is the bookkeeping of one call to Apply.
type change struct {
	*stateMachine
	batch kv.Batch
	now   time.Duration

	// payload is that of the current entry, and payloadOffset the start of the current operation's part.
	payload       *stagedPayload
	payloadOffset int
	payloadKeys   []tile.RoutingKey

	putCount        int64
	changedPayloads []*stagedPayload
	changedSegments []*sealedSegment
	// shrunkLocalities has the locality of each run of deleted tiles.
	shrunkLocalities []tile.RoutingKey
	buffer           []byte
}

// Apply implements replication.StateMachine.
//
// The index is read and written without the mutex. Payloads and segments are added to memory
// before the commit and removed after it, so a reader can always resolve a current index entry.
func (m *stateMachine) Apply(entries []replication.Entry, batch kv.Batch) error {
	commands := make([]command, len(entries))
	var cells cellSet
	for index, entry := range entries {
		var err error
		if commands[index], err = decodeCommand(entry.Command); err != nil {
			return fmt.Errorf("apply index %d of shard %d: %w", entry.Index, m.id, err)
		}
		for _, decoded := range commands[index].operations {
			decoded.loadCells(&cells)
		}
	}
	if err := cells.load(m); err != nil {
		return err
	}

	applied := change{stateMachine: m, batch: batch, now: m.service.Scheduler.Now()}
	results := make([][]writeResult, len(entries))
	m.mutex.Lock()
	position := m.totals.position
	for index, entry := range entries {
		results[index] = applied.applyEntry(entry, commands[index])
	}
	applied.storeResults(commands, results, position)
	applied.storeReclaimTimes()
	applied.storeUsage()
	m.mutex.Unlock()

	m.service.deletePacer.putCount.Add(applied.putCount)
	cells.store(m.id, batch)
	if err := m.commitCells(cells.cells, batch); err != nil {
		return err
	}
	m.logChanges(entries, commands, results)
	released := applied.releasePayloads()
	if current := m.leader.Load(); current != nil {
		current.finishApply(released, applied.shrunkLocalities, cells.cells)
		for index, entry := range entries {
			current.proposer.complete(entry.Index, commands[index].position, results[index])
		}
	}
	return nil
}

// commitCells commits batch, whose changes of the index must all be in cells.
func (m *stateMachine) commitCells(cells []cell, batch kv.Batch) error {
	if current := m.leader.Load(); current != nil {
		defer current.prefetched.removeChanged(cells)
		return current.entries.commitChange(cells, batch.Commit)
	}
	return batch.Commit()
}

func (c *change) applyEntry(entry replication.Entry, decoded command) []writeResult {
	c.payload, c.payloadOffset, c.payloadKeys = nil, 0, c.payloadKeys[:0]
	if entry.Payload.Size > 0 {
		c.payload = &stagedPayload{ref: entry.Payload, entries: &stagedEntries{}, isChanged: true}
		c.payloads[entry.Index] = c.payload
		c.pinnedBytes += entry.Payload.Size
		c.changedPayloads = append(c.changedPayloads, c.payload)
	}
	results := make([]writeResult, len(decoded.operations))
	for index, applied := range decoded.operations {
		if write, isWrite := applied.(*writeOperation); isWrite {
			c.reclaimTimes.lastWriteAt = write.modifiedAt
		}
		results[index] = applied.apply(c)
		c.payloadOffset += decoded.payloadSizes[index]
	}
	if c.payload != nil && c.payload.liveCount > 0 {
		c.buffer = appendPayloadRecord(c.buffer[:0], entry.Payload, c.payloadKeys)
		c.batch.Set(getPayloadKey(c.id, payloadRecordKind, entry.Index), c.buffer)
		c.payload.isStored = true
	}
	if decoded.position.Term != c.totals.position.Term {
		c.storeTermEnd(decoded.position.Term)
	}
	c.appliedIndex, c.totals.position = entry.Index, decoded.position
	return results
}

// stageTile records that the current operation's payload has the content of key at offset.
func (c *change) stageTile(key tile.RoutingKey, offset int) location {
	c.payloadKeys = append(c.payloadKeys, key)
	return location{payloadIndex: c.payload.ref.Index, offset: c.payloadOffset + offset}
}

// account adds (sign 1) or subtracts (sign -1) a tile in the live totals of its location. A
// staged tile is added directly after its stageTile.
func (c *change) account(entry *indexEntry, sign int) {
	size := sign * entry.info.Size
	c.totals.tileCount += int64(sign)
	c.totals.liveBytes += int64(size)
	switch {
	case entry.location.isStaged():
		payload := c.payloads[entry.location.payloadIndex]
		payload.liveBytes += size
		payload.liveCount += sign
		c.stagedBytes += size
		c.stagedCount += sign
		if sign > 0 {
			payload.addEntry(entry, len(c.payloadKeys)-1)
		} else {
			payload.removeEntry(entry.location.offset)
		}
		if !payload.isChanged {
			payload.isChanged, c.changedPayloads = true, append(c.changedPayloads, payload)
		}
	case entry.location.isSealed():
		holder := c.segments[entry.location.segment]
		if sign < 0 {
			holder.lastDeleteAt = c.now
			if !compaction.IsDue(holder.shareBytes, holder.liveBytes) {
				holder.dueAt = max(holder.dueAt, c.reclaimTimes.lastWriteAt)
			}
		}
		holder.liveBytes += size
		c.hasDeadSegment = c.hasDeadSegment || holder.liveBytes == 0
		c.markChanged(holder)
	}
}

func (c *change) markChanged(holder *sealedSegment) {
	if !holder.isChanged {
		holder.isChanged, c.changedSegments = true, append(c.changedSegments, holder)
	}
}

func (c *change) getSegmentKey(kind byte, id chunkstore.SegmentID) []byte {
	return id.Append(getRecordKey(c.id, kind))
}

func (c *change) storeSegment(record segmentRecord) {
	c.buffer = record.Append(append(c.buffer[:0], formatVersion))
	c.batch.Set(c.getSegmentKey(segmentRecordKind, record.layout.ID), c.buffer)
}

func (c *change) addSegment(record segmentRecord, cause device.Cause) {
	added := newSealedSegment(record, c.now)
	added.dueAt = c.reclaimTimes.lastWriteAt
	c.segments[record.layout.ID] = added
	c.storeSegment(record)
	// The second condition drops the sizes of small slides that are gone.
	if c.slideSizes.add(record) || len(c.slideSizes) > 2*len(c.segments) {
		c.isolateSlides()
	}
	switch writtenBytes := int64(record.layout.GetStoredBytes()); cause {
	case device.CauseSeal:
		c.totals.ledger.RecordSeal(int64(record.layout.TileBytes), writtenBytes, c.getSealedLiveBytes()+int64(record.layout.TileBytes))
	case device.CauseCompaction:
		c.totals.ledger.RecordCompaction(writtenBytes)
	}
}

// storeUsage writes the counters that the entries have changed.
func (c *change) storeUsage() {
	for _, changed := range c.changedSegments {
		changed.isChanged = false
		if c.segments[changed.layout.ID] != nil {
			c.buffer = changed.appendUsage(c.buffer[:0])
			c.batch.Set(c.getSegmentKey(segmentUsageRecordKind, changed.layout.ID), c.buffer)
		}
	}
	for _, changed := range c.changedPayloads {
		changed.isChanged = false
		if changed.liveCount > 0 && changed.liveBytes < changed.ref.Size {
			c.buffer = wire.AppendUvarint(wire.AppendUvarint(append(c.buffer[:0], formatVersion), changed.liveBytes), changed.liveCount)
			c.batch.Set(getPayloadKey(c.id, payloadUsageRecordKind, changed.ref.Index), c.buffer)
			changed.isUsageStored = true
		}
		if changed.liveCount == 0 && changed.isStored {
			c.batch.Delete(getPayloadKey(c.id, payloadRecordKind, changed.ref.Index))
		}
		if changed.liveCount == 0 && changed.isUsageStored {
			c.batch.Delete(getPayloadKey(c.id, payloadUsageRecordKind, changed.ref.Index))
		}
	}
	c.buffer = c.totals.append(c.buffer[:0])
	c.batch.Set(getRecordKey(c.id, totalsRecordKind), c.buffer)
}

// releasePayloads releases the payloads that have no live tile left, and returns their indexes.
func (c *change) releasePayloads() []uint64 {
	var released []uint64
	c.mutex.Lock()
	for _, changed := range c.changedPayloads {
		if changed.liveCount == 0 {
			delete(c.payloads, changed.ref.Index)
			c.pinnedBytes -= changed.ref.Size
			released = append(released, changed.ref.Index)
		}
	}
	c.mutex.Unlock()
	for _, index := range released {
		c.replica.ReleasePayload(index)
	}
	return released
}
