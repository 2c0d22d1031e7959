package tileindex

import (
	"errors"
	"reflect"
	"strconv"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/chunkstore"
)

func addTestEntry(cache *entryCache, version uint64, key tile.RoutingKey) {
	cache.addEntries(version, []*cachedEntry{{Key: key, Entry: Entry{Info: tile.Info{Size: len(key)}}}})
}

func TestEntryCacheHoldsOnlyCurrentEntries(t *testing.T) {
	cache := NewEntryTable(DefaultEntryCacheSize).newCache()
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
	err := cache.commitChange([]Record{{Key: "changed", IsChanged: true}}, func() error {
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
		if entry := cache.findEntry(key); entry == nil || entry.Info.Size != len(key) {
			t.Fatalf("the entry of %q is %v, expected one of size %d", key, entry, len(key))
		}
	}
}

func TestEntryCacheMatchesKeyAndOwner(t *testing.T) {
	table := NewEntryTable(1)
	former, current := table.newCache(), table.newCache()
	addTestEntry(former, former.getVersion(), "key")
	if former.findEntry("colliding key") != nil || current.findEntry("key") != nil {
		t.Fatal("an entry matched another key or another leader")
	}
}

func TestEntryCacheFollowsCommittedChanges(t *testing.T) {
	cache := NewEntryTable(DefaultEntryCacheSize).newCache()
	staged := Entry{Location: Location{PayloadIndex: 7}}
	sealed := Entry{Location: Location{Segment: chunkstore.SegmentID{WriteID: chunkstore.WriteID{Term: 1}}}}
	steps := []struct {
		name     string
		change   Record
		expected *Entry
	}{
		{"a direct seal", Record{Exists: true, IsChanged: true, Entry: sealed}, nil},
		{"a staged put", Record{Exists: true, IsChanged: true, Entry: staged}, &staged},
		{"a seal", Record{Exists: true, IsRelocated: true, Entry: sealed}, &sealed},
		{"a delete", Record{IsChanged: true, Entry: sealed}, nil},
	}
	for _, step := range steps {
		step.change.Key = "key"
		if err := cache.commitChange([]Record{step.change}, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		if entry := cache.findEntry("key"); !reflect.DeepEqual(entry, step.expected) {
			t.Fatalf("after %s the entry is %v, expected %v", step.name, entry, step.expected)
		}
	}
}

func TestEntryCacheKeepsReferencedEntry(t *testing.T) {
	cache := NewEntryTable(1).newCache()
	addTestEntry(cache, 0, "hot")
	for index := range 10 * entryWayCount {
		if cache.findEntry("hot") == nil {
			t.Fatalf("the entry was replaced by new entry %d", index)
		}
		addTestEntry(cache, 0, tile.RoutingKey(strconv.Itoa(index)))
	}
}

func TestEntryCacheHoldsTwoThirdsOfItsCapacityAndRemovesDeletedKeys(t *testing.T) {
	const keyCount = 2 * DefaultEntryCacheSize / typicalEntrySize / 3
	cache := NewEntryTable(DefaultEntryCacheSize).newCache()
	deletes := make([]Record, keyCount)
	countCached := func() (count int) {
		for index := range deletes {
			if cache.findEntry(deletes[index].Key) != nil {
				count++
			}
		}
		return count
	}
	for index := range deletes {
		deletes[index] = Record{Key: tile.RoutingKey(strconv.Itoa(index)), IsChanged: true}
		addTestEntry(cache, 0, deletes[index].Key)
	}
	if count := countCached(); count < keyCount*98/100 {
		t.Errorf("%d of %d entries are cached, expected 98%%", count, keyCount)
	}
	// A second lookup must add no copy.
	for index := range deletes {
		addTestEntry(cache, 0, deletes[index].Key)
	}
	if err := cache.commitChange(deletes, func() error { return nil }); err != nil || countCached() != 0 {
		t.Errorf("%d deleted entries are cached, and the error is %v", countCached(), err)
	}
}
