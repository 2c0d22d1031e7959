// Package stripe writes, reads and rebuilds the chunks of segments across the cluster.
package stripe

import (
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

var (
	// ErrTooFewNodes means that too few nodes can take a chunk.
	ErrTooFewNodes = errors.New("too few healthy nodes with free capacity")
	// ErrUnreadable means that too few intact chunks are reachable, as is true of a freed segment.
	ErrUnreadable = errors.New("too few intact chunks are reachable")
)

// Written is the outcome of Store.Write or Store.Rebuild.
type Written struct {
	Layout *segment.Layout
	// StorageEpochs has the epoch that each written node reported.
	StorageEpochs map[clustermap.NodeID]uint64
	// MayHoldTiles means that the transport may still read the tiles' data, for a failed or overtaken request.
	MayHoldTiles bool
}

// ChunkCopy is a stored chunk of a segment that its layout does not refer to.
type ChunkCopy struct {
	Position int
	Node     clustermap.NodeID
	Write    chunkstore.WriteID
}

// TileRead is one tile of a read, which sets Data or Err.
type TileRead struct {
	// Key is needed only for the reads of clients, which it classifies.
	Key tile.RoutingKey
	// Layout is nil for a key of a client's read that needs no sealed content.
	Layout   *segment.Layout
	Offset   int
	Size     int
	Checksum uint32

	// Data has been verified against Checksum. It may alias the cache and must not be modified.
	Data []byte
	Err  error
}

// Stats has the counters of a Store, cumulative except for CacheBytes.
type Stats struct {
	// HitCount tiles were read for clients without a wait, and MissCount after one.
	HitCount, MissCount int64
	CacheBytes          int64
	// ReadAheadBytes were read only in case they would be requested.
	ReadAheadBytes int64
	// HedgeCount is the number of reads of a slow chunk that were also sent to other chunks.
	HedgeCount int64
	// WriteHedgeCount is the number of slow chunk writes that were also sent to a spare node.
	WriteHedgeCount int64
	// DecodeCount is the number of ranges that were decoded from other chunks.
	DecodeCount int64
	// MismatchCount is the number of tiles whose first read failed their checksum.
	MismatchCount int64
}

// Store is shared by all shards of a node and is safe for concurrent use. All methods but
// ChooseGeometry, ReadCached, GetGroups, Evict and GetStats block.
type Store interface {
	// ChooseGeometry returns the geometry for a stripe written now, or ErrTooFewNodes.
	ChooseGeometry(cause device.Cause) (segment.Geometry, error)
	// Write packs tiles in the given order, sets their offsets, and durably stores all chunks on
	// distinct nodes, under the WriteID of id. The chunks are the smallest that hold the tiles.
	// A chunk whose write fails goes to another node, and so does a slow one of an Immediate write.
	// Without a spare node, a Paced write waits for the node unless a narrower stripe is possible.
	// After an error, it frees what it can.
	Write(id chunkstore.SegmentID, geometry segment.Geometry, tiles []segment.Tile, cause device.Cause, urgency Urgency) (Written, error)
	// ReadCached is the first step of a client's read. It completes the tiles that the cache holds, and
	// records all keys, whose shape classifies the reader's misses.
	ReadCached(reader Reader, reads []TileRead)
	// ReadMisses completes the tiles that ReadCached has left. It merges adjacent reads, reads ahead, and
	// decodes around chunks that are missing, corrupt or slow. Viewports go ahead of scans and samples,
	// and each reader has a fair share of the disks, the cache and memory. Beyond it, Err is chunkstore.ErrBusy.
	ReadMisses(reader Reader, reads []TileRead)
	// ReadDirectory returns a segment's tiles in offset order, without Data.
	ReadDirectory(layout *segment.Layout, cause device.Cause) ([]segment.Tile, error)
	// ReadBackground reads tiles at background priority, without the cache.
	ReadBackground(reads []TileRead, cause device.Cause)
	// Rebuild stores new copies of the chunks at positions, under write, on nodes that hold no
	// other chunk of the segment. If there are too few such nodes it rebuilds as many as it can,
	// and returns ErrTooFewNodes if that is none. It reads copies in place of the chunks of layout.
	Rebuild(layout *segment.Layout, positions []int, write chunkstore.WriteID, cause device.Cause, copies ...ChunkCopy) (Written, error)
	// Move stores new copies of chunks on the nodes of moves, under write: all, or after an error none.
	Move(layout *segment.Layout, moves []ChunkMove, write chunkstore.WriteID, cause device.Cause) (Written, error)
	// GetGroups returns the placement groups of the present nodes. With device.CauseRebalance, ChooseGeometry
	// and Write use them if their nodes can take chunks.
	GetGroups() *Groups
	// Evict drops a segment from the cache.
	Evict(layout *segment.Layout)
	// GetStats returns the counters.
	GetStats() Stats
}
