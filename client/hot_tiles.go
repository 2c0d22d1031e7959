package client

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

const (
	// hotSlotSize is the cache memory for each slot, which is above the mean size of a tile.
	hotSlotSize    = 8 << 10
	maxHotTileSize = 256 << 10
	// recentReadsPerSlot limits how long a first read is remembered.
	recentReadsPerSlot = 2
)

// hotTile is immutable, apart from wasRead.
type hotTile struct {
	keyHash uint64
	// info has no Attributes.
	info    tile.Info
	data    []byte
	wasRead atomic.Bool
}

// fillResult gives read the copy's content if that is what its Info describes, and otherwise defers it.
func (t *hotTile) fillResult(read *protocol.ReadResult) {
	current := &read.Info
	switch {
	case read.Outcome != protocol.OutcomeOK:
	case t.info.Size == current.Size && t.info.Checksum == current.Checksum && t.info.MD5 == current.MD5 && t.info.ModifiedAt == current.ModifiedAt:
		read.Data = t.data
	default:
		read.Outcome = protocol.OutcomeDeferred
	}
}

// hotTiles is a gateway's copies of the tiles that it has read repeatedly. A copy is never an answer
// by itself: the leader is asked for the tile's Info, and only the bytes come from here. So a hot slide
// does not fill its leader's link, and no answer depends on a clock. A nil *hotTiles holds nothing.
type hotTiles struct {
	slots []atomic.Pointer[hotTile]
	// recentReads has the key hashes of recent misses, so that scans and samples copy nothing.
	recentReads []atomic.Uint64
	freeBytes   atomic.Int64
}

func newHotTiles(size int64) *hotTiles {
	slotCount := size / hotSlotSize
	if slotCount == 0 {
		return nil
	}
	cache := &hotTiles{slots: make([]atomic.Pointer[hotTile], slotCount), recentReads: make([]atomic.Uint64, recentReadsPerSlot*slotCount)}
	cache.freeBytes.Store(size)
	return cache
}

func hashRoutingKey(key tile.RoutingKey) uint64 { return xxh3.HashString(string(key)) }

func (c *hotTiles) getSlot(keyHash uint64) *atomic.Pointer[hotTile] {
	return &c.slots[keyHash%uint64(len(c.slots))]
}

func (c *hotTiles) find(keyHash uint64) *hotTile {
	if c == nil {
		return nil
	}
	found := c.getSlot(keyHash).Load()
	if found == nil || found.keyHash != keyHash {
		return nil
	}
	found.wasRead.Store(true)
	return found
}

// offer copies a tile at its second recent read. A tile that was read since the last offer for its
// slot keeps that slot.
func (c *hotTiles) offer(keyHash uint64, info *tile.Info, data []byte) {
	if c == nil || len(data) > maxHotTileSize || c.recentReads[keyHash>>32%uint64(len(c.recentReads))].Swap(keyHash) != keyHash {
		return
	}
	if previous := c.getSlot(keyHash).Load(); previous != nil {
		if previous.wasRead.Swap(false) {
			return
		}
		c.remove(previous)
	}
	size := int64(len(data))
	added := &hotTile{keyHash: keyHash, info: *info, data: bytes.Clone(data)}
	added.info.Attributes = nil
	if c.freeBytes.Add(-size) < 0 || !c.getSlot(keyHash).CompareAndSwap(nil, added) {
		c.freeBytes.Add(size)
	}
}

func (c *hotTiles) remove(removed *hotTile) {
	if c.getSlot(removed.keyHash).CompareAndSwap(removed, nil) {
		c.freeBytes.Add(int64(len(removed.data)))
	}
}
