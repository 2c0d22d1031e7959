package shard

import (
	"errors"
	"testing"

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
	err := cache.commitChange([]cell{{key: "changed"}}, func() error {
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
