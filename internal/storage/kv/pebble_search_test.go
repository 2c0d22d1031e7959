package kv

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/device"
)

func TestCompactWithAPatternRewritesOnlyTheTablesOfItsKeys(t *testing.T) {
	const groupCount, groupKeyCount = 40, 50
	// Random bytes are stored uncompressed.
	name, secret := "m"+string(makeValue(-1)[21:]), makeValue(-2)[21:]
	span := Span{Start: []byte("t"), End: []byte("u")}
	pattern := &KeyPattern{
		Span: Span{Start: []byte("tx"), End: []byte("ty")}, GroupLength: 6, Prefixes: tile.NewPrefixSet("b", "m"),
	}
	key := []byte("tx0170" + name)
	var manyKeys [][]byte
	for group := range maxCompactedGroupCount + 2 {
		manyKeys = append(manyKeys, fmt.Appendf(nil, "tx%04d%s", group, name))
	}
	commitAndFlush := func(store Store, change func(Batch)) {
		batch := store.NewBatch()
		change(batch)
		requireNoError(t, batch.Commit(), store.Flush())
	}
	for form, test := range map[string]struct {
		keys       [][]byte
		remove     func(batch Batch, key []byte)
		isNameLive bool
	}{
		"deleted": {keys: [][]byte{key, []byte("tx0330" + name)}, remove: Batch.Delete},
		"overwritten": {keys: [][]byte{key}, isNameLive: true, remove: func(batch Batch, key []byte) {
			batch.Set(key, nil)
		}},
		"other record": {keys: [][]byte{[]byte("ta"), []byte("tz" + name)}, remove: Batch.Delete},
		"deleted span": {keys: [][]byte{key}, remove: func(batch Batch, _ []byte) {
			batch.DeleteSpan(Span{Start: []byte("tx0170c"), End: []byte("tx0170n")})
		}},
		"bound of a span": {keys: [][]byte{[]byte("ta")}, remove: func(batch Batch, other []byte) {
			batch.Delete(other)
			batch.Set([]byte("tx0170a0"), nil)
			batch.DeleteSpan(Span{Start: key, End: []byte("tx0170n")})
		}},
		"too many groups": {keys: manyKeys, remove: Batch.Delete},
	} {
		directory := openTestDirectory(t, device.Options{})
		store := openTestPebble(t, directory, PebbleOptions{})
		var groups []Span
		for group := range groupCount {
			groups = append(groups, pattern.getGroupSpan(fmt.Sprintf("tx%03d0", group)))
		}
		store.IsolateSpans(span, groups)
		commitAndFlush(store, func(batch Batch) {
			for index := range groupCount * groupKeyCount {
				batch.Set(fmt.Appendf(nil, "%s%c%d", groups[index/groupKeyCount].Start, "az"[index%2], index%groupKeyCount), nil)
			}
			for _, key := range test.keys {
				batch.Set(key, secret)
			}
		})
		requireNoError(t, store.Compact(span, nil))
		tables := findFiles(t, directory, "*"+tableSuffix)
		commitAndFlush(store, func(batch Batch) {
			for _, key := range test.keys {
				test.remove(batch, key)
			}
		})
		requireNoError(t, store.Compact(span, pattern))

		keptCount := 0
		for _, path := range findFiles(t, directory, "*") {
			content, _ := os.ReadFile(path)
			if bytes.Contains(content, secret) || !test.isNameLive && bytes.Contains(content, []byte(name[1:])) {
				t.Errorf("%s: %s holds deleted bytes", form, filepath.Base(path))
			}
			if slices.Contains(tables, path) {
				keptCount++
			}
		}
		if expected := groupCount - len(test.keys); keptCount < expected {
			t.Errorf("%s: %d of %d tables are kept, expected at least %d", form, keptCount, len(tables), expected)
		}
		if count := len(readEntries(t, store, span)); count < groupCount*groupKeyCount {
			t.Errorf("%s: the store has %d entries, expected at least %d", form, count, groupCount*groupKeyCount)
		}
		requireNoError(t, store.Close())
	}
}
