package tileindex

import (
	"bytes"
	"errors"
	"sort"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// getBlockSpan returns the span of both kinds of record of a shard's blocks.
func getBlockSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{
		Start: codec.GetRecordKey(id, codec.BlockRecordKind), End: codec.GetRecordKey(id, codec.BlockBodyRecordKind+1),
	}
}

func getBlockKey(id clustermap.ShardID, kind byte, lastKey tile.RoutingKey) []byte {
	return append(codec.GetRecordKey(id, kind), lastKey...)
}

// getBlockKinds returns the kinds of the two records of the block with key.
func getBlockKinds(key tile.RoutingKey) (recordKind, bodyKind byte) {
	if key.IsVersion() {
		return codec.RetainedBlockRecordKind, codec.RetainedBodyRecordKind
	}
	return codec.BlockRecordKind, codec.BlockBodyRecordKind
}

// blockStore reads the blocks of the state that a Reader has. It opens its iterator at its first use.
type blockStore struct {
	id clustermap.ShardID
	// source is the iterator of the Reader.
	source, iterator kv.Iterator
	// current is the first block that ends at or after from, or nil. body is nil until it is needed.
	from    tile.RoutingKey
	current *Block
	body    *blockBody
	err     error
	// bodies may be nil.
	bodies *CachedBodies
}

func (s *blockStore) close() error {
	if s.iterator == nil {
		return nil
	}
	return errors.Join(s.err, s.iterator.Close())
}

// seekBlock returns the first block that ends at or after key, or nil.
func (s *blockStore) seekBlock(key tile.RoutingKey) *Block {
	if s.iterator == nil {
		s.iterator = s.source.Clone(getBlockSpan(s.id))
	} else if key >= s.from && (s.current == nil || key <= s.current.LastKey) {
		return s.current
	}
	s.from, s.current, s.body = key, nil, nil
	if s.err != nil || !s.iterator.SeekGE(getBlockKey(s.id, codec.BlockRecordKind, key)) ||
		s.iterator.Key()[codec.RecordKeyPrefixLength-1] != codec.BlockRecordKind {
		return nil
	}
	var found Block
	lastKey := tile.RoutingKey(s.iterator.Key()[codec.RecordKeyPrefixLength:])
	s.err = codec.DecodeRecord(codec.BlockRecordKind, s.iterator.Value(), func(reader *wire.Reader) {
		found = readBlock(reader, lastKey)
	})
	if s.err == nil {
		s.from, s.current = min(key, found.FirstKey), &found
	}
	return s.current
}

// readBody returns the encoded body of the current block, which is valid until the next call.
func (s *blockStore) readBody() []byte {
	// A missing body fails its checksum.
	encoded, _ := s.iterator.Find(getBlockKey(s.id, codec.BlockBodyRecordKind, s.current.LastKey))
	return encoded
}

// getBody returns the body of the current block, or nil after an error.
func (s *blockStore) getBody() *blockBody {
	if s.body == nil && s.err == nil {
		s.body, s.err = decodeBody(s.current, s.readBody())
	}
	return s.body
}

func (s *blockStore) findEntry(key tile.RoutingKey) (Entry, bool) {
	if key.IsCatalog() {
		return Entry{}, false
	}
	block := s.seekBlock(key)
	if block == nil || key < block.FirstKey {
		return Entry{}, false
	}
	if body := s.bodies.findBody(s); body != nil {
		if ordinal := body.findOrdinal(key); ordinal >= 0 && block.isLive(ordinal) {
			return body.getEntry(block, ordinal), true
		}
	}
	return Entry{}, false
}

// blockCursor is the position of a scan among the indexed tiles.
type blockCursor struct {
	blockStore
	// next is at most the key of the next indexed tile. After advance has returned true, it is that key, and position
	// is its index in the sorted keys of the current block.
	next     tile.RoutingKey
	position int
}

// advance reports whether there is a next tile for which isAccepted holds. That is false from some key on, and no
// block after it is decoded.
func (c *blockCursor) advance(isAccepted func(tile.RoutingKey) bool) bool {
	for isAccepted(c.next) {
		block := c.seekBlock(c.next)
		if block == nil || !isAccepted(max(c.next, block.FirstKey)) || c.getBody() == nil {
			return false
		}
		keys := c.body.getKeys()
		if c.position >= len(keys) || keys[c.position].key != c.next {
			c.position = sort.Search(len(keys), func(index int) bool { return keys[index].key >= c.next })
		}
		for ; c.position < len(keys); c.position++ {
			if block.isLive(keys[c.position].ordinal) {
				c.next = keys[c.position].key
				return isAccepted(c.next)
			}
		}
		c.next = block.GetRange().End
	}
	return false
}

// skipTile and getEntry follow an advance that has returned true.
func (c *blockCursor) skipTile() {
	if c.position++; c.position < len(c.body.tiles) {
		c.next = c.body.getKeys()[c.position].key
	} else {
		c.next += "\x00"
	}
}

func (c *blockCursor) getEntry() Entry {
	return c.body.getEntry(c.current, c.body.getKeys()[c.position].ordinal)
}

// FindBlock returns the first block that ends at or after key and starts before the end of the reader's range, or
// nil. Next is not valid after it, unless the reader ignores indexed tiles.
func (r *Reader) FindBlock(key tile.RoutingKey) *Block {
	if block := r.blocks.seekBlock(key); block != nil && (r.keys.End == "" || block.FirstKey < r.keys.End) {
		return block
	}
	return nil
}

// VisitBlocks yields the blocks that overlap the reader's range, in key order.
func (r *Reader) VisitBlocks(yield func(*Block) bool) {
	for block := r.FindBlock(r.keys.Start); block != nil && yield(block); {
		block = r.FindBlock(block.GetRange().End)
	}
}

// GetBlock returns the live or retained block with key, or nil.
func (r *Reader) GetBlock(key tile.RoutingKey) *Block {
	if key.IsVersion() {
		if found := r.retained.findBlock(key); found != nil && found.GetKey() == key {
			return &found.Block
		}
	} else if block := r.blocks.seekBlock(key); block != nil && block.LastKey == key {
		return block
	}
	return nil
}

// LoadBlock is GetBlock with the body.
func (r *Reader) LoadBlock(key tile.RoutingKey) *LoadedBlock {
	block := r.GetBlock(key)
	if block != nil && block.IsRetained() {
		if found := r.retained.findBlock(key); r.retained.loadBody(found) {
			return new(*found)
		}
		return nil
	} else if block == nil || r.blocks.getBody() == nil {
		return nil
	}
	return &LoadedBlock{Block: *block, body: r.blocks.body, encodedBody: bytes.Clone(r.blocks.readBody())}
}

// IgnoreIndexedTiles makes Seek, Next and VisitVersions visit only the keys that have records of their own.
func (r *Reader) IgnoreIndexedTiles() { r.ignoresIndexedTiles = true }

// IsBlockRecord reports whether the record is of either kind of a live or retained block.
func (s StoredRecord) IsBlockRecord() bool {
	switch s.Key[0] {
	case codec.BlockRecordKind, codec.BlockBodyRecordKind, codec.RetainedBlockRecordKind, codec.RetainedBodyRecordKind:
		return true
	}
	return false
}

// GetBlockLocality requires IsBlockRecord.
func (s StoredRecord) GetBlockLocality() tile.RoutingKey {
	return tile.RoutingKey(s.Key[1:]).GetTileKey().GetLocality()
}
