package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// Six full nodes hold more chunks than five can.
func TestKnownBugRepairOfAFullClusterNeedsMoreCapacity(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a complete repair", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 6, ShardCount: 1, CapacitySize: 4 << 20}, func(r *trial) {
			r.fillUntilRefused()
			r.Machines[5].Destroy()
			r.WaitForStatus("a complete repair", time.Minute, func(current *status.Status) bool {
				return current.IsFullyRedundant && current.CapacityBytesWritten["repair"] > 0
			})
		})
	})
}

// About every second seed fails.
func TestKnownBugPurgeOfSmallSharedSegmentsFailsInAFullCluster(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `purge shard \d+: .*capacity disks are full`, func(t *testing.T) {
		const nodeCount, diskSize = 5, 3 << 20
		for seed := uint64(0); seed < 16 && !t.Failed(); seed++ {
			options := simcluster.Options{
				Seed: seed, NodeCount: nodeCount, ShardCount: 1, CapacitySize: diskSize, Settings: clustermap.Settings{ChunkSize: 16 << 10},
				Configure: func(config *node.Config) { config.SplitTileCount = 1000 },
			}
			runTrial(t, options, func(r *trial) {
				r.fillWithRecords([]recordShape{{tileSize: 1500, nameLength: 900}}, nodeCount*diskSize)
				r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.04)...))
				r.verifyPurge()
			})
		}
	})
}
