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
	keys     tile.Range
	blocks   blockCursor
	versions versionCursor
	retained retainedStore
	// hasRecord means that iterator is at a record. The reader is there too, unless isInBlock.
	hasRecord, isInBlock bool
	ignoresIndexedTiles  bool
}

// Index is the index of one shard. The methods that say so are only for a leader: they need WithCaches.
type Index struct {
	store  kv.Store
	id     clustermap.ShardID
	caches *caches
	bodies *CachedBodies
}

// New returns the index of shard id in store.
func New(store kv.Store, id clustermap.ShardID) Index {
	return Index{store: store, id: id}
}

// Read calls read with a reader of keys, and returns the first error of any of its calls.
func (x Index) Read(keys tile.Range, read func(index *Reader)) error {
	return ReadStore(x.store, x.id, keys, func(index *Reader) {
		index.blocks.bodies = x.bodies
		read(index)
	})
}

// ReadStore is Index.Read for the index of shard id in any state of a store.
func ReadStore(store kv.Reader, id clustermap.ShardID, keys tile.Range, read func(index *Reader)) error {
	iterator, err := store.NewIterator(getIndexSpan(id, keys))
	if err != nil {
		return err
	}
	index := newReader(id, iterator, keys)
	read(index)
	return errors.Join(index.close(), iterator.Close())
}

func newReader(id clustermap.ShardID, iterator kv.Iterator, keys tile.Range) *Reader {
	return &Reader{
		id: id, iterator: iterator, key: codec.GetRecordKey(id, codec.IndexRecordKind), keys: keys,
		blocks: blockCursor{blockStore: blockStore{id: id, source: iterator}}, retained: retainedStore{id: id, source: iterator},
	}
}

// close leaves the iterator of newReader open.
func (r *Reader) close() error {
	return errors.Join(r.err, r.blocks.close(), r.versions.close(), r.retained.close())
}

func (r *Reader) setRange(keys tile.Range) {
	r.keys = keys
	r.iterator.SetSpan(getIndexSpan(r.id, keys))
}

// findValue returns a value that is valid until the reader's next call.
func (r *Reader) findValue(key tile.RoutingKey) ([]byte, bool) {
	r.key = append(r.key[:codec.RecordKeyPrefixLength], key...)
	return r.iterator.Find(r.key)
}

// HasKey reports whether a tile or a catalog record exists.
func (r *Reader) HasKey(key tile.RoutingKey) bool {
	_, isFound := r.findValue(key)
	if !isFound {
		_, isFound = r.blocks.findEntry(key)
	}
	return isFound
}

// FindEntry returns the entry of a tile, if it exists.
func (r *Reader) FindEntry(key tile.RoutingKey) (Entry, bool) {
	value, isFound := r.findValue(key)
	if !isFound {
		return r.blocks.findEntry(key)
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
	r.hasRecord, r.blocks.next = r.iterator.SeekGE(r.key), max(key, r.keys.Start)
	return r.choosePosition()
}

// choosePosition moves to the next indexed tile if that precedes the next record.
func (r *Reader) choosePosition() bool {
	r.isInBlock = !r.ignoresIndexedTiles && r.blocks.advance(func(key tile.RoutingKey) bool {
		if r.hasRecord {
			return string(key) < string(r.iterator.Key()[codec.RecordKeyPrefixLength:])
		}
		return r.keys.Contains(key)
	})
	return r.isInBlock || r.hasRecord
}

// GetKey returns the key at the reader's position.
func (r *Reader) GetKey() tile.RoutingKey {
	if r.isInBlock {
		return r.blocks.next
	}
	return tile.RoutingKey(r.iterator.Key()[codec.RecordKeyPrefixLength:])
}

// Next moves to the following key, and reports whether there is one.
func (r *Reader) Next() bool {
	if r.isInBlock {
		r.blocks.skipTile()
	} else {
		r.hasRecord = r.iterator.Next()
	}
	return r.choosePosition()
}

// GetEntry returns the entry at the reader's position.
func (r *Reader) GetEntry() Entry {
	if r.isInBlock {
		return r.blocks.getEntry()
	}
	return r.decodeEntry(r.iterator.Value())
}

// GetLocalityRange returns the range of the keys in locality.
func GetLocalityRange(locality tile.RoutingKey) tile.Range {
	return tile.Range{Start: locality, End: tile.GetPrefixEnd(locality)}
}

// IsolateLocalities replaces the localities whose entries get tables of their own in the store. With isLarge, the
// other entries and the write history share no table with the records that every purge rewrites.
func (x Index) IsolateLocalities(localities []tile.RoutingKey, isLarge bool) {
	var spans []kv.Span
	if isLarge {
		spans = append(spans, getIndexSpan(x.id, AllKeys), getHistorySpan(x.id), getBlockSpan(x.id), getRetainedSpan(x.id))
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
	return getKindSpan(id, codec.IndexRecordKind, keys.Start, keys.End)
}

// getKindSpan returns the span of a shard's records of kind from start up to end, which is unbounded if it is empty.
func getKindSpan(id clustermap.ShardID, kind byte, start, end tile.RoutingKey) kv.Span {
	span := kv.Span{Start: append(codec.GetRecordKey(id, kind), start...), End: codec.GetRecordKey(id, kind+1)}
	if end != "" {
		span.End = append(codec.GetRecordKey(id, kind), end...)
	}
	return span
}
