package tileindex

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// The new keys of a flat directory fall into the ranges of all its blocks. A Bloom filter of each block spares their
// puts the decoding of its body, which takes a hundred times as long as the rest of a lookup.
const (
	// blockFilterKeysPerWord gives 1.5% false positives, and 3 KiB for a block of 2,048 tiles.
	blockFilterKeysPerWord = 5
	// A node keeps the filters of about 30 million tiles.
	blockFilterSetCount, blockFilterWayCount = 1 << 11, 8
)

// bloomFilter has three bits of one word for each key.
type bloomFilter []atomic.Uint64

func (f bloomFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[(hash>>18)%uint64(len(f))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f bloomFilter) addHash(hash uint64) {
	word, mask := f.locateHash(hash)
	word.Or(mask)
}

func (f bloomFilter) mayContainKey(key tile.RoutingKey) bool {
	word, mask := f.locateHash(xxh3.HashString(string(key)))
	return word.Load()&mask == mask
}

// blockFilter has all keys of one body, removed or not. It is immutable.
type blockFilter struct {
	identity xxh3.Uint128
	keys     bloomFilter
}

// blockFilters is a node's set-associative table of filters. A body never changes, so none becomes invalid.
type blockFilters struct {
	sets [blockFilterSetCount][blockFilterWayCount]atomic.Pointer[blockFilter]
	// addedCount selects the way that is replaced.
	addedCount atomic.Uint64
}

// hashBodyIdentity differs for any two bodies, because each build writes a page of its own.
func (b Block) hashBodyIdentity() xxh3.Uint128 {
	b.removed = ""
	return xxh3.Hash128(b.appendFields(wire.AppendBytes(make([]byte, 0, 256), b.LastKey)))
}

func newBlockFilter(identity xxh3.Uint128, body *blockBody) *blockFilter {
	filter := &blockFilter{identity: identity, keys: make(bloomFilter, len(body.tiles)/blockFilterKeysPerWord+1)}
	var key []byte
	for ordinal := range body.tiles {
		key = body.appendKey(key[:0], ordinal)
		filter.keys.addHash(xxh3.Hash(key))
	}
	return filter
}

// findFilter returns the filter of the current block of blocks, or nil if its body is unreadable.
func (t *blockFilters) findFilter(blocks *blockStore) *blockFilter {
	identity := blocks.current.hashBodyIdentity()
	set := &t.sets[identity.Lo%blockFilterSetCount]
	var free *atomic.Pointer[blockFilter]
	for way := range set {
		if filter := set[way].Load(); filter == nil {
			free = &set[way]
		} else if filter.identity == identity {
			return filter
		}
	}
	if blocks.getBody() == nil {
		return nil
	} else if free == nil {
		free = &set[t.addedCount.Add(1)%blockFilterWayCount]
	}
	added := newBlockFilter(identity, blocks.body)
	free.Store(added)
	return added
}

// hasKey is Reader.HasKey for the key of a tile that probably does not exist.
func (t *blockFilters) hasKey(index *Reader, key tile.RoutingKey) bool {
	if _, isFound := index.findValue(key); isFound {
		return true
	}
	blocks := &index.blocks.blockStore
	if block := blocks.seekBlock(key); block == nil || key < block.FirstKey {
		return false
	} else if filter := t.findFilter(blocks); filter != nil && !filter.keys.mayContainKey(key) {
		return false
	}
	_, isFound := blocks.findEntry(key)
	return isFound
}
