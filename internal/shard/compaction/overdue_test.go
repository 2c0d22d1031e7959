package compaction

import (
	"testing"
	"time"
)

func TestOverdueSegmentsOfAStoppedLoadShareAStripe(t *testing.T) {
	conditions := Conditions{BudgetBytes: 10_000, Cluster: Allowance{IsLoadStopped: true}, StripeCapacity: 1000, MinStripeBytes: 100, ReclaimTime: time.Minute}
	candidates := []Candidate{
		{TileBytes: 1000, LiveBytes: 300, StoredBytes: 1250, SinceDue: time.Minute},
		{TileBytes: 1000, LiveBytes: 600, StoredBytes: 1250, SinceDue: time.Minute},
	}
	if indexes, _ := Choose(candidates, conditions); len(indexes) != len(candidates) {
		t.Errorf("the victims are %v, expected both candidates", indexes)
	}
}
