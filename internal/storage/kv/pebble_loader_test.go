package kv

import (
	"encoding/binary"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

const loadedKeyCount, keysPerTable = 150_000, 50_000

// loadKeys returns an unfinished loader, and what it has taken.
func loadKeys(t *testing.T, store Store) (Loader, map[string]string) {
	loader, entries := store.NewLoader(), map[string]string{}
	for index := range loadedKeyCount {
		key := binary.BigEndian.AppendUint64([]byte{'t'}, uint64(index))
		if index%keysPerTable == 0 {
			requireNoError(t, loader.EndTable())
		}
		requireNoError(t, loader.Add(key, makeValue(index)))
		entries[string(key)] = string(makeValue(index))
	}
	return loader, entries
}

func countLoadedTables(t *testing.T, store *Pebble) int {
	paths, err := filepath.Glob(filepath.Join(store.path, loadedTablePrefix+"*"))
	requireNoError(t, err)
	return len(paths)
}

func TestLoadedTablesEnterTheLastLevelAfterEarlierBatchesAreDurable(t *testing.T) {
	directory := openTestDirectory(t, device.Options{IsVolatile: true})
	store := openTestPebble(t, directory, PebbleOptions{})
	earlier := store.NewBatch()
	earlier.Set([]byte("t"), []byte("earlier"))
	requireNoError(t, earlier.Commit())
	loader, expected := loadKeys(t, store)
	expected["t"] = "earlier"
	requireNoError(t, loader.Commit(), store.Close())

	store = openTestPebble(t, directory, PebbleOptions{})
	defer store.Close()
	if actual := readEntries(t, store, testSpan); !maps.Equal(actual, expected) {
		t.Errorf("the store has %d entries, which differ from the %d expected", len(actual), len(expected))
	}
	levels, err := store.database.SSTables()
	requireNoError(t, err)
	if count := len(levels[lastLevel]); count < loadedKeyCount/keysPerTable || len(slices.Concat(levels...)) > count+1 {
		t.Errorf("the last level has %d of %d tables, expected one for each EndTable", count, len(slices.Concat(levels...)))
	}
	requireNoError(t, store.Scrub(t.Context(), 1<<40))
}

func TestUnfinishedLoadLeavesNoFile(t *testing.T) {
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{})
	loader, _ := loadKeys(t, store)
	requireNoError(t, loader.Abort())
	if count := countLoadedTables(t, store); count > 0 {
		t.Errorf("%d tables remain after Abort", count)
	}

	loader, _ = loadKeys(t, store)
	requireNoError(t, loader.EndTable())
	if countLoadedTables(t, store) == 0 {
		t.Fatal("the loader has written no table")
	}
	requireNoError(t, store.Close())
	store = openTestPebble(t, directory, PebbleOptions{})
	defer store.Close()
	if count := countLoadedTables(t, store); count > 0 {
		t.Errorf("%d tables remain after a restart", count)
	}
}

func TestFlushesDuringALongCompactionHoldLoadsButNoWrites(t *testing.T) {
	store := openTestPebble(t, openTestDirectory(t, device.Options{}), PebbleOptions{})
	defer store.Close()
	suspendCompactions(store)
	for store.sublevelCount.Load() < 2*maxLoadSublevelCount {
		requireNoError(t, setTiles(store, 0, 1), store.Flush())
	}
	if store.IsOverloaded() {
		t.Error("the flushes of 20 loads overload the store")
	}
	committed := make(chan error, 1)
	go func() { committed <- store.NewLoader().Commit() }()
	select {
	case err := <-committed:
		t.Fatalf("a load returned %v without waiting for compactions", err)
	case <-time.After(50 * time.Millisecond):
	}
	store.isOpen.Store(true)
	requireNoError(t, store.Flush(), <-committed)
}
