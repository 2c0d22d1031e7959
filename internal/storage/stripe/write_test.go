package stripe

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

var repairWrite = chunkstore.WriteID{Term: 2, Sequence: 1}

func TestWriteSpreadsChunks(t *testing.T) {
	runSimulation(t, 1, 30, func(cluster *fakeCluster, store Store) {
		nodes := cluster.clusterMap.Nodes
		for index := range nodes {
			nodes[index].Rack = fmt.Sprint(index % 3)
		}
		nodes[0].State, nodes[1].IsDraining, nodes[2].FillPercent, nodes[3].FillPercent = clustermap.NodeDown, true, 100, 80
		for range 100 {
			rackCounts := map[string]int{}
			for _, chunk := range cluster.writeSegment(t, store, newTiles(1, 3, 100)).layout.Chunks {
				rackCounts[cluster.clusterMap.GetNode(chunk.Node).Rack]++
			}
			if max(rackCounts["0"], rackCounts["1"], rackCounts["2"]) != 7 {
				t.Fatalf("chunks by rack: %v", rackCounts)
			}
		}
		for index, node := range cluster.nodes {
			if count := len(node.chunks); index < 3 && count != 0 || index == 3 && count > 25 || index > 3 && count < 50 {
				t.Errorf("node %d has %d chunks", index, count)
			}
		}
	})
}

func TestWriteMovesFailedChunksToSpareNodes(t *testing.T) {
	for seed, err := range []error{rpc.ErrNotSent, rpc.ErrTimeout, chunkstore.ErrFull, chunkstore.ErrBusy} {
		runSimulation(t, uint64(seed), 12, func(cluster *fakeCluster, store Store) {
			cluster.nodes[2].err, cluster.nodes[7].err = err, err
			for round := range 5 {
				written := cluster.writeSegment(t, store, newTiles(uint64(round), 50, 9000))
				if written.layout.Geometry != (segment.Geometry{DataCount: 8, ParityCount: 2}) || cluster.writeCount != 10*(round+1) {
					t.Fatalf("geometry %v, %d writes", written.layout.Geometry, cluster.writeCount)
				}
				written.checkTiles(t, bindReader(store, Reader{}), 0, 50)
			}
		})
	}
}

func TestWriteAvoidsSlowNode(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		cluster.nodes[4].delay = 2 * time.Second
		for range 30 {
			cluster.writeSegment(t, store, newTiles(1, 3, 100))
		}
		elapsed := cluster.scheduler.Now()
		sched.Sleep(cluster.scheduler, 5*time.Second)
		if count, hedgeCount := len(cluster.nodes[4].chunks), store.GetStats().WriteHedgeCount; count != 0 || hedgeCount != 1 || cluster.writeCount != 301 || elapsed > time.Second {
			t.Fatalf("the slow node has %d chunks after %d writes and %d hedges in %v, expected one freed duplicate", count, cluster.writeCount, hedgeCount, elapsed)
		}
	})
}

func TestFailedWriteFreesChunksAndNarrows(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		for index := range 3 {
			cluster.nodes[index].err = rpc.ErrNotSent
		}
		_, err := store.Write(chunkstore.SegmentID{}, segment.Geometry{DataCount: 8, ParityCount: 2}, newTiles(1, 3, 100), device.CauseSeal, Immediate)
		if !errors.Is(err, ErrTooFewNodes) || slices.ContainsFunc(cluster.nodes, func(node fakeNode) bool { return len(node.chunks) > 0 }) {
			t.Fatalf("error %v, or chunks remain", err)
		}
		if layout := cluster.writeSegment(t, store, newTiles(1, 3, 100)).layout; layout.DataCount != 7 {
			t.Fatalf("geometry %v, expected 7+2", layout.Geometry)
		}
		for index := range 8 {
			cluster.clusterMap.Nodes[index].State = clustermap.NodeDown
		}
		if _, err := store.ChooseGeometry(device.CauseSeal); !errors.Is(err, ErrTooFewNodes) {
			t.Fatalf("4 nodes gave error %v", err)
		}
	})
}

func TestResumedWriteReplacesChunksThatWereLostMeanwhile(t *testing.T) {
	runSimulation(t, 1, 5, func(cluster *fakeCluster, store Store) {
		cluster.nodes[0].err = rpc.ErrNotSent
		cluster.scheduler.Go(func() {
			sched.Sleep(cluster.scheduler, 3*time.Second)
			clear(cluster.nodes[1].chunks)
			cluster.nodes[0].err = nil
		})
		_, err := store.Write(chunkstore.SegmentID{}, segment.Geometry{DataCount: 3, ParityCount: 2}, newTiles(1, 3, 100), device.CauseSeal, Paced)
		if err != nil || slices.ContainsFunc(cluster.nodes, func(node fakeNode) bool { return len(node.chunks) != 1 }) {
			t.Fatalf("error %v, or a node has no chunk", err)
		}
	})
}

// checkChunks verifies that the chunks at positions are intact and that all nodes are distinct.
func (c *fakeCluster) checkChunks(t *testing.T, layout *segment.Layout, positions ...int) {
	t.Helper()
	isUsed := map[clustermap.NodeID]bool{}
	for _, chunk := range layout.Chunks {
		isUsed[chunk.Node] = true
	}
	for _, position := range positions {
		chunk := layout.Chunks[position]
		if len(isUsed) != layout.GetWidth() || chunk.Write != repairWrite || wire.Checksum(c.getChunk(layout, position).data) != chunk.Checksum {
			t.Fatalf("chunk %d of %+v is wrong", position, layout)
		}
	}
}

func TestRebuildWithFaults(t *testing.T) {
	for seed := range uint64(200) {
		runSimulation(t, seed, 12+12*int(seed%2), func(cluster *fakeCluster, store Store) {
			random := rand.New(rand.NewPCG(seed, 0))
			layout := cluster.writeSegment(t, store, newTiles(seed, 20, 9000)).layout
			original := string(layout.Append(nil))
			positions := random.Perm(layout.GetWidth())[:layout.ParityCount]
			for _, position := range positions {
				cluster.injectFault(layout, position, fault(random.IntN(int(faultCount))))
			}
			// The remaining faults are in the inputs of the rebuild.
			positions = positions[:1+random.IntN(len(positions))]
			written, err := store.Rebuild(layout, positions, repairWrite, device.CauseRepair)
			if err != nil || string(layout.Append(nil)) != original {
				t.Fatalf("error %v, or the layout was modified", err)
			}
			cluster.checkChunks(t, written.Layout, positions...)
		})
	}
}

func TestRebuildCopiesIntactChunk(t *testing.T) {
	runSimulation(t, 1, 12, func(cluster *fakeCluster, store Store) {
		layout := cluster.writeSegment(t, store, newTiles(1, 20, 9000)).layout
		written, err := store.Rebuild(layout, []int{9}, repairWrite, device.CauseRebalance)
		if err != nil || cluster.readCount != 1 || written.Layout.Chunks[9].Node == layout.Chunks[9].Node {
			t.Fatalf("error %v, %d reads, layout %+v", err, cluster.readCount, written.Layout)
		}
		cluster.checkChunks(t, written.Layout, 9)
	})
}

func TestRebuildWithoutSpareNodes(t *testing.T) {
	runSimulation(t, 1, 5, func(cluster *fakeCluster, store Store) {
		layout := cluster.writeSegment(t, store, newTiles(1, 20, 9000)).layout
		cluster.injectFault(layout, 0, faultDown)
		cluster.injectFault(layout, 1, faultMissing)
		if _, err := store.Rebuild(layout, []int{0}, repairWrite, device.CauseRepair); !errors.Is(err, ErrTooFewNodes) {
			t.Fatalf("error %v, expected ErrTooFewNodes", err)
		}
		written, err := store.Rebuild(layout, []int{0, 1}, repairWrite, device.CauseRepair)
		if err != nil || written.Layout.Chunks[0] != layout.Chunks[0] {
			t.Fatalf("error %v, layout %+v", err, written.Layout)
		}
		cluster.checkChunks(t, written.Layout, 1)
		cluster.injectFault(layout, 2, faultCorrupt)
		if _, err := store.Rebuild(layout, []int{1}, repairWrite, device.CauseRepair); !errors.Is(err, ErrUnreadable) {
			t.Fatalf("error %v, expected ErrUnreadable", err)
		}
	})
}
