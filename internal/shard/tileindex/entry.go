package tileindex

import (
	"fmt"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"

	"github.com/zeebo/xxh3"
)

// Location is where a tile's content is: in a staged payload, in a segment, or nowhere if the tile
// is empty or lost. No two other tiles ever have the same location.
type Location struct {
	PayloadIndex uint64
	Segment      chunkstore.SegmentID
	Offset       int
	Trailer      Trailer
}

const (
	locationNone = iota
	locationStaged
	locationSealed
)

// IsStaged reports whether the content is in a payload.
func (l Location) IsStaged() bool { return l.PayloadIndex != 0 }

// IsSealed reports whether the content is in a segment.
func (l Location) IsSealed() bool { return l.Segment.Term != 0 }

// IsSameAs ignores the trailers, whose state can change while a tile stays where it is.
func (l Location) IsSameAs(other Location) bool {
	other.Trailer = l.Trailer
	return l == other
}

// Append appends the stored encoding.
func (l Location) Append(buffer []byte) []byte {
	switch {
	case l.IsStaged():
		buffer = wire.AppendUvarint(append(buffer, locationStaged), l.PayloadIndex)
	case l.IsSealed():
		buffer = l.Segment.Append(append(buffer, locationSealed))
	default:
		return append(buffer, locationNone)
	}
	return AppendOffset(buffer, l.Offset, l.Trailer)
}

// ReadLocation reads what Location.Append wrote.
func ReadLocation(reader *wire.Reader) Location {
	var result Location
	switch reader.Int(locationSealed) {
	case locationStaged:
		result.PayloadIndex = reader.Uvarint()
	case locationSealed:
		result.Segment = chunkstore.ReadSegmentID(reader)
	default:
		return result
	}
	result.Offset, result.Trailer = ReadOffset(reader)
	return result
}

// Entry is the index's value for a tile.
type Entry struct {
	Location Location
	Info     tile.Info
	// block is nil unless the tile is indexed.
	block   *Block
	ordinal int
}

// IsLost reports that the content was lost together with a quorum of the shard.
func (e *Entry) IsLost() bool { return e.Info.Size > 0 && e.Location == Location{} }

// append appends the stored encoding.
func (e *Entry) append(buffer []byte) []byte {
	return e.Info.Append(e.Location.Append(append(buffer, codec.RecordVersion1)))
}

// computeChecksum detects damage to a copy of the entry in memory. It is never stored.
func (e *Entry) computeChecksum() uint32 {
	var buffer [128]byte
	fixed := Entry{Location: e.Location, Info: e.Info}
	fixed.Info.Attributes = nil
	return uint32(xxh3.HashSeed(e.Info.Attributes, xxh3.Hash(fixed.append(buffer[:0]))+uint64(e.ordinal)))
}

// decodeEntry returns an entry that does not alias value.
func decodeEntry(value []byte) (Entry, error) {
	reader := wire.NewReader(value)
	version := reader.Byte()
	entry := Entry{Location: ReadLocation(reader), Info: tile.ReadInfo(reader)}
	if version != codec.RecordVersion1 || reader.Err() != nil {
		return entry, fmt.Errorf("decode index entry of format version %d: %w", version, wire.ErrMalformed)
	}
	entry.Info.Attributes = append([]byte(nil), entry.Info.Attributes...)
	return entry, nil
}
