package tileindex

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
)

// A page has the details of one block's tiles, by ordinal. It is a member of a listing table on the capacity disks.
//
//	version    1 byte
//	header     varints: the tile count, the least time, and the sizes of a row's time and attribute end
//	affixes    the prefix and the suffix of all attributes, each with its length
//	rows       CRC32C, MD5, time after the least one, and the end of the tile's part of the last field
//	attributes those of each tile, without the affixes

const (
	pageVersion = 1
	// pageRowSize is that of a row without its two fields of variable size.
	pageRowSize = 4 + md5.Size
	// These sizes are without attributes.
	maxPageHeaderSize, maxPageRowSize = 32, pageRowSize + 12
)

// PageRef locates a page. Checksum is its CRC32C.
type PageRef struct {
	Segment      chunkstore.SegmentID
	Offset, Size int
	Checksum     uint32
}

// Append appends the encoding of the reference.
func (p PageRef) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(p.Segment.Append(buffer), p.Offset), p.Size)
	return wire.AppendUint32(buffer, p.Checksum)
}

// ReadPageRef reads what PageRef.Append wrote.
func ReadPageRef(reader *wire.Reader) PageRef {
	return PageRef{
		Segment: chunkstore.ReadSegmentID(reader), Offset: reader.Int(math.MaxUint32), Size: reader.Int(tile.MaxSize),
		Checksum: reader.Uint32(),
	}
}

// findAffixes returns the longest prefix of the attributes of all tiles, and the longest suffix of their rests.
func findAffixes(tiles []Record) (prefix, suffix []byte) {
	prefix = tiles[0].Entry.Info.Attributes
	for index := range tiles {
		prefix = prefix[:wire.GetSharedLength(prefix, tiles[index].Entry.Info.Attributes)]
	}
	suffix = tiles[0].Entry.Info.Attributes[len(prefix):]
	for index := range tiles {
		for !bytes.HasSuffix(tiles[index].Entry.Info.Attributes[len(prefix):], suffix) {
			suffix = suffix[1:]
		}
	}
	return prefix, suffix
}

func countBytes(value uint64) int { return (bits.Len64(value) + 7) / 8 }

// encodePage takes the tiles of block by ordinal.
func encodePage(block *Block, tiles []Record) []byte {
	prefix, suffix := findAffixes(tiles)
	var attributes []byte
	ends := make([]uint64, len(tiles))
	for index := range tiles {
		whole := tiles[index].Entry.Info.Attributes
		attributes = append(attributes, whole[len(prefix):len(whole)-len(suffix)]...)
		ends[index] = uint64(len(attributes))
	}
	timeSize, endSize := countBytes(uint64(block.NewestAt-block.OldestAt)), countBytes(uint64(len(attributes)))
	page := wire.AppendUvarint(wire.AppendUvarint([]byte{pageVersion}, len(tiles)), block.OldestAt)
	page = wire.AppendBytes(wire.AppendBytes(append(page, byte(timeSize), byte(endSize)), prefix), suffix)
	page = slices.Grow(page, len(tiles)*(pageRowSize+timeSize+endSize)+len(attributes))
	for index := range tiles {
		info := &tiles[index].Entry.Info
		page = append(wire.AppendUint32(page, info.Checksum), info.MD5[:]...)
		page = appendFixed(appendFixed(page, uint64(info.ModifiedAt-block.OldestAt), timeSize), ends[index], endSize)
	}
	return append(page, attributes...)
}

// GetPage returns the page that has the details of an indexed tile.
func (e *Entry) GetPage() PageRef { return e.block.Page }

// ParsePage returns the entry with its details, which do not alias page. page has been verified against GetPage.
func (e *Entry) ParsePage(page []byte) (Entry, error) {
	reader := wire.NewReader(page)
	version, tileCount, oldestAt := reader.Byte(), reader.Int(maxEncodedTileCount), int64(reader.Uvarint())
	timeSize, endSize := reader.Int(8), reader.Int(4)
	prefix, suffix, rowSize := reader.Bytes(), reader.Bytes(), pageRowSize+timeSize+endSize
	rows, attributes := reader.Raw(tileCount*rowSize), reader.Rest()
	if version != pageVersion || reader.Err() != nil || e.ordinal >= tileCount {
		return Entry{}, fmt.Errorf("decode a listing page of format version %d: %w", version, wire.ErrMalformed)
	}
	earlier, row := rows[:e.ordinal*rowSize], rows[e.ordinal*rowSize:][:rowSize]
	start, end := readFixed(earlier[max(len(earlier)-endSize, 0):]), readFixed(row[rowSize-endSize:])
	if start > end || end > uint64(len(attributes)) {
		return Entry{}, fmt.Errorf("decode row %d of a listing page: %w", e.ordinal, wire.ErrMalformed)
	}
	return Entry{Location: e.Location, Info: tile.Info{
		Size: e.Info.Size, Checksum: binary.LittleEndian.Uint32(row), MD5: [md5.Size]byte(row[4:]),
		ModifiedAt: oldestAt + int64(readFixed(row[pageRowSize:][:timeSize])),
		Attributes: slices.Concat(prefix, attributes[start:end], suffix),
	}}, nil
}
