package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// A stripe needs five nodes, so the space of two empty ones is usable only after more moves than the write budget pays for.
func TestLevelingExceedsItsBudgetBeforeTheClusterRefusesPuts(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, CapacitySize: 10 << 20}, func(r *trial) {
		r.fillTo(85)
		r.addMachines(2)
		r.fillWithRetries(86)
		r.readAll()
	})
}

// fillWithRetries is fillTo for a cluster that refuses uploads until leveling has made space.
func (r *trial) fillWithRetries(percent int) {
	getFillPercent := func() int { return clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) }
	r.Sleep(5 * time.Second)
	for index := 0; getFillPercent() < percent; index++ {
		tiles := r.newSlide(fmt.Sprint("later-", index), 100)
		for deadline := r.World.Now() + 45*time.Second; ; r.Sleep(time.Second) {
			err := r.observer.uploadTiles(background, tiles...)
			if err == nil {
				break
			}
			if r.World.Now() > deadline {
				r.Fatalf("an upload is refused at %d%%: %v", getFillPercent(), err)
			}
		}
		r.Sleep(100 * time.Millisecond)
	}
}
