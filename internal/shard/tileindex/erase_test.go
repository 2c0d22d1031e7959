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
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	for _, key := range []tile.RoutingKey{
		tile.NewRoutingKey("bucket", "study/"+name+"/0/0_0"), tile.NewCatalogKey("bucket", "study/"+name+"/"),
	} {
		path := t.TempDir()
		directory, err := device.OpenDirectory(path, device.Options{})
		requireNoError(err)
		store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
		requireNoError(err)
		New(store, 1).IsolateLocalities(nil, true)
		batch := store.NewBatch()
		for number := range 100 {
			batch.Set(getIndexSpan(1, tile.Range{Start: tile.NewRoutingKey("bucket", fmt.Sprint(number, "/tile"))}).Start, nil)
		}
		batch.Delete(getIndexSpan(1, tile.Range{Start: key}).Start)
		requireNoError(batch.Commit())
		for _, prefix := range []string{"other/", "study/"} {
			pattern := GetErasePattern(1, tile.NewRoutingPrefixSet([]string{"bucket"}, []string{prefix}))
			requireNoError(store.Compact(codec.GetShardSpan(1), pattern))
			files, err := filepath.Glob(filepath.Join(path, "index", "*"))
			requireNoError(err)
			hasName := slices.ContainsFunc(files, func(file string) bool {
				content, _ := os.ReadFile(file)
				return bytes.Contains(content, []byte(name))
			})
			if hasName != (prefix == "other/") {
				t.Errorf("after a purge of %s, a file has the name of %q: %t", prefix, key, hasName)
			}
		}
		requireNoError(store.Close())
	}
}
