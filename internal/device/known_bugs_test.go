package device_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"stripeseal/internal/device"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/kv"
)

func TestDeletesShrinkAnIndexOnASmallSSD(t *testing.T) {
	knownbug.ExpectFailure(t, "the deletes have left no room for a compaction", func(t *testing.T) {
		const ssdSize, keySize = 16 << 20, 1000
		requireNoError := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
		requireNoError(err)
		directory.SetSpaceFunction(func() (device.Space, error) {
			space := device.Space{Total: ssdSize, Free: ssdSize}
			entries, err := os.ReadDir(filepath.Join(directory.GetPath(), "index"))
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil {
					space.Free = max(0, space.Free-info.Size())
				}
			}
			return space, err
		})
		store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
		requireNoError(err)
		defer store.Close()
		random, keys := rand.NewChaCha8([32]byte{}), make([]byte, ssdSize*6/10/keySize*keySize)
		_, _ = random.Read(keys) // It never fails.
		puts, deletes := store.NewBatch(), store.NewBatch()
		for key := range slices.Chunk(keys, keySize) {
			key[0] = 'k'
			if puts.Set(key, nil); random.Uint64()%10 != 0 {
				deletes.Delete(key)
			}
		}
		requireNoError(errors.Join(puts.Commit(), store.Flush(), deletes.Commit(), store.Flush()))
		if err = store.Compact(kv.Span{Start: []byte("k"), End: []byte("l")}); errors.Is(err, device.ErrNoSpace) {
			t.Fatal("the deletes have left no room for a compaction")
		}
		requireNoError(err)
	})
}
