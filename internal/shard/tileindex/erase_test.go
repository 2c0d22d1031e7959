package tileindex

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestErasePatternFindsDeletedEntriesAndCatalogRecords(t *testing.T) {
	// The name has no repetition, so no table compresses it.
	const name = "q7ZxK3vW9pLm"
	for _, key := range []tile.RoutingKey{
		tile.NewRoutingKey("bucket", "study/"+name+"/0/0_0"), tile.NewCatalogKey("bucket", "study/"+name+"/"),
	} {
		store, listFiles := openIsolatedStore(t)
		batch := store.NewBatch()
		for number := range 100 {
			batch.Set(getIndexSpan(1, tile.Range{Start: tile.NewRoutingKey("bucket", fmt.Sprint(number, "/tile"))}).Start, nil)
		}
		batch.Delete(getIndexSpan(1, tile.Range{Start: key}).Start)
		requireNoError(t, batch.Commit())
		for _, prefix := range []string{"other/", "study/"} {
			pattern := GetErasePattern(1, tile.NewRoutingPrefixSet([]string{"bucket"}, []string{prefix}))
			requireNoError(t, store.Compact(codec.GetShardSpan(1), pattern))
			hasName := slices.ContainsFunc(listFiles("*"), func(file string) bool {
				content, _ := os.ReadFile(file)
				return bytes.Contains(content, []byte(name))
			})
			if hasName != (prefix == "other/") {
				t.Errorf("after a purge of %s, a file has the name of %q: %t", prefix, key, hasName)
			}
		}
	}
}

func TestErasePatternFindsDeletedVersionsAndRetainedBlocks(t *testing.T) {
	const name = "q7ZxK3vW9pLm"
	for _, kind := range []byte{codec.VersionRecordKind, codec.RetainedBlockRecordKind, codec.RetainedBodyRecordKind} {
		store, listFiles := openIsolatedStore(t)
		batch := store.NewBatch()
		batch.Delete(getBlockKey(1, kind, tile.NewVersionKey(tile.NewRoutingKey("bucket", "study/"+name+"/0/0_0"), NewVersionID(1))))
		requireNoError(t, batch.Commit())
		requireNoError(t, store.Compact(codec.GetShardSpan(1), GetErasePattern(1, tile.NewRoutingPrefixSet([]string{"bucket"}, []string{"study/"}))))
		for _, file := range listFiles("*") {
			if content, _ := os.ReadFile(file); bytes.Contains(content, []byte(name)) {
				t.Errorf("after the purge, %s has the name of a record of kind %#x", file, kind)
			}
		}
	}
}

func TestErasePatternKeepsTheTableOfTheWriteHistory(t *testing.T) {
	store, listFiles := openIsolatedStore(t)
	batch := store.NewBatch()
	kinds := map[string]byte{
		"RESULT": codec.ResultRecordKind, "HISTORY": codec.HistoryRecordKind, "SLIDE": codec.SlideRecordKind,
	}
	for value, kind := range kinds {
		batch.Set(append(codec.GetRecordKey(1, kind), 0), []byte(value))
	}
	requireNoError(t, batch.Commit(), store.Compact(codec.GetShardSpan(1), nil))
	// Compact can also leave a table without records, from the filler tables that rotate the manifest.
	tables := map[string]string{}
	for _, table := range listFiles("*.sst") {
		content, _ := os.ReadFile(table) // Pebble may have removed that table.
		for value := range kinds {
			if bytes.Contains(content, []byte(value)) {
				tables[value] = table
			}
		}
	}
	requireNoError(t, store.Compact(codec.GetShardSpan(1), GetErasePattern(1, nil)))
	for value, kind := range kinds {
		isKept, expected := slices.Contains(listFiles("*.sst"), tables[value]), kind == codec.HistoryRecordKind
		if tables[value] == "" || isKept != expected {
			t.Errorf("isKept is %t for the table %q of record %s, expected %t", isKept, tables[value], value, expected)
		}
	}
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// openIsolatedStore returns an empty store in which shard 1 counts as large.
func openIsolatedStore(t *testing.T) (store *kv.Pebble, listFiles func(pattern string) []string) {
	path := t.TempDir()
	directory, err := device.OpenDirectory(path, device.Options{})
	requireNoError(t, err)
	store, err = kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	New(store, 1).IsolateLocalities(nil, true)
	return store, func(pattern string) []string {
		files, err := filepath.Glob(filepath.Join(path, "index", pattern))
		requireNoError(t, err)
		return files
	}
}
