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

func TestPaddingKeepsNoSegmentOnceTheLoadHasStopped(t *testing.T) {
	padded := Candidate{TileBytes: 1000, LiveBytes: 170, StoredBytes: 1600, PaddingBytes: 340, SinceLastDelete: time.Hour, SinceDue: time.Hour}
	for _, isLoadStopped := range []bool{false, true} {
		conditions := Conditions{BudgetBytes: -1, BalanceBytes: -1, ReclaimTime: time.Hour, Cluster: Allowance{IsLoadStopped: isLoadStopped, OverdueBytes: 1000}}
		if victims, _ := Choose([]Candidate{padded}, conditions); (len(victims) > 0) != isLoadStopped {
			t.Errorf("with IsLoadStopped %t, the victims are %v", isLoadStopped, victims)
		}
	}
}
