package segment

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
)

// RebuildLayout returns the Layout, without nodes, and the tiles of a segment of which only chunks remain. chunks is
// indexed by position, has nil for a missing chunk, and does not end with one. The layout is nil if too many are missing.
func RebuildLayout(id chunkstore.SegmentID, chunks [][]byte) (*Layout, []Tile) {
	for dataCount := max(len(chunks)-maxParityCount, minDataCount); dataCount <= min(len(chunks), maxDataCount); dataCount++ {
		geometry := Geometry{DataCount: dataCount, ParityCount: max(len(chunks)-dataCount, minParityCount)}
		if layout, tiles := rebuildWithGeometry(id, geometry, chunks); layout != nil {
			return layout, tiles
		}
	}
	return nil, nil
}

// rebuildWithGeometry returns a layout only if its tiles encode to chunks again.
func rebuildWithGeometry(id chunkstore.SegmentID, geometry Geometry, chunks [][]byte) (*Layout, []Tile) {
	decoded, positions := make([][]byte, geometry.GetWidth()), make([]int, geometry.DataCount)
	copy(decoded, chunks)
	for position := range positions {
		positions[position] = position
	}
	if geometry.Decode(decoded, positions...) != nil {
		return nil, nil
	}
	tiles := findTiles(slices.Concat(decoded[:geometry.DataCount]...))
	layout, err := NewLayout(id, geometry, tiles)
	if err != nil || len(tiles) == 0 || layout.ChunkDataSize != len(decoded[0]) {
		return nil, nil
	}
	if _, err := layout.Encode(tiles, make([]byte, geometry.ParityCount*layout.ChunkDataSize)); err != nil {
		return nil, nil
	}
	for position, chunk := range chunks {
		if chunk != nil && wire.Checksum(chunk) != layout.Chunks[position].Checksum {
			return nil, nil
		}
	}
	return layout, tiles
}

// findTiles returns the tiles, with Data, of the last directory in content that starts where its tiles end, or nil.
func findTiles(content []byte) []Tile {
	for start := len(content) - 1; start > 0; start-- {
		if content[start] != directoryVersion && content[start] != partialDirectoryVersion {
			continue
		}
		size := measureDirectory(content[start:], start)
		if tiles, err := (&Layout{TileBytes: start}).ParseDirectory(content[start:][:size]); err == nil {
			for index := range tiles {
				tiles[index].Data = content[tiles[index].Offset:][:tiles[index].Size]
			}
			return tiles
		}
	}
	return nil
}

// measureDirectory returns the size of the directory at the start of content, or 0 if that is not one of tileBytes.
func measureDirectory(content []byte, tileBytes int) int {
	reader := wire.NewReader(content[1:])
	previousLength := 0
	for count := reader.Int(tileBytes); count > 0 && reader.Err() == nil; count-- {
		tileBytes -= reader.Int(min(tileBytes, tile.MaxSize))
		sharedLength := reader.Int(previousLength)
		if suffixLength := reader.Int(previousLength + 1); suffixLength <= previousLength {
			sharedLength += suffixLength
		}
		if previousLength = sharedLength + len(reader.Bytes()); previousLength == 0 || previousLength > maxRoutingKeyLength {
			return 0
		}
	}
	if reader.Err() != nil || tileBytes != 0 || reader.Len() < checksumSize {
		return 0
	}
	return len(content) - reader.Len() + checksumSize
}
