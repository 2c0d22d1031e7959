package clustertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/tools/localcluster"
)

// RequireNoError ends the benchmark after any failure.
func RequireNoError(b *testing.B, failures ...error) {
	b.Helper()
	if err := errors.Join(failures...); err != nil {
		b.Fatal(err)
	}
}

// OpenIndex opens the index in the directory at path.
func OpenIndex(b *testing.B, path string) *kv.Pebble {
	directory, err := device.OpenDirectory(path, device.Options{})
	RequireNoError(b, err)
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	RequireNoError(b, err)
	return store
}

// InstallIndex gives a stopped node the shards' records of the index in fillDirectory, as hard links.
func InstallIndex(b *testing.B, fillDirectory, stateDirectory string) {
	previous, indexPath := b.TempDir(), filepath.Join(stateDirectory, "index")
	RequireNoError(b, os.Rename(indexPath, filepath.Join(previous, "index")), os.RemoveAll(indexPath+".flushed"), os.Mkdir(indexPath, 0o700))
	paths, err := filepath.Glob(filepath.Join(fillDirectory, "index", "*"))
	RequireNoError(b, err)
	for _, path := range paths {
		if target := filepath.Join(indexPath, filepath.Base(path)); filepath.Ext(path) == ".sst" {
			RequireNoError(b, os.Link(path, target))
		} else {
			content, err := os.ReadFile(path)
			RequireNoError(b, err, os.WriteFile(target, content, 0o600))
		}
	}
	source, target := OpenIndex(b, previous), OpenIndex(b, stateDirectory)
	span, batch := kv.Span{Start: []byte{1}, End: []byte{'s'}}, target.NewBatch()
	iterator, err := source.NewIterator(span)
	RequireNoError(b, err)
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		batch.Set(iterator.Key(), iterator.Value())
	}
	RequireNoError(b, iterator.Close(), batch.Commit(), target.Flush(), target.Close(), source.Close())
}

// RunOnAll returns the first error of count concurrent calls.
func RunOnAll(count int, call func(index int) error) error {
	failures := make([]error, count)
	sched.RunParallel(sched.Real{}, count, func(index int) { failures[index] = call(index) })
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return nil
}

// RetryUntil repeats call until it succeeds or deadline has passed.
func RetryUntil(deadline time.Time, call func() error) (err error) {
	for err = call(); err != nil && time.Now().Before(deadline); err = call() {
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// ReadMemory returns a field of /proc/PID/status in MiB.
func ReadMemory(b *testing.B, pid int, field string) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	RequireNoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(content)[1]), 64)
	RequireNoError(b, err)
	return kibibytes / 1024
}

// StartNodes starts the first count nodes concurrently.
func StartNodes(cluster *localcluster.Cluster, count int) error {
	return RunOnAll(count, func(index int) error {
		loaded, err := localcluster.Load(cluster.Options.Directory)
		if err != nil {
			return err
		}
		loaded.Options.Executable = cluster.Options.Executable
		return loaded.StartNode(index)
	})
}
