package shard_test

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// The wave costs more than the cluster's budget, so its last part waits until it is overdue and the load has stopped.
func TestReclaimBoundHoldsWhileNodesRestart(t *testing.T) {
	const reclaimTime = 2 * time.Minute
	for _, interval := range []time.Duration{reclaimTime * 2 / 5, reclaimTime / 10} {
		t.Run(interval.String(), func(t *testing.T) {
			runModel(t, simcluster.Options{NodeCount: 12, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}, func(m *model) {
				m.put(m.newSlide("a", 6000)...)
				m.Sleep(time.Second)
				m.deleteKeys(m.chooseKeys(0.5))
				deletedAt := m.World.Now()
				for m.Sleep(interval); m.World.Now() < deletedAt+reclaimTime; m.Sleep(min(interval, deletedAt+reclaimTime-m.World.Now())) {
					if backlog := m.GetStatus().ReclaimBacklogBytes; backlog == 0 && m.World.Now() < deletedAt+reclaimTime/2 {
						m.Fatalf("the budget has paid for the whole wave, so no segment had to wait")
					}
					m.restartAll()
				}
				if backlog := m.verify().ReclaimBacklogBytes; backlog > 0 {
					m.Fatalf("%d bytes are not reclaimed after the reclaim time of %v", backlog, reclaimTime)
				}
			})
		})
	}
}
