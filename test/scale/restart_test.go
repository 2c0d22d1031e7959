//go:build linux

// Package scale has the tests and benchmarks of docs/scale.md that run node processes.
package scale

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/tools/localcluster"
)

var (
	fillDirectory = flag.String("fill.dir", "", "directory that BenchmarkFill of package shard has filled, on the file system of TMPDIR")
	journalSize   = flag.Int64("journal", int64(node.GetDefaultConfig().JournalSize), "journal size of each node, in bytes")
	basePort      = flag.Int("port", 0, "first port of the cluster; the default is a free range")
)

// These match BenchmarkFill.
const (
	filledBucket = "tiles"
	shardCount   = 40
)

// probeCount slides reach every shard, with probability 0.998.
const probeCount = 400

func requireNoError(b *testing.B, failures ...error) {
	b.Helper()
	if err := errors.Join(failures...); err != nil {
		b.Fatal(err)
	}
}

func openIndex(b *testing.B, path string) *kv.Pebble {
	directory, err := device.OpenDirectory(path, device.Options{})
	requireNoError(b, err)
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	requireNoError(b, err)
	return store
}

// installIndex gives a stopped node the shards' records of the filled index, as hard links.
func installIndex(b *testing.B, stateDirectory string) {
	previous, indexPath := b.TempDir(), filepath.Join(stateDirectory, "index")
	requireNoError(b, os.Rename(indexPath, filepath.Join(previous, "index")), os.RemoveAll(indexPath+".flushed"), os.Mkdir(indexPath, 0o700))
	paths, err := filepath.Glob(filepath.Join(*fillDirectory, "index", "*"))
	requireNoError(b, err)
	for _, path := range paths {
		if target := filepath.Join(indexPath, filepath.Base(path)); filepath.Ext(path) == ".sst" {
			requireNoError(b, os.Link(path, target))
		} else {
			content, err := os.ReadFile(path)
			requireNoError(b, err, os.WriteFile(target, content, 0o600))
		}
	}
	source, target := openIndex(b, previous), openIndex(b, stateDirectory)
	span, batch := kv.Span{Start: []byte{1}, End: []byte{'s'}}, target.NewBatch()
	iterator, err := source.NewIterator(span)
	requireNoError(b, err)
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		batch.Set(iterator.Key(), iterator.Value())
	}
	requireNoError(b, iterator.Close(), batch.Commit(), target.Flush(), target.Close(), source.Close())
}

func evictFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || !entry.Type().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}

// runOnAll returns the first error of count concurrent calls.
func runOnAll(count int, call func(index int) error) error {
	failures := make([]error, count)
	sched.RunParallel(sched.Real{}, count, func(index int) { failures[index] = call(index) })
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return nil
}

func retryUntil(deadline time.Time, call func() error) (err error) {
	for err = call(); err != nil && time.Now().Before(deadline); err = call() {
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// crashUnderLoad kills the first three nodes while they seal, once a journal has reached 75% of its capacity
// (where it refuses client writes), or after a minute. It returns the share that this journal had reached.
func crashUnderLoad(b *testing.B, cluster *localcluster.Cluster) (journalShare float64) {
	load := exec.Command(cluster.Options.Executable, "bench", "put", "--dir", cluster.Options.Directory,
		"--mode", "batch", "--scanners", "200", "--concurrency", "16", "--duration", "1h")
	requireNoError(b, load.Start())
	for deadline := time.Now().Add(time.Minute); journalShare < 0.75 && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		for _, member := range cluster.Nodes {
			paths, err := filepath.Glob(filepath.Join(node.GetStateDirectory(member.Directory), "journal-*"))
			requireNoError(b, err)
			var size int64
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			journalShare = max(journalShare, float64(size)/float64(*journalSize))
		}
	}
	requireNoError(b, runOnAll(3, cluster.KillNode), load.Process.Kill())
	_ = load.Wait() // It reports the signal.
	return journalShare
}

func readMemory(b *testing.B, pid int, field string) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	requireNoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(content)[1]), 64)
	requireNoError(b, err)
	return kibibytes / 1024
}

// BenchmarkRestart runs 5 nodes, each with the filled index. It times a start from a cold page cache
// until every shard has served a read and a write: that of one node that every quorum needs, and
// then that of all nodes. Run it with -benchtime 1x.
func BenchmarkRestart(b *testing.B) {
	if *fillDirectory == "" {
		b.Skip("-fill.dir is not set")
	}
	ctx := context.Background()
	// Large chunks make the shards stage more, and a small capacity disk soon refuses their seals.
	cluster := clustertest.Start(b, localcluster.Options{
		BasePort: *basePort, ShardCount: shardCount, ChunkSize: 4 << 20, CapacitySize: 512 << 20, JournalSize: *journalSize, IsThrottled: true, IsProfiled: true,
		CacheSize: int64(node.GetDefaultConfig().CacheSize),
	})
	store, err := client.Dial(ctx, cluster.GetClientConfig())
	requireNoError(b, err)
	defer store.Close()
	requireNoError(b, store.CreateBucket(ctx, filledBucket), cluster.Down())
	for _, member := range cluster.Nodes {
		installIndex(b, node.GetStateDirectory(member.Directory))
	}
	startNodes := func(count int) error {
		return runOnAll(count, func(index int) error {
			loaded, err := localcluster.Load(cluster.Options.Directory)
			if err != nil {
				return err
			}
			loaded.Options.Executable = cluster.Options.Executable
			return loaded.StartNode(index)
		})
	}
	data, err := dataset.New(dataset.Options{Seed: 7, Layout: dataset.LayoutDeepZoom, SlideTileCount: 30_000})
	requireNoError(b, err, startNodes(len(cluster.Nodes)))
	getProbeKey := func(slide int) string { return fmt.Sprintf("probe-%d/tile", slide) }
	requireNoError(b, runOnAll(probeCount, func(slide int) error {
		return retryUntil(time.Now().Add(time.Minute), func() error {
			_, err := store.Put(ctx, filledBucket, client.Tile{Key: getProbeKey(slide), Data: data.GetContent(slide, 0, 0)})
			return err
		})
	}))
	b.ReportMetric(100*crashUnderLoad(b, cluster), "journal-%")
	measureRestart := func(nodeCount int) float64 {
		for _, member := range cluster.Nodes[:nodeCount] {
			requireNoError(b, filepath.WalkDir(member.Directory, evictFile))
		}
		b.Logf("starting %d nodes", nodeCount)
		startedAt := time.Now()
		requireNoError(b, startNodes(nodeCount), runOnAll(probeCount, func(slide int) error {
			return retryUntil(startedAt.Add(time.Minute), func() error {
				content, _, err := store.Get(ctx, filledBucket, getProbeKey(slide))
				if err == nil && !bytes.Equal(content, data.GetContent(slide, 0, 0)) {
					b.Errorf("tile %s has wrong content", getProbeKey(slide))
				}
				if err == nil {
					// Staging may be full, and an empty tile needs none.
					_, err = store.Put(ctx, filledBucket, client.Tile{Key: getProbeKey(slide) + "-empty"})
				}
				return err
			})
		}))
		return time.Since(startedAt).Seconds()
	}
	b.ReportMetric(measureRestart(1), "one-node-s")
	requireNoError(b, runOnAll(len(cluster.Nodes), cluster.KillNode))
	b.ReportMetric(measureRestart(len(cluster.Nodes)), "all-nodes-s")

	// The filled tiles have no chunks, so only their index entries can be read.
	for range 1000 {
		slide, index := rand.IntN(10), rand.IntN(20_000)
		info, err := store.Head(ctx, filledBucket, data.GetKey(slide, index))
		if expected := len(data.GetContent(slide, index, 0)); err != nil || info.Size != expected {
			b.Fatalf("slide %d, tile %d: size %d and error %v, expected size %d", slide, index, info.Size, err, expected)
		}
	}
	current, err := localcluster.Load(cluster.Options.Directory)
	requireNoError(b, err)
	b.ReportMetric(readMemory(b, current.Nodes[0].PID, "VmHWM"), "peak-MiB")
}
