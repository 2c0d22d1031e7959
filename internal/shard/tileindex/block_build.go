package tileindex

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	// DefaultBlockTileCount is the limit of the tiles of a new block.
	DefaultBlockTileCount = 2048
	// maxBlockSourceSize is that of its keys and attributes.
	maxBlockSourceSize = 512 << 10
)

// IsIndexable reports whether a block can replace the entry. A large object's manifest is needed by the apply that
// removes it, and a completion marker is read without its slide.
func (r *Record) IsIndexable() bool {
	manifest, _ := tile.SplitManifest(r.Entry.Info.Attributes)
	return r.Exists && !r.Entry.IsIndexed() && !r.Entry.Location.IsStaged() && !r.Entry.IsLost() && manifest == nil &&
		!strings.HasSuffix(string(r.Key), tile.CompletionMarker)
}

// NewBlock is a block that may replace the entries of its tiles.
type NewBlock struct {
	*LoadedBlock
	// Digest is the HashRecords of the entries that the encoded body and page give.
	Digest uint64
	// EncodedPage is not in the log. Its writer sets the Segment and the Offset of Page.
	EncodedPage []byte
}

// Append appends the encoding of the block in the log.
func (b NewBlock) Append(buffer []byte) []byte {
	return wire.AppendUint64(b.LoadedBlock.Append(buffer), b.Digest)
}

// ReadNewBlock reads what NewBlock.Append wrote.
func ReadNewBlock(reader *wire.Reader) NewBlock {
	return NewBlock{LoadedBlock: ReadLoadedBlock(reader), Digest: reader.Uint64()}
}

// HashRecords returns a digest of the keys and the whole entries of records.
func HashRecords(records []*Record) (digest uint64) {
	var buffer []byte
	for _, record := range records {
		buffer = record.Entry.append(wire.AppendBytes(buffer[:0], record.Key))
		digest = xxh3.HashSeed(buffer, digest)
	}
	return digest
}

// BuildBlocks divides tiles evenly into blocks of at most maxTileCount, whose pages have at most maxPageSize bytes.
// The tiles are indexable, in one locality and in key order.
func BuildBlocks(tiles []Record, maxTileCount, maxPageSize int) (blocks []NewBlock, err error) {
	for len(tiles) > 0 {
		blockCount := (len(tiles) + maxTileCount - 1) / maxTileCount
		count, size := 0, 0
		for pageSize := maxPageHeaderSize; count*blockCount < len(tiles) && size < maxBlockSourceSize; count++ {
			attributeSize := len(tiles[count].Entry.Info.Attributes)
			size, pageSize = size+len(tiles[count].Key)+attributeSize, pageSize+maxPageRowSize+attributeSize
			if pageSize > maxPageSize && count > 0 {
				break
			}
		}
		built, err := buildBlock(tiles[:count])
		if err != nil {
			return nil, err
		}
		blocks, tiles = append(blocks, built), tiles[count:]
	}
	return blocks, nil
}

func buildBlock(tiles []Record) (built NewBlock, err error) {
	var totals TileTotals
	for index := range tiles {
		totals.add(tiles[index].getTotals())
	}
	built.LoadedBlock = &LoadedBlock{Block: Block{
		FirstKey: tiles[0].Key, LastKey: tiles[len(tiles)-1].Key, TileCount: len(tiles),
		OldestAt: totals.OldestAt, NewestAt: totals.NewestAt,
	}}
	tiles = slices.SortedFunc(slices.Values(tiles), compareStorageOrder)
	built.EncodedPage, built.encodedBody = encodePage(&built.Block, tiles), encodeBody(&built.Block, tiles)
	built.Page = PageRef{Size: len(built.EncodedPage), Checksum: wire.Checksum(built.EncodedPage)}
	built.bodySize, built.bodyChecksum = len(built.encodedBody), wire.Checksum(built.encodedBody)
	if built.body, err = decodeBody(&built.Block, built.encodedBody); err != nil {
		return built, err
	}
	decoded := make([]*Record, 0, len(tiles))
	for key, entry := range built.VisitEntries {
		record := &tiles[len(decoded)]
		if record.Entry, err = entry.ParsePage(built.EncodedPage); err != nil {
			return built, err
		}
		record.Key, decoded = key, append(decoded, record)
	}
	built.Digest = HashRecords(decoded)
	return built, nil
}
