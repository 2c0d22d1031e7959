package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	directoryVersion = 1
	// partialDirectoryVersion is that of a directory with a partial key.
	partialDirectoryVersion = 2
	checksumSize            = 4
	// minEntrySize and maxEntryOverhead bound the varints of a directory entry.
	minEntrySize     = 4
	maxEntryOverhead = 10
	// maxRoutingKeyLength leaves space for the hash and the bucket name.
	maxRoutingKeyLength = 2 * tile.MaxKeyLength
)

// DirectoryChecksum is the CRC32C of every intact directory, as of any bytes that end with their
// own CRC32C.
const DirectoryChecksum = 0x48674bc7

// ErrCorruptDirectory reports a directory that fails its checksum or contradicts its Layout.
var ErrCorruptDirectory = errors.New("segment directory is corrupt")

// splitKey returns the lengths of the prefix and suffix that key shares with previous. They do
// not overlap in key.
func splitKey(previous, key tile.RoutingKey) (prefixLength, suffixLength int) {
	const stride = 16
	for prefixLength+stride <= min(len(previous), len(key)) &&
		previous[prefixLength:prefixLength+stride] == key[prefixLength:prefixLength+stride] {
		prefixLength += stride
	}
	prefixLength += wire.GetSharedLength(previous[prefixLength:], key[prefixLength:])
	limit := min(len(previous), len(key)-prefixLength)
	for suffixLength < limit && previous[len(previous)-1-suffixLength] == key[len(key)-1-suffixLength] {
		suffixLength++
	}
	return prefixLength, suffixLength
}

// splitEntry returns the fields of the directory entry that follows previous, apart from the size.
func splitEntry(previous tile.RoutingKey, entry *Tile) (prefixLength, suffixField int, rest tile.RoutingKey) {
	prefixLength, suffixLength := splitKey(previous, entry.Key)
	if entry.IsKeyPartial {
		return prefixLength, len(previous) + 1, entry.Key[prefixLength:]
	}
	return prefixLength, suffixLength, entry.Key[prefixLength : len(entry.Key)-suffixLength]
}

func getUvarintSize(value int) int { return (bits.Len(uint(value)|1) + 6) / 7 }

// getStoredSize returns the size of a tile and of its directory entry, which follows previous.
func getStoredSize(previous tile.RoutingKey, entry *Tile) int {
	prefixLength, suffixField, rest := splitEntry(previous, entry)
	return entry.Size + getUvarintSize(entry.Size) + getUvarintSize(prefixLength) + getUvarintSize(suffixField) +
		getUvarintSize(len(rest)) + len(rest)
}

// getFramingSize returns the size of a directory without its entries.
func getFramingSize(tileCount int) int { return 1 + getUvarintSize(tileCount) + checksumSize }

// GetContentSize returns the size of tiles and their directory.
func GetContentSize(tiles []Tile) int {
	size := getFramingSize(len(tiles))
	var previous tile.RoutingKey
	for index := range tiles {
		size += getStoredSize(previous, &tiles[index])
		previous = tiles[index].Key
	}
	return size
}

func appendDirectory(buffer []byte, tiles []Tile) []byte {
	start := len(buffer)
	buffer = wire.AppendUvarint(append(buffer, directoryVersion), len(tiles))
	var previous tile.RoutingKey
	for index := range tiles {
		entry := &tiles[index]
		if entry.IsKeyPartial {
			buffer[start] = partialDirectoryVersion
		}
		prefixLength, suffixField, rest := splitEntry(previous, entry)
		buffer = wire.AppendUvarint(buffer, entry.Size)
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, prefixLength), suffixField)
		buffer = wire.AppendBytes(buffer, rest)
		previous = entry.Key
	}
	return wire.AppendUint32(buffer, wire.Checksum(buffer[start:]))
}

// ParseDirectory returns the tiles of the segment's directory in offset order, without Data.
func (l *Layout) ParseDirectory(directory []byte) ([]Tile, error) {
	bodySize := len(directory) - checksumSize
	if bodySize < 1 || wire.Checksum(directory[:bodySize]) != binary.LittleEndian.Uint32(directory[bodySize:]) {
		return nil, ErrCorruptDirectory
	}
	reader := wire.NewReader(directory[:bodySize])
	if version := reader.Byte(); version != directoryVersion && version != partialDirectoryVersion {
		return nil, fmt.Errorf("segment directory has version %d; the latest supported version is %d", version, partialDirectoryVersion)
	}
	tiles := make([]Tile, reader.Int(bodySize/minEntrySize))
	previous, offset := "", 0
	for index := range tiles {
		size, prefixLength, suffixLength := reader.Int(tile.MaxSize), reader.Int(len(previous)), reader.Int(len(previous)+1)
		isKeyPartial := suffixLength > len(previous)
		if isKeyPartial {
			suffixLength = 0
		}
		previous = previous[:prefixLength] + string(reader.Bytes()) + previous[len(previous)-suffixLength:]
		if len(previous) > maxRoutingKeyLength {
			return nil, ErrCorruptDirectory
		}
		tiles[index] = Tile{Key: tile.RoutingKey(previous), IsKeyPartial: isKeyPartial, Size: size, Offset: offset}
		offset += size
	}
	if reader.Err() != nil || reader.Len() != 0 || offset != l.GetDirectoryOffset() {
		return nil, ErrCorruptDirectory
	}
	return tiles, nil
}
