package device_test

import (
	"errors"
	"slices"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/knownbug"
)

// One batch of deletes fills the SSD, as many do while an earlier release runs no compaction.
func TestDeletesShrinkAnIndexOnASmallSSD(t *testing.T) {
	knownbug.ExpectFailure(t, "the deletes have left no space for a compaction", func(t *testing.T) {
		const ssdSize = 16 << 20
		store, _ := openIndexOnSmallSSD(t, ssdSize, func() {})
		random, keys := generateIndexKeys(ssdSize * 6 / 10)
		puts, deletes := store.NewBatch(), store.NewBatch()
		for key := range slices.Chunk(keys, indexKeySize) {
			if puts.Set(key, nil); random.Uint64()%10 != 0 {
				deletes.Delete(key)
			}
		}
		requireSuccess(t, errors.Join(puts.Commit(), store.Flush(), deletes.Commit(), store.Flush()))
		err := store.Compact(kv.Span{Start: []byte("k"), End: []byte("l")}, nil)
		if errors.Is(err, device.ErrNoSpace) {
			t.Fatal("the deletes have left no space for a compaction")
		}
		requireSuccess(t, err)
	})
}
