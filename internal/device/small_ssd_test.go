package device_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/kv"
)

const indexKeySize = 1000

func requireSuccess(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// openIndexOnSmallSSD also returns a function that gives the SSD's free bytes.
func openIndexOnSmallSSD(t *testing.T, ssdSize int64) (*kv.Pebble, func() int64) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	requireSuccess(t, err)
	getFreeSize := func() int64 {
		freeSize := ssdSize
		entries, _ := os.ReadDir(filepath.Join(directory.GetPath(), "index")) // It is missing at first.
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				freeSize -= info.Size()
			}
		}
		return max(freeSize, 0)
	}
	directory.SetSpaceFunction(func() (device.Space, error) { return device.Space{Total: ssdSize, Free: getFreeSize()}, nil })
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, store.Close()) })
	return store, getFreeSize
}

// generateIndexKeys returns concatenated random keys of about totalSize bytes.
func generateIndexKeys(totalSize int64) (*rand.ChaCha8, []byte) {
	random, keys := rand.NewChaCha8([32]byte{}), make([]byte, totalSize/indexKeySize*indexKeySize)
	_, _ = random.Read(keys) // It never fails.
	for key := range slices.Chunk(keys, indexKeySize) {
		key[0] = 'k'
	}
	return random, keys
}

func TestIndexOfOverHalfTheSSDIsCompactedDuringDeletes(t *testing.T) {
	const ssdSize = 48 << 20
	store, getFreeSize := openIndexOnSmallSSD(t, ssdSize)
	waitForFreeSize := func(minSize int64) {
		for deadline := time.Now().Add(time.Minute); getFreeSize() < minSize || store.IsOverloaded(); time.Sleep(time.Millisecond) {
			if t.Helper(); time.Now().After(deadline) {
				t.Fatalf("the SSD has %d free bytes, expected at least %d", getFreeSize(), minSize)
			}
		}
	}
	_, keys := generateIndexKeys(ssdSize * 55 / 100)
	for _, changeKey := range []func(kv.Batch, []byte){func(batch kv.Batch, key []byte) { batch.Set(key, nil) }, kv.Batch.Delete} {
		for batchKeys := range slices.Chunk(keys, 200*indexKeySize) {
			batch := store.NewBatch()
			for key := range slices.Chunk(batchKeys, indexKeySize) {
				changeKey(batch, key)
			}
			requireSuccess(t, errors.Join(batch.Commit(), store.Flush()))
			waitForFreeSize(ssdSize / 8)
		}
	}
	waitForFreeSize(ssdSize / 2)
}
