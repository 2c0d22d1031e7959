package device_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

const (
	indexKeySize   = 1000
	indexBatchSize = 200 * indexKeySize
)

func requireSuccess(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// openIndexOnSmallSSD also returns a function that gives the SSD's free bytes. The open and every write of a compaction call onSpaceQuery.
func openIndexOnSmallSSD(t *testing.T, ssdSize int64, onSpaceQuery func()) (*kv.Pebble, func() int64) {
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
	directory.SetSpaceFunction(func() (device.Space, error) {
		onSpaceQuery()
		return device.Space{Total: ssdSize, Free: getFreeSize()}, nil
	})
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

func setKey(batch kv.Batch, key []byte) { batch.Set(key, nil) }

func flushChanges(t *testing.T, store *kv.Pebble, keys []byte, changeKey func(kv.Batch, []byte)) {
	batch := store.NewBatch()
	for key := range slices.Chunk(keys, indexKeySize) {
		changeKey(batch, key)
	}
	requireSuccess(t, errors.Join(batch.Commit(), store.Flush()))
}

// Writes that overtake a slow compaction make level 0 too large for the next one.
func TestIndexWritesWaitForASlowCompaction(t *testing.T) {
	t.Parallel()
	const ssdSize, compactionTime = 48 << 20, 5 * time.Second
	var compactionMutex sync.RWMutex
	var waiterCount atomic.Int32
	store, _ := openIndexOnSmallSSD(t, ssdSize, func() {
		waiterCount.Add(1)
		compactionMutex.RLock()
		defer compactionMutex.RUnlock()
		waiterCount.Add(-1)
	})
	compactionMutex.Lock()
	defer compactionMutex.Unlock()
	_, keys := generateIndexKeys(ssdSize / 8)
	for batchKeys := range slices.Chunk(keys, indexBatchSize) {
		flushChanges(t, store, batchKeys, setKey)
	}
	for waiterCount.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(compactionTime)
	if requireSuccess(t, store.Flush()); !store.IsOverloaded() {
		t.Fatalf("the index admits writes after %v, expected an overload until the compaction ends", compactionTime)
	}
}

func TestIndexOfOverHalfTheSSDIsCompactedDuringDeletes(t *testing.T) {
	const ssdSize = 48 << 20
	store, getFreeSize := openIndexOnSmallSSD(t, ssdSize, func() {})
	waitForFreeSize := func(minSize int64) {
		for deadline := time.Now().Add(time.Minute); getFreeSize() < minSize || store.IsOverloaded(); time.Sleep(time.Millisecond) {
			if t.Helper(); time.Now().After(deadline) {
				t.Fatalf("the SSD has %d free bytes, expected at least %d", getFreeSize(), minSize)
			}
		}
	}
	_, keys := generateIndexKeys(ssdSize * 6 / 10)
	for _, changeKey := range []func(kv.Batch, []byte){setKey, kv.Batch.Delete} {
		for batchKeys := range slices.Chunk(keys, indexBatchSize) {
			flushChanges(t, store, batchKeys, changeKey)
			waitForFreeSize(ssdSize / 8)
		}
	}
	waitForFreeSize(ssdSize / 2)
}
