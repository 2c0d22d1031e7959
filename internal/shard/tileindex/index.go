package tileindex

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// AllKeys is the range without bounds.
var AllKeys = tile.Range{}

// Reader reads one state of the index. Its results count only if Read returns nil.
type Reader struct {
	id       clustermap.ShardID
	iterator kv.Iterator
	key      []byte
	err      error
}

// Index is the index of one shard. The methods that say so are only for a leader: they need WithCaches.
type Index struct {
	store  kv.Store
	id     clustermap.ShardID
	caches *caches
}

// New returns the index of shard id in store.
func New(store kv.Store, id clustermap.ShardID) Index {
	return Index{store: store, id: id}
}

// Read calls read with a reader of keys, and returns the first error of any of its calls.
func (x Index) Read(keys tile.Range, read func(index *Reader)) error {
	return ReadStore(x.store, x.id, keys, read)
}

// ReadStore is Index.Read for the index of shard id in any state of a store.
func ReadStore(store kv.Reader, id clustermap.ShardID, keys tile.Range, read func(index *Reader)) error {
	iterator, err := store.NewIterator(getIndexSpan(id, keys))
	if err != nil {
		return err
	}
	index := newReader(id, iterator)
	read(index)
	return errors.Join(index.err, iterator.Close())
}

func newReader(id clustermap.ShardID, iterator kv.Iterator) *Reader {
	return &Reader{id: id, iterator: iterator, key: codec.GetRecordKey(id, codec.IndexRecordKind)}
}

// findValue returns a value that is valid until the reader's next call.
func (r *Reader) findValue(key tile.RoutingKey) ([]byte, bool) {
	r.key = append(r.key[:codec.RecordKeyPrefixLength], key...)
	return r.iterator.Find(r.key)
}

// HasKey reports whether a tile or a catalog record exists.
func (r *Reader) HasKey(key tile.RoutingKey) bool {
	_, isFound := r.findValue(key)
	return isFound
}

// FindEntry returns the entry of a tile, if it exists.
func (r *Reader) FindEntry(key tile.RoutingKey) (Entry, bool) {
	value, isFound := r.findValue(key)
	if !isFound {
		return Entry{}, false
	}
	return r.decodeEntry(value), true
}

func (r *Reader) decodeEntry(value []byte) Entry {
	entry, err := decodeEntry(value)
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

// IsolateLocalities replaces the localities whose entries get tables of their own in the store. With isLarge, the
// other entries and the write history share no table with the records that every purge rewrites.
func (x Index) IsolateLocalities(localities []tile.RoutingKey, isLarge bool) {
	var spans []kv.Span
	if isLarge {
		spans = append(spans, getIndexSpan(x.id, AllKeys), getHistorySpan(x.id))
	}
	for _, locality := range localities {
		spans = append(spans, getIndexSpan(x.id, GetLocalityRange(locality)))
	}
	shardSpan := codec.GetShardSpan(x.id)
	// A table that ends in another shard would overlap the snapshot of one between them, and cause it to be rewritten.
	if len(spans) > 0 {
		spans = append(spans, kv.Span{Start: shardSpan.Start, End: slices.Concat(shardSpan.Start, []byte{0xff, 0xff})})
	}
	x.store.IsolateSpans(shardSpan, spans)
}

// getIndexSpan returns the span of a shard's index records in keys.
func getIndexSpan(id clustermap.ShardID, keys tile.Range) kv.Span {
	span := kv.Span{
		Start: append(codec.GetRecordKey(id, codec.IndexRecordKind), keys.Start...),
		End:   codec.GetRecordKey(id, codec.IndexRecordKind+1),
	}
	if keys.End != "" {
		span.End = append(codec.GetRecordKey(id, codec.IndexRecordKind), keys.End...)
	}
	return span
}
