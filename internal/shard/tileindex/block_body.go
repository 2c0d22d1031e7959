package tileindex

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"
)

// blockBody is the keys, locations and sizes of a block's tiles. It is immutable.
type blockBody struct {
	prefix    tile.RoutingKey
	templates []keyTemplate
	// segments has the zero ID for empty tiles.
	segments []chunkstore.SegmentID
	// tiles is in storage order. A tile's index is its ordinal.
	tiles []blockTile
	// getKeys returns the result of sortKeys, which only scans need.
	getKeys func() []orderedKey
}

type blockTile struct {
	// modifiedAt is set only with TrailerUndated.
	modifiedAt                  int64
	numbers                     keyNumbers
	offset, size                uint32
	templateIndex, segmentIndex uint16
	trailer                     Trailer
}

// compareStorageOrder orders the tiles of a block.
func compareStorageOrder(a, b Record) int {
	first, second := &a.Entry.Location, &b.Entry.Location
	return cmp.Or(cmp.Compare(first.Segment.Shard, second.Segment.Shard),
		cmp.Compare(first.Segment.Term, second.Segment.Term), cmp.Compare(first.Segment.Sequence, second.Segment.Sequence),
		first.Offset-second.Offset, strings.Compare(string(a.Key), string(b.Key)))
}

// encodeBody takes the tiles of block by ordinal.
func encodeBody(block *Block, tiles []Record) []byte {
	var encoded columns
	encoded.appendKeys(tiles, len(getSharedPrefix(block.FirstKey, block.LastKey)))
	encoded.appendSegments(tiles)
	var previous Entry
	previousTime := block.OldestAt
	for ordinal := range tiles {
		entry := &tiles[ordinal].Entry
		gap, trailer := uint32(entry.Location.Offset), entry.Location.Trailer
		if entry.Location.Segment == previous.Location.Segment {
			gap -= uint32(previous.Location.Offset + previous.Info.Size + int(previous.Location.Trailer.Size))
		}
		encoded.appendUnsigned(gapLengthColumn, countBytes(uint64(gap)))
		encoded[gapColumn] = appendFixed(encoded[gapColumn], uint64(gap), countBytes(uint64(gap)))
		encoded[lowSizeColumn] = append(encoded[lowSizeColumn], byte(entry.Info.Size))
		encoded.appendUnsigned(highSizeColumn, entry.Info.Size>>8)
		encoded[trailerColumn] = append(encoded[trailerColumn], trailer.Size, byte(trailer.State))
		if trailer.State == TrailerUndated {
			encoded.appendSigned(trailerColumn, entry.Info.ModifiedAt-previousTime)
			previousTime = entry.Info.ModifiedAt
		}
		previous = *entry
	}
	return encoded.encode()
}

func (c *columns) appendSegments(tiles []Record) {
	var previous chunkstore.SegmentID
	for len(tiles) > 0 {
		id, count := tiles[0].Entry.Location.Segment, 1
		for count < len(tiles) && tiles[count].Entry.Location.Segment == id {
			count++
		}
		c.appendSigned(segmentColumn, int64(id.Shard)-int64(previous.Shard))
		c.appendSigned(segmentColumn, int64(id.Term-previous.Term))
		c.appendSigned(segmentColumn, int64(id.Sequence-previous.Sequence))
		c.appendUnsigned(runLengthColumn, count)
		previous, tiles = id, tiles[count:]
	}
}

func (c *columnReaders) readSegments(body *blockBody) {
	var id chunkstore.SegmentID
	for rest := body.tiles; len(rest) > 0; {
		id.Shard += clustermap.ShardID(c.readSigned(segmentColumn))
		id.Term += uint64(c.readSigned(segmentColumn))
		id.Sequence += uint64(c.readSigned(segmentColumn))
		count := max(c[runLengthColumn].Int(len(rest)), 1)
		for index := range count {
			rest[index].segmentIndex = uint16(len(body.segments))
		}
		body.segments, rest = append(body.segments, id), rest[count:]
	}
}

// readExtents follows readSegments.
func (c *columnReaders) readExtents(body *blockBody, modifiedAt int64) {
	var end uint32
	for ordinal := range body.tiles {
		decoded := &body.tiles[ordinal]
		if ordinal > 0 && decoded.segmentIndex != body.tiles[ordinal-1].segmentIndex {
			end = 0
		}
		if gapLength := c[gapLengthColumn].Byte(); gapLength > 0 {
			end += uint32(readFixed(c[gapColumn].Raw(int(gapLength))))
		}
		decoded.offset, decoded.size = end, uint32(c[highSizeColumn].Int(tile.MaxSize>>8))<<8|uint32(c[lowSizeColumn].Byte())
		decoded.trailer = Trailer{Size: c[trailerColumn].Byte(), State: TrailerState(c[trailerColumn].Byte())}
		if !decoded.trailer.isValid() {
			c[trailerColumn].Fail()
		} else if decoded.trailer.State == TrailerUndated {
			modifiedAt += c.readSigned(trailerColumn)
			decoded.modifiedAt = modifiedAt
		}
		end += decoded.size + uint32(decoded.trailer.Size)
	}
}

// decodeBody verifies encoded against block. The result does not alias it.
func decodeBody(block *Block, encoded []byte) (*blockBody, error) {
	if checksum := wire.Checksum(encoded); checksum != block.bodyChecksum {
		return nil, fmt.Errorf("a block of a slide index has the checksum %08x, expected %08x", checksum, block.bodyChecksum)
	}
	body := &blockBody{prefix: getSharedPrefix(block.FirstKey, block.LastKey), tiles: make([]blockTile, block.TileCount)}
	body.getKeys = sync.OnceValue(body.sortKeys)
	err := codec.DecodeRecord(codec.BlockBodyRecordKind, encoded, func(reader *wire.Reader) {
		var readers columnReaders
		readers.open(reader)
		readers.readKeys(body)
		readers.readSegments(body)
		readers.readExtents(body, block.OldestAt)
		if !readers.isFinished() {
			reader.Fail()
		}
	})
	if err != nil {
		return nil, err
	}
	return body, nil
}

// getEntry returns an entry without details.
func (b *blockBody) getEntry(block *Block, ordinal int) Entry {
	if block.Version.Kind == VersionGap {
		return Entry{block: block, ordinal: ordinal}
	}
	decoded := &b.tiles[ordinal]
	entry := Entry{
		Location: Location{Segment: b.segments[decoded.segmentIndex], Offset: int(decoded.offset), Trailer: decoded.trailer},
		Info:     tile.Info{Size: int(decoded.size), ModifiedAt: block.NewestAt}, block: block, ordinal: ordinal,
	}
	if decoded.trailer.State == TrailerUndated {
		entry.Info.ModifiedAt = decoded.modifiedAt
	}
	return entry
}
