package jobs

import (
	"fmt"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

func TestHandoffOfAShardWithManySegmentsFitsOneCommand(t *testing.T) {
	for segmentCount, minReferenceCount := range map[uint64]int{1000: 1000, 400_000: 70_000} {
		lastKeys := map[chunkstore.SegmentID]tile.RoutingKey{}
		for index := range segmentCount {
			write := chunkstore.WriteID{Term: clustermap.Generation(3).GetStart(), Sequence: 1<<24 + index}
			lastKeys[chunkstore.SegmentID{Shard: 20_000, WriteID: write}] = tile.RoutingKey(fmt.Sprintf("%06d", index))
		}
		start, handoff := raiseChildStart("0", lastKeys), &state.SplitOperation{Step: state.StepHandOff}
		for id, key := range lastKeys {
			if key >= start {
				handoff.References = append(handoff.References, state.SegmentReference{Segment: id, ReferencingShard: 20_001, Bytes: 16 << 20})
			}
		}
		if size := len(handoff.Append(nil)); size > replication.MaxCommandSize || len(handoff.References) < minReferenceCount {
			t.Errorf("the handoff has %d references in %d bytes, expected at least %d in at most %d", len(handoff.References), size, minReferenceCount, replication.MaxCommandSize)
		}
	}
}
