package shard

import (
	"errors"
	"reflect"
	"strconv"
	"testing"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/tile"
)

func addTestEntry(cache *entryCache, version uint64, key tile.RoutingKey) {
	cache.addEntries(version, []*cachedEntry{{key: key, entry: indexEntry{info: tile.Info{Size: len(key)}}}})
}

func TestEntryCacheHoldsOnlyCurrentEntries(t *testing.T) {
	cache := newEntryTable(defaultEntryCacheSize).newCache()
	versionBefore := cache.getVersion()
	addTestEntry(cache, versionBefore, "changed")
	addTestEntry(cache, versionBefore, "unchanged")
	requireAbsent := func(when string) {
		t.Helper()
		if cache.findEntry("changed") != nil {
			t.Fatalf("the changed key is cached %s", when)
		}
	}
	var versionDuring uint64
	errCommit := errors.New("result of the commit")
	err := cache.commitChange([]cell{{key: "changed", isChanged: true}}, func() error {
		requireAbsent("when the commit starts")
		versionDuring = cache.getVersion()
		addTestEntry(cache, versionBefore, "changed")
		addTestEntry(cache, versionDuring, "changed")
		requireAbsent("by a lookup that ended during the commit")
		return errCommit
	})
	if !errors.Is(err, errCommit) {
		t.Fatalf("commitChange returned %v, expected %v", err, errCommit)
	}
	addTestEntry(cache, versionBefore, "changed")
	addTestEntry(cache, versionDuring, "changed")
	requireAbsent("by a lookup that started before the commit ended")

	addTestEntry(cache, cache.getVersion(), "changed")
	for _, key := range []tile.RoutingKey{"changed", "unchanged"} {
		if entry := cache.findEntry(key); entry == nil || entry.info.Size != len(key) {
			t.Fatalf("the entry of %q is %v, expected one of size %d", key, entry, len(key))
		}
	}
}

func TestEntryCacheMatchesKeyAndOwner(t *testing.T) {
	table := newEntryTable(1)
	former, current := table.newCache(), table.newCache()
	addTestEntry(former, former.getVersion(), "key")
	if former.findEntry("colliding key") != nil || current.findEntry("key") != nil {
		t.Fatal("an entry matched another key or another leader")
	}
}

func TestEntryCacheFollowsCommittedChanges(t *testing.T) {
	cache := newEntryTable(defaultEntryCacheSize).newCache()
	staged := indexEntry{location: location{payloadIndex: 7}}
	sealed := indexEntry{location: location{segment: chunkstore.SegmentID{WriteID: chunkstore.WriteID{Term: 1}}}}
	steps := []struct {
		name     string
		change   cell
		expected *indexEntry
	}{
		{"a direct seal", cell{exists: true, isChanged: true, entry: sealed}, nil},
		{"a staged put", cell{exists: true, isChanged: true, entry: staged}, &staged},
		{"a seal", cell{exists: true, isRelocated: true, entry: sealed}, &sealed},
		{"a delete", cell{isChanged: true, entry: sealed}, nil},
	}
	for _, step := range steps {
		step.change.key = "key"
		if err := cache.commitChange([]cell{step.change}, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		if entry := cache.findEntry("key"); !reflect.DeepEqual(entry, step.expected) {
			t.Fatalf("after %s the entry is %v, expected %v", step.name, entry, step.expected)
		}
	}
}

func TestEntryCacheKeepsReferencedEntry(t *testing.T) {
	cache := newEntryTable(1).newCache()
	addTestEntry(cache, 0, "hot")
	for index := range 10 * entryWayCount {
		if cache.findEntry("hot") == nil {
			t.Fatalf("the entry was replaced by new entry %d", index)
		}
		addTestEntry(cache, 0, tile.RoutingKey(strconv.Itoa(index)))
	}
}

func TestEntryCacheHoldsTwoThirdsOfItsCapacityAndRemovesEveryCopy(t *testing.T) {
	const keyCount = defaultEntryCacheSize / typicalEntrySize * 2 / 3
	cache := newEntryTable(defaultEntryCacheSize).newCache()
	deletes := make([]cell, keyCount)
	countCached := func() (count int) {
		for index := range deletes {
			if cache.findEntry(deletes[index].key) != nil {
				count++
			}
		}
		return count
	}
	for index := range deletes {
		deletes[index] = cell{key: tile.RoutingKey(strconv.Itoa(index)), isChanged: true}
		addTestEntry(cache, 0, deletes[index].key)
	}
	if count := countCached(); count < keyCount*98/100 {
		t.Errorf("%d of %d entries are cached, expected 98%%", count, keyCount)
	}
	// A second lookup adds many keys to their other set.
	for index := range deletes {
		addTestEntry(cache, 0, deletes[index].key)
	}
	if err := cache.commitChange(deletes, func() error { return nil }); err != nil || countCached() != 0 {
		t.Errorf("%d deleted entries are cached, and the error is %v", countCached(), err)
	}
}
