package catalog

import (
	"testing"

	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
)

func TestConcurrentRegistrationsRaiseTheFloorOnce(t *testing.T) {
	l := NewRegistry(&leadership.Term{Sequencer: &sequencer.Sequencer{}}, nil)
	position := codec.DeletionPosition{Term: 2, Index: 5}
	first := l.advanceCursor(1, position)
	l.term.Sequencer.AdvanceFence()
	if second := l.advanceCursor(1, position); second != first {
		t.Errorf("the same position gave cursor %v and then %v", first, second)
	}
	givenOut := l.term.Sequencer.AdvanceFence()
	if later := l.advanceCursor(1, codec.DeletionPosition{Term: 2, Index: 6}); later.sequence <= givenOut {
		t.Errorf("a later deletion gave sequence %d, expected one above %d", later.sequence, givenOut)
	}
}
