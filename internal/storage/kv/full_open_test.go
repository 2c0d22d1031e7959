package kv

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
)

// spaceWaitDetector is a log output that detects the message of logSpaceWait.
type spaceWaitDetector struct{ isLogged atomic.Bool }

func (d *spaceWaitDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("file system is full")) {
		d.isLogged.Store(true)
	}
	return len(line), nil
}

// reopenOnFullFileSystem frees the space once OpenPebble has returned or logged its wait, and reports which.
func reopenOnFullFileSystem(t *testing.T) (hasLoggedWait bool) {
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{})
	requireNoError(t, setTiles(store, 0, 100), store.Flush(), store.Close())
	directory.InjectError(device.OperationCreate, device.ErrNoSpace)
	var detector spaceWaitDetector
	var hasReturned atomic.Bool
	var err error
	go func() {
		store, err = OpenPebble(directory, store.name, PebbleOptions{Logger: slog.New(slog.NewTextHandler(&detector, nil))})
		hasReturned.Store(true)
	}()
	waitUntil(t, func() bool { return hasReturned.Load() || detector.isLogged.Load() })
	directory.ClearFaults()
	waitUntil(t, hasReturned.Load)
	requireNoError(t, err)
	if count := len(readEntries(t, store, testSpan)); count != 100 {
		t.Errorf("store has %d entries, expected 100", count)
	}
	requireNoError(t, store.Close())
	return detector.isLogged.Load()
}

func TestOpenLogsItsWaitForSpace(t *testing.T) {
	if !reopenOnFullFileSystem(t) {
		t.Error("OpenPebble has logged no wait for space")
	}
}

func TestKnownBugFullFileSystemBlocksOpen(t *testing.T) {
	knownbug.ExpectFailure(t, "OpenPebble waits for space", func(t *testing.T) {
		if reopenOnFullFileSystem(t) {
			t.Error("OpenPebble waits for space, expected it to serve reads")
		}
	})
}
