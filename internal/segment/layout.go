// Package segment defines a sealed segment: tiles and their directory, packed into the data
// chunks of one Reed-Solomon stripe. It does no I/O.
package segment

import (
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/tile"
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
	// DirectorySize is the size of the directory, which follows the tiles.
	DirectorySize int
	// Chunks is indexed by position: data chunks, then parity chunks.
	Chunks []Chunk
}

// GetChunkID returns the ID of the chunk at position.
func (l *Layout) GetChunkID(position int) chunkstore.ChunkID {
	return chunkstore.ChunkID{Segment: l.ID, Position: uint8(position), Write: l.Chunks[position].Write}
}

// GetStoredBytes returns the bytes that the segment takes on capacity disks.
func (l *Layout) GetStoredBytes() int {
	return l.GetWidth() * (l.ChunkDataSize + chunkstore.HeaderSize)
}

// Tile is one tile of a segment. Tiles of size 0 are never sealed.
type Tile struct {
	Key    tile.RoutingKey
	Size   int
	Offset int
	// Data is set only while the segment is built.
	Data []byte
}
