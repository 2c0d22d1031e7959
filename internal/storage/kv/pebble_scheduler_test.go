package kv

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"stripeseal/internal/storage/device"
)

// suspendCompactions makes the scheduler of an empty store act as it does during Open. It waits for the end
// of the monitor's round, which may hold a grant: returning that would start a waiting compaction.
func suspendCompactions(store *Pebble) {
	store.isOpen.Store(false)
	store.tableSize.Store(-1)
	store.monitorSignal.Notify()
	for store.tableSize.Load() < 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestCompactionBacklogIsClearedAfterOpen(t *testing.T) {
	const flushCount = 16
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{})
	suspendCompactions(store)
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

func TestCompactEndsWhileItsCompactionWaitsForTheScheduler(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*Pebble)
		expected  error
	}{
		"no space": {func(store *Pebble) { store.handleCompactionEnd(pebble.CompactionInfo{Err: device.ErrNoSpace}) }, device.ErrNoSpace},
		"failure":  {func(store *Pebble) { store.recordFailure(ErrCorrupt) }, ErrCorrupt},
	} {
		for _, isGranted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, granted=%t", name, isGranted), func(t *testing.T) {
				store := openTestPebble(t, openTestDirectory(t, device.Options{}), PebbleOptions{})
				// The scheduler grants nothing, as if other compactions were running.
				suspendCompactions(store)
				requireNoError(t, setTiles(store, 0, 100), store.Flush())
				result := make(chan error, 1)
				go func() { result <- store.compactSpan(testSpan) }()
				for isWaiting := false; !isWaiting; time.Sleep(time.Millisecond) {
					isWaiting, _ = store.database.GetWaitingCompaction()
				}
				test.interrupt(store)
				err := <-result
				store.isOpen.Store(isGranted)
				store.compactions.startWaiting()
				if !errors.Is(err, test.expected) {
					t.Errorf("compactSpan returned %v, expected %v", err, test.expected)
				}
				requireNoError(t, store.Close())
			})
		}
	}
}
