package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

// measureLoneTiles returns the longest wait for one tile of a viewport whose other tiles are read apart
// from it by readOthers: earlier if offset is positive, and else later. The wait counts from the later of the two.
func (g *gridCluster) measureLoneTiles(offset time.Duration, readOthers func(keys []string)) (longest time.Duration) {
	const width, height = 7, 5
	sched.RunParallel(g.Main, width*height, func(index int) {
		g.Sleep(time.Duration(index) * 50 * time.Millisecond)
		keys := g.chooseRectangle(width, height)
		lone := keys[index]
		others := slices.Delete(keys, index, index+1)
		g.Main.Go(func() {
			g.Sleep(max(-offset, 0))
			readOthers(others)
		})
		lastSentAt := g.World.Now() + offset.Abs()
		g.Sleep(max(offset, 0))
		if g.readKeys(g.admin, lone) != 1 {
			g.Fatalf("%s was refused", lone)
		}
		longest = max(longest, g.World.Now()-lastSentAt)
	})
	return longest
}

func TestLoneTileOfAViewportGoesAheadOfSamples(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset time.Duration
		// A gateway that has copies of the other tiles asks only for their Info.
		isInfoOnly bool
		limit      time.Duration
	}{
		"late":          {700 * time.Millisecond, false, 100 * time.Millisecond},
		"beside copies": {time.Millisecond, true, 100 * time.Millisecond},
		// It waits for its next classification too.
		"early": {-200 * time.Millisecond, true, 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runGridCluster(t, 0, func(g *gridCluster) {
				g.startSamplers(simcluster.AccessKey, 600, 1)
				g.Sleep(time.Second)
				longest := g.measureLoneTiles(test.offset, func(keys []string) {
					if test.isInfoOnly {
						g.admin.HeadBatch(background, simcluster.Bucket, keys)
					} else {
						g.readKeys(g.admin, keys...)
					}
				})
				g.isStopped = true
				t.Logf("the longest wait is %v", longest)
				if longest > test.limit {
					t.Errorf("expected at most %v", test.limit)
				}
			})
		})
	}
}
