package node

import (
	"encoding/binary"
	"errors"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestSmallestIndexCacheHoldsAFilter(t *testing.T) {
	const keyCount, lookupCount, maxReadSize = 600_000, 1000, 16 << 20
	requireSuccess := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	requireSuccess(err)
	store, err := kv.OpenPebble(directory, indexDirectoryName, kv.PebbleOptions{CacheSize: getIndexCacheSize(1 << 20), MemTableSize: 1 << 20})
	requireSuccess(err)
	batch := store.NewBatch()
	for number := range uint32(keyCount) {
		batch.Set(binary.BigEndian.AppendUint32(nil, number), nil)
	}
	requireSuccess(batch.Commit(), store.Flush())

	sizeBefore := directory.GetCounters().Read[device.CauseIndex]
	iterator, err := store.NewIterator(kv.Span{})
	requireSuccess(err)
	for number := range uint32(lookupCount) {
		if _, isFound := iterator.Find(binary.BigEndian.AppendUint32(nil, number)); !isFound {
			t.Errorf("key %d is missing", number)
		}
	}
	if size := directory.GetCounters().Read[device.CauseIndex] - sizeBefore; size > maxReadSize {
		t.Errorf("%d lookups read %d bytes, expected at most %d", lookupCount, size, maxReadSize)
	}
	requireSuccess(iterator.Close(), store.Close())
}
