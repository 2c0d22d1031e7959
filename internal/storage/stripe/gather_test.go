package stripe

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

// TestReadAheadOnHardDisks has the bytes that gathering saves.
func TestGatheredMissesGetTheirOwnTiles(t *testing.T) {
	for seed := range uint64(4 * faultCount) {
		runSimulation(t, seed, 12, func(cluster *fakeCluster, writer Store) {
			const tileCount = maxGatheredCount + browserConnectionCount
			written := cluster.writeSegment(t, writer, newTiles(seed, tileCount, 6000))
			cluster.injectFault(written.layout, int(seed/uint64(faultCount)), fault(seed%uint64(faultCount)))
			reader := cluster.newStore(0).(*store)
			reader.latencies.byPriority[0] = 10 * time.Millisecond
			sched.RunParallel(cluster.scheduler, tileCount, func(index int) {
				// Arrival order differs from storage order, and each tile is read twice.
				start := index * 37 % (tileCount / 2)
				written.checkTiles(t, bindReader(reader, Reader{}), start, start+1)
			})
			if openCount := len(reader.gatherer.groups); openCount != 0 {
				t.Errorf("%d groups are still open", openCount)
			}
		})
	}
}
