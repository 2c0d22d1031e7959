package tileindex

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// bodyCacheSize holds the blocks of about a million flat keys of 32 digits.
	bodyCacheSize = 96 << 20
	// minCachedTileSize is the encoded bytes for each tile from which a body is cached. The smaller ones are of slides,
	// whose keys are coordinates. They decode quickly, and their tiles are requested together.
	minCachedTileSize = 8
)

// BodyCache is a node's decoded blocks of flat directories, for lookups of single keys. Without it, every replica
// would decode a block for each overwrite or delete of a random key. Its zero value is empty.
type BodyCache struct {
	mutex  sync.Mutex
	bodies map[xxh3.Uint128]*blockBody
	// identities has the keys of bodies, and size their memory.
	identities []xxh3.Uint128
	size       int
}

// CachedBodies is one shard's use of a BodyCache.
type CachedBodies struct {
	// Cache may be nil.
	Cache *BodyCache
	// MissedTileCount sums the tiles of the blocks that lookups have decoded, because Cache lacked them.
	MissedTileCount atomic.Int64
}

// WithBodyCache returns an index whose lookups use bodies.
func (x Index) WithBodyCache(bodies *CachedBodies) Index {
	x.bodies = bodies
	return x
}

func (b *blockBody) getMemorySize() int {
	size := len(b.tiles)*int(unsafe.Sizeof(blockTile{})) + cap(b.templates)*int(unsafe.Sizeof(keyTemplate{}))
	for index := range b.templates {
		size += len(b.templates[index].text)
	}
	return size
}

// findBody returns the body of the current block of blocks, or nil after an error. Its getKeys may be nil.
func (b *CachedBodies) findBody(blocks *blockStore) *blockBody {
	block := blocks.current
	if b == nil || b.Cache == nil || blocks.body != nil || block.bodySize < minCachedTileSize*block.TileCount {
		return blocks.getBody()
	}
	c, identity := b.Cache, block.hashBodyIdentity()
	c.mutex.Lock()
	cached := c.bodies[identity]
	c.mutex.Unlock()
	if cached != nil {
		return cached
	}
	if b.MissedTileCount.Add(int64(block.TileCount)); blocks.getBody() != nil {
		added := *blocks.body
		added.getKeys = nil // Its result would be retained too.
		c.addBody(identity, &added)
	}
	return blocks.body
}

// addBody evicts bodies at random, which keeps a share of the hits if the blocks do not all fit.
func (c *BodyCache) addBody(identity xxh3.Uint128, body *blockBody) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bodies[identity] != nil {
		return
	} else if c.bodies == nil {
		c.bodies = map[xxh3.Uint128]*blockBody{}
	}
	for c.size += body.getMemorySize(); c.size > bodyCacheSize && len(c.identities) > 0; {
		index, last := (identity.Hi+uint64(c.size))%uint64(len(c.identities)), len(c.identities)-1
		c.size -= c.bodies[c.identities[index]].getMemorySize()
		delete(c.bodies, c.identities[index])
		c.identities[index] = c.identities[last]
		c.identities = c.identities[:last]
	}
	c.bodies[identity], c.identities = body, append(c.identities, identity)
}
