package tileindex

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// A leader keeps a Bloom filter of the keys of each slide that is being written, so that the put of
// a new key needs no lookup (journal/decisions/write-path.md).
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
// published before its scan starts, so a commit that the scan misses is followed by addRecords.
type keyFilter struct {
	locality   tile.RoutingKey
	isComplete atomic.Bool
	keys       bloomFilter
	// usedAt is guarded by keyFilters.mutex.
	usedAt time.Duration
}

func (f *keyFilter) addKey(key tile.RoutingKey) { f.keys.addHash(xxh3.HashString(string(key))) }

func (f *keyFilter) mayContain(key tile.RoutingKey) bool {
	return !f.isComplete.Load() || f.keys.mayContainKey(key)
}

// keyFilters is the filters of one leader.
type keyFilters struct {
	mutex sync.Mutex
	// filters is only appended to or replaced, so a copy of the slice may be read without the mutex.
	filters []*keyFilter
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

// addFilter returns nil if there is no space.
func (s *keyFilters) addFilter(locality tile.RoutingKey, now time.Duration) *keyFilter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.filters) == maxKeyFilterCount {
		return nil
	}
	added := &keyFilter{locality: locality, keys: make(bloomFilter, keyFilterWordCount), usedAt: now}
	s.filters = append(s.filters, added)
	return added
}

func (s *keyFilters) removeFilters(isRemoved func(*keyFilter) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filters = slices.DeleteFunc(slices.Clone(s.filters), isRemoved)
}

// RemoveIdleFilters drops the filters that no write has used for keyFilterIdleTimeout. It is only for a leader.
func (x Index) RemoveIdleFilters(now time.Duration) {
	x.caches.filters.removeFilters(func(filter *keyFilter) bool { return now-filter.usedAt > keyFilterIdleTimeout })
}

// addRecords takes records in key order. It follows their commit, and precedes the rise of sequencer.appliedSequence.
func (s *keyFilters) addRecords(records []Record) {
	s.mutex.Lock()
	filters := s.filters
	s.mutex.Unlock()
	for _, filter := range filters {
		index := searchRecords(records, filter.locality)
		for ; index < len(records) && strings.HasPrefix(string(records[index].Key), string(filter.locality)); index++ {
			if records[index].IsChanged && records[index].Exists {
				filter.addKey(records[index].Key)
			}
		}
	}
}

// WrittenLocality decides when a locality that is being written gets a filter.
type WrittenLocality struct {
	Key                  tile.RoutingKey
	unfilteredWriteCount atomic.Int64
	isTooLargeToScan     atomic.Bool
}

// AreKeysNew reports whether none of keys, which are in localities, exists. It is false after any error.
// unfiltered, unless nil, asks the caller to run PrepareFilter. It is only for a leader.
func (x Index) AreKeysNew(
	localities []*WrittenLocality, keys []tile.RoutingKey, now time.Duration,
) (areNew bool, unfiltered *WrittenLocality) {
	if len(localities) == 1 {
		areExcluded, needsFilter := x.caches.filters.excludeKeys(localities[0], keys, now)
		if areExcluded {
			return true, nil
		}
		if needsFilter {
			unfiltered = localities[0]
		}
	}
	err := x.Read(AllKeys, func(index *Reader) {
		areNew = !slices.ContainsFunc(keys, func(key tile.RoutingKey) bool { return x.caches.entries.table.blockFilters.hasKey(index, key) })
	})
	return areNew && err == nil, unfiltered
}

// excludeKeys reports whether a filter shows that none of keys, which are in locality, is in the index.
func (s *keyFilters) excludeKeys(
	locality *WrittenLocality, keys []tile.RoutingKey, now time.Duration,
) (areExcluded, needsFilter bool) {
	if filter := s.findFilter(locality.Key, now); filter != nil {
		return !slices.ContainsFunc(keys, filter.mayContain), false
	}
	writeCount := locality.unfilteredWriteCount.Add(1)
	return false, writeCount%keyFilterWriteCount == 0 && !locality.isTooLargeToScan.Load()
}

// PrepareFilter adds a filter, and returns the function that completes it. It returns nil at the limit of
// filters. It is only for a leader.
func (x Index) PrepareFilter(locality *WrittenLocality, now time.Duration) func() error {
	s := &x.caches.filters
	added := s.addFilter(locality.Key, now)
	if added == nil {
		return nil
	}
	return func() error {
		hasMoreKeys := false
		err := x.Read(GetLocalityRange(added.locality), func(index *Reader) {
			hasMoreKeys = index.Seek(added.locality)
			for count := 0; hasMoreKeys && count < maxScannedKeyCount; count++ {
				added.addKey(index.GetKey())
				hasMoreKeys = index.Next()
			}
		})
		locality.isTooLargeToScan.Store(hasMoreKeys)
		if err != nil || hasMoreKeys {
			s.removeFilters(func(filter *keyFilter) bool { return filter == added })
			return err
		}
		added.isComplete.Store(true)
		return nil
	}
}
