package tileindex

import (
	"math/bits"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"
)

// The slide index of a slide is its blocks. Each has replaced the entries of up to a few thousand tiles, which are then
// indexed. Blocks do not overlap, and a key that is live in one has no entry of its own. A block lacks the details of
// its tiles: their checksums, MD5s, times and attributes. Those are in its page, and in the tiles' trailers.
// See journal/decisions/slide-index.md.

// maxEncodedTileCount is the format's limit of the tiles of a block.
const maxEncodedTileCount = 1 << 14

// Block is the small record of a block, which has all that can change. A value is immutable.
type Block struct {
	// FirstKey and LastKey are in one locality. LastKey identifies the block.
	FirstKey, LastKey tile.RoutingKey
	// TileCount includes the removed tiles, and so do the bounds of the tiles' times.
	TileCount          int
	OldestAt, NewestAt int64
	Page               PageRef

	bodySize     int
	bodyChecksum uint32
	// removed has a bit for each ordinal that is deleted, or has an entry again. It omits the last zero bytes.
	removed string
}

// GetRange returns the smallest range with all keys of the block.
func (b *Block) GetRange() tile.Range { return tile.Range{Start: b.FirstKey, End: b.LastKey + "\x00"} }

// GetStoredSize returns about the bytes that the block takes on one SSD.
func (b *Block) GetStoredSize() int {
	const fixedSize = 64
	return fixedSize + b.bodySize + len(b.LastKey)
}

// CountLiveTiles returns the number of tiles that are not removed.
func (b *Block) CountLiveTiles() int {
	count := b.TileCount
	for index := range len(b.removed) {
		count -= bits.OnesCount8(b.removed[index])
	}
	return count
}

func (b *Block) isLive(ordinal int) bool {
	return ordinal/8 >= len(b.removed) || b.removed[ordinal/8]>>(ordinal%8)&1 == 0
}

func (b *Block) removeTile(ordinal int) {
	removed := make([]byte, max(len(b.removed), ordinal/8+1))
	copy(removed, b.removed)
	removed[ordinal/8] |= 1 << (ordinal % 8)
	b.removed = string(removed)
}

// appendFields appends all but LastKey.
func (b *Block) appendFields(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendKey(buffer, b.LastKey, b.FirstKey), b.TileCount)
	buffer = b.Page.Append(wire.AppendUvarint(wire.AppendUvarint(buffer, b.OldestAt), b.NewestAt-b.OldestAt))
	return wire.AppendBytes(wire.AppendUint32(wire.AppendUvarint(buffer, b.bodySize), b.bodyChecksum), b.removed)
}

func readBlock(reader *wire.Reader, lastKey tile.RoutingKey) Block {
	b := Block{LastKey: lastKey, FirstKey: tile.RoutingKey(reader.Key(string(lastKey)))}
	b.TileCount, b.OldestAt = reader.Int(maxEncodedTileCount), int64(reader.Uvarint())
	b.NewestAt, b.Page = b.OldestAt+int64(reader.Uvarint()), ReadPageRef(reader)
	b.bodySize, b.bodyChecksum, b.removed = int(reader.Uvarint()), reader.Uint32(), reader.Text()
	return b
}

// LoadedBlock is a block with its body.
type LoadedBlock struct {
	Block
	body        *blockBody
	encodedBody []byte
}

// Append appends the encoding of the block in the log.
func (b *LoadedBlock) Append(buffer []byte) []byte {
	return append(b.appendFields(wire.AppendBytes(buffer, b.LastKey)), b.encodedBody...)
}

// EncodeRecords returns the values of the block's two stored records.
func (b *LoadedBlock) EncodeRecords() (record, body []byte) {
	return b.appendFields([]byte{codec.RecordVersion1}), b.encodedBody
}

// ReadLoadedBlock reads what LoadedBlock.Append wrote. The result aliases the reader's buffer.
func ReadLoadedBlock(reader *wire.Reader) *LoadedBlock {
	b := &LoadedBlock{Block: readBlock(reader, tile.RoutingKey(reader.Text()))}
	b.encodedBody = reader.Raw(b.bodySize)
	var err error
	if b.body, err = decodeBody(&b.Block, b.encodedBody); err != nil {
		reader.Fail()
	}
	return b
}

// VisitEntries yields the live tiles in key order.
func (b *LoadedBlock) VisitEntries(yield func(tile.RoutingKey, Entry) bool) {
	block := new(b.Block)
	for _, ordered := range b.body.getKeys() {
		if b.isLive(ordered.ordinal) && !yield(ordered.key, b.body.getEntry(block, ordered.ordinal)) {
			return
		}
	}
}

// VisitSegments yields each segment that has live tiles of the block, with their size. That omits the listing table.
func (b *LoadedBlock) VisitSegments(yield func(id chunkstore.SegmentID, liveBytes int) bool) {
	sizes := make([]int, len(b.body.segments))
	for ordinal := range b.body.tiles {
		if b.isLive(ordinal) {
			sizes[b.body.tiles[ordinal].segmentIndex] += int(b.body.tiles[ordinal].size)
		}
	}
	for index, size := range sizes {
		if size > 0 && !yield(b.body.segments[index], size) {
			return
		}
	}
}

// SumTiles returns the totals of the live tiles in keys.
func (b *LoadedBlock) SumTiles(keys tile.Range) TileTotals {
	totals := TileTotals{OldestAt: b.OldestAt, NewestAt: b.NewestAt}
	addTile := func(ordinal int) {
		if b.isLive(ordinal) {
			totals.TileCount, totals.Bytes = totals.TileCount+1, totals.Bytes+int64(b.body.tiles[ordinal].size)
		}
	}
	if keys.Contains(b.FirstKey) && keys.Contains(b.LastKey) {
		for ordinal := range b.body.tiles {
			addTile(ordinal)
		}
		return totals
	}
	for _, ordered := range b.body.getKeys() {
		if keys.Contains(ordered.key) {
			addTile(ordered.ordinal)
		}
	}
	return totals
}

// HasRemovedKey reports whether the block still has the key and the details of a removed tile that matches.
func (b *LoadedBlock) HasRemovedKey(matches func(tile.RoutingKey) bool) bool {
	return slices.ContainsFunc(b.body.getKeys(), func(ordered orderedKey) bool {
		return !b.isLive(ordered.ordinal) && matches(ordered.key)
	})
}

// IsIndexed reports that the entry is from a block, and lacks the details. Of its Info only Size is set then, and
// ModifiedAt is an upper bound. ParsePage and ParseTrailer return the whole entry.
func (e *Entry) IsIndexed() bool { return e.block != nil }

// GetOldestAt returns a lower bound of the tile's ModifiedAt.
func (e *Entry) GetOldestAt() int64 {
	if e.IsIndexed() && e.Location.Trailer.State != TrailerUndated {
		return e.block.OldestAt
	}
	return e.Info.ModifiedAt
}
