package state

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
)

// maxStagedAttributesSize limits the attributes of a tile in stagedEntries.
const maxStagedAttributesSize = 128

// stagedEntries repeats the index entries of one payload's tiles in memory, at about 50 bytes each,
// so that a seal needs no lookups (journal/decisions/hot-shard.md). Only Apply changes it, with the mutex held.
type stagedEntries struct {
	// tiles is in the order of offsets.
	tiles []stagedTile
	// infos is the encoded tile.Info of each tile.
	infos []byte
}

type stagedTile struct {
	offset    int32
	infoStart int32
	// keyIndex is the position of the tile's key in the payload record.
	keyIndex int32
	// checksum is Entry.ComputeChecksum.
	checksum uint32
	isLive   bool
}

// addEntry adds the payload's next live tile.
func (p *Payload) addEntry(entry *tileindex.Entry, keyIndex int) {
	if len(entry.Info.Attributes) > maxStagedAttributesSize {
		p.entries = nil
	}
	if e := p.entries; e != nil {
		e.tiles = append(e.tiles, stagedTile{
			offset: int32(entry.Location.Offset), infoStart: int32(len(e.infos)), keyIndex: int32(keyIndex), checksum: entry.ComputeChecksum(), isLive: true,
		})
		e.infos = entry.Info.Append(e.infos)
	}
}

func (p *Payload) removeEntry(offset int) {
	if removed := p.findTile(offset); removed != nil {
		removed.isLive = false
	} else {
		p.entries = nil // Only damaged entries can lack a live tile.
	}
}

// findTile returns the live tile at offset. It returns nil if there is none, or if entries is nil.
func (p *Payload) findTile(offset int) *stagedTile {
	if p.entries == nil {
		return nil
	}
	position, isFound := slices.BinarySearchFunc(p.entries.tiles, offset, func(candidate stagedTile, offset int) int {
		return cmp.Compare(int(candidate.offset), offset)
	})
	if !isFound || !p.entries.tiles[position].isLive {
		return nil
	}
	return &p.entries.tiles[position]
}

// getEntry returns an entry whose attributes must not be modified, or false if it is damaged.
func (p *Payload) getEntry(staged *stagedTile) (entry tileindex.Entry, isIntact bool) {
	entry = tileindex.Entry{
		Location: tileindex.Location{PayloadIndex: p.Ref.Index, Offset: int(staged.offset)},
		Info:     tile.ReadInfo(wire.NewReader(p.entries.infos[staged.infoStart:])),
	}
	return entry, entry.ComputeChecksum() == staged.checksum
}

// findStagedEntry returns the index entry that has the location source, if that is in memory. The
// caller holds the mutex, or is Apply.
func (m *Machine) findStagedEntry(source tileindex.Location) (tileindex.Entry, bool) {
	if payload := m.payloads[source.PayloadIndex]; payload != nil {
		if staged := payload.findTile(source.Offset); staged != nil {
			return payload.getEntry(staged)
		}
	}
	return tileindex.Entry{}, false
}

// VisitStagedEntries visits the live tiles of a payload whose record has keys. It reports false if only
// the index has them intact, and the caller then discards what was visited.
func (v View) VisitStagedEntries(payloadIndex uint64, keys []tile.RoutingKey, visit func(tile.RoutingKey, tileindex.Entry)) bool {
	v.RLock()
	defer v.RUnlock()
	payload := v.machine.payloads[payloadIndex]
	if payload == nil || len(keys) == 0 {
		return true
	} else if payload.entries == nil {
		return false
	}
	for position := range payload.entries.tiles {
		if staged := &payload.entries.tiles[position]; staged.isLive {
			entry, isIntact := payload.getEntry(staged)
			if !isIntact {
				return false
			}
			visit(keys[staged.keyIndex], entry)
		}
	}
	return true
}
