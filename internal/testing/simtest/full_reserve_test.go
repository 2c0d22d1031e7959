package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/testing/simcluster"
)

// Overwrites keep the checkpoint current, so it needs nearly every segment.
// The run for the deletes exceeds the fixed reserve.
func TestFullClusterReclaimsTheSegmentsThatItsCheckpointNeeds(t *testing.T) {
	t.Parallel()
	const reclaimTime, tileSize, nameLength, batchSize = 4 * time.Second, 2500, 900, 250
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 8 << 20, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}
	runTrial(t, options, func(r *trial) {
		store := r.observer.client
		putTilesNamed(r.Cluster, store, 300, 6000, func(index int) string { return fmt.Sprint("first/", index) })
		overwritten := make([]client.Tile, 60)
		for index := range overwritten {
			overwritten[index] = client.Tile{Key: fmt.Sprint("overwritten/", index), Data: make([]byte, 10_000)}
		}
		var deletedKeys []string
		for isAccepted := true; isAccepted; {
			r.Sleep(6 * time.Second)
			tiles := make([]client.Tile, batchSize)
			for index := range tiles {
				tiles[index] = client.Tile{Key: "tiles/" + getRandomName(r.random.Int(), nameLength), Data: make([]byte, tileSize)}
				if index%5 < 2 {
					deletedKeys = append(deletedKeys, tiles[index].Key)
				}
			}
			isAccepted = store.PutBatch(background, simcluster.Bucket, append(tiles, overwritten...))[0].Err == nil
		}
		for _, result := range store.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			r.Require(result.Err)
		}
		r.Sleep(time.Second)
		// The smaller checkpoint can end the pressure first. Puts must then be accepted, and bring it back.
		for deadline := r.World.Now() + time.Minute; r.GetStatus().DeadBytes > int64(len(deletedKeys)*tileSize)*3/4; r.Sleep(time.Second) {
			if r.World.Now() > deadline {
				r.Fatalf("%d of %d deleted bytes are dead, expected a quarter reclaimed", r.GetStatus().DeadBytes, len(deletedKeys)*tileSize)
			}
			if clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) < compaction.PressureFillPercent {
				putTilesNamed(r.Cluster, store, 20, 6000, func(int) string { return fmt.Sprint("later/", r.random.Int()) })
			}
		}
	})
}

// Compactions whose frees wait for a checkpoint must not fill the smallest disk beyond the reserve level of repair.
func TestReplacedDiskOfTheSmallestNodeIsRepaired(t *testing.T) {
	t.Parallel()
	isFailing := false
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 5 << 20, Configure: func(config *node.Config) {
		config.Transport = partRejector{config.Transport, &isFailing}
		if config.Location.Address == config.Seeds[0] {
			config.CapacityDisks[0].Size = 4 << 20
		}
	}}
	runTrial(t, options, func(r *trial) {
		r.fillUntilRefused()
		r.Sleep(time.Minute)
		isFailing = true
		r.Require(r.observer.deleteTiles(background, r.chooseKeys("filler-", 0.4)...))
		r.Sleep(time.Minute)
		r.Machines[0].Kill()
		r.Machines[0].WipeCapacityDisks()
		r.Machines[0].Start()
		r.WaitForStatus("a complete repair", time.Minute, func(current *status.Status) bool {
			return current.IsFullyRedundant && current.CapacityBytesWritten["repair"] > 0
		})
	})
}
