package state

import (
	"cmp"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// Applied is the effects of one call to Apply.
type Applied struct {
	// Commands and results have one element for each entry.
	Commands []Command
	Results  [][]WriteResult
	// Records is the index records that the entries have read or changed, in key order.
	Records []tileindex.Record
	// Slides is the slide records that the entries have changed. They are valid until the next Apply.
	Slides []*tileindex.Slide
	// RemovedBlocks is the blocks whose tiles were removed without Records.
	RemovedBlocks []*tileindex.LoadedBlock
	// HasShrunkStore means that kv.Store.ReclaimDeleted should follow.
	HasShrunkStore bool
	// ReleasedPayloads is the indexes of the payloads that have no live tile left.
	ReleasedPayloads []uint64
	// ShrunkLocalities has the locality of each run of deleted tiles.
	ShrunkLocalities   []tile.RoutingKey
	RemovedCatalogKeys []tile.RoutingKey
	RemovedManifests   []tile.RemovedManifest
	PutCount           int64
	LayoutChanges      []LayoutChange
	// HasDeadSegment reports that a segment has lost its last tile.
	HasDeadSegment bool
	Feed           FeedEffects
}

// applyContext is the bookkeeping of one call to Apply.
type applyContext struct {
	*Machine
	batch   kv.Batch
	now     time.Duration
	applied Applied
	update  *tileindex.Update

	// startPosition is that of the last command before the entries.
	startPosition protocol.Fence
	// operationPosition, hasLevel3 and hasLevel4 describe the current operation.
	operationPosition tileindex.Position
	hasLevel3         bool
	hasLevel4         bool

	// payload is that of the current entry, and payloadOffset the start of the current operation's part.
	payload       *Payload
	payloadOffset int
	payloadKeys   []tile.RoutingKey

	changedPayloads []*Payload
	changedSegments []*Segment
	buffer          []byte
	keyResults      []writehistory.KeyResult
}

// Apply is described at replication.StateMachine. leaderIndex is nil unless the replica leads.
//
// The index is read and written without the mutex. Payloads and segments are added to memory
// before the commit and removed after it, so a reader can always resolve a current index entry.
func (m *Machine) Apply(entries []replication.Entry, batch kv.Batch, leaderIndex *tileindex.Index) (Applied, error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if len(m.segments.pinned) > 0 {
		m.mutex.Lock()
		m.segments.unpinAll()
		m.mutex.Unlock()
	}
	commands := make([]Command, len(entries))
	update := cmp.Or(leaderIndex, new(m.GetView().GetIndex())).NewUpdate(m.slides)
	for index, entry := range entries {
		decoded, err := decodeCommand(entry.Command)
		if err != nil {
			return Applied{}, fmt.Errorf("apply index %d of shard %d: %w", entry.Index, m.id, err)
		}
		commands[index] = decoded
		for _, included := range decoded.Operations {
			included.loadRecords(update)
		}
	}
	records, err := update.Load(m.rangeState.Load().Keys, m.findStagedEntries)
	if err == nil {
		err = m.prefetchSegments(records)
	}
	if err != nil {
		return Applied{}, err
	}

	results := make([][]WriteResult, len(entries))
	batch = m.checkpoints.beginBatch(batch, entries[0].Index, entries[len(entries)-1].Index)
	m.feed.outbox.BeginApply(batch)
	c := applyContext{Machine: m, update: update, batch: batch, now: m.scheduler.Now(), applied: Applied{Commands: commands, Results: results, Records: records}}
	m.mutex.Lock()
	c.startPosition = m.totals.position
	m.usage.addRecords(records, -1)
	m.totals.Versions.addRecords(records, -1)
	for index, entry := range entries {
		results[index] = c.applyEntry(entry, commands[index])
	}
	if err := m.segments.err; err != nil {
		m.mutex.Unlock()
		return Applied{}, err
	}
	m.usage.addRecords(records, 1)
	m.totals.Versions.addRecords(records, 1)
	m.pruneUrgentKeys(records...)
	c.checkInvariants()
	c.applied.LayoutChanges = m.segments.countChanges(batch, m.totals.AppliedIndex, c.hasLevel3)
	c.updateIsolation()
	c.storeResults(commands, results, c.startPosition)
	c.history.Store(batch, commands[len(commands)-1].HasLevel3())
	c.storeReclaimTimes()
	c.storeUsage()
	c.storeBucketUsage()
	m.mutex.Unlock()

	if c.applied.Slides, err = update.Write(batch); err != nil {
		return Applied{}, err
	}
	m.feed.prepareCommit()
	m.logChangedKeys()
	if err := update.Commit(batch); err != nil {
		return Applied{}, err
	}
	m.checkpoints.committedIndex.Store(m.checkpoints.lastIndex)
	c.applied.Feed = m.feed.finishApply()
	c.removeDeadPayloads()
	return c.applied, nil
}

func (c *applyContext) applyEntry(entry replication.Entry, decoded Command) []WriteResult {
	c.payload, c.payloadOffset, c.payloadKeys = nil, 0, c.payloadKeys[:0]
	if entry.Payload.Size > 0 {
		c.payload = &Payload{Ref: entry.Payload, entries: tileindex.NewStagedEntries(entry.Index), isChanged: true}
		c.payloads[entry.Index] = c.payload
		c.totals.PinnedBytes += entry.Payload.Size
		c.changedPayloads = append(c.changedPayloads, c.payload)
	}
	results := make([]WriteResult, len(decoded.Operations))
	c.hasLevel3, c.hasLevel4, c.checkpoints.entryIndex = decoded.HasLevel3(), decoded.HasLevel4(), entry.Index
	c.update.HasLevel4 = c.hasLevel4
	for index, applied := range decoded.Operations {
		c.operationPosition = tileindex.Position{
			Depth: c.rangeState.Load().Depth, Term: decoded.Position.Term, Index: entry.Index, Operation: index,
		}
		if write, isWrite := applied.(*WriteOperation); isWrite {
			c.reclaimTimes.lastWriteAt = write.ModifiedAt
		}
		before := c.rangeState.Load()
		results[index] = applied.apply(c)
		c.addToHistory(applied, &results[index], before, decoded.Position, entry.ReceivedBy)
		c.noteOperation(applied)
		c.payloadOffset += decoded.payloadSizes[index]
	}
	if c.payload != nil && c.payload.LiveCount > 0 {
		c.buffer = appendPayloadRecord(c.buffer[:0], entry.Payload, c.payloadKeys)
		c.batch.Set(codec.GetPayloadKey(c.id, codec.PayloadRecordKind, entry.Index), c.buffer)
		c.payload.isStored = true
	}
	if decoded.Position.Term != c.totals.position.Term {
		c.storeTermEnd(decoded.Position.Term)
	}
	c.totals.AppliedIndex, c.totals.position = entry.Index, decoded.Position
	return results
}

// stageTile records that the current operation's payload has the content of key at offset.
func (c *applyContext) stageTile(key tile.RoutingKey, offset int) tileindex.Location {
	if key.IsVersion() {
		key, c.payload.entries = key.GetTileKey(), nil
	}
	c.payloadKeys = append(c.payloadKeys, key)
	return tileindex.Location{PayloadIndex: c.payload.Ref.Index, Offset: c.payloadOffset + offset}
}

// updateLiveTotals adds (sign 1) or subtracts (sign -1) a tile in the live totals of its location. A
// staged tile is added directly after its stageTile.
func (c *applyContext) updateLiveTotals(entry *tileindex.Entry, sign int) {
	size := sign * entry.Info.Size
	c.checkpoints.noteTile(entry, sign)
	if sign < 0 && entry.IsIndexed() {
		blockEffects{c}.removeTile(entry)
	}
	c.totals.TileCount += int64(sign)
	c.totals.LiveBytes += int64(size)
	switch {
	case entry.Location.IsStaged():
		payload := c.getPayload(entry.Location.PayloadIndex)
		payload.LiveBytes += size
		payload.LiveCount += sign
		c.totals.StagedBytes += size
		c.totals.StagedCount += sign
		if sign > 0 {
			payload.entries = payload.entries.Add(entry, len(c.payloadKeys)-1)
		} else {
			payload.entries = payload.entries.Remove(entry.Location.Offset)
		}
		if !payload.isChanged {
			payload.isChanged = true
			c.changedPayloads = append(c.changedPayloads, payload)
		}
	case entry.Location.IsSealed():
		c.updateSegment(entry.Location.Segment, size)
	}
}

// updateSegment adds size, which may be negative, to the live bytes of a segment.
func (c *applyContext) updateSegment(id chunkstore.SegmentID, size int) {
	holder := c.getSegment(id)
	if size < 0 {
		holder.LastDeleteAt = c.now
		if !compaction.IsDue(holder.AttributedBytes, holder.LiveBytes) {
			holder.DueAt = max(holder.DueAt, c.reclaimTimes.lastWriteAt)
		}
	}
	holder.LiveBytes += size
	c.applied.HasDeadSegment = c.applied.HasDeadSegment || holder.LiveBytes == 0
	c.markChanged(holder)
}

func (c *applyContext) getSegmentKey(kind byte, id chunkstore.SegmentID) []byte {
	return c.segments.store.getKey(kind, id)
}

func (c *applyContext) addSegment(record SegmentRecord, cause device.Cause) {
	c.insertSegment(record).DueAt = c.reclaimTimes.lastWriteAt
	switch writtenBytes := int64(record.Layout.GetStoredBytes()); cause {
	case device.CauseSeal:
		c.totals.Ledger.RecordSeal(int64(record.Layout.TileBytes), writtenBytes, c.totals.GetSealedLiveBytes()+int64(record.Layout.TileBytes))
	case device.CauseCompaction:
		c.totals.Ledger.RecordCompaction(writtenBytes)
	}
}

// storeUsage writes the counters that the entries have changed.
func (c *applyContext) storeUsage() {
	for _, changed := range c.changedSegments {
		changed.isChanged = false
		if !changed.isRemoved {
			c.buffer = changed.appendUsage(c.buffer[:0])
			c.batch.Set(c.getSegmentKey(codec.SegmentUsageRecordKind, changed.Layout.ID), c.buffer)
		}
	}
	for _, changed := range c.changedPayloads {
		changed.isChanged = false
		if changed.LiveCount > 0 && changed.LiveBytes < changed.Ref.Size {
			c.buffer = wire.AppendUvarint(wire.AppendUvarint(append(c.buffer[:0], codec.RecordVersion1), changed.LiveBytes), changed.LiveCount)
			c.batch.Set(codec.GetPayloadKey(c.id, codec.PayloadUsageRecordKind, changed.Ref.Index), c.buffer)
			changed.isUsageStored = true
		}
		if changed.LiveCount == 0 && changed.isStored {
			c.batch.Delete(codec.GetPayloadKey(c.id, codec.PayloadRecordKind, changed.Ref.Index))
		}
		if changed.LiveCount == 0 && changed.isUsageStored {
			c.batch.Delete(codec.GetPayloadKey(c.id, codec.PayloadUsageRecordKind, changed.Ref.Index))
		}
	}
	c.buffer = c.totals.append(c.buffer[:0])
	c.batch.Set(codec.GetRecordKey(c.id, codec.TotalsRecordKind), c.buffer)
}

func (c *applyContext) removeDeadPayloads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, changed := range c.changedPayloads {
		if changed.LiveCount == 0 {
			delete(c.payloads, changed.Ref.Index)
			c.totals.PinnedBytes -= changed.Ref.Size
			c.applied.ReleasedPayloads = append(c.applied.ReleasedPayloads, changed.Ref.Index)
		}
	}
}
