package state

import (
	"bytes"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file creates, restores and removes the versions of tileindex/version.go. They need feature level 3. The content
// of a retained tile stays live in its payload or segment, and each version counts in Totals.TileCount.

// fixedVersionSize is about the size of a version without its key and attributes.
const fixedVersionSize = 64

// VersionTotals sums up the versions of a shard.
type VersionTotals struct {
	// Count is all versions, TileCount the retained tiles, and Bytes their size. A large object has its whole size.
	Count, TileCount, Bytes int64
	// EntryBytes is about the uncompressed size of the records of the retained tiles that are not indexed.
	EntryBytes int64
	// IndexedCount and BlockBytes are the part of IndexTotals.TileCount and IndexTotals.Bytes that is in retained blocks.
	IndexedCount, BlockBytes int64
}

// addRecords is called with sign -1 before the operations change records, and with 1 afterwards.
func (t *VersionTotals) addRecords(records []tileindex.Record, sign int64) {
	for index := range records {
		if record := &records[index]; record.Exists && record.IsVersion() {
			t.Count += sign
			if record.Version.Kind == tileindex.VersionTile {
				t.TileCount, t.Bytes = t.TileCount+sign, t.Bytes+sign*int64(record.Entry.Info.GetObjectSize())
			}
			if record.Entry.IsIndexed() {
				t.IndexedCount += sign
			} else if record.Version.Kind == tileindex.VersionTile {
				t.EntryBytes += sign * int64(fixedVersionSize+len(record.Key)+len(record.Entry.Info.Attributes))
			}
		}
	}
}

// addBlock adds (sign 1) or subtracts (sign -1) the versions of a retained block, whose tiles have totals.
func (t *VersionTotals) addBlock(block *tileindex.Block, totals tileindex.TileTotals, sign int64) {
	t.Count, t.IndexedCount = t.Count+sign*totals.TileCount, t.IndexedCount+sign*totals.TileCount
	if block.Version.Kind == tileindex.VersionTile {
		t.TileCount, t.Bytes = t.TileCount+sign*totals.TileCount, t.Bytes+sign*totals.Bytes
	}
}

func (t VersionTotals) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, t.Count), t.TileCount)
	if buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, t.Bytes), t.EntryBytes); t.IndexedCount > 0 {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, t.IndexedCount), t.BlockBytes)
	}
	return buffer
}

func readVersionTotals(reader *wire.Reader) VersionTotals {
	totals := VersionTotals{Count: int64(reader.Uvarint()), TileCount: int64(reader.Uvarint()), Bytes: int64(reader.Uvarint()), EntryBytes: int64(reader.Uvarint())}
	if reader.Len() > 0 {
		totals.IndexedCount, totals.BlockBytes = int64(reader.Uvarint()), int64(reader.Uvarint())
	}
	return totals
}

// Versioning is the part of a WriteOperation to a bucket with an undelete period.
type Versioning struct {
	// ID starts the ID of each mutation's version, and is that of the deleted blocks. It is above those of all earlier writes of the same keys.
	ID string
	// ClockError is the milliseconds by which the ModifiedAt of the write is after its likely time.
	ClockError int64
	// DateError is that of tileindex.Version.
	DateError int64
	// CompletesNoSlide keeps the restored markers from completing their slides.
	CompletesNoSlide bool
	// Holders is empty unless the write is a restore, whose puts bring no content. It then has the ID of the version
	// with the content of each mutation, which is empty for a delete and for the live tile.
	Holders []string
	// RestoredBlocks has the keys of retained blocks that become live again. The write has a put for each of their tiles, whose
	// version is the last of its key. No live block overlaps them.
	RestoredBlocks []tile.RoutingKey

	// versions and holders have the records of the mutations, or nil.
	versions, holders []*tileindex.Record
}

// The flags of a logged Versioning.
const completesNoSlideFlag, dateErrorFlag = 1, 2

func (v *Versioning) append(buffer []byte) []byte {
	if len(v.RestoredBlocks) > 0 {
		buffer = codec.AppendRoutingKeys(append(buffer, blockRestoreKind), v.RestoredBlocks)
	}
	buffer = wire.AppendUvarint(wire.AppendBytes(append(buffer, versionedWriteKind), v.ID), v.ClockError)
	if buffer = wire.AppendBool(buffer, v.CompletesNoSlide); v.DateError > 0 {
		buffer[len(buffer)-1] |= dateErrorFlag
		buffer = wire.AppendUvarint(buffer, v.DateError)
	}
	buffer = wire.AppendUvarint(buffer, len(v.Holders))
	previous := ""
	for _, holder := range v.Holders {
		buffer, previous = wire.AppendKey(buffer, previous, holder), holder
	}
	return buffer
}

func readVersionedWrite(reader *wire.Reader) *WriteOperation {
	versioning, previous := &Versioning{ID: reader.Text(), ClockError: int64(reader.Uvarint())}, ""
	flags := reader.Int(completesNoSlideFlag | dateErrorFlag)
	if versioning.CompletesNoSlide = flags&completesNoSlideFlag != 0; flags&dateErrorFlag != 0 {
		versioning.DateError = int64(reader.Uvarint())
	}
	versioning.Holders = codec.ReadSlice(reader, func(reader *wire.Reader) string {
		previous = reader.Key(previous)
		return previous
	})
	write := readWriteOperation(reader, reader.Byte())
	if write.Versioning = versioning; write.IsRestore() && len(versioning.Holders) != len(write.Mutations) {
		reader.Fail()
	}
	return write
}

// IsRestore reports whether the write's puts take their contents from versions.
func (o *WriteOperation) IsRestore() bool {
	return o.Versioning != nil && len(o.Versioning.Holders) > 0
}

// newVersion returns a version with the times of the write, which has a Versioning.
func (o *WriteOperation) newVersion(kind tileindex.VersionKind) tileindex.Version {
	changedAt, dateError := o.ModifiedAt-o.Versioning.ClockError, o.Versioning.DateError
	return tileindex.Version{Kind: kind, ChangedAt: changedAt, LatestAt: max(o.ModifiedAt, changedAt+dateError), DateError: dateError}
}

func (v *Versioning) getVersionID(index int) string {
	return v.ID + tileindex.NewVersionID(uint64(index))
}

// requestVersions is the part of loadRecords for a write that has a Versioning.
func (o *WriteOperation) requestVersions(update *tileindex.Update) {
	v := o.Versioning
	requestBlocks(update, v.RestoredBlocks)
	v.versions, v.holders = make([]*tileindex.Record, len(o.Mutations)), make([]*tileindex.Record, len(v.Holders))
	for index := range o.Mutations {
		if o.IsInsert && !o.Mutations[index].IsBackdated && v.ClockError == 0 && v.DateError == 0 {
			continue
		}
		key := tile.NewRoutingKey(o.Bucket, o.Mutations[index].Key)
		update.Request(tile.NewVersionKey(key, v.getVersionID(index)), &v.versions[index], true)
		if o.IsRestore() && v.Holders[index] != "" {
			update.Request(tile.NewVersionKey(key, v.Holders[index]), &v.holders[index], false)
		}
	}
}

// checkMutation returns the outcome of the mutation at index.
func (o *WriteOperation) checkMutation(index int) protocol.Outcome {
	if o.IsRestore() && o.Mutations[index].Kind == protocol.MutationPut {
		// An expiry or a purge may have removed the holder since the leader read it.
		switch holder, target := o.Versioning.holders[index], o.Records[index]; {
		case holder == nil && (!target.Exists || target.Entry.IsIndexed()),
			holder != nil && (!holder.Exists || holder.Version.Kind != tileindex.VersionTile || holder.Entry.IsIndexed()):
			return protocol.OutcomeNotFound
		}
	}
	return CheckCondition(&o.Mutations[index], o.Records[index])
}

// versionEffects applies the part of a write that its Versioning describes.
type versionEffects struct {
	c     *applyContext
	write *WriteOperation
}

// addVersion precedes the effect of the mutation at index, and keeps the state that it ends.
func (e versionEffects) addVersion(index int) {
	o := e.write
	if o.Versioning == nil || o.Versioning.versions[index] == nil {
		return
	}
	mutation, target, added := &o.Mutations[index], o.Records[index], o.Versioning.versions[index]
	isPut := mutation.Kind == protocol.MutationPut
	added.Version = o.newVersion(tileindex.VersionTile)
	changedAt, nextModifiedAt := added.Version.ChangedAt, mutation.GetModifiedAt(o.ModifiedAt)
	if o.IsRestore() {
		nextModifiedAt = mutation.Info.ModifiedAt
	}
	if mutation.Kind != protocol.MutationDelete && nextModifiedAt > changedAt {
		added.Version.LatestAt, added.Version.IsNextPostdated = max(added.Version.LatestAt, nextModifiedAt), true
	}
	switch {
	case !target.Exists && isPut && (nextModifiedAt != changedAt || added.Version.DateError > 0):
		added.Version.Kind = tileindex.VersionAbsent
	case !target.Exists:
		return
	case mutation.Kind == protocol.MutationSetAttributes, isPut && o.IsRestore() && o.Versioning.holders[index] == nil:
		added.Entry = target.Entry
		convertToAlias(added, o.Versioning.getVersionID(index))
	case target.Entry.IsIndexed():
		// Only a leader of version 3 changes a tile that it could not expand.
		added.Entry.Info = tile.Info{Size: target.Entry.Info.Size, ModifiedAt: target.Entry.GetOldestAt()}
	default:
		if added.Entry = target.Entry; added.Entry.Location.IsStaged() {
			e.c.getPayload(added.Entry.Location.PayloadIndex).entries = nil
		}
	}
	added.Exists, added.IsChanged = true, true
	e.c.updateLiveTotals(&added.Entry, 1)
}

func convertToAlias(version *tileindex.Record, contentAfter string) {
	info := tile.Info{ModifiedAt: version.Entry.Info.ModifiedAt, Attributes: version.Entry.Info.Attributes}
	version.Entry, version.IsChanged = tileindex.Entry{Info: info}, true
	version.Version.Kind, version.Version.ContentAfter = tileindex.VersionAlias, contentAfter
}

// restoreTile applies the put at index of a restore. The holder's content stays where it is.
func (e versionEffects) restoreTile(index int) {
	c, target, holder := e.c, e.write.Records[index], e.write.Versioning.holders[index]
	if holder != nil {
		if holder.Entry.Location.IsStaged() {
			c.noteStagedPut(target)
		}
		if target.Exists {
			c.removeEntry(target, true)
		}
		target.Entry = holder.Entry
		convertToAlias(holder, e.write.Versioning.getVersionID(index))
		c.updateLiveTotals(&holder.Entry, 1)
	}
	info, restored := &target.Entry.Info, &e.write.Mutations[index].Info
	if info.ModifiedAt != restored.ModifiedAt || !bytes.Equal(info.Attributes, restored.Attributes) {
		markTrailerStale(c, &target.Entry.Location)
	}
	info.ModifiedAt, info.Attributes = restored.ModifiedAt, restored.Attributes
	target.Exists, target.IsChanged = true, true
	if target.Entry.Location.IsStaged() {
		c.getPayload(target.Entry.Location.PayloadIndex).entries = nil
	}
	c.checkpoints.UrgentIndex = c.checkpoints.lastIndex
}

// RemoveVersionsOperation removes versions that have expired, or that a purge erases.
type RemoveVersionsOperation struct {
	// Keys has version keys, the earlier ones of each tile first.
	Keys []tile.RoutingKey
	// Time is in Unix milliseconds, or 0 for a purge. The reclaim time of the contents counts from it.
	Time int64

	records []*tileindex.Record
}

// Append implements Operation.
func (o *RemoveVersionsOperation) Append(buffer []byte) []byte {
	return wire.AppendUvarint(codec.AppendRoutingKeys(append(buffer, removeVersionsKind), o.Keys), o.Time)
}

func readRemoveVersionsOperation(reader *wire.Reader) *RemoveVersionsOperation {
	return &RemoveVersionsOperation{Keys: codec.ReadRoutingKeys(reader), Time: int64(reader.Uvarint())}
}

func (o *RemoveVersionsOperation) loadRecords(update *tileindex.Update) {
	o.records = make([]*tileindex.Record, len(o.Keys))
	for index, key := range o.Keys {
		update.Request(key, &o.records[index], false)
	}
}

func (o *RemoveVersionsOperation) apply(c *applyContext) WriteResult {
	c.reclaimTimes.lastWriteAt = max(c.reclaimTimes.lastWriteAt, o.Time)
	for _, version := range o.records {
		if version.Exists && version.IsVersion() {
			if c.hasLevel4 && o.Time == 0 && version.Version.Kind == tileindex.VersionTile {
				c.update.NotePurgedTile(version.Key.GetTileKey(), version.Entry.GetOldestAt(), version.Version.ChangedAt)
			}
			c.removeEntry(version, false)
			version.Exists, version.IsChanged = false, true
		}
	}
	return WriteResult{}
}
