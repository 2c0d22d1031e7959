package stripe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
)

func TestOneSampleInAViewportDoesNotRaiseItsBatch(t *testing.T) {
	newRead := func(column, row int) TileRead {
		return TileRead{Key: tile.NewRoutingKey("tiles", fmt.Sprintf("slide_files/17/%d_%d.jpeg", column, row))}
	}
	var tracker shapeTracker
	var viewport []TileRead
	for index := range 35 {
		viewport = append(viewport, newRead(index%7, index/7))
	}
	tracker.recordReads(0, viewport, time.Second)
	for index := range 3 {
		samples, mixed := []TileRead{newRead(100, 20), newRead(200, 40), newRead(300, 60)}, slices.Clone(viewport[:3])
		samples[index], mixed[index] = mixed[index], samples[index]
		for expected, batch := range map[readShape][]TileRead{shapeSample: samples, shapeViewport: mixed} {
			tracker.recordReads(0, batch, time.Second)
			if shape := tracker.classifyReads(0, batch, time.Second); shape != expected {
				t.Errorf("a batch with another shape at index %d has the shape %d, expected %d", index, shape, expected)
			}
		}
	}
}

func TestOnlyADiskReadStartsTheRecordingOfShapes(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, writer Store) {
		const tileCount = 200
		written := cluster.writeSegment(t, writer, newTiles(1, tileCount, 2000))
		if written.layout.TileBytes <= 2*written.layout.ChunkDataSize {
			t.Errorf("%d bytes of tiles fit two chunks, expected more", written.layout.TileBytes)
		}
		tested := cluster.newStore(64 << 20).(*store)
		for _, isCached := range []bool{false, true} {
			tested.shapes.activeUntil.Store(0)
			written.checkTiles(t, bindReader(tested, Reader{}), 0, tileCount)
			if isRecording := tested.shapes.activeUntil.Load() != 0; isRecording == isCached {
				t.Errorf("with isCached %v, isRecording is %v", isCached, isRecording)
			}
		}
	})
}
