package device_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestCompactEndsWhileAutomaticCompactionsLackSpace(t *testing.T) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	directory.SetSpaceFunction(func() (device.Space, error) { return device.Space{Total: 1 << 30}, nil })
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	for range 12 { // These flushes make a compaction of level 0 due.
		batch := store.NewBatch()
		batch.Set([]byte("key"), nil)
		if err := errors.Join(batch.Commit(), store.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	result := make(chan error, 1)
	go func() { result <- store.Compact(kv.Span{Start: []byte("k"), End: []byte("l")}, nil) }()
	select {
	case err := <-result:
		if closeErr := store.Close(); !errors.Is(err, device.ErrNoSpace) || closeErr != nil {
			t.Fatalf("Compact returned %v and Close %v, expected ErrNoSpace and nil", err, closeErr)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("Compact has not returned within 30 s")
	}
}
