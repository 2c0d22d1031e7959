package state

import (
	"errors"
	"slices"
	"sync/atomic"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// This file has what every replica keeps about the shard's checkpoints. The parts of the current one are
// segments that count as wholly live, so they are repaired, moved and scrubbed like any other.

const (
	// codec.CheckpointRecordKind has two records, with these suffixes. Both exist from the first checkpoint on.
	activitySuffix, manifestSuffix = 'a', 'm'
	// firstKeyLogSize bounds the key log of a shard that needs it only while its first base is written.
	firstKeyLogSize = 1 << 20
)

// CheckpointStatus is the state of a shard's checkpoints.
type CheckpointStatus struct {
	// Manifest is nil before the first checkpoint.
	Manifest *checkpoint.Manifest
	// SpentBytes is what all runs have stored beyond checkpoint.SmallestRunSize each.
	SpentBytes int64
	// OverwrittenIndex is at least the VacatedIndex of each segment that a write has emptied, and the index of
	// each overwrite of a large object. It is not stored.
	OverwrittenIndex uint64
	// WaitingSince is the Unix milliseconds of the first urgent write that the checkpoint lacks, or 0.
	WaitingSince int64
	checkpoint.Activity
}

// checkpointState is the part of a Machine for checkpoints. The Machine's mutex guards the status.
type checkpointState struct {
	CheckpointStatus
	keyLog checkpoint.KeyLog
	// lastOverwriteIndex is the last entry that has overwritten a sealed tile or a large object.
	lastOverwriteIndex uint64
	// hadUrgentKeys is View.HasUrgentKeys as Load has found it stored.
	hadUrgentKeys bool
	// committedIndex is the last entry whose batch is in the store.
	committedIndex atomic.Uint64
	// batch is that of the running Apply, whose last entry is lastIndex.
	batch                 trackingBatch
	firstIndex, lastIndex uint64
	// entryIndex is the entry that is being applied. It dates changes, so that they do not depend on the grouping of entries.
	entryIndex uint64
}

// trackingBatch collects the keys that a checkpoint must follow.
type trackingBatch struct {
	kv.Batch
	keys           checkpoint.KeyGroup
	hasDeletedSpan bool
}

func (b *trackingBatch) addKey(key, value []byte) {
	// Every run has the totals.
	if key = key[codec.RecordKeyPrefixLength-1:]; key[0] != codec.TotalsRecordKind && IsCheckpointed(key) {
		b.keys.Add(key)
		b.keys.AddValueSize(len(value))
	}
}

func (b *trackingBatch) Set(key, value []byte) {
	b.addKey(key, value)
	b.Batch.Set(key, value)
}

func (b *trackingBatch) Delete(key []byte) {
	b.addKey(key, nil)
	b.Batch.Delete(key)
}

func (b *trackingBatch) DeleteSpan(span kv.Span) {
	b.hasDeletedSpan = b.hasDeletedSpan || IsCheckpointed(span.Start[codec.RecordKeyPrefixLength-1:])
	b.Batch.DeleteSpan(span)
}

// IsCheckpointed reports whether checkpoints have a record, given its key from the kind on. They leave out only
// what is of no use without the journals, what a replica derives from its index, and themselves.
func IsCheckpointed(key []byte) bool {
	switch key[0] {
	case codec.PayloadRecordKind, codec.PayloadUsageRecordKind, codec.ResultRecordKind, codec.HistoryRecordKind,
		codec.BucketUsageRecordKind, codec.SegmentSummaryRecordKind, codec.CheckpointRecordKind:
		return false
	case codec.OutboxRecordKind, codec.ChangeLogHeaderRecordKind, codec.PublisherRecordKind, codec.ChangeLogRecordKind:
		return false // A forced recovery ends all cursors.
	case codec.SegmentRecordKind, codec.SegmentUsageRecordKind:
		return !checkpoint.IsPart(chunkstore.ReadSegmentID(wire.NewReader(key[1:])))
	}
	return true
}

func (s *checkpointState) beginBatch(batch kv.Batch, firstIndex, lastIndex uint64) kv.Batch {
	s.batch.Batch, s.batch.hasDeletedSpan = batch, false
	s.firstIndex, s.lastIndex = firstIndex, lastIndex
	return &s.batch
}

// noteTile is told of each entry that is added (sign 1) or removed (sign -1).
func (s *checkpointState) noteTile(entry *tileindex.Entry, sign int) {
	if !entry.Location.IsStaged() || sign < 0 && s.Manifest != nil && entry.Location.PayloadIndex <= s.Manifest.Index {
		s.UrgentIndex = s.entryIndex
	}
}

// noteOperation updates the activity. An operation that is not listed here is urgent.
func (c *applyContext) noteOperation(applied Operation) {
	isUrgent := false
	switch o := applied.(type) {
	case *WriteOperation:
		isUrgent = slices.ContainsFunc(o.Mutations, func(mutation protocol.Mutation) bool {
			return mutation.Kind != protocol.MutationPut && mutation.Kind != protocol.MutationDelete
		})
		if s := &c.checkpoints; s.WaitingSince == 0 && s.UrgentIndex == s.entryIndex {
			s.WaitingSince = o.ModifiedAt
		}
	case *RelocateOperation:
		for index := range o.Moves {
			c.markVacated(o.Moves[index].Source.Segment)
		}
	case *SplitOperation:
		// Until the next checkpoint, a recovery may continue from before the split, and use the tiles of a child.
		manifest := c.checkpoints.Manifest
		if manifest.HasRecords() && manifest.Keys != c.rangeState.Load().Keys || !manifest.HasRecords() && len(o.References) > 0 {
			isUrgent = true
			for _, reference := range o.References {
				c.markVacated(reference.Segment)
			}
		}
	case *CatalogOperation, *RemoveSegmentsOperation, *ReplaceChunksOperation, *MoveChunksOperation, *MapVersionOperation, *PrefixDeleteOperation, *CheckpointOperation:
	case *ExpireHistoryOperation:
	case *SlideOperation, *FeedOperation:
	default:
		isUrgent = true
	}
	if isUrgent {
		c.checkpoints.UrgentIndex = c.checkpoints.entryIndex
	}
}

func (c *applyContext) markVacated(id chunkstore.SegmentID) {
	if id.Term == 0 {
		return
	}
	if source := c.findSegment(id); source != nil {
		c.segments.pin(source)
		source.VacatedIndex = c.checkpoints.entryIndex
		c.checkpoints.VacatedIndex, c.checkpoints.UrgentIndex = source.VacatedIndex, source.VacatedIndex
	}
}

// noteRemovedEntry keeps the segment of an overwritten tile for the last checkpoint, which lacks the new content.
func (c *applyContext) noteRemovedEntry(entry *tileindex.Entry, isOverwritten bool) {
	if isOverwritten && isLargeObject(entry) {
		c.checkpoints.OverwrittenIndex, c.checkpoints.lastOverwriteIndex = c.checkpoints.entryIndex, c.checkpoints.entryIndex
	}
	if entry.Location.IsSealed() {
		c.noteRemovedMember(entry.Location.Segment, isOverwritten)
	}
	if entry.IsIndexed() {
		c.noteRemovedMember(entry.GetPage().Segment, isOverwritten)
	}
}

// noteRemovedMember is noteRemovedEntry for the segment of a tile, or the listing table of its page.
func (c *applyContext) noteRemovedMember(id chunkstore.SegmentID, isOverwritten bool) {
	if id.Term == 0 {
		return
	}
	source := c.getSegment(id)
	if isOverwritten {
		c.segments.pin(source)
		source.VacatedIndex, c.checkpoints.lastOverwriteIndex = c.checkpoints.entryIndex, c.checkpoints.entryIndex
	}
	if source.LiveBytes == 0 {
		c.checkpoints.OverwrittenIndex = max(c.checkpoints.OverwrittenIndex, source.VacatedIndex)
	}
}

// logChangedKeys follows the last change to the batch, and precedes its commit.
func (m *Machine) logChangedKeys() {
	s := &m.checkpoints
	if s.batch.keys.IsEmpty() && !s.batch.hasDeletedSpan && s.UrgentIndex < s.firstIndex {
		return
	}
	maxSize := firstKeyLogSize
	m.mutex.Lock()
	s.ChangeIndex = s.lastIndex
	m.mutex.Unlock()
	if s.Manifest != nil {
		maxSize = checkpoint.MaxKeyLogSize
		m.storeActivity()
	}
	s.keyLog.Append(s.firstIndex, s.lastIndex, &s.batch.keys, maxSize)
	if s.batch.hasDeletedSpan {
		s.keyLog.Reset(s.lastIndex)
	}
}

func (m *Machine) getCheckpointKey(suffix byte) []byte {
	return append(codec.GetRecordKey(m.id, codec.CheckpointRecordKind), suffix)
}

func (m *Machine) storeActivity() {
	s := &m.checkpoints
	value := wire.AppendUvarint(append(make([]byte, 0, 32), codec.RecordVersion1), s.ChangeIndex)
	value = wire.AppendUvarint(wire.AppendUvarint(value, s.UrgentIndex), s.VacatedIndex)
	value = wire.AppendUvarint(wire.AppendUvarint(value, s.lastOverwriteIndex), s.WaitingSince)
	s.batch.Set(m.getCheckpointKey(activitySuffix), wire.AppendBool(value, len(m.urgentKeys) > 0))
}

// loadCheckpoints follows the loading of the segments and payloads. The caller holds the mutex.
func (m *Machine) loadCheckpoints(appliedIndex uint64) error {
	s := &m.checkpoints
	s.CheckpointStatus = CheckpointStatus{Activity: checkpoint.Activity{ChangeIndex: appliedIndex}}
	if m.totals.TileCount > int64(m.totals.StagedCount) {
		s.UrgentIndex = appliedIndex
	}
	if m.segments.summary.totals.Count > 0 {
		// No activity is stored before the first checkpoint, so any entry may have moved tiles.
		s.UrgentIndex, s.VacatedIndex = appliedIndex, appliedIndex
	}
	iterator, err := m.store.NewIterator(codec.GetShardSpan(m.id))
	if err != nil {
		return err
	}
	if value, isFound := iterator.Find(m.getCheckpointKey(activitySuffix)); isFound {
		err = codec.DecodeRecord(codec.CheckpointRecordKind, value, func(reader *wire.Reader) {
			s.Activity = checkpoint.Activity{ChangeIndex: reader.Uvarint(), UrgentIndex: reader.Uvarint(), VacatedIndex: reader.Uvarint()}
			if reader.Len() > 0 { // The record of an earlier release ends here.
				s.OverwrittenIndex, s.WaitingSince = reader.Uvarint(), int64(reader.Uvarint())
			}
			s.hadUrgentKeys = reader.Len() > 0 && reader.Bool()
		})
	}
	if value, isFound := iterator.Find(m.getCheckpointKey(manifestSuffix)); isFound && err == nil {
		err = codec.DecodeRecord(codec.CheckpointRecordKind, value, func(reader *wire.Reader) {
			s.SpentBytes, s.Manifest = int64(reader.Uvarint()), checkpoint.ReadManifest(reader)
		})
	}
	s.lastOverwriteIndex = s.OverwrittenIndex
	m.segments.setMaxVacatedIndex(max(s.VacatedIndex, s.OverwrittenIndex))
	s.keyLog.Reset(s.ChangeIndex)
	s.committedIndex.Store(appliedIndex)
	return errors.Join(err, iterator.Close())
}

// CheckpointOperation replaces the shard's checkpoint. The parts that it no longer has become dead segments.
type CheckpointOperation struct {
	// Cause is device.CauseCheckpoint if the write budget pays.
	Cause    device.Cause
	Manifest *checkpoint.Manifest
	// Parts is those of the last run.
	Parts []SegmentRecord
}

// Append implements Operation.
func (o *CheckpointOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(o.Manifest.Append(append(buffer, checkpointKind, byte(o.Cause))), o.Parts)
}

func readCheckpointOperation(reader *wire.Reader) *CheckpointOperation {
	return &CheckpointOperation{Cause: device.Cause(reader.Byte()), Manifest: checkpoint.ReadManifest(reader), Parts: codec.ReadSlice(reader, readSegmentRecord)}
}

// NewPartRecord returns the record of a checkpoint's part, which names no tile.
func NewPartRecord(written *segment.Layout) SegmentRecord {
	return SegmentRecord{Layout: written, FirstKey: redactedKey, LastKey: redactedKey}
}

func (o *CheckpointOperation) loadRecords(*tileindex.Update) {}

func (o *CheckpointOperation) apply(c *applyContext) WriteResult {
	s := &c.checkpoints
	var storedBytes int64
	for _, record := range o.Parts {
		c.insertSegment(record)
		storedBytes += int64(record.Layout.GetStoredBytes())
	}
	if o.Cause == device.CauseCheckpoint {
		c.totals.Ledger.RecordCompaction(storedBytes)
		s.SpentBytes += max(storedBytes-checkpoint.SmallestRunSize, 0)
	}
	isCurrent := map[checkpoint.PartID]bool{}
	for part := range o.Manifest.VisitParts {
		isCurrent[part] = true
	}
	for _, part := range c.segments.listCheckpointParts() {
		if isCurrent[checkpoint.GetPartID(part.Layout.ID)] == (part.LiveBytes > 0) {
			continue
		}
		part.LiveBytes = part.Layout.TileBytes - part.LiveBytes
		c.applied.HasDeadSegment = c.applied.HasDeadSegment || part.LiveBytes == 0
		c.markChanged(part)
	}
	s.Manifest = o.Manifest
	if o.Manifest.Index >= s.UrgentIndex {
		s.WaitingSince = 0
	} else if s.WaitingSince != 0 {
		s.WaitingSince = max(s.WaitingSince, o.Manifest.Time)
	}
	s.keyLog.Trim(o.Manifest.Index)
	c.batch.Set(c.getCheckpointKey(manifestSuffix), o.Manifest.Append(wire.AppendUvarint([]byte{codec.RecordVersion1}, s.SpentBytes)))
	c.storeActivity()
	return WriteResult{}
}

// GetCheckpointStatus needs the lock.
func (v View) GetCheckpointStatus() CheckpointStatus { return v.machine.checkpoints.CheckpointStatus }

// GetKeyLog returns the keys of recent changes, from their kind on. It needs no lock.
func (v View) GetKeyLog() *checkpoint.KeyLog { return &v.machine.checkpoints.keyLog }

// GetCommittedIndex returns an entry whose effect every later iterator has. It needs no lock.
func (v View) GetCommittedIndex() uint64 { return v.machine.checkpoints.committedIndex.Load() }
