package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestPutsAreStagedAfterOneOfFiveNodesRestartsOnAFullSSD(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.putMixSlide(steadyMix{tileCount: 200, tileSize: 6000}, 0)
		r.Sleep(5 * time.Second)
		victim := r.Machines[1]
		victim.Kill()
		victim.Start()
		// A real node starts from its reserve, which the simulation lacks.
		r.Sleep(time.Second)
		victim.SSD.SetCapacity(1)
		r.Sleep(10 * time.Second)
		for index := range 100 {
			_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("tiles/", index), Data: make([]byte, 100_000)})
			if err != nil {
				r.Fatalf("put %d was refused with one full SSD: %v", index, err)
			}
			r.Sleep(100 * time.Millisecond)
		}
	})
}
