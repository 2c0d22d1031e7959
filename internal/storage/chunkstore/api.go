package chunkstore

import (
	"errors"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// HeaderSize is the size of the header that precedes a chunk's data in its slot. A chunk whose
// data is HeaderSize short of a multiple of device.BlockSize is stored without padding.
const HeaderSize = 64

var (
	// ErrMissing means that the node does not hold an intact copy of the chunk.
	ErrMissing = errors.New("chunk is missing or corrupt")
	// ErrFull means that no capacity disk of the node has a free slot for the cause.
	ErrFull = errors.New("capacity disks are full")
	// ErrBusy means that the disk's queue is full.
	ErrBusy = errors.New("capacity disk is saturated")
)

// WriteID is unique among the writes of one shard: the leader's term and its counter.
type WriteID struct {
	Term     uint64
	Sequence uint64
}

// SegmentID is the shard that sealed a segment, and the write that did so. It is never reused.
type SegmentID struct {
	Shard clustermap.ShardID
	WriteID
}

// ChunkID names one stored copy of a chunk. A repair writes under a new Write, so that a delayed
// free of an earlier copy cannot remove it.
type ChunkID struct {
	Segment  SegmentID
	Position uint8
	Write    WriteID
}

// Append appends the encoding of the ID.
func (id WriteID) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, id.Term), id.Sequence)
}

// ReadWriteID reads what WriteID.Append wrote.
func ReadWriteID(reader *wire.Reader) WriteID {
	return WriteID{Term: reader.Uvarint(), Sequence: reader.Uvarint()}
}

// Append appends the encoding of the ID.
func (id SegmentID) Append(buffer []byte) []byte {
	return id.WriteID.Append(wire.AppendUvarint(buffer, id.Shard))
}

// ReadSegmentID reads what SegmentID.Append wrote.
func ReadSegmentID(reader *wire.Reader) SegmentID {
	return SegmentID{Shard: clustermap.ShardID(reader.Uvarint()), WriteID: ReadWriteID(reader)}
}

// Append appends the encoding of the ID.
func (id ChunkID) Append(buffer []byte) []byte {
	return id.Write.Append(append(id.Segment.Append(buffer), id.Position))
}

// ReadChunkID reads what ChunkID.Append wrote.
func ReadChunkID(reader *wire.Reader) ChunkID {
	return ChunkID{Segment: ReadSegmentID(reader), Position: reader.Byte(), Write: ReadWriteID(reader)}
}

// Extent is a byte range of a chunk's data.
type Extent struct {
	Chunk  ChunkID
	Offset int
	Length int
	// Flow is charged for the read.
	Flow Flow
}

// Flow identifies a reader. The flows of one Priority get equal shares of a disk.
type Flow uint32

// Priority is a read's class in the disk scheduler.
type Priority uint8

// The priorities, highest first. Each has a minimum share of the disk's time.
const (
	PriorityInteractive Priority = iota // viewports
	PriorityBulk                        // scans and random samples
	PriorityBackground                  // compaction, repair and scrub
)

// Client reaches the chunk store of any node. All methods but CancelRead block. Errors are those of this
// package or of package rpc.
//
// A storage epoch is a value that a node changes at each start and whenever it may have lost a
// chunk. A chunk that was present in one epoch is present until the epoch changes or it is freed.
type Client interface {
	// Write durably stores the concatenation of parts, whose CRC32C is checksum. It is idempotent.
	// The last free slots are reserved for compaction and repair; see ReserveLevel.
	Write(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (storageEpoch uint64, err error)
	// WriteThrough is Write for a chunk that will soon be read. It stays in the node's page cache.
	WriteThrough(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (storageEpoch uint64, err error)
	// WriteReserved is Write beyond the ReserveLevel of cause.
	WriteReserved(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (storageEpoch uint64, err error)
	// Read returns a range without verifying it.
	Read(address string, extent Extent, priority Priority, cause device.Cause) ([]byte, error)
	// CancelRead makes a Read of extent fail with ErrBusy if it still waits for its disk. It never blocks, and may have no effect.
	CancelRead(address string, extent Extent)
	// ReadVerified returns a chunk's whole data. If its header or checksum does not match, the
	// node counts the chunk as missing, changes its storage epoch and returns ErrMissing. Read still
	// serves it until it is freed.
	ReadVerified(address string, id ChunkID, priority Priority, cause device.Cause) ([]byte, error)
	// Free durably removes the chunks that exist. Their slots are discarded within a few seconds.
	Free(address string, ids []ChunkID) error
	// Abandon is Free for the chunks of a stripe that was never committed. The node counts their size.
	Abandon(address string, ids []ChunkID) error
	// Erase frees the node's orphan chunks of a shard, and returns once all free slots are discarded.
	Erase(address string, shard clustermap.ShardID) error
	// FindMissing returns the indexes in ids of the chunks that the node does not hold.
	FindMissing(address string, ids []ChunkID) (missing []int, storageEpoch uint64, err error)
	// GetDigest returns the digest of the intact chunks of the segments that shard has sealed. It needs feature level 3.
	GetDigest(address string, shard clustermap.ShardID) (_ Digest, storageEpoch uint64, err error)
	// BindNode returns a Client whose requests, other than reads, fail unless node answers them. Another node may
	// be listening at its address.
	BindNode(node *clustermap.Node) Client
	// NewRelayed returns a Client that can only read, write and find missing chunks, through the node at relayAddress.
	NewRelayed(relayAddress string) Client
}

// OrphanFinder asks a shard's leader which of a node's chunks are not referenced and never will
// be. It returns their indexes in ids, and the indexes of the chunks whose write is still
// undecided. It blocks. Apart from Client.Free, only its answer frees a chunk.
type OrphanFinder func(shard clustermap.ShardID, node clustermap.NodeID, ids []ChunkID) (orphans, undecided []int, err error)
