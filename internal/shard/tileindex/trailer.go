package tileindex

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
)

// A trailer follows a tile's content in its segment, so that the get of an indexed tile takes one read. It has the
// tile's attributes, its MD5, 6 bytes of its time unless it is TrailerUndated, and a checksum. That is the CRC32C of
// the content and these fields, XORed with a hash of the tile's key and segment. So no other tile's bytes pass it.

// TrailerState tells what a trailer knows of its tile's current tile.Info.
type TrailerState uint8

// The states of a trailer.
const (
	NoTrailer TrailerState = iota
	TrailerComplete
	// TrailerUndated lacks the time, because a direct seal precedes its commit.
	TrailerUndated
	// TrailerStale has attributes that were replaced later.
	TrailerStale
)

const (
	trailerTimeSize, trailerChecksumSize = 6, 4
	maxTrailerTime                       = 1<<(8*trailerTimeSize) - 1
	// An encoded offset has its Trailer above offsetBitCount bits.
	offsetBitCount = 32
)

// Trailer describes the trailer of a sealed tile. It needs feature level 3, unless it is zero.
type Trailer struct {
	Size  uint8
	State TrailerState
}

// PlanTrailer returns the zero Trailer if info does not fit one, or if no slide index can have the tile.
func PlanTrailer(key tile.RoutingKey, info *tile.Info, isDated bool) Trailer {
	size, state := len(info.Attributes)+md5.Size+trailerChecksumSize, TrailerUndated
	if isDated {
		size, state = size+trailerTimeSize, TrailerComplete
	}
	if size > math.MaxUint8 || info.Size+size > tile.MaxSize || uint64(info.ModifiedAt) > maxTrailerTime ||
		!IsSlideKey(key) {
		return Trailer{}
	}
	return Trailer{Size: uint8(size), State: state}
}

// IsUsable reports whether the trailer and a block together give the whole tile.Info.
func (t Trailer) IsUsable() bool { return t.State == TrailerComplete || t.State == TrailerUndated }

func (t Trailer) appendFields(buffer []byte, info *tile.Info) []byte {
	buffer = append(append(buffer, info.Attributes...), info.MD5[:]...)
	if t.State == TrailerComplete {
		buffer = appendFixed(buffer, uint64(info.ModifiedAt), trailerTimeSize)
	}
	return buffer
}

// Append appends the bytes of the trailer that PlanTrailer has returned for key and info.
func (t Trailer) Append(buffer []byte, key tile.RoutingKey, id chunkstore.SegmentID, info *tile.Info) []byte {
	start := len(buffer)
	buffer = t.appendFields(buffer, info)
	return wire.AppendUint32(buffer, wire.ExtendChecksum(info.Checksum, buffer[start:])^hashTrailerOwner(key, id))
}

// HashFields tells whether a trailer that was written for one tile.Info is right for another.
func (t Trailer) HashFields(info *tile.Info) uint32 {
	var buffer [math.MaxUint8]byte
	return uint32(xxh3.Hash(t.appendFields(buffer[:0], info)))
}

func hashTrailerOwner(key tile.RoutingKey, id chunkstore.SegmentID) uint32 {
	var buffer [3 * binary.MaxVarintLen64]byte
	return uint32(xxh3.HashStringSeed(string(key), xxh3.Hash(id.Append(buffer[:0]))))
}

// GetTrailerChecksum returns the CRC32C of the content and the trailer of the tile key together.
func (e *Entry) GetTrailerChecksum(key tile.RoutingKey) uint32 {
	// Any bytes that end with their own checksum XOR a mask have the checksum of that mask.
	return wire.Checksum(wire.AppendUint32(nil, hashTrailerOwner(key, e.Location.Segment)))
}

// ParseTrailer returns the entry with its details. data is the content and the usable trailer of the tile key.
func (e *Entry) ParseTrailer(key tile.RoutingKey, data []byte) (_ Entry, isIntact bool) {
	info := tile.Info{Size: e.Info.Size, Checksum: wire.Checksum(data[:e.Info.Size]), ModifiedAt: e.Info.ModifiedAt}
	// The fields are verified in a copy, because data may be damaged in a cache at any time.
	trailer := bytes.Clone(data[info.Size:])
	fields := trailer[:len(trailer)-trailerChecksumSize]
	checksum := wire.ExtendChecksum(info.Checksum, fields) ^ hashTrailerOwner(key, e.Location.Segment)
	isIntact = checksum == binary.LittleEndian.Uint32(trailer[len(fields):])
	if e.Location.Trailer.State == TrailerComplete {
		timeStart := len(fields) - trailerTimeSize
		fields, info.ModifiedAt = fields[:timeStart], int64(readFixed(fields[timeStart:]))
	}
	attributeSize := len(fields) - md5.Size
	if copy(info.MD5[:], fields[attributeSize:]); attributeSize > 0 {
		info.Attributes = fields[:attributeSize:attributeSize]
	}
	return Entry{Location: e.Location, Info: info}, isIntact
}

// AppendOffset appends a tile's offset and its trailer. Without a trailer, that is the offset's varint.
func AppendOffset(buffer []byte, offset int, trailer Trailer) []byte {
	return wire.AppendUvarint(buffer, (int(trailer.State)<<8|int(trailer.Size))<<offsetBitCount|offset)
}

// ReadOffset reads what AppendOffset wrote.
func ReadOffset(reader *wire.Reader) (offset int, trailer Trailer) {
	value := reader.Uvarint()
	trailer = Trailer{Size: uint8(value >> offsetBitCount), State: TrailerState(value >> (offsetBitCount + 8))}
	if !trailer.isValid() {
		reader.Fail()
	}
	return int(uint32(value)), trailer
}

func (t Trailer) isValid() bool {
	switch t.State {
	case NoTrailer:
		return t.Size == 0
	case TrailerComplete:
		return t.Size >= md5.Size+trailerTimeSize+trailerChecksumSize
	default:
		return t.State <= TrailerStale && t.Size >= md5.Size+trailerChecksumSize
	}
}

// appendFixed appends the lowest size bytes of value, in little-endian order.
func appendFixed(buffer []byte, value uint64, size int) []byte {
	for range size {
		buffer, value = append(buffer, byte(value)), value>>8
	}
	return buffer
}

func readFixed(encoded []byte) (value uint64) {
	for _, part := range slices.Backward(encoded) {
		value = value<<8 | uint64(part)
	}
	return value
}

// FindTrailer returns the trailer with which a member of a segment ends, by the MD5 in it, or the zero Trailer.
func FindTrailer(member []byte) Trailer {
	digest, start := md5.New(), max(len(member)-math.MaxUint8, 0)
	digest.Write(member[:start])
	var sum [md5.Size]byte
	for ; start < len(member); start++ {
		digest.Sum(sum[:0])
		fields := member[start:max(len(member)-trailerChecksumSize, start)]
		if bytes.HasSuffix(fields, sum[:]) {
			return Trailer{Size: uint8(len(member) - start), State: TrailerUndated}
		} else if bytes.HasSuffix(fields[:max(len(fields)-trailerTimeSize, 0)], sum[:]) {
			return Trailer{Size: uint8(len(member) - start), State: TrailerComplete}
		}
		digest.Write(member[start : start+1])
	}
	return Trailer{}
}
