package kv

import (
	"fmt"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestReclaimDeletedFreesEntriesAndMergesTheTablesOfFormerlyIsolatedSpans(t *testing.T) {
	const spanCount, keyCount = 40, 2000
	directory := openTestDirectory(t, device.Options{})
	store, everything := openTestPebble(t, directory, PebbleOptions{}), Span{Start: []byte("s"), End: []byte("t")}
	getKey := func(span, number int) []byte { return fmt.Appendf(nil, "s%02d/%04d", span, number) }
	var spans []Span
	written, deleted := store.NewBatch(), store.NewBatch()
	for span := range spanCount {
		spans = append(spans, Span{Start: getKey(span, 0), End: getKey(span, keyCount)})
		for number := range keyCount {
			if written.Set(getKey(span, number), fmt.Append(nil, uint64(number)*0x9e3779b97f4a7c15)); number > 0 {
				deleted.Delete(getKey(span, number))
			}
		}
	}
	store.IsolateSpans(everything, spans)
	requireNoError(t, written.Commit(), store.Flush())
	sumTableSizes := func() int64 { return store.database.Metrics().Total().TablesSize }
	initialSize := sumTableSizes()
	requireNoError(t, deleted.Commit(), store.ReclaimDeleted(), store.waitForTableRemoval())
	if count := len(findFiles(t, directory, "*.sst")); count < spanCount || sumTableSizes() > initialSize/4 {
		t.Fatalf("%d isolated spans have %d tables of %d bytes, from %d bytes", spanCount, count, sumTableSizes(), initialSize)
	}
	store.IsolateSpans(everything, nil)
	requireNoError(t, store.ReclaimDeleted())
	if tables, entries := findFiles(t, directory, "*.sst"), readEntries(t, store, everything); len(tables) >= minMergedCount || len(entries) != spanCount {
		t.Fatalf("%d tables have %d keys, expected fewer than %d with %d", len(tables), len(entries), minMergedCount, spanCount)
	}
}
