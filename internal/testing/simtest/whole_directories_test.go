package simtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func (r *trial) setWholeDirectories(isEnabled bool) {
	r.T.Helper()
	r.Require(r.observer.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{HasWholeDirectories: &isEnabled}))
}

// findNamedBoundary returns the name in a boundary of simcluster.Bucket, or "" if there is none, and the number of shards.
func (r *trial) findNamedBoundary() (name string, shardCount int) {
	for _, machine := range r.Machines {
		if !machine.IsRunning() || machine.Node == nil || machine.Node.Agent.GetMap() == nil {
			continue
		}
		clusterMap := machine.Node.Agent.GetMap()
		shardCount = max(shardCount, len(clusterMap.Shards))
		for _, shard := range slices.Concat(clusterMap.Shards, clusterMap.PendingShards) {
			if bucket, found := shard.Range.Start.SplitBoundary(); found != "" && tile.GetOwnerBucket(bucket) == simcluster.Bucket {
				name = found
			}
		}
	}
	return name, shardCount
}

// TestRandomSplitsKeepDirectoriesWhole checks the history and the boundaries of shards that split under random faults.
func TestRandomSplitsKeepDirectoriesWhole(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	for seed := first; seed <= first+(last-first)/12; seed++ {
		runSeedSubtest(t, seed, func(t *testing.T) {
			options, description := drawOptions(seed, allFaults, rand.New(rand.NewPCG(seed, 0)))
			configure := options.Configure
			options.Settings.Level, options.Configure = clustermap.LatestLevel, func(config *node.Config) {
				configure(config)
				config.SplitTileCount = 60
			}
			runTrial(t, options, func(r *trial) {
				r.logEvent("%s", description)
				r.setWholeDirectories(true)
				r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
				load := r.startWorkload()
				load.startS3Callers()
				r.runRound(allFaults, load.callers)
				load.stop()
				r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
				r.verifyCluster()
				if name, _ := r.findNamedBoundary(); name != "" {
					r.Fatalf("a boundary has the name %q", name)
				}
			})
		})
	}
}

func TestWholeDirectoryGetsOneShardAndLeavesNoName(t *testing.T) {
	t.Parallel()
	const marker = "patient-4711"
	for name, getKey := range map[string]func(index int) string{
		"directory": func(index int) string { return fmt.Sprint(marker, "/tile-", index) },
		"catalog":   func(index int) string { return fmt.Sprint(marker, "-", index, "/label") },
	} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 200 }}, func(r *trial) {
				r.setWholeDirectories(true)
				tiles := putTilesNamed(r.Cluster, r.observer.client, 600, 100, getKey)
				r.Sleep(3 * time.Minute)
				name, shardCount := r.findNamedBoundary()
				if name != "" || shardCount == 1 {
					r.Fatalf("%d shards have the name %q in a boundary, expected several shards and no name", shardCount, name)
				}
				for _, stored := range tiles {
					r.Require(getError(r.observer.client.Head(background, simcluster.Bucket, stored.Key)))
				}
				r.setWholeDirectories(false)
				r.waitUntil(func() error {
					if name, _ := r.findNamedBoundary(); name == "" {
						return errors.New("no shard has split inside the directory or the catalog")
					}
					return nil
				})
			})
		})
	}
}
