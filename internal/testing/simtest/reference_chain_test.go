package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// A grandchild uses a segment of shard 1 through shard 2, and the checkpoints of both precede that segment.
func TestAssertedReferenceReachesTheShardThatSealedTheSegment(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
		id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: 1}}
		tiles := []segment.Tile{{Key: "key", Size: 100, Data: make([]byte, 100)}}
		layout, err := segment.NewLayout(id, segment.Geometry{DataCount: 3, ParityCount: 2}, tiles)
		r.Require(err)
		for position := range layout.Chunks {
			layout.Chunks[position].Node = clustermap.NodeID(position + 1)
		}
		assertion := &state.AdoptOperation{
			Segments:   []state.SegmentRecord{state.NewPartRecord(layout)},
			References: []state.SegmentReference{{Segment: id, ReferencingShard: 3, Bytes: 100}},
		}
		shards := router.New(r.Main, r.Network.Attach(r.Main, "grandchild:1", ""), r.Machines[0].Node.Agent)
		r.Require(getError(shards.Call(background, 2, rpc.MethodAttribution, 10*time.Second, assertion.Append(nil))))
		if count := r.GetStatus().SegmentCount; count != 1 {
			r.Fatalf("the shards own %d segments, expected the asserted one", count)
		}
	})
}
