package compaction

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

func TestChoose(t *testing.T) {
	const minute = time.Minute
	makeCandidate := func(liveBytes int, sinceLastDelete, sinceDue time.Duration) Candidate {
		return Candidate{TileBytes: 1000, LiveBytes: liveBytes, StoredBytes: 1200, SinceLastDelete: sinceLastDelete, SinceDue: sinceDue, Age: time.Hour}
	}
	makeQuiet := func(liveBytes ...int) (candidates []Candidate) {
		for _, size := range liveBytes {
			candidates = append(candidates, makeCandidate(size, minute, minute))
		}
		return candidates
	}
	for name, test := range map[string]struct {
		candidates  []Candidate
		budgetBytes int64
		// clusterExcessBytes is the cluster's budget less the shard's.
		clusterExcessBytes int64
		// overdueExcessBytes is its limit for overdue segments less that budget.
		overdueExcessBytes int64
		isLoadStopped      bool
		fillPercent        int
		expected           []int
		isPressure         bool
	}{
		"not due":                             {candidates: makeQuiet(700), budgetBytes: 1e6},
		"deadest first":                       {candidates: makeQuiet(450, 400, 420), budgetBytes: 1e6, expected: []int{1, 2}},
		"budget limits the job":               {candidates: makeQuiet(450, 400), budgetBytes: 900, expected: []int{1}},
		"no budget":                           {candidates: makeQuiet(300), budgetBytes: 100},
		"no cluster budget":                   {candidates: makeQuiet(450, 300), budgetBytes: 1e6, clusterExcessBytes: -1e6},
		"cluster funds the self-paying":       {candidates: makeQuiet(400, 350), clusterExcessBytes: 1e6, expected: []int{1}},
		"stopped load overrides the cluster":  {isLoadStopped: true, candidates: []Candidate{makeCandidate(450, minute, 5*minute)}, budgetBytes: 1e6, clusterExcessBytes: -1e6, expected: []int{0}},
		"being deleted":                       {candidates: []Candidate{makeCandidate(400, time.Second, minute)}, budgetBytes: 1e6},
		"remnant of an expired slide":         {candidates: []Candidate{makeCandidate(50, time.Second, time.Second)}, budgetBytes: 1e6, expected: []int{0}},
		"continuous deletes":                  {candidates: []Candidate{makeCandidate(400, 0, 3*minute)}, budgetBytes: 1e6, expected: []int{0}},
		"steady load is never overdrawn":      {candidates: []Candidate{makeCandidate(450, minute, 5*minute), makeCandidate(100, minute, 5*minute)}, budgetBytes: 1e6, clusterExcessBytes: -1e6},
		"reserve for the overdue self-paying": {candidates: []Candidate{makeCandidate(400, minute, 5*minute), makeCandidate(360, minute, 5*minute), makeCandidate(350, minute, minute)}, budgetBytes: 1e6, clusterExcessBytes: -1e6, overdueExcessBytes: 1e6, expected: []int{1}},
		"seals cost more than they earn":      {candidates: []Candidate{{TileBytes: 1000, LiveBytes: 40, StoredBytes: 2000, SinceLastDelete: minute, SinceDue: 5 * minute}}, budgetBytes: -1e6, expected: []int{0}},
		"stopped load overrides debt":         {isLoadStopped: true, candidates: []Candidate{makeCandidate(400, 0, 5*minute), makeCandidate(360, 0, 5*minute)}, budgetBytes: -1e6, expected: []int{1}},
		"pressure":                            {candidates: makeQuiet(600, 750), fillPercent: PressureFillPercent, expected: []int{0}, isPressure: true},
		"pressure within budget":              {candidates: makeQuiet(600), budgetBytes: 1e6, fillPercent: 100, expected: []int{0}},
		"critical":                            {candidates: makeQuiet(750), fillPercent: CriticalFillPercent, expected: []int{0}, isPressure: true},
		"critical with continuous deletes":    {candidates: []Candidate{makeCandidate(750, 0, 0)}, fillPercent: CriticalFillPercent, expected: []int{0}, isPressure: true},
		"full without dead space":             {candidates: makeQuiet(850, 900), budgetBytes: 1e6, fillPercent: 100},
	} {
		clusterBytes := test.budgetBytes + test.clusterExcessBytes
		indexes, cause := Choose(test.candidates, Conditions{
			BudgetBytes: test.budgetBytes, Cluster: Allowance{Bytes: clusterBytes, OverdueBytes: clusterBytes + test.overdueExcessBytes, IsLoadStopped: test.isLoadStopped},
			StripeCapacity: 1000, MinStripeBytes: 100, ReclaimTime: 10 * minute, FillPercent: test.fillPercent,
		})
		if !slices.Equal(indexes, test.expected) || (cause == device.CausePressure) != test.isPressure {
			t.Errorf("%s: chose %v for cause %v, expected %v and isPressure %v", name, indexes, cause, test.expected, test.isPressure)
		}
	}
	if indexes, _ := Choose(slices.Repeat(makeQuiet(1), 100), Conditions{BudgetBytes: 1e6, Cluster: Allowance{Bytes: 1e6}, StripeCapacity: 1000, ReclaimTime: 10 * minute}); len(indexes) != MaxVictimCount {
		t.Errorf("chose %d victims, expected %d", len(indexes), MaxVictimCount)
	}
}

func TestSmallJobWaitsForMoreVictims(t *testing.T) {
	for name, test := range map[string]struct {
		sinceDue    time.Duration
		budgetBytes int64
		expected    []int
	}{
		"the budget funds one victim": {time.Minute, 900, nil},
		"the victim is overdue":       {5 * time.Minute, 900, []int{0}},
		"a poor victim fills the job": {time.Minute, 1e6, []int{0, 1}},
	} {
		candidates := []Candidate{
			{TileBytes: 1000, LiveBytes: 400, StoredBytes: 1200, SinceLastDelete: time.Minute, SinceDue: test.sinceDue},
			{TileBytes: 1000, LiveBytes: 550, StoredBytes: 1200, SinceLastDelete: time.Minute, SinceDue: test.sinceDue},
		}
		indexes, _ := Choose(candidates, Conditions{
			BudgetBytes: test.budgetBytes, Cluster: Allowance{Bytes: test.budgetBytes},
			StripeCapacity: 1000, MinStripeBytes: 100, MinJobBytes: GetMinJobBytes(1000), ReclaimTime: 10 * time.Minute,
		})
		if !slices.Equal(indexes, test.expected) {
			t.Errorf("%s: chose %v, expected %v", name, indexes, test.expected)
		}
	}
}
