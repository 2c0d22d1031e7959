package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The run that the frees need exceeds the write budget.
func TestOverwrittenSegmentsAreFreedWhileCheckpointsLag(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the amplification is 2\.0`, func(t *testing.T) { checkOverwrittenSegmentsAreFreed(t, 2) })
}

// This bounds the excess of the known bug above.
func TestOverwrittenSegmentsAreFreedByOneRunOverTheBudget(t *testing.T) {
	t.Parallel()
	checkOverwrittenSegmentsAreFreed(t, 2.05)
}

// The keys outweigh the tiles, so the allowance pays for no checkpoint after the first.
func checkOverwrittenSegmentsAreFreed(t *testing.T, maxAmplification float64) {
	const reclaimTime, tileCount, tileSize = 40 * time.Second, 3000, 300
	settings := clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 64 << 10}
	simcluster.Run(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: settings}, func(c *simcluster.Cluster) {
		store := c.Initialize()
		putTilesNamed(c, store, 200, 6000, func(index int) string { return fmt.Sprint("checkpointed/", index) })
		c.Sleep(checkpointTime)
		for range 6 {
			putTilesNamed(c, store, tileCount, tileSize, func(index int) string { return "overwritten/" + getRandomName(index, 400) })
		}
		c.Sleep(reclaimTime / 8)
		if deadBytes := c.GetStatus().DeadBytes; deadBytes < 3*tileCount*tileSize {
			c.Fatalf("only %d dead bytes wait for a checkpoint", deadBytes)
		}
		c.Sleep(reclaimTime - reclaimTime/8)
		current := c.GetStatus()
		if current.DeadBytes > tileCount*tileSize/2 {
			c.Fatalf("%d bytes are dead after the reclaim time", current.DeadBytes)
		}
		if current.CapacityAmplification > maxAmplification {
			c.Fatalf("the amplification is %.3f, expected at most %v: %v", current.CapacityAmplification, maxAmplification, current.CapacityBytesWritten)
		}
	})
}

func TestCheckpointOfOverwrittenTinyTilesStaysWithinTheAmplificationLimit(t *testing.T) {
	const reclaimTime = 20 * time.Second
	prepare := func(r *trial) { r.putNumberedTiles("checkpointed", 200, 6000) }
	expectExcessAmplification(t, simcluster.Options{Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, prepare, func(r *trial) {
		for range 2 {
			putTilesNamed(r.Cluster, r.observer.client, 3000, 300, func(index int) string { return "overwritten/" + getRandomName(index, 400) })
		}
		r.Sleep(reclaimTime)
	})
}

func TestRestartsDoNotProlongTheWaitOfOverwrittenSegments(t *testing.T) {
	t.Parallel()
	// With some seeds, the budget pays for the checkpoint before the lag can be checked.
	for seed := range uint64(16) {
		if checkWaitAcrossRestarts(t, seed) {
			return
		}
	}
	t.Error("no seed has left a checkpoint waiting across two restarts")
}

func checkWaitAcrossRestarts(t *testing.T, seed uint64) (isLagChecked bool) {
	const reclaimTime, tileCount, tileSize = 60 * time.Second, 3000, 300
	settings := clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 64 << 10}
	simcluster.Run(t, simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, Settings: settings}, func(c *simcluster.Cluster) {
		store := c.Initialize()
		putTilesNamed(c, store, 200, 6000, func(index int) string { return fmt.Sprint("checkpointed/", index) })
		c.Sleep(checkpointTime)
		for range 4 {
			putTilesNamed(c, store, tileCount, tileSize, func(index int) string { return "overwritten/" + getRandomName(index, 400) })
		}
		for round := range 3 {
			for _, machine := range c.Machines {
				c.Require(machine.Node.Host.TruncateLog())
				machine.Kill()
			}
			startIfStopped(c.Machines...)
			c.Sleep(reclaimTime / 8)
			current := c.GetStatus()
			isWaiting := current.DeadBytes > tileCount*tileSize/2
			isLagChecked = isLagChecked || round == 1 && isWaiting
			if lag := current.CheckpointLagSeconds; round == 1 && isWaiting && lag < reclaimTime.Seconds()/3 {
				c.Fatalf("the checkpoint lag is %v s, which omits the time before the restart", lag)
			}
			c.Sleep(reclaimTime/3 - reclaimTime/8)
		}
		if current := c.GetStatus(); current.DeadBytes > tileCount*tileSize/2 {
			c.Fatalf("%d bytes are dead after the reclaim time, and the checkpoint lag is %v s", current.DeadBytes, current.CheckpointLagSeconds)
		}
	})
	return isLagChecked
}
