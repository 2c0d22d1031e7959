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

func TestErasePatternKeepsTheTableOfTheWriteHistory(t *testing.T) {
	store, listFiles := openIsolatedStore(t)
	batch := store.NewBatch()
	for _, kind := range []byte{codec.ResultRecordKind, codec.HistoryRecordKind, codec.SlideRecordKind} {
		batch.Set(append(codec.GetRecordKey(1, kind), 0), nil)
	}
	requireNoError(t, batch.Commit(), store.Compact(codec.GetShardSpan(1), nil))
	before := listFiles("*.sst")
	requireNoError(t, store.Compact(codec.GetShardSpan(1), GetErasePattern(1, nil)))
	kept := slices.DeleteFunc(listFiles("*.sst"), func(table string) bool { return !slices.Contains(before, table) })
	if len(before) != 3 || len(kept) != 1 {
		t.Errorf("%d of %d tables are kept, expected 1 of 3", len(kept), len(before))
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
