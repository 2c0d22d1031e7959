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
	// FirstKey and LastKey are the keys of tiles in one locality.
	FirstKey, LastKey tile.RoutingKey
	// TileCount includes the removed tiles, and so do the bounds of the tiles' times.
	TileCount          int
	OldestAt, NewestAt int64
	Page               PageRef
	// VersionID is empty unless the block is retained. Its tiles are then versions with that ID and Version.
	VersionID string
	Version   Version

	bodySize     int
	bodyChecksum uint32
	// removed has a bit for each ordinal that is deleted, or has an entry again. It omits the last zero bytes.
	removed string
}

// GetKey returns the key that identifies the block: that of the record of its last tile.
func (b *Block) GetKey() tile.RoutingKey { return b.getRecordKey(b.LastKey) }

// IsRetained reports whether the tiles of the block are versions.
func (b *Block) IsRetained() bool { return b.VersionID != "" }

func (b *Block) getRecordKey(tileKey tile.RoutingKey) tile.RoutingKey {
	if b.IsRetained() {
		return tile.NewVersionKey(tileKey, b.VersionID)
	}
	return tileKey
}

// GetRange returns the smallest range with all keys of the block.
func (b *Block) GetRange() tile.Range { return tile.Range{Start: b.FirstKey, End: b.LastKey + "\x00"} }

// GetStoredSize returns about the bytes that the block takes on one SSD.
func (b *Block) GetStoredSize() int {
	const fixedSize = 64
	return fixedSize + b.bodySize + len(b.LastKey)
}

// GetExpandedSize returns about the bytes that the versions of the block's live tiles would take in a checkpoint.
func (b *Block) GetExpandedSize() int64 {
	const versionSize = 12
	return int64(b.CountLiveTiles()) * int64(versionSize+(b.Page.Size+b.bodySize)/max(b.TileCount, 1))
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

// appendFields appends all that GetKey lacks.
func (b *Block) appendFields(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendKey(buffer, b.LastKey, b.FirstKey), b.TileCount)
	buffer = b.Page.Append(wire.AppendUvarint(wire.AppendUvarint(buffer, b.OldestAt), b.NewestAt-b.OldestAt))
	buffer = wire.AppendBytes(wire.AppendUint32(wire.AppendUvarint(buffer, b.bodySize), b.bodyChecksum), b.removed)
	if b.IsRetained() {
		buffer = b.Version.append(buffer)
	}
	return buffer
}

func readBlock(reader *wire.Reader, key tile.RoutingKey) Block {
	lastKey, versionID := key.SplitVersion()
	b := Block{LastKey: lastKey, VersionID: versionID, FirstKey: tile.RoutingKey(reader.Key(string(lastKey)))}
	b.TileCount, b.OldestAt = reader.Int(maxEncodedTileCount), int64(reader.Uvarint())
	b.NewestAt, b.Page = b.OldestAt+int64(reader.Uvarint()), ReadPageRef(reader)
	b.bodySize, b.bodyChecksum, b.removed = int(reader.Uvarint()), reader.Uint32(), reader.Text()
	if b.IsRetained() {
		b.Version = readVersion(reader)
	}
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
	return append(b.appendFields(wire.AppendBytes(buffer, b.GetKey())), b.encodedBody...)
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

// VisitEntries yields the live tiles in key order. Those of a retained block have version keys.
func (b *LoadedBlock) VisitEntries(yield func(tile.RoutingKey, Entry) bool) {
	block := new(b.Block)
	for _, ordered := range b.body.getKeys() {
		if b.isLive(ordered.ordinal) && !yield(b.getRecordKey(ordered.key), b.body.getEntry(block, ordered.ordinal)) {
			return
		}
	}
}

// VisitSegments yields each segment that has live tiles of the block, with their size. That omits the listing table.
func (b *LoadedBlock) VisitSegments(yield func(id chunkstore.SegmentID, liveBytes int) bool) {
	if b.Version.Kind == VersionGap {
		return
	}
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
		if !b.isLive(ordinal) {
			return
		}
		if totals.TileCount++; b.Version.Kind != VersionGap {
			totals.Bytes += int64(b.body.tiles[ordinal].size)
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

// GetBlock returns the block of an indexed tile, and otherwise nil.
func (e *Entry) GetBlock() *Block { return e.block }

// GetOldestAt returns a lower bound of the tile's ModifiedAt.
func (e *Entry) GetOldestAt() int64 {
	if e.IsIndexed() && e.Location.Trailer.State != TrailerUndated {
		return e.block.OldestAt
	}
	return e.Info.ModifiedAt
}
