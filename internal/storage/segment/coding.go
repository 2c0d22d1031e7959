package segment

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
)

// encodeStride is the range of each chunk that is gathered, encoded and checksummed at a time, so
// that it stays in the CPU cache.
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
		if entry.Size != len(entry.Data)+len(entry.Trailer) || entry.Size > tile.MaxSize || len(entry.Key) > maxRoutingKeyLength {
			return nil, fmt.Errorf("tile %d is invalid: Size %d, %d bytes of Data, %d bytes of Key",
				index, entry.Size, len(entry.Data), len(entry.Key))
		}
		entry.Offset = layout.GetDirectoryOffset()
		layout.TileBytes += len(entry.Data)
		layout.TrailerBytes += len(entry.Trailer)
	}
	contentSize := GetContentSize(tiles)
	layout.DirectorySize = contentSize - layout.GetDirectoryOffset()
	layout.ChunkDataSize = g.getChunkDataSize(contentSize)
	if layout.ChunkDataSize > maxChunkDataSize {
		return nil, fmt.Errorf("chunk data size %d exceeds the limit of %d", layout.ChunkDataSize, maxChunkDataSize)
	}
	for position := range layout.Chunks {
		layout.Chunks[position].Write = id.WriteID
	}
	return layout, nil
}

// Encode returns the chunks of the tiles that NewLayout was given, each as consecutive parts, and
// sets their checksums. Data chunks alias the tiles. Parity chunks alias parityBuffer, which has
// ParityCount*ChunkDataSize bytes of any content.
func (l *Layout) Encode(tiles []Tile, parityBuffer []byte) ([][][]byte, error) {
	encoder, err := l.getEncoder()
	if err != nil {
		return nil, err
	}
	content := partReader{parts: make([][]byte, 0, 2*len(tiles)+2)}
	for index := range tiles {
		content.parts = append(content.parts, tiles[index].Data, tiles[index].Trailer)
	}
	directoryAndPadding := make([]byte, l.DataCount*l.ChunkDataSize-l.GetDirectoryOffset())
	appendDirectory(directoryAndPadding[:0], tiles)
	content.parts = append(content.parts, directoryAndPadding, parityBuffer)

	chunks, readers := make([][][]byte, l.GetWidth()), make([]partReader, l.GetWidth())
	for position := range chunks {
		for size := 0; size < l.ChunkDataSize; {
			part := content.readPart(l.ChunkDataSize - size)
			chunks[position], size = append(chunks[position], part), size+len(part)
		}
		readers[position].parts, l.Chunks[position].Checksum = chunks[position], 0
	}
	ranges, gathered := make([][]byte, l.GetWidth()), make([]byte, l.DataCount*min(encodeStride, l.ChunkDataSize))
	for start := 0; start < l.ChunkDataSize; start += encodeStride {
		size := min(encodeStride, l.ChunkDataSize-start)
		for position := range ranges {
			if position < l.DataCount {
				ranges[position] = gathered[position*size:][:size]
				readers[position].fillBuffer(ranges[position])
			} else {
				ranges[position] = readers[position].readPart(size)
			}
		}
		if err := encoder.Encode(ranges); err != nil {
			return nil, fmt.Errorf("encode parity: %w", err)
		}
		for position, encoded := range ranges {
			l.Chunks[position].Checksum = wire.ExtendChecksum(l.Chunks[position].Checksum, encoded)
		}
	}
	return chunks, nil
}

// partReader reads the concatenation of parts, which it does not modify.
type partReader struct {
	parts  [][]byte
	unread []byte
}

// readPart returns the next 1 to maxSize bytes, which alias one part.
func (r *partReader) readPart(maxSize int) []byte {
	for len(r.unread) == 0 {
		r.unread, r.parts = r.parts[0], r.parts[1:]
	}
	part := r.unread[:min(maxSize, len(r.unread))]
	r.unread = r.unread[len(part):]
	return part
}

func (r *partReader) fillBuffer(buffer []byte) {
	for len(buffer) > 0 {
		buffer = buffer[copy(buffer, r.readPart(len(buffer))):]
	}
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
