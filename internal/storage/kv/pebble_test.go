package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/storage/device"
)

// makeTileKey imitates DeepZoom keys, with 20,000 tiles for each slide.
func makeTileKey(index int) []byte {
	slide := binary.BigEndian.AppendUint64(nil, uint64(index/20000))
	key := binary.BigEndian.AppendUint64([]byte{'t'}, xxh3.Hash(slide))
	return fmt.Appendf(key, "\x01slide-%06d_files/17/%d_%d.jpeg", index/20000, index%20000/140, index%20000%140)
}

// makeValue has 24 incompressible bytes of 45.
func makeValue(index int) []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 13, 45), uint64(index))
	for range 3 {
		value = binary.BigEndian.AppendUint64(value, xxh3.Hash(value))
	}
	return value
}

func setTiles(store Store, first, count int) error {
	batch := store.NewBatch()
	for index := first; index < first+count; index++ {
		batch.Set(makeTileKey(index), makeValue(index))
	}
	return batch.Commit()
}

func findFiles(t *testing.T, directory *device.Directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory.GetPath(), "index", pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	return paths
}

func corruptFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for index := range 8 {
		content[len(content)/2+index] ^= 0xff
	}
	return os.WriteFile(path, content, 0o600)
}

func truncateFile(path string) error { return os.Truncate(path, 100) }

func TestDamageGivesErrCorrupt(t *testing.T) {
	for _, test := range []struct {
		pattern string
		damage  func(path string) error
	}{
		{"MANIFEST-*", corruptFile}, {"MANIFEST-*", truncateFile}, {"MANIFEST-*", os.Remove}, {"marker.manifest.*", os.Remove},
		{"*.sst", corruptFile}, {"*.sst", truncateFile}, {"*.sst", os.Remove}, {"*", os.Remove},
	} {
		directory := openTestDirectory(t, device.Options{})
		store := openTestPebble(t, directory, PebbleOptions{})
		requireNoError(t, setTiles(store, 0, 1000), store.Flush(), setTiles(store, 1000, 1000), store.Flush(), store.Scrub(t.Context(), 1<<30), store.Close())
		paths := findFiles(t, directory, test.pattern)
		for _, path := range paths {
			requireNoError(t, test.damage(path))
		}
		failures := make(chan error, 1)
		store, err := OpenPebble(directory, "index", PebbleOptions{OnFailure: func(err error) { failures <- err }})
		if err == nil {
			if err = store.Scrub(t.Context(), 1<<30); err != nil && !errors.Is(<-failures, ErrCorrupt) {
				t.Errorf("%s: OnFailure did not get ErrCorrupt", test.pattern)
			}
			requireNoError(t, store.Close())
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", test.pattern, err)
		}
	}
}

func TestIteratorKeepsFirstError(t *testing.T) {
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{})
	requireNoError(t, setTiles(store, 0, 1000), store.Flush(), corruptFile(findFiles(t, directory, "*.sst")[0]))
	iterator, err := store.NewIterator(testSpan)
	requireNoError(t, err)
	for index := range 1000 {
		iterator.Find(makeTileKey(index))
	}
	if err := iterator.Close(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Close returned %v, expected ErrCorrupt", err)
	}
	requireNoError(t, store.Close())
}

func TestOtherErrorsAreNotCorruption(t *testing.T) {
	directory, injected := openTestDirectory(t, device.Options{}), errors.New("injected error")
	failures := make(chan error, 1)
	store := openTestPebble(t, directory, PebbleOptions{OnFailure: func(err error) { failures <- err }})
	_, lockErr := OpenPebble(directory, "index", PebbleOptions{})
	requireNoError(t, setTiles(store, 0, 10), store.Flush())
	directory.InjectError(device.OperationWrite, injected)
	flushErr := store.Flush()
	directory.ClearFaults()
	errs := []error{lockErr, flushErr, <-failures, setTiles(store, 0, 1)}
	requireNoError(t, store.Close())
	directory.InjectError(device.OperationRead, injected)
	_, readErr := OpenPebble(directory, "index", PebbleOptions{})
	directory.ClearFaults()
	marker := findFiles(t, directory, "marker.format-version.*")[0]
	requireNoError(t, os.Rename(marker, marker[:len(marker)-3]+"999"))
	_, versionErr := OpenPebble(directory, "index", PebbleOptions{})
	for index, err := range append(errs, readErr, versionErr) {
		if err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("error %d is %v, expected one that is not ErrCorrupt", index, err)
		}
	}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("condition is still false after one minute")
		}
	}
}

func TestFullFileSystemDelaysFlush(t *testing.T) {
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{OnFailure: func(err error) { t.Error(err) }})
	directory.InjectError(device.OperationWrite, device.ErrNoSpace)
	flushed := make(chan error)
	go func() { flushed <- errors.Join(setTiles(store, 0, 100), store.Flush()) }()
	waitUntil(t, store.IsOverloaded)
	directory.ClearFaults()
	requireNoError(t, <-flushed, store.Close())
	store = openTestPebble(t, directory, PebbleOptions{})
	if count := len(readEntries(t, store, testSpan)); count != 100 || store.IsOverloaded() {
		t.Errorf("store has %d entries or is overloaded, expected 100", count)
	}
	requireNoError(t, store.Close())
}

func TestOverloadPrecedesStall(t *testing.T) {
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{MemTableSize: minMemTableSize})
	// No flush completes, and every commit below returns, so none has stalled.
	directory.InjectError(device.OperationCreate, device.ErrNoSpace)
	for index := 0; store.database.Metrics().MemTable.Count <= overloadMemTableCount; index += 10 {
		requireNoError(t, setTiles(store, index, 10))
	}
	waitUntil(t, store.isOverloaded.Load)
	directory.ClearFaults()
	waitUntil(t, func() bool { return !store.IsOverloaded() })
	requireNoError(t, store.Close())
}

func TestRetainedMemTablesDoNotDisplaceTheCache(t *testing.T) {
	const tileCount = 1000
	directory := openTestDirectory(t, device.Options{})
	store := openTestPebble(t, directory, PebbleOptions{CacheSize: 512 << 10, MemTableSize: 1 << 20})
	var iterators []Iterator
	for round := range 6 {
		requireNoError(t, setTiles(store, round*tileCount, tileCount))
		iterator, err := store.NewIterator(Span{})
		requireNoError(t, err, store.Flush())
		iterators = append(iterators, iterator)
	}
	waitUntil(t, func() bool {
		before := directory.GetCounters().Read[device.CauseIndex]
		if _, isFound := iterators[1].Find(makeTileKey(0)); !isFound {
			t.Fatal("tile 0 is missing")
		}
		iterators[1].Find(makeTileKey(tileCount - 1))
		return directory.GetCounters().Read[device.CauseIndex] == before
	})
	for _, iterator := range iterators {
		requireNoError(t, iterator.Close())
	}
	requireNoError(t, store.Close())
}

func TestCompactRemovesDeletedBytes(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		directory := openTestDirectory(t, device.Options{})
		store := openTestPebble(t, directory, PebbleOptions{})
		secret, secretKey := makeValue(-1)[21:], makeValue(-2)[21:]
		key := append([]byte("t\x80"), secretKey...)
		batch := store.NewBatch()
		batch.Set(key, secret)
		requireNoError(t, batch.Commit(), setTiles(store, 0, 100))
		if isFlushed {
			requireNoError(t, store.Flush())
		}
		batch = store.NewBatch()
		batch.Delete(key)
		snapshot := store.NewSnapshot()
		time.AfterFunc(20*time.Millisecond, func() { _ = snapshot.Close() })
		requireNoError(t, batch.Commit(), store.Compact(testSpan, nil))
		for _, path := range findFiles(t, directory, "*") {
			content, _ := os.ReadFile(path)
			if bytes.Contains(content, secret) || bytes.Contains(content, secretKey) {
				t.Errorf("%s holds deleted bytes", filepath.Base(path))
			}
		}
		if count := len(readEntries(t, store, testSpan)); count != 100 {
			t.Errorf("store has %d entries, expected 100", count)
		}
		if tableCount := len(findFiles(t, directory, "*"+tableSuffix)); tableCount > 2 {
			t.Errorf("store has %d tables, expected at most 2", tableCount)
		}
		requireNoError(t, store.Close())
		requireNoError(t, openTestPebble(t, directory, PebbleOptions{}).Close())
	}
}

// BenchmarkPut looks up each new key, sets it, and sets it again 5,000 puts later, as a seal does.
// It then measures lookups of present keys and a reopen.
func BenchmarkPut(b *testing.B) {
	const batchSize, sealDelay = 100, 5000
	directory := openTestDirectory(b, device.Options{})
	store := openTestPebble(b, directory, PebbleOptions{})
	findTiles := func(first int) (foundCount int) {
		iterator, err := store.NewIterator(testSpan)
		requireNoError(b, err)
		for index := first; index < first+batchSize; index++ {
			if _, isFound := iterator.Find(makeTileKey(index)); isFound {
				foundCount++
			}
		}
		requireNoError(b, iterator.Close())
		return foundCount
	}
	var missTime time.Duration
	for first := 0; first < b.N; first += batchSize {
		start := time.Now()
		findTiles(first)
		missTime += time.Since(start)
		requireNoError(b, setTiles(store, first, batchSize), setTiles(store, max(0, first-sealDelay), batchSize))
	}
	b.StopTimer()
	requireNoError(b, store.Flush())
	b.ReportMetric(float64(missTime)/float64(b.N), "ns/miss")
	b.ReportMetric(float64(directory.GetCounters().Written[device.CauseIndex])/float64(b.N), "written-B/op")
	b.ReportMetric(float64(store.database.Metrics().Total().TablesSize)/float64(b.N), "stored-B/op")
	start := time.Now()
	for round := range 1000 {
		if findTiles(round*7919%max(1, b.N/batchSize)*batchSize) != batchSize {
			b.Fatal("a key is missing")
		}
	}
	b.ReportMetric(float64(time.Since(start))/1000/batchSize, "ns/hit")
	requireNoError(b, store.Close())
	start = time.Now()
	store = openTestPebble(b, directory, PebbleOptions{})
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
	requireNoError(b, store.Close())
}
