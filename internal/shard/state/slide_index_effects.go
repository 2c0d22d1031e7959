package state

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// blockEffects keeps the totals and the segments in step with the blocks of slide indexes.
type blockEffects struct{ c *applyContext }

// countBlock adds (sign 1) or subtracts (sign -1) a block with its page. The live totals of its tiles stay.
func (e blockEffects) countBlock(block *tileindex.Block, sign int) {
	totals := &e.c.totals.Indexed
	totals.TileCount += int64(sign * block.CountLiveTiles())
	totals.BlockCount += int64(sign)
	totals.Bytes += int64(sign * block.GetStoredSize())
	if block.IsRetained() {
		e.c.totals.Versions.BlockBytes += int64(sign * block.GetStoredSize())
	}
	if block.Version.Kind != tileindex.VersionGap {
		e.countPage(block.Page, sign)
	}
}

func (e blockEffects) countPage(page tileindex.PageRef, sign int) {
	e.c.updateSegment(page.Segment, sign*page.Size)
}

// removeTile removes the indexed tile of entry from its block.
func (e blockEffects) removeTile(entry *tileindex.Entry) {
	e.c.totals.Indexed.TileCount--
	if emptied := e.c.update.GetBlocks().RemoveTile(entry); emptied != nil {
		e.countBlock(emptied, -1)
	}
}

// importBlock adds a block of a split's parent. targets is from tileindex.BlockUpdate.RequestTiles.
func (e blockEffects) importBlock(block *tileindex.LoadedBlock, targets []*tileindex.Record) {
	if slices.ContainsFunc(targets, func(target *tileindex.Record) bool { return target.Exists }) {
		e.c.failInvariant("an imported block has a key that the shard has already")
	}
	e.c.update.GetBlocks().AddBlock(block, targets)
	e.countBlock(&block.Block, 1)
	for _, target := range targets {
		e.c.updateLiveTotals(&target.Entry, 1)
	}
}

// requestBlocks precedes removeBlock.
func requestBlocks(update *tileindex.Update, lastKeys []tile.RoutingKey) {
	for _, lastKey := range lastKeys {
		update.GetBlocks().Request(lastKey, true)
	}
}

// countWholeBlock adds (sign 1) or subtracts (sign -1) a block with its tiles. named is the update's records among those.
func (e blockEffects) countWholeBlock(block *tileindex.LoadedBlock, named []tileindex.Record, sign int) {
	c, factor, totals := e.c, int64(sign), block.SumTiles(tileindex.AllKeys)
	// Apply counts the named tiles.
	c.usage.addRecords(named, -factor)
	c.usage.addBlock(block, factor)
	if block.IsRetained() {
		c.totals.Versions.addRecords(named, -factor)
		c.totals.Versions.addBlock(&block.Block, totals, factor)
	}
	c.totals.TileCount += factor * totals.TileCount
	c.totals.LiveBytes += factor * totals.Bytes
	c.checkpoints.UrgentIndex = c.checkpoints.entryIndex
	for id, liveBytes := range block.VisitSegments {
		c.updateSegment(id, sign*liveBytes)
	}
	e.countBlock(&block.Block, sign)
}

// removeBlock removes all tiles of the block with key, if there is one, and returns their number.
func (e blockEffects) removeBlock(key tile.RoutingKey, stamp tileindex.Stamp) int {
	c := e.c
	block, named := c.update.GetBlocks().RemoveBlock(key, stamp)
	if block == nil {
		return 0
	}
	e.countWholeBlock(block, named, -1)
	for id := range block.VisitSegments {
		c.noteRemovedMember(id, false)
	}
	c.noteRemovedMember(block.Page.Segment, false)
	c.applied.RemovedBlocks = append(c.applied.RemovedBlocks, block)
	return block.CountLiveTiles()
}

// deleteBlocks applies WriteOperation.DeletedBlocks, and returns the number of deleted tiles.
func (e blockEffects) deleteBlocks(lastKeys []tile.RoutingKey, stamp tileindex.Stamp) (deletedCount int) {
	for _, lastKey := range lastKeys {
		deletedCount += e.removeBlock(lastKey, stamp)
	}
	if deletedCount > 0 {
		e.c.applied.ShrunkLocalities = append(e.c.applied.ShrunkLocalities, lastKeys[0].GetLocality())
	}
	return deletedCount
}

func readSlideDeleteOperation(reader *wire.Reader) *WriteOperation {
	lastKeys := codec.ReadRoutingKeys(reader)
	var write *WriteOperation
	if kind := reader.Byte(); kind == versionedWriteKind {
		write = readVersionedWrite(reader)
	} else {
		write = readWriteOperation(reader, kind)
	}
	write.DeletedBlocks = lastKeys
	return write
}

// NeedsDetails reports whether the outcome or the effect of mutation depends on more of an existing tile than a block
// has. The leader expands such a tile first.
func NeedsDetails(mutation *protocol.Mutation) bool {
	return mutation.Condition == protocol.ConditionMD5 || mutation.Kind == protocol.MutationSetAttributes ||
		mutation.Kind == protocol.MutationPut && mutation.Protection != protocol.ProtectionNone &&
			mutation.Condition != protocol.ConditionAbsent
}
