package kv

import (
	"testing"
	"time"

	"stripeseal/internal/device"
)

func TestCompactionBacklogIsClearedAfterOpen(t *testing.T) {
	const flushCount = 16
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{})
	// The scheduler acts as it does during Open.
	store.isOpen.Store(false)
	for range flushCount {
		requireNoError(t, setTiles(store, 0, 100), store.Flush())
	}
	if count := store.database.Metrics().Levels[0].Sublevels; count < flushCount {
		t.Errorf("level 0 has %d sublevels, expected %d without compactions", count, flushCount)
	}
	requireNoError(t, store.Close())
	store = openTestPebble(t, directory, PebbleOptions{})
	for deadline := time.Now().Add(time.Minute); store.database.Metrics().Levels[0].Sublevels >= flushCount; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no compaction has run after Open")
		}
	}
	requireNoError(t, store.Close())
}
