package stripe

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// The fetch has no spare chunk, and one of its reads takes 30 s. A second read of the tile shares its extent.
func TestStalledFetchIsRepeatedOnce(t *testing.T) {
	const lateDelay = 30 * time.Second
	for name, isNodeRecovered := range map[string]bool{"one late read": true, "node stays slow": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, 8, func(c *fakeCluster, store Store) {
				written := c.writeSegment(t, store, newTiles(1, 200, 2000))
				layout := written.layout
				for position := layout.DataCount; position < layout.GetWidth(); position++ {
					c.injectFault(layout, position, faultRefusing)
				}
				holder := c.getHolder(layout, 0)
				normalDelay := holder.delay
				holder.delay = lateDelay
				readTiles := bindReader(store, NewReader("key", clustermap.ReadClassBulk))
				startedAt, requestCount := c.scheduler.Now(), c.requestCount.Load()
				sched.RunParallel(c.scheduler, 2, func(index int) {
					if index == 1 {
						if sched.Sleep(c.scheduler, time.Second); isNodeRecovered {
							holder.delay = normalDelay
						}
					}
					written.checkTiles(t, readTiles, 0, 1)
				})
				if elapsed := c.scheduler.Now() - startedAt; isNodeRecovered && elapsed > 3*time.Second {
					t.Errorf("the reads took %v, expected at most 3s", elapsed)
				}
				if count := int(c.requestCount.Load() - requestCount); count > 2*layout.GetWidth() {
					t.Errorf("the reads sent %d requests, expected at most two for each of %d chunks", count, layout.GetWidth())
				}
			})
		})
	}
}
