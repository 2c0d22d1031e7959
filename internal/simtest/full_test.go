package simtest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/sched"
)

// fillUntilRefused writes slides with the prefix "filler-" until the cluster reports that it is full.
func (r *trial) fillUntilRefused() {
	r.T.Helper()
	const maxSlideCount = 400
	for index := range maxSlideCount {
		write := choose(r.random, r.observer.putTiles, r.observer.uploadTiles)
		if err := write(background, r.newSlide(fmt.Sprint("filler-", index), 40)...); errors.Is(err, client.ErrFull) {
			return
		}
	}
	r.Fatalf("the cluster is not full after %d slides", maxSlideCount)
}

// TestFullClusterRecoversDespiteFaults runs one seed for every eight of TestRandomFaults. Its faults
// lose no disk, because a full cluster has no room to rebuild one.
func TestFullClusterRecoversDespiteFaults(t *testing.T) {
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(candidate fault) bool {
		return !slices.Contains([]string{"crash", "power loss", "pause", "partition", "lossy network", "slow disk", "crash loop", "starvation"}, candidate.name)
	})
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		seed := first + uint64(index)
		options, description := drawOptions(seed, faults, rand.New(rand.NewPCG(seed, 0)))
		options.NodeCount, options.CapacityDiskCount, options.CapacitySize = min(options.NodeCount, 7), 1, 4<<20
		runSubtest(t, fmt.Sprint("seed-", seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				r.logEvent("%s", description)
				r.isFull = true
				r.fillUntilRefused()
				load := r.startWorkload()
				r.runRound(faults, load.callers)
				load.stop()
				r.readAll()
				r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.7)...))
				// Staging can hold more than these small disks, so the rest may still not fit at 3+2.
				for r.GetStatus().LiveBytes*5/3 > int64(options.NodeCount)*options.CapacitySize*8/10 {
					r.Require(r.observer.deleteTiles(background, r.chooseKeys("", 0.3)...))
				}
				r.waitUntil(func() error { return r.observer.putTiles(background, r.newSlide("resumed", 40)...) })
				r.Require(r.observer.deletePrefix(background, "filler-"))
				r.Sleep(maxMessageDelay + 5*time.Second)
				r.verifyCluster()
			})
		})
	})
}
