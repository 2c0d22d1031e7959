package tileindex

import (
	"sort"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

// Record is one index record while a group of entries is applied.
type Record struct {
	Key    tile.RoutingKey
	Exists bool
	// IsRelocated is a change of the location or of the form alone, and IsChanged any other.
	IsRelocated bool
	IsChanged   bool
	// IsInserted means that the record did not exist before the group, without a lookup.
	IsInserted bool
	// Entry is the value of a tile, and generation that of a catalog record.
	Entry      Entry
	Generation codec.CatalogGeneration
	// Version is zero unless Key is a version key.
	Version Version

	// counted is the record as the SlideTable has seen it so far.
	counted TileTotals
	// hadOwnValue means that the store had a record under Key before the update.
	hadOwnValue bool
}

// searchRecords returns the index of the first of the sorted records that is not below key.
func searchRecords(records []Record, key tile.RoutingKey) int {
	return sort.Search(len(records), func(index int) bool { return records[index].Key >= key })
}

// ReadRecord looks up key.
func ReadRecord(index *Reader, key tile.RoutingKey) Record {
	if key.IsVersion() {
		return index.readVersion(key)
	}
	loaded := Record{Key: key}
	if value, isFound := index.findValue(key); isFound {
		if err := loaded.decodeValue(value); err != nil {
			index.err = err
		}
	} else {
		loaded.Entry, loaded.Exists = index.blocks.findEntry(key)
	}
	return loaded
}

// appendValue appends the stored value of a record that exists.
func (r *Record) appendValue(buffer []byte) []byte {
	if r.Key.IsCatalog() {
		return r.Generation.Append(append(buffer, codec.RecordVersion1))
	}
	if r.IsVersion() {
		buffer = r.Version.append(append(buffer, codec.RecordVersion1))
	}
	return r.Entry.append(buffer)
}

// decodeValue reads what appendValue wrote.
func (r *Record) decodeValue(value []byte) (err error) {
	r.Exists = true
	if r.Key.IsCatalog() {
		return codec.DecodeVersioned("catalog record", codec.RecordVersion1, value, func(reader *wire.Reader) {
			r.Generation = codec.CatalogGeneration(protocol.ReadFence(reader))
		})
	}
	if r.Key.IsVersion() {
		err = codec.DecodeRecord(codec.VersionRecordKind, value, func(reader *wire.Reader) {
			r.Version = readVersion(reader)
			value = reader.Rest()
		})
		if err != nil {
			return err
		}
	}
	r.Entry, err = decodeEntry(value)
	return err
}
