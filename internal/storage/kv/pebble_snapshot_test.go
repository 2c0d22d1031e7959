package kv

import (
	"errors"
	"io"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

// After a fatal error Pebble can keep its mutex, so that closing a snapshot never ends.
func TestCompactReturnsAFailureWhileSnapshotsCannotClose(t *testing.T) {
	store := openTestPebble(t, openTestDirectory(t, device.Options{}), PebbleOptions{})
	defer store.Close()
	store.retiredSnapshots.closeMutex.Lock()
	defer store.retiredSnapshots.closeMutex.Unlock()
	requireNoError(t, store.NewBatch().Commit())
	store.recordFailure(io.ErrUnexpectedEOF)
	result := make(chan error, 1)
	go func() { result <- store.Compact(Span{Start: []byte("a"), End: []byte("b")}, nil) }()
	select {
	case err := <-result:
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("error is %v, expected the store's failure", err)
		}
	case <-time.After(time.Minute):
		t.Error("Compact has not returned")
	}
}
