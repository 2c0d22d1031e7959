package tileindex

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// maxStagedAttributesSize limits the attributes of a tile in StagedEntries.
const maxStagedAttributesSize = 128

// StagedEntries repeats the index entries of one payload's tiles in memory, at about 50 bytes each, so that a
// seal needs no lookups (journal/decisions/hot-shard.md). Nil means that only the index has them. It is not
// safe for concurrent use.
type StagedEntries struct {
	payloadIndex uint64
	// tiles is in the order of offsets.
	tiles []stagedTile
	// infos is the encoded tile.Info of each tile.
	infos []byte
}

type stagedTile struct {
	offset    int32
	infoStart int32
	keyIndex  int32
	// checksum is Entry.computeChecksum.
	checksum uint32
	isLive   bool
}

// NewStagedEntries returns the entries of a payload that has no tile yet.
func NewStagedEntries(payloadIndex uint64) *StagedEntries {
	return &StagedEntries{payloadIndex: payloadIndex}
}

// Add adds the payload's next live tile, whose key is at keyIndex in the payload record. The result replaces e.
func (e *StagedEntries) Add(entry *Entry, keyIndex int) *StagedEntries {
	if e == nil || len(entry.Info.Attributes) > maxStagedAttributesSize {
		return nil
	}
	e.tiles = append(e.tiles, stagedTile{
		offset: int32(entry.Location.Offset), infoStart: int32(len(e.infos)), keyIndex: int32(keyIndex),
		checksum: entry.computeChecksum(), isLive: true,
	})
	e.infos = entry.Info.Append(e.infos)
	return e
}

// Remove removes the live tile at offset. The result replaces e.
func (e *StagedEntries) Remove(offset int) *StagedEntries {
	removed := e.findTile(offset)
	if removed == nil {
		return nil // Only damaged entries can lack a live tile.
	}
	removed.isLive = false
	return e
}

// findTile returns the live tile at offset, or nil.
func (e *StagedEntries) findTile(offset int) *stagedTile {
	if e == nil {
		return nil
	}
	position, isFound := slices.BinarySearchFunc(e.tiles, offset, func(candidate stagedTile, offset int) int {
		return cmp.Compare(int(candidate.offset), offset)
	})
	if !isFound || !e.tiles[position].isLive {
		return nil
	}
	return &e.tiles[position]
}

// getEntry returns an entry whose attributes must not be modified, or false if it is damaged.
func (e *StagedEntries) getEntry(staged *stagedTile) (entry Entry, isIntact bool) {
	entry = Entry{
		Location: Location{PayloadIndex: e.payloadIndex, Offset: int(staged.offset)},
		Info:     tile.ReadInfo(wire.NewReader(e.infos[staged.infoStart:])),
	}
	return entry, entry.computeChecksum() == staged.checksum
}

// findEntry returns the entry of the live tile at offset, if that is in memory and intact.
func (e *StagedEntries) findEntry(offset int) (Entry, bool) {
	if staged := e.findTile(offset); staged != nil {
		return e.getEntry(staged)
	}
	return Entry{}, false
}

// Visit visits the live tiles, given the keys of the payload record. It reports false if only the index has
// them intact, and the caller then discards what was visited.
func (e *StagedEntries) Visit(keys []tile.RoutingKey, visit func(tile.RoutingKey, Entry)) bool {
	if e == nil {
		return false
	}
	for position := range e.tiles {
		if staged := &e.tiles[position]; staged.isLive {
			entry, isIntact := e.getEntry(staged)
			if !isIntact {
				return false
			}
			visit(keys[staged.keyIndex], entry)
		}
	}
	return true
}
