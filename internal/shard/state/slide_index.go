package state

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// This file has the operations that turn entries into blocks of a slide index, and back. They need feature level 3.

// IndexTotals sums up the slide indexes of a shard, with the retained blocks.
type IndexTotals struct {
	// TileCount is the live tiles, and Bytes the sum of tileindex.Block.GetStoredSize.
	TileCount, BlockCount, Bytes int64
}

func (t IndexTotals) append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, t.TileCount), t.BlockCount), t.Bytes)
}

func readIndexTotals(reader *wire.Reader) IndexTotals {
	return IndexTotals{int64(reader.Uvarint()), int64(reader.Uvarint()), int64(reader.Uvarint())}
}

// CountTileRecords returns the number of records that locate the shard's tiles.
func (t Totals) CountTileRecords() int64 {
	return t.TileCount - t.Indexed.TileCount + 2*t.Indexed.BlockCount
}

// CountLiveIndexedTiles returns the indexed tiles that are no versions.
func (t Totals) CountLiveIndexedTiles() int64 { return t.Indexed.TileCount - t.Versions.IndexedCount }

// IndexOperation replaces entries by blocks. It skips a block unless that gives exactly the current entries of its keys.
type IndexOperation struct {
	// Added has the record of the blocks' listing table, in the first operation for that table.
	Added  []SegmentRecord
	Blocks []tileindex.NewBlock

	records [][]*tileindex.Record
}

// Append implements Operation.
func (o *IndexOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(codec.AppendSlice(append(buffer, indexKind), o.Added), o.Blocks)
}

func readIndexOperation(reader *wire.Reader) *IndexOperation {
	added := codec.ReadSlice(reader, readSegmentRecord)
	return &IndexOperation{Added: added, Blocks: codec.ReadSlice(reader, tileindex.ReadNewBlock)}
}

func (o *IndexOperation) loadRecords(update *tileindex.Update) {
	for _, block := range o.Blocks {
		o.records = append(o.records, update.GetBlocks().RequestTiles(block.LoadedBlock))
	}
}

func (o *IndexOperation) apply(c *applyContext) WriteResult {
	for _, record := range o.Added {
		c.addSegment(record, device.CauseCompaction) // The write budget pays.
	}
	isUnfit := func(record *tileindex.Record) bool { return !record.IsIndexable() }
	for index, block := range o.Blocks {
		if slices.ContainsFunc(o.records[index], isUnfit) || tileindex.HashRecords(o.records[index]) != block.Digest {
			continue
		}
		c.update.GetBlocks().AddBlock(block.LoadedBlock, o.records[index])
		blockEffects{c}.countBlock(&block.Block, 1)
		c.segments.isolation.addBlock(block.LastKey)
		c.applied.HasShrunkStore = true
	}
	return WriteResult{}
}

// ExpandOperation gives indexed tiles entries of their own again. It skips a tile that has changed.
type ExpandOperation struct {
	// Export has only Records.
	tileindex.Export

	targets []*tileindex.Record
}

// Append implements Operation.
func (o *ExpandOperation) Append(buffer []byte) []byte {
	return o.Export.Append(append(buffer, expandKind))
}

func (o *ExpandOperation) loadRecords(update *tileindex.Update) {
	o.targets = make([]*tileindex.Record, len(o.Records))
	for index := range o.Records {
		update.Request(o.Records[index].Key, &o.targets[index], false)
	}
}

func (o *ExpandOperation) apply(c *applyContext) WriteResult {
	for index, target := range o.targets {
		expanded, current := o.Records[index].Entry, &target.Entry
		if target.Exists && current.IsIndexed() && current.Location == expanded.Location &&
			current.Info.Size == expanded.Info.Size && target.Version == o.Records[index].Version {
			blockEffects{c}.removeTile(current)
			c.markVacated(current.GetPage().Segment)
			c.update.GetBlocks().ConvertEntry(target, expanded)
		}
	}
	return WriteResult{}
}

// PageMove moves the page of the block whose key is LastKey, if that is still Source.
type PageMove struct {
	LastKey tile.RoutingKey
	Source  tileindex.PageRef
	Offset  int
}

// Append appends the encoding of the move.
func (m PageMove) Append(buffer []byte) []byte {
	return wire.AppendUvarint(m.Source.Append(wire.AppendBytes(buffer, m.LastKey)), m.Offset)
}

// MovePagesOperation is a RelocateOperation for the members of listing tables.
type MovePagesOperation struct {
	Cause  device.Cause
	Target SegmentRecord
	Moves  []PageMove
}

// Append implements Operation.
func (o *MovePagesOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(o.Target.Append(append(buffer, movePagesKind, byte(o.Cause))), o.Moves)
}

func readMovePagesOperation(reader *wire.Reader) *MovePagesOperation {
	o := &MovePagesOperation{Cause: device.Cause(reader.Byte()), Target: readSegmentRecord(reader)}
	o.Moves = codec.ReadSlice(reader, func(reader *wire.Reader) PageMove {
		return PageMove{tile.RoutingKey(reader.Text()), tileindex.ReadPageRef(reader), int(reader.Uvarint())}
	})
	return o
}

func (o *MovePagesOperation) loadRecords(update *tileindex.Update) {
	for _, moved := range o.Moves {
		update.GetBlocks().Request(moved.LastKey, false)
	}
}

func (o *MovePagesOperation) apply(c *applyContext) WriteResult {
	c.addSegment(o.Target, o.Cause)
	for _, moved := range o.Moves {
		target := moved.Source
		target.Segment, target.Offset = o.Target.Layout.ID, moved.Offset
		if c.update.GetBlocks().MovePage(moved.LastKey, moved.Source, target) {
			blockEffects{c}.countPage(moved.Source, -1)
			blockEffects{c}.countPage(target, 1)
			c.markVacated(moved.Source.Segment)
		}
	}
	return WriteResult{}
}

// DropBlocksOperation is an ImportOperation of sequence 0 for all tiles of blocks.
type DropBlocksOperation struct {
	Attempt  codec.SplitAttempt
	LastKeys []tile.RoutingKey
}

// Append implements Operation.
func (o *DropBlocksOperation) Append(buffer []byte) []byte {
	return codec.AppendRoutingKeys(o.Attempt.Append(append(buffer, dropBlocksKind)), o.LastKeys)
}

func readDropBlocksOperation(reader *wire.Reader) *DropBlocksOperation {
	return &DropBlocksOperation{codec.SplitAttempt(protocol.ReadFence(reader)), codec.ReadRoutingKeys(reader)}
}

func (o *DropBlocksOperation) loadRecords(update *tileindex.Update) {
	requestBlocks(update, o.LastKeys)
}

func (o *DropBlocksOperation) apply(c *applyContext) WriteResult {
	current := c.rangeState.Load()
	if current.Phase == PhaseActive || current.Attempt != o.Attempt || current.Sequence != 0 {
		return WriteResult{}
	}
	var dropped tileindex.Export
	for _, lastKey := range o.LastKeys {
		blockEffects{c}.removeBlock(lastKey, tileindex.Stamp{})
		dropped.Records = append(dropped.Records, tileindex.ExportedRecord{Key: lastKey})
	}
	if current.Phase == PhaseHandingOff {
		c.update.DropSlides(&dropped, current.Keys)
	}
	return WriteResult{}
}
