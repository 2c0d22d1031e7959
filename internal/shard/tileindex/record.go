package tileindex

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

// Record is one index record while a group of entries is applied.
type Record struct {
	Key    tile.RoutingKey
	Exists bool
	// IsRelocated is a change of the location alone, and IsChanged any other.
	IsRelocated bool
	IsChanged   bool
	// IsInserted means that the record did not exist before the group, without a lookup.
	IsInserted bool
	// Entry is the value of a tile, and generation that of a catalog record.
	Entry      Entry
	Generation codec.CatalogGeneration
}

// ReadRecord looks up key.
func ReadRecord(index *Reader, key tile.RoutingKey) Record {
	loaded := Record{Key: key}
	value, isFound := index.FindValue(key)
	loaded.Exists = isFound
	if isFound && key.IsCatalog() {
		var generation codec.CatalogGeneration
		if err := codec.DecodeVersioned("catalog record", codec.RecordVersion1, value, func(reader *wire.Reader) { generation = codec.CatalogGeneration(protocol.ReadFence(reader)) }); err != nil {
			index.err = err
		}
		loaded.Generation = generation
	} else if isFound {
		loaded.Entry = index.decodeEntry(value)
	}
	return loaded
}
