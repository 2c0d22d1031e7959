package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/tools/bench"
	"stripeseal/internal/tools/bench/target"
	"stripeseal/internal/tools/localcluster"
)

// The demo's shards, chunks and journals are smaller than the defaults, so that its data fills
// many stripes and fits a laptop.
const (
	demoNodeCount      = 12
	demoChunkSize      = 512 << 10
	demoJournalSize    = 128 << 20
	demoCacheSize      = 16 << 20
	demoSlideTileCount = 10_000
	demoBucket         = "slides"
)

type demoCommand struct {
	Size     bytesize.Size `default:"480MB" help:"Logical bytes of generated slides."`
	BasePort int           `help:"First of the nodes' ports. Default: a free range."`
}

func (c *demoCommand) Run(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "stripeseal-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}()
	fmt.Printf("1. Starting %d nodes in %s\n", demoNodeCount, directory)
	cluster, err := localcluster.Up(ctx, localcluster.Options{
		Directory: directory, BasePort: c.BasePort, NodeCount: demoNodeCount, ShardCount: demoNodeCount,
		ChunkSize: demoChunkSize, JournalSize: demoJournalSize, CacheSize: demoCacheSize, RepairDelay: time.Hour,
	})
	if err != nil {
		return err
	}
	defer func() {
		fmt.Printf("\nStopping the nodes and removing %s\n", directory)
		err = errors.Join(err, cluster.Down())
	}()
	if err := waitForBalancedLeaders(ctx, cluster); err != nil {
		return err
	}
	connection, err := client.Dial(ctx, cluster.GetClientConfig())
	if err != nil {
		return err
	}
	defer connection.Close()
	return c.runSteps(ctx, cluster, target.Native{Client: connection, Bucket: demoBucket})
}

// waitForBalancedLeaders waits a limited time until every node leads a shard. A new cluster moves
// leaders in its first seconds, and a move makes an upload write its open stripes again.
func waitForBalancedLeaders(ctx context.Context, cluster *localcluster.Cluster) error {
	const timeout, pollInterval = 10 * time.Second, 200 * time.Millisecond
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		current, err := cluster.GetStatus(ctx)
		if err != nil || !slices.ContainsFunc(current.Nodes, func(member status.Node) bool { return member.LeaderCount == 0 }) {
			return err
		}
	}
	return ctx.Err()
}

func (c *demoCommand) runSteps(ctx context.Context, cluster *localcluster.Cluster, store target.Target) error {
	config := bench.GetDefaultConfig()
	config.Size, config.SlideTileCount, config.Verify = c.Size, demoSlideTileCount, "all"
	monitor := &bench.Monitor{GetStatus: cluster.GetStatus}
	runner, err := bench.NewRunner(config, store, monitor)
	if err != nil {
		return err
	}
	if err := store.CreateBucket(ctx); err != nil {
		return err
	}
	before, err := monitor.TakeSnapshot(ctx)
	if err != nil {
		return err
	}

	fmt.Printf("2. Uploading generated slides of %d tiles\n", demoSlideTileCount)
	ingest, err := runner.Preload(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("   %d tiles in %.1f s\n", ingest.TileCount, ingest.Seconds)
	// The counters of a killed node cannot be read, so measure while every node runs.
	after, err := monitor.TakeSnapshot(ctx)
	if err != nil {
		return err
	}

	fmt.Println("3. Killing nodes 0 and 1 with SIGKILL")
	if err := errors.Join(cluster.KillNode(0), cluster.KillNode(1)); err != nil {
		return err
	}
	fmt.Println("4. Reading every tile from the other nodes")
	if err := verifyDemoTiles(ctx, runner, "are identical to what was written"); err != nil {
		return err
	}
	fmt.Println("5. Expiring the oldest study")
	deletedCount, err := runner.ExpireStudy(ctx)
	if err != nil {
		return err
	}
	if err := verifyDemoTiles(ctx, runner, fmt.Sprintf("read again: its %d are absent, and the others are identical", deletedCount)); err != nil {
		return err
	}
	fmt.Print("6. Bytes that the upload wrote to the drives\n\n")
	bench.CompareSnapshots(before, after, nil).WriteTable(os.Stdout)
	return nil
}

func verifyDemoTiles(ctx context.Context, runner *bench.Runner, conclusion string) error {
	report, err := runner.Verify(ctx)
	if err = errors.Join(err, runner.CheckAnswers()); err != nil {
		return err
	}
	fmt.Printf("   %d tiles %s (%.1f s)\n", report.TileCount, conclusion, report.Seconds)
	return nil
}
