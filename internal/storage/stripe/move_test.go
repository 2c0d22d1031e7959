package stripe

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

func TestRepeatedMoveWritesNothingWhileADestinationIsFull(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		written := cluster.writeSegment(t, store, newTiles(1, 3, 100))
		var moves []ChunkMove
		for _, node := range cluster.clusterMap.Nodes {
			if findPosition(written.layout, node.ID) == anyPosition {
				moves = append(moves, ChunkMove{Position: len(moves), Node: node.ID})
			}
		}
		full, sequence := &cluster.nodes[moves[1].Node-1], uint64(1000)
		move := func() (Written, error) {
			sched.Sleep(cluster.scheduler, time.Minute)
			sequence++
			return store.Move(written.layout, moves, chunkstore.WriteID{Term: 1, Sequence: sequence}, device.CauseRebalance)
		}
		full.err = chunkstore.ErrFull
		var writeCount int
		for attempt := range 4 {
			if _, err := move(); err == nil || attempt > 0 && cluster.writeCount != writeCount {
				t.Fatalf("attempt %d returned %v after %d chunk writes, expected a refusal and none", attempt, err, cluster.writeCount-writeCount)
			}
			writeCount = cluster.writeCount
		}
		full.err = nil
		moved, err := move()
		if err != nil || moved.Layout.Chunks[0].Node != moves[0].Node || moved.Layout.Chunks[1].Node != moves[1].Node {
			t.Fatalf("Move returned %+v and %v, expected both moves", moved.Layout, err)
		}
		written.layout = moved.Layout
		written.checkTiles(t, bindReader(store, Reader{}), 0, 3)
	})
}
