package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// Keys of a tenth of the tiles' size make the checkpoint of their deletes as large as the last reserve.
func TestCheckpointOfDeletesLeavesFreeSpaceForCompaction(t *testing.T) {
	t.Parallel()
	runSeeds(t, 0, 2, func(t *testing.T, seed uint64) { checkReclaimOnFullDisks(t, seed, 6000, device.CausePressure) })
}

// Version 2 lets compaction take the whole reserve.
func TestKnownBugDisksWithoutAnyFreeSpaceAreNotCompacted(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a quarter of the deleted bytes reclaimed", func(t *testing.T) { checkReclaimOnFullDisks(t, 0, 600, device.CauseCheckpoint) })
}

// checkReclaimOnFullDisks deletes two thirds of the tiles once the disks refuse the chunks of refusedCause.
func checkReclaimOnFullDisks(t *testing.T, seed uint64, tileCount int, refusedCause device.Cause) {
	const reclaimTime, tileSize, nameLength = 20 * time.Second, 4000, 400
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 12 << 20, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}
	options.Seed = seed
	runTrial(t, options, func(r *trial) {
		tiles := putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, func(index int) string { return "tiles/" + getRandomName(index, nameLength) })
		r.Sleep(time.Minute)
		freeFiller := r.fillCapacityDisks(refusedCause)
		var keys []string
		for index, deleted := range tiles {
			if index%3 != 0 {
				keys = append(keys, deleted.Key)
			}
		}
		for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, keys) {
			r.Require(result.Err)
		}
		r.Sleep(time.Second)
		r.WaitForStatus("a quarter of the deleted bytes reclaimed", 4*reclaimTime, func(current *status.Status) bool {
			return current.DeadBytes <= int64(len(keys)*tileSize)*3/4
		})
		freeFiller()
	})
}
