package sequencer

import (
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
)

// PayloadCache keeps the payloads that a leader has proposed until they are released, so that
// reads and seals of recent tiles do not read the journal. The leaders of a node share one budget.
type PayloadCache struct {
	freeBytes *atomic.Int64

	mutex sync.RWMutex
	// payloads is nil after clear.
	payloads map[uint64]cachedPayload
}

// cachedPayload has one part for each tile, and the offset of each part followed by the total size.
type cachedPayload struct {
	parts   [][]byte
	offsets []int
}

// partOverhead estimates the memory of a part beyond its content: its slice and its request header.
const partOverhead = 256

func (p cachedPayload) getCost() int64 {
	return int64(p.offsets[len(p.parts)] + partOverhead*len(p.parts))
}

// NewPayloadCache returns a cache that takes its memory from freeBytes.
func NewPayloadCache(freeBytes *atomic.Int64) *PayloadCache {
	return &PayloadCache{freeBytes: freeBytes, payloads: map[uint64]cachedPayload{}}
}

func (c *PayloadCache) add(index uint64, parts [][]byte) {
	if len(parts) == 0 || c.freeBytes.Load() <= 0 {
		return
	}
	added := cachedPayload{parts: parts, offsets: make([]int, len(parts)+1)}
	for position, part := range parts {
		added.offsets[position+1] = added.offsets[position] + len(part)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.payloads != nil {
		c.payloads[index] = added
		c.freeBytes.Add(-added.getCost())
	}
}

// Find returns the content of the tile at a staged location. It returns nil if that is not cached,
// or has been damaged in memory.
func (c *PayloadCache) Find(staged tileindex.Location, checksum uint32) []byte {
	c.mutex.RLock()
	cached := c.payloads[staged.PayloadIndex]
	c.mutex.RUnlock()
	position, isFound := slices.BinarySearch(cached.offsets, staged.Offset)
	if !isFound || position >= len(cached.parts) || wire.Checksum(cached.parts[position]) != checksum {
		return nil
	}
	return cached.parts[position]
}

// Remove drops the payloads at the log indexes.
func (c *PayloadCache) Remove(indexes []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indexes {
		if removed, isFound := c.payloads[index]; isFound {
			delete(c.payloads, index)
			c.freeBytes.Add(removed.getCost())
		}
	}
}

// Clear drops all payloads, and keeps later ones from being added.
func (c *PayloadCache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, removed := range c.payloads {
		c.freeBytes.Add(removed.getCost())
	}
	c.payloads = nil
}
