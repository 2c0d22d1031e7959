package stripe

import "testing"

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
