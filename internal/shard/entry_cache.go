package shard

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/tile"
)

const (
	defaultEntryCacheSize = 16 << 20
	// typicalEntrySize is the memory of a cached entry with a short key.
	typicalEntrySize = 256
	// maxEntryVariableSize limits the key and the attributes of a cached entry together.
	maxEntryVariableSize = 512
)

// entryTable is a node's direct-mapped table of index entries that were recently read.
type entryTable struct {
	pointers    []atomic.Pointer[cachedEntry]
	lastOwnerID atomic.Uint64
}

// cachedEntry is immutable.
type cachedEntry struct {
	ownerID uint64
	key     tile.RoutingKey
	entry   indexEntry
}

func newEntryTable(size int64) *entryTable {
	return &entryTable{pointers: make([]atomic.Pointer[cachedEntry], max(size/typicalEntrySize, 1))}
}

func (t *entryTable) getPointer(key tile.RoutingKey) *atomic.Pointer[cachedEntry] {
	return &t.pointers[xxh3.HashString(string(key))%uint64(len(t.pointers))]
}

// entryCache is one leader's view of the entryTable. It holds an entry only while the index has the
// same one: a change removes its keys before it is committed, and a lookup that overlapped any
// change adds nothing. The entries of other leaders and terms never match.
type entryCache struct {
	table   *entryTable
	ownerID uint64
	isUsed  atomic.Bool

	// mutex is held for reading while entries are added, and for writing while a change begins.
	mutex sync.RWMutex
	// version is odd during a change.
	version atomic.Uint64
}

func (t *entryTable) newCache() *entryCache {
	return &entryCache{table: t, ownerID: t.lastOwnerID.Add(1)}
}

// findEntry returns nil if key is not cached. The result must not be modified.
func (c *entryCache) findEntry(key tile.RoutingKey) *indexEntry {
	if cached := c.table.getPointer(key).Load(); cached != nil && cached.ownerID == c.ownerID && cached.key == key {
		return &cached.entry
	}
	return nil
}

// getVersion returns the argument of addEntries. It must be called before the index is opened.
func (c *entryCache) getVersion() uint64 { return c.version.Load() }

// addEntries caches entries that were read from the index at version, if that is still current.
func (c *entryCache) addEntries(version uint64, entries []*cachedEntry) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if version%2 == 1 || version != c.version.Load() {
		return
	}
	c.isUsed.Store(true)
	for _, added := range entries {
		if len(added.key)+len(added.entry.info.Attributes) <= maxEntryVariableSize {
			added.ownerID = c.ownerID
			c.table.getPointer(added.key).Store(added)
		}
	}
}

// commitChange calls commit, which writes cells to the index. Calls must not overlap.
func (c *entryCache) commitChange(cells []cell, commit func() error) error {
	c.mutex.Lock()
	c.version.Add(1)
	c.mutex.Unlock()
	defer c.version.Add(1)
	if c.isUsed.Load() {
		for index := range cells {
			pointer := c.table.getPointer(cells[index].key)
			if cached := pointer.Load(); cached != nil && cached.key == cells[index].key {
				pointer.CompareAndSwap(cached, nil)
			}
		}
	}
	return commit()
}
