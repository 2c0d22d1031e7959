package writehistory

import (
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
)

// A copy of the put must not pass for a request without effect.
func TestDeleteDoesNotHideASummarizedPut(t *testing.T) {
	for _, isSlideDelete := range []bool{false, true} {
		shard, key := newTestShard(t), newKey("slide/0")
		shard.addWrite(PutLog, Origin{}, key)
		putPosition := shard.getPosition()
		if isSlideDelete {
			shard.index++
			shard.history.Add(TombstoneLog, &Write{Position: shard.getPosition(), ModifiedAt: shard.now}, []KeyResult{NewSlideResult(key)})
		} else {
			shard.addWrite(TombstoneLog, Origin{}, key)
		}
		shard.addGenerations(PutLog, "other", detailedGenerationCount+1)
		changes := shard.history.FindChanges(&Query{Keys: []tile.RoutingKey{key}, Entries: []Entry{{}}})
		coversPut := func(change Change) bool {
			return change.Certainty == Summarized && !putPosition.IsAfter(change.Position)
		}
		if !slices.ContainsFunc(changes, coversPut) {
			t.Errorf("isSlideDelete %v: the changes are %v, expected a summarized one from %v on", isSlideDelete, changes, putPosition)
		}
	}
}
