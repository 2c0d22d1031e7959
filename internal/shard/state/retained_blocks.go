package state

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file retains, restores and removes whole blocks of slide indexes. It needs feature level 3.

// retainBlocks precedes the removal of the write's DeletedBlocks.
func (e versionEffects) retainBlocks() {
	o := e.write
	if o.Versioning == nil {
		return
	}
	version := o.newVersion(tileindex.VersionTile)
	for _, key := range o.DeletedBlocks {
		if retained, named := e.c.update.GetBlocks().RetainBlock(key, o.Versioning.ID, version); retained != nil {
			blockEffects{e.c}.countWholeBlock(retained, named, 1)
		}
	}
}

// restoreBlocks applies the mutations of Versioning.RestoredBlocks, and returns their indexes.
func (e versionEffects) restoreBlocks(stamp tileindex.Stamp) (isApplied map[int]bool) {
	o := e.write
	if o.Versioning == nil || len(o.Versioning.RestoredBlocks) == 0 {
		return nil
	}
	isApplied = map[int]bool{}
	for _, key := range o.Versioning.RestoredBlocks {
		retained := e.c.update.GetBlocks().FindLoadedBlock(key)
		if retained == nil || retained.Version.Kind != tileindex.VersionTile {
			continue // A purge has removed it.
		}
		if indexes := e.findBlockPuts(retained); len(indexes) == retained.CountLiveTiles() {
			e.restoreBlock(retained, indexes)
			for _, index := range indexes {
				isApplied[index] = true
				e.c.update.NoteChange(o.Records[index], stamp, true)
			}
		}
	}
	return isApplied
}

// findBlockPuts returns the indexes of the mutations that give an absent key a tile of retained.
func (e versionEffects) findBlockPuts(retained *tileindex.Block) (indexes []int) {
	o := e.write
	for index, holder := range o.Versioning.holders {
		if holder == nil || !holder.Exists || !holder.Entry.IsIndexed() || o.Records[index].Exists {
			continue
		}
		if block := holder.Entry.GetBlock(); block.LastKey == retained.LastKey && block.VersionID == retained.VersionID &&
			CheckCondition(&o.Mutations[index], o.Records[index]) == protocol.OutcomeOK {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// restoreBlock changes only records that the update has, so Apply counts their usage. The contents stay live.
func (e versionEffects) restoreBlock(retained *tileindex.Block, indexes []int) {
	c, o := e.c, e.write
	targets, holders := make([]*tileindex.Record, len(indexes)), make([]*tileindex.Record, len(indexes))
	for position, index := range indexes {
		targets[position], holders[position] = o.Records[index], o.Versioning.holders[index]
	}
	gap := o.newVersion(tileindex.VersionGap)
	gap.AbsentSince, gap.DateError = retained.Version.ChangedAt, max(gap.DateError, retained.Version.DateError)
	gap.LatestAt = max(gap.LatestAt, gap.ChangedAt+gap.DateError, retained.NewestAt)
	gap.IsNextPostdated = retained.NewestAt > gap.ChangedAt
	live, remainder := c.update.GetBlocks().RestoreBlock(retained.GetKey(), gap, targets, holders)
	blockEffects{c}.countBlock(live, 1)
	blockEffects{c}.countBlock(remainder, 1)
	blockEffects{c}.countBlock(retained, -1)
	c.totals.TileCount += int64(len(indexes))
	c.checkpoints.UrgentIndex = c.checkpoints.entryIndex
}

func readBlockRestore(reader *wire.Reader) *WriteOperation {
	keys := codec.ReadRoutingKeys(reader)
	if reader.Byte() != versionedWriteKind {
		reader.Fail()
	}
	write := readVersionedWrite(reader)
	write.Versioning.RestoredBlocks = keys
	return write
}

// RemoveBlocksOperation is a RemoveVersionsOperation for all versions of retained blocks.
type RemoveBlocksOperation struct {
	Keys []tile.RoutingKey
	Time int64
}

// Append implements Operation.
func (o *RemoveBlocksOperation) Append(buffer []byte) []byte {
	return wire.AppendUvarint(codec.AppendRoutingKeys(append(buffer, removeBlocksKind), o.Keys), o.Time)
}

func (o *RemoveBlocksOperation) loadRecords(update *tileindex.Update) { requestBlocks(update, o.Keys) }

func (o *RemoveBlocksOperation) apply(c *applyContext) WriteResult {
	c.reclaimTimes.lastWriteAt = max(c.reclaimTimes.lastWriteAt, o.Time)
	for _, key := range o.Keys {
		if block := c.update.GetBlocks().FindLoadedBlock(key); c.hasLevel4 && o.Time == 0 && block != nil && block.Version.Kind == tileindex.VersionTile {
			c.update.NotePurgedTile(block.LastKey, block.OldestAt, block.Version.ChangedAt)
		}
		if key.IsVersion() {
			blockEffects{c}.removeBlock(key, tileindex.Stamp{})
		}
	}
	return WriteResult{}
}
