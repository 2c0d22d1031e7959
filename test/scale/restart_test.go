//go:build linux

// Package scale has the tests and benchmarks of docs/scale.md that run node processes.
package scale

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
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

// crashUnderLoad kills the first three nodes while they seal, once a journal has reached 75% of its capacity
// (where it refuses client writes), or after a minute. It returns the share that this journal had reached.
func crashUnderLoad(b *testing.B, cluster *localcluster.Cluster) (journalShare float64) {
	load := exec.Command(cluster.Options.Executable, "bench", "put", "--dir", cluster.Options.Directory,
		"--mode", "batch", "--scanners", "200", "--concurrency", "16", "--duration", "1h")
	clustertest.RequireNoError(b, load.Start())
	for deadline := time.Now().Add(time.Minute); journalShare < 0.75 && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		for _, member := range cluster.Nodes {
			paths, err := filepath.Glob(filepath.Join(node.GetStateDirectory(member.Directory), "journal-*"))
			clustertest.RequireNoError(b, err)
			var size int64
			for _, path := range paths {
				if info, err := os.Stat(path); err == nil {
					size += info.Size()
				}
			}
			journalShare = max(journalShare, float64(size)/float64(*journalSize))
		}
	}
	clustertest.RequireNoError(b, clustertest.RunOnAll(3, cluster.KillNode), load.Process.Kill())
	_ = load.Wait() // It reports the signal.
	return journalShare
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
	clustertest.RequireNoError(b, err)
	defer store.Close()
	clustertest.RequireNoError(b, store.CreateBucket(ctx, filledBucket), cluster.Down())
	for _, member := range cluster.Nodes {
		clustertest.InstallIndex(b, *fillDirectory, node.GetStateDirectory(member.Directory))
	}
	data, err := dataset.New(dataset.Options{Seed: 7, Layout: dataset.LayoutDeepZoom, SlideTileCount: 30_000})
	clustertest.RequireNoError(b, err, clustertest.StartNodes(cluster, len(cluster.Nodes)))
	getProbeKey := func(slide int) string { return fmt.Sprintf("probe-%d/tile", slide) }
	clustertest.RequireNoError(b, clustertest.RunOnAll(probeCount, func(slide int) error {
		return clustertest.RetryUntil(time.Now().Add(time.Minute), func() error {
			_, err := store.Put(ctx, filledBucket, client.Tile{Key: getProbeKey(slide), Data: data.GetContent(slide, 0, 0)})
			return err
		})
	}))
	b.ReportMetric(100*crashUnderLoad(b, cluster), "journal-%")
	measureRestart := func(nodeCount int) float64 {
		for _, member := range cluster.Nodes[:nodeCount] {
			clustertest.RequireNoError(b, filepath.WalkDir(member.Directory, clustertest.EvictFile))
		}
		b.Logf("starting %d nodes", nodeCount)
		startedAt := time.Now()
		clustertest.RequireNoError(b, clustertest.StartNodes(cluster, nodeCount), clustertest.RunOnAll(probeCount, func(slide int) error {
			return clustertest.RetryUntil(startedAt.Add(time.Minute), func() error {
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
	clustertest.RequireNoError(b, clustertest.RunOnAll(len(cluster.Nodes), cluster.KillNode))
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
	clustertest.RequireNoError(b, err)
	b.ReportMetric(clustertest.ReadMemory(b, current.Nodes[0].PID, "VmHWM"), "peak-MiB")
}
