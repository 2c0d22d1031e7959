package tileindex

import (
	"bytes"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

const (
	// DefaultEntryCacheSize is the default size of an EntryTable, in bytes.
	DefaultEntryCacheSize = 16 << 20
	// typicalEntrySize is the memory of a cached entry with a short key.
	typicalEntrySize = 256
	// maxEntryVariableSize limits the key and the attributes of a cached entry together.
	maxEntryVariableSize = 512
	// maxCachedChangeCount is the size of a change above which its staged tiles are not added. The
	// apply then limits the shard's rate, and they would be replaced before they are read.
	maxCachedChangeCount = 1024
	// entryWayCount keeps 99% of the entries in a table that is two thirds full. The tags of a set have the size of a cache line.
	entryWayCount = 16
	// referencedBit is set in the tag of an entry that was found since the set's hand passed it.
	referencedBit = 1
)

// EntryTable is a node's set-associative table of index entries that were recently read or staged.
type EntryTable struct {
	sets        []entrySet
	lastOwnerID atomic.Uint64
	// blockFilters takes up to 54 MiB beyond the size of the table.
	blockFilters blockFilters
}

// entrySet replaces its entries by the CLOCK algorithm. A lookup takes no lock.
type entrySet struct {
	mutex sync.Mutex
	hand  int
	// tags has bits of each key's hash, so that a lookup loads only the entry that matches.
	tags    [entryWayCount]atomic.Uint32
	entries [entryWayCount]atomic.Pointer[cachedEntry]
}

// cachedEntry is immutable.
type cachedEntry struct {
	ownerID uint64
	Key     tile.RoutingKey
	Entry   Entry
	// checksum is that of entry when it was cached.
	checksum uint32
}

// NewEntryTable returns a table that takes about size bytes when it is full.
func NewEntryTable(size int64) *EntryTable {
	return &EntryTable{sets: make([]entrySet, max(size/typicalEntrySize/entryWayCount, 1))}
}

func (t *EntryTable) getSet(key tile.RoutingKey) (set *entrySet, tag uint32) {
	hash := xxh3.HashString(string(key))
	index, _ := bits.Mul64(hash, uint64(len(t.sets)))
	return &t.sets[index], uint32(hash) &^ referencedBit
}

// findWay returns the entry of key, or nil. A set has at most one for each owner.
func (s *entrySet) findWay(tag uint32, ownerID uint64, key tile.RoutingKey) (int, *cachedEntry) {
	for way := range s.tags {
		if s.tags[way].Load()&^referencedBit == tag {
			if cached := s.entries[way].Load(); cached != nil && cached.ownerID == ownerID && cached.Key == key {
				return way, cached
			}
		}
	}
	return 0, nil
}

// chooseVictim returns an empty way, or else the next one that is not referenced. It requires the mutex.
func (s *entrySet) chooseVictim() int {
	for way := range s.entries {
		if s.entries[way].Load() == nil {
			return way
		}
	}
	for range entryWayCount {
		s.hand = (s.hand + 1) % entryWayCount
		if s.tags[s.hand].And(^uint32(referencedBit))&referencedBit == 0 {
			break
		}
	}
	return s.hand
}

// entryCache is one leader's view of the EntryTable. It holds an entry only while the index has the
// same one: a change removes its keys before it is committed, and a lookup that overlapped any
// change adds nothing. The entries of other leaders and terms never match.
type entryCache struct {
	table   *EntryTable
	ownerID atomic.Uint64

	// mutex is held for reading while entries are added, and for writing while a change begins.
	mutex sync.RWMutex
	// version is odd during a change.
	version atomic.Uint64
}

// newCache returns an empty view for one term.
func (t *EntryTable) newCache() *entryCache {
	cache := &entryCache{table: t}
	cache.removeAll()
	return cache
}

// removeAll gives the view an ID that no cached entry has.
func (c *entryCache) removeAll() { c.ownerID.Store(c.table.lastOwnerID.Add(1)) }

// findEntry returns nil if key is not cached, or if its entry is damaged. The result must not be modified.
func (c *entryCache) findEntry(key tile.RoutingKey) *Entry {
	set, tag := c.table.getSet(key)
	way, cached := set.findWay(tag, c.ownerID.Load(), key)
	if cached == nil {
		return nil
	}
	if cached.Entry.computeChecksum() != cached.checksum {
		set.entries[way].CompareAndSwap(cached, nil)
		return nil
	}
	if set.tags[way].Load()&referencedBit == 0 {
		set.tags[way].Or(referencedBit)
	}
	return &cached.Entry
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
	for _, added := range entries {
		c.storeEntry(added)
	}
}

func (c *entryCache) storeEntry(added *cachedEntry) {
	if len(added.Key)+len(added.Entry.Info.Attributes) > maxEntryVariableSize {
		return
	}
	if added.Entry.IsIndexed() {
		// The key may alias all keys of its block.
		added.Key = tile.RoutingKey(strings.Clone(string(added.Key)))
	}
	added.ownerID, added.checksum = c.ownerID.Load(), added.Entry.computeChecksum()
	set, tag := c.table.getSet(added.Key)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, cached := set.findWay(tag, c.ownerID.Load(), added.Key); cached == nil {
		way := set.chooseVictim()
		set.entries[way].Store(added)
		set.tags[way].Store(tag)
	}
}

// removeEntry reports whether key was cached. Only storeEntry could add it concurrently.
func (c *entryCache) removeEntry(key tile.RoutingKey) (wasCached bool) {
	set, tag := c.table.getSet(key)
	way, cached := set.findWay(tag, c.ownerID.Load(), key)
	return cached != nil && set.entries[way].CompareAndSwap(cached, nil)
}

// commitChange calls commit, which writes records to the index. It then caches the tiles that were
// staged or had been cached. Calls must not overlap.
func (c *entryCache) commitChange(records []Record, commit func() error) error {
	c.mutex.Lock()
	c.version.Add(1)
	c.mutex.Unlock()
	defer c.version.Add(1)
	var kept []*cachedEntry
	addsStaged := len(records) <= maxCachedChangeCount
	for index := range records {
		changed := &records[index]
		if !changed.IsChanged && !changed.IsRelocated {
			continue
		}
		wasCached := !changed.IsInserted && c.removeEntry(changed.Key)
		if changed.Exists && (wasCached || addsStaged && changed.IsChanged && changed.Entry.Location.IsStaged()) {
			added := &cachedEntry{Key: changed.Key, Entry: changed.Entry}
			// The attributes may alias a whole log entry.
			added.Entry.Info.Attributes = bytes.Clone(added.Entry.Info.Attributes)
			kept = append(kept, added)
		}
	}
	if err := commit(); err != nil {
		return err
	}
	for _, added := range kept {
		c.storeEntry(added)
	}
	return nil
}
