// Package segment defines a sealed segment: tiles and their directory, packed into the data
// chunks of one Reed-Solomon stripe. It does no I/O.
//
// The concatenated data chunks of a segment hold:
//
//	tiles      unpadded, from offset 0, in storage order, each with its trailer if it has one
//	directory  version byte, varint tile count, one entry for each tile, CRC32C of all these
//	padding    zeros
//
// A directory entry is three varints and a byte string: the tile's size, the lengths of the prefix
// and of the suffix that its routing key shares with the previous entry's, and the length-prefixed
// rest of the key. A suffix length of one more than the previous key's length marks a partial key,
// which shares no suffix. The version is 2 if there is such a key, and otherwise 1.
//
// Parity chunks use the default Vandermonde-derived matrix of
// github.com/klauspost/reedsolomon, over GF(2^8).
//
// An encoded Layout is a version byte (1), the segment ID, the varints DataCount, ParityCount,
// ChunkDataSize, TileBytes and DirectorySize, and for each chunk a varint of twice its node ID,
// its 4-byte checksum and, if 1 was added to that varint, a WriteID other than the segment's.
// Version 2 has the varint TrailerBytes after its version.
package segment

import (
	"math"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

const (
	layoutVersion = 1
	// trailerLayoutVersion is that of a layout with TrailerBytes. It needs feature level 3.
	trailerLayoutVersion = 2
	maxWidth             = 64
	maxChunkDataSize     = 64 << 20
)

// Geometry is the number of data and parity chunks of a stripe.
type Geometry struct {
	DataCount   int
	ParityCount int
}

// GetWidth returns the number of chunks.
func (g Geometry) GetWidth() int { return g.DataCount + g.ParityCount }

// Chunk is where one chunk is stored.
type Chunk struct {
	Node     clustermap.NodeID
	Write    chunkstore.WriteID
	Checksum uint32
}

// Layout is all that a reader needs to know about a segment. It is immutable: a repair makes a
// new Layout.
type Layout struct {
	ID chunkstore.SegmentID
	Geometry
	// ChunkDataSize is the size of each chunk without its header. Data chunk i holds the
	// segment's bytes from i*ChunkDataSize.
	ChunkDataSize int
	// TileBytes is the total size of the tiles, which start at offset 0 and are not padded.
	TileBytes int
	// TrailerBytes is the total size of the trailers, each of which follows its tile.
	TrailerBytes int
	// DirectorySize is the size of the directory, which follows the tiles.
	DirectorySize int
	// Chunks is indexed by position: data chunks, then parity chunks.
	Chunks []Chunk
}

// GetChunkID returns the ID of the chunk at position.
func (l *Layout) GetChunkID(position int) chunkstore.ChunkID {
	return chunkstore.ChunkID{Segment: l.ID, Position: uint8(position), Write: l.Chunks[position].Write}
}

// GetDirectoryOffset returns the size of the tiles and their trailers.
func (l *Layout) GetDirectoryOffset() int { return l.TileBytes + l.TrailerBytes }

// GetPaddingBytes returns the unused bytes of the data chunks.
func (l *Layout) GetPaddingBytes() int {
	return l.DataCount*l.ChunkDataSize - l.GetDirectoryOffset() - l.DirectorySize
}

// GetStoredBytes returns the bytes that the segment takes on capacity disks.
func (l *Layout) GetStoredBytes() int {
	return l.GetWidth() * (l.ChunkDataSize + chunkstore.HeaderSize)
}

// Append appends the encoding of the Layout.
func (l *Layout) Append(buffer []byte) []byte {
	if l.TrailerBytes == 0 {
		buffer = append(buffer, layoutVersion)
	} else {
		buffer = wire.AppendUvarint(append(buffer, trailerLayoutVersion), l.TrailerBytes)
	}
	buffer = l.ID.Append(buffer)
	for _, value := range [...]int{l.DataCount, l.ParityCount, l.ChunkDataSize, l.TileBytes, l.DirectorySize} {
		buffer = wire.AppendUvarint(buffer, value)
	}
	for _, chunk := range l.Chunks {
		taggedNode := uint64(chunk.Node) << 1
		if chunk.Write != l.ID.WriteID {
			taggedNode |= 1
		}
		buffer = wire.AppendUint32(wire.AppendUvarint(buffer, taggedNode), chunk.Checksum)
		if taggedNode&1 != 0 {
			buffer = chunk.Write.Append(buffer)
		}
	}
	return buffer
}

// ReadLayout reads what Layout.Append wrote. If the input is invalid or has another version, it
// calls reader.Fail and returns an empty Layout. It never returns nil.
func ReadLayout(reader *wire.Reader) *Layout {
	version, trailerBytes := reader.Byte(), 0
	if version == trailerLayoutVersion {
		version, trailerBytes = layoutVersion, reader.Int(maxWidth*maxChunkDataSize)
	}
	layout := &Layout{
		TrailerBytes:  trailerBytes,
		ID:            chunkstore.ReadSegmentID(reader),
		Geometry:      Geometry{DataCount: reader.Int(maxWidth), ParityCount: reader.Int(maxWidth)},
		ChunkDataSize: reader.Int(maxChunkDataSize),
		TileBytes:     reader.Int(maxWidth * maxChunkDataSize),
		DirectorySize: reader.Int(maxWidth * maxChunkDataSize),
	}
	layout.Chunks = make([]Chunk, layout.GetWidth())
	for position := range layout.Chunks {
		taggedNode := reader.Int(2*math.MaxUint32 + 1)
		chunk := Chunk{Node: clustermap.NodeID(taggedNode >> 1), Write: layout.ID.WriteID, Checksum: reader.Uint32()}
		if taggedNode&1 != 0 {
			chunk.Write = chunkstore.ReadWriteID(reader)
		}
		layout.Chunks[position] = chunk
	}
	if reader.Err() != nil || version != layoutVersion || !layout.isValid() || layout.ChunkDataSize == 0 ||
		layout.GetDirectoryOffset()+layout.DirectorySize > layout.DataCount*layout.ChunkDataSize {
		reader.Fail()
		return &Layout{}
	}
	return layout
}

// Tile is one tile of a segment. Tiles of size 0 are never sealed.
type Tile struct {
	Key tile.RoutingKey
	// IsKeyPartial means that Key is only a prefix of the tile's routing key.
	IsKeyPartial bool
	// Size includes the trailer, so a directory does not tell where that starts.
	Size   int
	Offset int
	// Index lets the caller of PackStripe identify the tiles that it returns.
	Index int
	// Data and Trailer are set only while the segment is built.
	Data, Trailer []byte
}
