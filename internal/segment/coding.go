package segment

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// encodeStride is the range of each chunk that is encoded at a time, so that it stays in the CPU cache.
const encodeStride = 32 << 10

// encoders maps a Geometry to its reedsolomon.Encoder.
var encoders sync.Map

func (g Geometry) getEncoder() (reedsolomon.Encoder, error) {
	if encoder, isCached := encoders.Load(g); isCached {
		return encoder.(reedsolomon.Encoder), nil
	}
	encoder, err := reedsolomon.New(g.DataCount, g.ParityCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create encoder for %d+%d: %w", g.DataCount, g.ParityCount, err)
	}
	encoders.Store(g, encoder)
	return encoder, nil
}

// NewLayout sets the offsets of tiles and returns the Layout of the smallest stripe that holds
// them. Encode sets the checksums of its chunks, and the caller their nodes.
func NewLayout(id chunkstore.SegmentID, g Geometry, tiles []Tile) (*Layout, error) {
	if !g.isValid() {
		return nil, fmt.Errorf("geometry %d+%d is invalid", g.DataCount, g.ParityCount)
	}
	layout := &Layout{ID: id, Geometry: g, Chunks: make([]Chunk, g.GetWidth())}
	for index := range tiles {
		entry := &tiles[index]
		if entry.Size != len(entry.Data) || entry.Size > tile.MaxSize || len(entry.Key) > maxRoutingKeyLength {
			return nil, fmt.Errorf("tile %d is invalid: Size %d, %d bytes of Data, %d bytes of Key",
				index, entry.Size, len(entry.Data), len(entry.Key))
		}
		entry.Offset = layout.TileBytes
		layout.TileBytes += entry.Size
	}
	contentSize := getContentSize(tiles)
	layout.DirectorySize = contentSize - layout.TileBytes
	layout.ChunkDataSize = g.getChunkDataSize(contentSize)
	if layout.ChunkDataSize > maxChunkDataSize {
		return nil, fmt.Errorf("chunk data size %d exceeds the limit of %d", layout.ChunkDataSize, maxChunkDataSize)
	}
	for position := range layout.Chunks {
		layout.Chunks[position].Write = id.WriteID
	}
	return layout, nil
}

// Encode builds the chunks of the tiles that NewLayout was given, and sets their checksums. The
// chunks alias buffer, which has GetWidth()*ChunkDataSize bytes of any content.
func (l *Layout) Encode(tiles []Tile, buffer []byte) ([][]byte, error) {
	encoder, err := l.getEncoder()
	if err != nil {
		return nil, err
	}
	for index := range tiles {
		copy(buffer[tiles[index].Offset:], tiles[index].Data)
	}
	contentSize := len(appendDirectory(buffer[:l.TileBytes], tiles))
	clear(buffer[contentSize : l.DataCount*l.ChunkDataSize])

	chunks, ranges := make([][]byte, l.GetWidth()), make([][]byte, l.GetWidth())
	for position := range chunks {
		end := (position + 1) * l.ChunkDataSize
		chunks[position] = buffer[end-l.ChunkDataSize : end : end]
	}
	for start := 0; start < l.ChunkDataSize; start += encodeStride {
		for position, chunk := range chunks {
			ranges[position] = chunk[start:min(start+encodeStride, len(chunk))]
		}
		if err := encoder.Encode(ranges); err != nil {
			return nil, fmt.Errorf("encode parity: %w", err)
		}
	}
	for position, chunk := range chunks {
		l.Chunks[position].Checksum = wire.Checksum(chunk)
	}
	return chunks, nil
}

// Decode fills in the nil elements of ranges at positions. ranges is indexed by position, and
// holds the same byte range of at least DataCount chunks, which Decode does not modify.
func (g Geometry) Decode(ranges [][]byte, positions ...int) error {
	encoder, err := g.getEncoder()
	if err != nil {
		return err
	}
	isRequired := make([]bool, g.GetWidth())
	for _, position := range positions {
		isRequired[position] = true
	}
	if err := encoder.ReconstructSome(ranges, isRequired); err != nil {
		return fmt.Errorf("decode positions %v: %w", positions, err)
	}
	return nil
}
