package tileindex

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

// Location is where a tile's content is: in a staged payload, in a segment, or nowhere if the tile
// is empty or lost. No two other tiles ever have the same location.
type Location struct {
	PayloadIndex uint64
	Segment      chunkstore.SegmentID
	Offset       int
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
	return wire.AppendUvarint(buffer, l.Offset)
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
	result.Offset = int(reader.Uvarint())
	return result
}

// Entry is the index's value for a tile.
type Entry struct {
	Location Location
	Info     tile.Info
}

// IsLost reports that the content was lost together with a quorum of the shard.
func (e *Entry) IsLost() bool { return e.Info.Size > 0 && e.Location == Location{} }

// Append appends the stored encoding.
func (e *Entry) Append(buffer []byte) []byte {
	return e.Info.Append(e.Location.Append(append(buffer, codec.RecordVersion1)))
}

// ComputeChecksum detects damage to a copy of the entry in memory. It is never stored.
func (e *Entry) ComputeChecksum() uint32 {
	var buffer [128]byte
	fixed := Entry{Location: e.Location, Info: e.Info}
	fixed.Info.Attributes = nil
	return uint32(xxh3.HashSeed(e.Info.Attributes, xxh3.Hash(fixed.Append(buffer[:0]))))
}

// DecodeEntry returns an entry that does not alias value.
func DecodeEntry(value []byte) (Entry, error) {
	reader := wire.NewReader(value)
	version := reader.Byte()
	entry := Entry{Location: ReadLocation(reader), Info: tile.ReadInfo(reader)}
	if version != codec.RecordVersion1 || reader.Err() != nil {
		return entry, fmt.Errorf("decode index entry of format version %d: %w", version, wire.ErrMalformed)
	}
	entry.Info.Attributes = append([]byte(nil), entry.Info.Attributes...)
	return entry, nil
}

// AllKeys is the range without bounds.
var AllKeys = tile.Range{}

// Reader reads one state of the index. Its results count only if Read returns nil.
type Reader struct {
	id       clustermap.ShardID
	iterator kv.Iterator
	key      []byte
	err      error
}

// Index reads the index of one shard. Only the state machine writes it.
type Index struct {
	store kv.Store
	id    clustermap.ShardID
}

// New returns the index of shard id in store.
func New(store kv.Store, id clustermap.ShardID) Index {
	return Index{store: store, id: id}
}

// Read calls read with a reader of keys, and returns the first error of any of its calls.
func (x Index) Read(keys tile.Range, read func(index *Reader)) error {
	iterator, err := x.store.NewIterator(codec.GetIndexSpan(x.id, keys))
	if err != nil {
		return err
	}
	index := &Reader{id: x.id, iterator: iterator, key: codec.GetRecordKey(x.id, codec.IndexRecordKind)}
	read(index)
	return errors.Join(index.err, iterator.Close())
}

// Source is an Index, or a Reader that many small reads share.
type Source interface {
	Read(keys tile.Range, read func(index *Reader)) error
}

// Read is Index.Read in the state that r sees. It limits r to keys.
func (r *Reader) Read(keys tile.Range, read func(index *Reader)) error {
	r.iterator.SetSpan(codec.GetIndexSpan(r.id, keys))
	read(r)
	return r.err
}

// FindValue returns a value that is valid until the reader's next call.
func (r *Reader) FindValue(key tile.RoutingKey) ([]byte, bool) {
	r.key = append(r.key[:codec.RecordKeyPrefixLength], key...)
	return r.iterator.Find(r.key)
}

// FindEntry returns the entry of a tile, if it exists.
func (r *Reader) FindEntry(key tile.RoutingKey) (Entry, bool) {
	value, isFound := r.FindValue(key)
	if !isFound {
		return Entry{}, false
	}
	return r.decodeEntry(value), true
}

func (r *Reader) decodeEntry(value []byte) Entry {
	entry, err := DecodeEntry(value)
	if err != nil {
		r.err = err
	}
	return entry
}

// Seek moves to the first key that is not below key, and reports whether there is one.
func (r *Reader) Seek(key tile.RoutingKey) bool {
	r.key = append(r.key[:codec.RecordKeyPrefixLength], key...)
	return r.iterator.SeekGE(r.key)
}

// GetKey returns the key at the reader's position.
func (r *Reader) GetKey() tile.RoutingKey {
	return tile.RoutingKey(r.iterator.Key()[codec.RecordKeyPrefixLength:])
}

// Next moves to the following key, and reports whether there is one.
func (r *Reader) Next() bool { return r.iterator.Next() }

// GetEntry returns the entry at the reader's position.
func (r *Reader) GetEntry() Entry { return r.decodeEntry(r.iterator.Value()) }

// GetLocalityRange returns the range of the keys in locality.
func GetLocalityRange(locality tile.RoutingKey) tile.Range {
	return tile.Range{Start: locality, End: tile.GetPrefixEnd(locality)}
}
