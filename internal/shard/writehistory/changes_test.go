package writehistory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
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
			shard.history.Add(TombstoneLog, &Write{Position: shard.getPosition(), ModifiedAt: shard.now}, []KeyResult{NewSlideResult(key)}, false)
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

// The model is the full history. Of a key's changes, a late write may ignore only those through its connection's last one.
func TestSummarizedHistoryAcceptsNothingThatTheFullOneRefuses(t *testing.T) {
	const ownConnection = 1
	compare := func(other *Origin) (time.Duration, bool) {
		if other.ConnectionID == ownConnection {
			return sched.Forever, true
		}
		return 0, false
	}
	for seed := range uint64(20) {
		shard, random := newTestShard(t), rand.New(rand.NewPCG(seed, 0))
		shard.history.SetLimits(Limits{GenerationWriteCount: 2})
		lastForeign := map[tile.RoutingKey]Position{}
		var isTombstonePhase bool
		for step := range 300 {
			// Runs of one kind let a log summarize changes that are later than the detailed ones of the other.
			isTombstonePhase = isTombstonePhase != (random.IntN(25) == 0)
			log, key := PutLog, newKey(fmt.Sprintf("slide-%d/0", random.IntN(12)))
			if isTombstonePhase {
				log = TombstoneLog
			}
			origin := Origin{ConnectionID: ownConnection + random.Uint32N(2)}
			shard.now += random.Int64N(200)
			shard.addWrite(log, origin, key)
			if lastForeign[key] = shard.getPosition(); origin.ConnectionID == ownConnection {
				delete(lastForeign, key)
			}
			for key, position := range lastForeign {
				for _, entries := range [][]Entry{nil, {shard.entries[key]}} {
					changes := shard.history.FindChanges(&Query{Keys: []tile.RoutingKey{key}, Entries: entries, Compare: compare})
					if len(changes) == 0 || position.IsAfter(changes[0].Position) {
						t.Fatalf("seed %d, step %d: the changes of %q are %v, expected one from %v on", seed, step, key, changes, position)
					}
				}
			}
		}
	}
}

func TestCopyCountsAsReplacedByASummarizedChange(t *testing.T) {
	for _, logs := range [][2]Log{{PutLog, TombstoneLog}, {TombstoneLog, PutLog}} {
		shard, key, origin := newTestShard(t), newKey("slide/0"), Origin{CallHash: 1}
		shard.addWrite(logs[0], origin, key)
		shard.addWrite(logs[1], Origin{}, key)
		shard.addGenerations(logs[1], "other", detailedGenerationCount+1)
		if copies := shard.history.FindCopies(&origin, []tile.RoutingKey{key}); copies == nil || !copies[0].IsReplaced {
			t.Errorf("logs %v: the copies are %v, expected a replaced one", logs, copies)
		}
	}
}

func TestCopyHasTheTimeOfItsFirstReplacement(t *testing.T) {
	shard, key, origin := newTestShard(t), newKey("slide/0"), Origin{CallHash: 1}
	shard.addWrite(PutLog, origin, key)
	expected := shard.now + 1
	for _, log := range []Log{TombstoneLog, PutLog, TombstoneLog} {
		shard.now++
		shard.addWrite(log, Origin{}, key)
	}
	if found := shard.history.FindCopies(&origin, []tile.RoutingKey{key})[0]; found.ReplacedAt != expected {
		t.Errorf("ReplacedAt is %d, expected %d", found.ReplacedAt, expected)
	}
}
