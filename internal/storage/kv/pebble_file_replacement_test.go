package kv

import (
	"errors"
	"os"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestCheckPathsDetectsMissingRequiredFiles(t *testing.T) {
	replaceWithCopy := func(path string) error {
		return errors.Join(os.Rename(path, path+".renamed"), os.CopyFS(path, os.DirFS(path+".renamed")))
	}
	truncateFile := func(path string) error { return os.Truncate(path, 100) }
	for _, test := range []struct {
		pattern   string
		change    func(path string) error
		tileCount int
		expected  error
	}{
		{"LOCK", os.Remove, 0, nil}, {"MANIFEST-*", os.Remove, 0, device.ErrFileReplaced},
		{"*.sst", os.Remove, 1000, device.ErrFileReplaced}, {".", replaceWithCopy, 0, device.ErrFileReplaced},
		{"MANIFEST-*", replaceFileWithCopy, 0, device.ErrFileReplaced},
		{"*.sst", replaceFileWithCopy, 1000, device.ErrFileReplaced}, {"*.sst", truncateFile, 1000, device.ErrFileReplaced},
		{"marker.manifest.*", os.Remove, 0, device.ErrFileReplaced}, {"marker.format-version.*", os.Remove, 0, device.ErrFileReplaced},
	} {
		directory := openTestDirectory(t, device.Options{})
		store := openTestPebble(t, directory, PebbleOptions{})
		if test.tileCount > 0 {
			requireNoError(t, setTiles(store, 0, test.tileCount), store.Flush(), store.Close())
			store = openTestPebble(t, directory, PebbleOptions{})
			// The read opens the table, so that no background job fails without its path.
			readEntries(t, store, Span{Start: []byte{0}, End: []byte{0xff}})
		}
		requireNoError(t, store.CheckPaths())
		for _, path := range findFiles(t, directory, test.pattern) {
			requireNoError(t, test.change(path))
		}
		if err := store.CheckPaths(); !errors.Is(err, test.expected) {
			t.Errorf("after the change of %q, CheckPaths returned %v, expected %v", test.pattern, err, test.expected)
		}
		_ = store.Close() // A background job may have failed too.
	}
}

func TestCheckPathsAcceptsConcurrentCompactions(t *testing.T) {
	store := openTestPebble(t, openTestDirectory(t, device.Options{}), PebbleOptions{})
	result := make(chan error, 1)
	go func() {
		var err error
		for range 10 {
			err = errors.Join(err, setTiles(store, 0, 1000), store.Compact(Span{Start: []byte("t"), End: []byte("u")}, nil))
		}
		result <- err
	}()
	var err error
	for err == nil && len(result) == 0 {
		err = store.CheckPaths()
	}
	requireNoError(t, err, <-result, store.Close())
}

func TestCheckPathsDetectsTheReplacementOfANewTable(t *testing.T) {
	for name, addTable := range map[string]func(*Pebble) error{
		"flushed":  func(store *Pebble) error { return errors.Join(setTiles(store, 0, 1000), store.Flush()) },
		"ingested": (*Pebble).ingestFillerTables,
	} {
		directory := openTestDirectory(t, device.Options{})
		store := openTestPebble(t, directory, PebbleOptions{})
		requireNoError(t, addTable(store), replaceFileWithCopy(findFiles(t, directory, "*.sst")[0]))
		if err := store.CheckPaths(); !errors.Is(err, device.ErrFileReplaced) {
			t.Errorf("after the replacement of the %s table, CheckPaths returned %v", name, err)
		}
		requireNoError(t, store.Close())
	}
}

func replaceFileWithCopy(path string) error {
	content, err := os.ReadFile(path)
	return errors.Join(err, os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path))
}
