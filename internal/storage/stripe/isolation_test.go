package stripe

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
)

func newGridReads(column, row, width, height int) (reads []TileRead) {
	for index := range width * height {
		key := fmt.Sprintf("slide_files/17/%d_%d.jpeg", column+index%width, row+index/width)
		reads = append(reads, TileRead{Key: tile.NewRoutingKey("bucket", key)})
	}
	return reads
}

func TestShapesOfReads(t *testing.T) {
	const now = time.Hour
	for name, test := range map[string]struct {
		// earlier is read a second before reads.
		earlier, reads []TileRead
		expected       readShape
	}{
		"one tile":                     {nil, newGridReads(5, 5, 1, 1), shapeSample},
		"2x2 patch":                    {nil, newGridReads(63, 63, 2, 2), shapeSample},
		"viewport":                     {nil, newGridReads(0, 0, 7, 5), shapeViewport},
		"viewport across blocks":       {nil, newGridReads(61, 126, 7, 5), shapeViewport},
		"large screen":                 {nil, newGridReads(10, 10, 16, 10), shapeViewport},
		"strip of a pan":               {newGridReads(10, 10, 7, 5), newGridReads(17, 10, 1, 5), shapePatch},
		"row":                          {nil, newGridReads(50, 3, 64, 1), shapeScan},
		"column":                       {nil, newGridReads(3, 50, 1, 64), shapeScan},
		"step of a slow scan":          {newGridReads(0, 3, 60, 1), newGridReads(60, 3, 6, 1), shapeScan},
		"viewport behind a scan":       {newGridReads(0, 3, 200, 2), newGridReads(60, 2, 7, 5), shapeViewport},
		"batch beyond a viewport":      {nil, newGridReads(0, 0, 23, 23), shapeScan},
		"sample near a viewport":       {newGridReads(0, 0, 7, 5), newGridReads(8, 3, 1, 1), shapeSample},
		"late center of a viewport":    {slices.Delete(newGridReads(0, 0, 7, 5), 17, 18), newGridReads(3, 2, 1, 1), shapeViewport},
		"late corner across blocks":    {newGridReads(62, 62, 7, 5)[1:], newGridReads(62, 62, 1, 1), shapeViewport},
		"late tile of a strip":         {slices.Delete(newGridReads(9, 9, 1, 5), 2, 3), newGridReads(9, 11, 1, 1), shapePatch},
		"sample among earlier samples": {slices.Concat(newGridReads(4, 5, 1, 1), newGridReads(6, 5, 1, 1), newGridReads(5, 4, 1, 1), newGridReads(5, 6, 1, 1)), newGridReads(5, 5, 1, 1), shapeSample},
	} {
		var tracker shapeTracker
		tracker.recordReads(1, test.earlier, now-time.Second)
		tracker.recordReads(1, test.reads, now)
		if actual := tracker.classifyReads(1, test.reads, now); actual != test.expected {
			t.Errorf("%s has shape %d, expected %d", name, actual, test.expected)
		}
		if actual := tracker.classifyReads(2, test.reads[:1], now); actual != shapeSample {
			t.Errorf("%s gives shape %d to the read of another credential", name, actual)
		}
	}
}

func TestViewportThatCrossesAScanStaysOne(t *testing.T) {
	for _, scan := range [][]TileRead{newGridReads(0, 12, 60, 1), newGridReads(0, 10, 60, 1), newGridReads(13, 0, 1, 60)} {
		var tracker shapeTracker
		viewport := newGridReads(10, 10, 7, 5)
		tracker.recordReads(1, slices.Concat(scan, viewport), time.Hour)
		for _, read := range viewport {
			if actual := tracker.classifyTile(1, read.Key, time.Hour); actual != shapeViewport {
				t.Errorf("%q has shape %d, expected %d", read.Key, actual, shapeViewport)
			}
		}
		if actual := tracker.classifyTile(1, scan[40].Key, time.Hour); actual != shapeScan {
			t.Errorf("the scan has shape %d beyond the viewport, expected %d", actual, shapeScan)
		}
	}
}

// All 48 disks of 12 nodes serve one slide here.
func TestDenseSamplesOfOneSlideStayBulk(t *testing.T) {
	const sampleCount, samplesPerSecond = 30000, 6000
	var tracker shapeTracker
	random, interactiveCount := rand.New(rand.NewPCG(1, 1)), 0
	for index := range sampleCount {
		reads, now := newGridReads(random.IntN(200), random.IntN(150), 1, 1), time.Duration(index)*time.Second/samplesPerSecond
		tracker.recordReads(1, reads, now)
		if tracker.classifyReads(1, reads, now) >= shapePatch {
			interactiveCount++
		}
	}
	if interactiveCount > sampleCount/100 {
		t.Errorf("%d of %d samples are interactive, expected at most 1%%", interactiveCount, sampleCount)
	}
}

// Tiles that are read twice would enter the protected queue, and displace the viewer's.
func TestReaderCannotEvictTheShareOfAnother(t *testing.T) {
	viewer := NewReader("viewer", clustermap.ReadClassInteractive)
	for _, other := range []Reader{NewReader("job", clustermap.ReadClassInteractive), NewReader("viewer", clustermap.ReadClassBulk)} {
		runSimulation(t, 1, 12, func(cluster *fakeCluster, writer Store) {
			store := cluster.newStore(8 << 20)
			viewed := cluster.writeSegment(t, writer, newTiles(1, 200, 9000))
			readOthers := func() {
				for range 20 {
					written := cluster.writeSegment(t, writer, newTiles(2, 200, 9000))
					for range 3 {
						written.checkTiles(t, bindReader(store, other), 0, 200)
					}
				}
			}
			countViewerMisses := func() int {
				cluster.readCount = 0
				viewed.checkTiles(t, bindReader(store, viewer), 0, 200)
				return cluster.readCount
			}
			countViewerMisses()
			readOthers()
			if missCount := countViewerMisses(); missCount != 0 {
				t.Errorf("the viewer needed %d chunk reads, expected none", missCount)
			}
			for range 3 {
				cluster.scheduler.NewSignal().Wait(t.Context(), idlePeriod)
				readOthers()
			}
			if countViewerMisses() == 0 {
				t.Error("an idle viewer has kept its share")
			}
		})
	}
}

// Such a sample looks like a late tile of the viewport.
func TestKnownBugSampleBehindAViewportHasItsPriority(t *testing.T) {
	knownbug.ExpectFailure(t, "the sample has shape", func(t *testing.T) {
		const now = time.Minute
		var tracker shapeTracker
		sample := newGridReads(3, 3, 1, 1)
		tracker.recordReads(1, newGridReads(0, 0, 7, 5), now-time.Second)
		tracker.recordReads(1, sample, now)
		if actual := tracker.classifyReads(1, sample, now); actual != shapeSample {
			t.Errorf("the sample has shape %d, expected %d", actual, shapeSample)
		}
	})
}
