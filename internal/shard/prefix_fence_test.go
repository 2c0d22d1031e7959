package shard

import (
	"testing"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
)

func TestConcurrentRegistrationsRaiseTheFloorOnce(t *testing.T) {
	l := &leader{catalog: catalogRegistry{cursors: map[clustermap.ShardID]deletionCursor{}}}
	position := protocol.Fence{Term: 2, Index: 5}
	first := l.advanceCursor(1, position)
	l.proposer.advanceFence()
	if second := l.advanceCursor(1, position); second != first {
		t.Errorf("the same position gave cursor %v and then %v", first, second)
	}
	givenOut := l.proposer.advanceFence()
	if later := l.advanceCursor(1, protocol.Fence{Term: 2, Index: 6}); later.sequence <= givenOut {
		t.Errorf("a later deletion gave sequence %d, expected one above %d", later.sequence, givenOut)
	}
}
