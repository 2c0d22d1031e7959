package shard

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/tile"
)

// A leader keeps a Bloom filter of the keys of each slide that is being written, so that the put of
// a new key needs no lookup (journal/write-path.md).
const (
	// keyFilterWordCount gives 0.05% false positives at 30,000 keys, and 4% at 250,000.
	keyFilterWordCount = 1 << 15
	maxKeyFilterCount  = 16
	// A locality gets a filter after keyFilterWriteCount writes, unless it has over maxScannedKeyCount keys by then.
	keyFilterWriteCount  = 64
	maxScannedKeyCount   = 1 << 16
	keyFilterIdleTimeout = 10 * time.Second
)

// keyFilter has every key of its locality that is in the index, once isComplete is set. It is
// published before its scan starts, so a commit that the scan misses is followed by addCells.
type keyFilter struct {
	locality   tile.RoutingKey
	isComplete atomic.Bool
	words      []atomic.Uint64
	// usedAt is guarded by keyFilters.mutex.
	usedAt time.Duration
}

func (f *keyFilter) locateKey(key tile.RoutingKey) (word *atomic.Uint64, mask uint64) {
	hash := xxh3.HashString(string(key))
	return &f.words[(hash>>18)%keyFilterWordCount], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f *keyFilter) addKey(key tile.RoutingKey) {
	word, mask := f.locateKey(key)
	word.Or(mask)
}

func (f *keyFilter) mayContain(key tile.RoutingKey) bool {
	word, mask := f.locateKey(key)
	return !f.isComplete.Load() || word.Load()&mask == mask
}

// keyFilters is the filters of one leader.
type keyFilters struct {
	mutex sync.Mutex
	// filters is only appended to or replaced, so a copy of the slice may be read without the mutex.
	filters []*keyFilter

	// scans is guarded by stateMachine.mutex.
	scans jobClass
}

// findFilter returns nil if locality has none.
func (s *keyFilters) findFilter(locality tile.RoutingKey, now time.Duration) *keyFilter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, filter := range s.filters {
		if filter.locality == locality {
			filter.usedAt = now
			return filter
		}
	}
	return nil
}

// addFilter returns nil if there is no room.
func (s *keyFilters) addFilter(locality tile.RoutingKey, now time.Duration) *keyFilter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.filters) == maxKeyFilterCount {
		return nil
	}
	added := &keyFilter{locality: locality, words: make([]atomic.Uint64, keyFilterWordCount), usedAt: now}
	s.filters = append(s.filters, added)
	return added
}

func (s *keyFilters) removeFilters(isRemoved func(*keyFilter) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filters = slices.DeleteFunc(slices.Clone(s.filters), isRemoved)
}

func (s *keyFilters) removeIdle(now time.Duration) {
	s.removeFilters(func(filter *keyFilter) bool { return now-filter.usedAt > keyFilterIdleTimeout })
}

// addCells takes cells in key order. It follows their commit, and precedes the rise of proposer.appliedSequence.
func (s *keyFilters) addCells(cells []cell) {
	s.mutex.Lock()
	filters := s.filters
	s.mutex.Unlock()
	for _, filter := range filters {
		index, _ := slices.BinarySearchFunc(cells, filter.locality, func(candidate cell, key tile.RoutingKey) int { return cmp.Compare(candidate.key, key) })
		for ; index < len(cells) && strings.HasPrefix(string(cells[index].key), string(filter.locality)); index++ {
			if cells[index].isChanged && cells[index].exists {
				filter.addKey(cells[index].key)
			}
		}
	}
}

// areKeysNew reports whether a filter shows that no key of a write of only puts is in the index.
func (l *leader) areKeysNew(checked *guard) bool {
	if len(checked.putLocalities) != 1 {
		return false
	}
	pinned := checked.putLocalities[0]
	if filter := l.keyFilters.findFilter(pinned.locality, l.now()); filter != nil {
		return !slices.ContainsFunc(checked.keys, filter.mayContain)
	}
	if pinned.unfilteredWriteCount.Add(1)%keyFilterWriteCount == 0 && !pinned.isTooLargeToScan.Load() {
		l.startKeyFilter(pinned)
	}
	return false
}

func (l *leader) startKeyFilter(pinned *registration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.canStart(&l.keyFilters.scans, 1) {
		return
	}
	added := l.keyFilters.addFilter(pinned.locality, l.now())
	if added == nil {
		return
	}
	l.startJob(&l.keyFilters.scans, "key filter scan", func() error {
		hasMoreKeys := false
		err := l.readIndex(getLocalityRange(added.locality), func(index *indexReader) {
			hasMoreKeys = index.seek(added.locality)
			for count := 0; hasMoreKeys && count < maxScannedKeyCount; count++ {
				added.addKey(index.getKey())
				hasMoreKeys = index.iterator.Next()
			}
		})
		if pinned.isTooLargeToScan.Store(hasMoreKeys); err != nil || hasMoreKeys {
			l.keyFilters.removeFilters(func(filter *keyFilter) bool { return filter == added })
			return err
		}
		added.isComplete.Store(true)
		return nil
	}, nil)
}
