package compaction

import (
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

const testReclaimTime = 10 * time.Minute

var scatteredWorkloads = []workload{waves, uniform, overwrites, surges, creep}

func TestWholeStudyExpiryWritesLittle(t *testing.T) {
	for _, turnover := range []time.Duration{20 * time.Second, 90 * 24 * time.Hour} {
		s := scenario{workload: wholeStudies, dataCount: 16, parityCount: 3, framingPercent: 1, segmentCount: 100, turnover: turnover, reclaimTime: testReclaimTime}
		if result := newModel(s, Choose, 1).run(); result.cumulative > 1.25 || result.peakDead >= 0.1 {
			t.Errorf("%v: %v, expected at most 1.25x and under 10%% dead", s, result)
		}
	}
}

func TestScatteredDeletesKeepBudgetAndBound(t *testing.T) {
	// maxStored is F in docs/compaction.md.
	for _, code := range []struct {
		dataCount, parityCount, framingPercent int
		maxMeanDead, maxStored                 float64
	}{{16, 3, 1, 0.52, 3.3}, {8, 2, 1, 0.55, 3.8}, {8, 2, 12, 0.62, 5.3}, {3, 2, 1, 0.75, 14.7}} {
		for _, pattern := range scatteredWorkloads {
			for _, segmentCount := range []int{10, 60} {
				for turnover, reclaimTime := range map[time.Duration]time.Duration{
					20 * time.Second: testReclaimTime, 5 * time.Minute: testReclaimTime, 90 * 24 * time.Hour: 24 * time.Hour,
				} {
					s := scenario{pattern, code.dataCount, code.parityCount, code.framingPercent, segmentCount, turnover, reclaimTime}
					t.Run(s.String(), func(t *testing.T) {
						t.Parallel()
						result := newModel(s, Choose, 1).run()
						if t.Log(s, result); max(result.cumulative, result.worstTurnover) > 2 || result.meanDead > code.maxMeanDead || result.peakStored > code.maxStored {
							t.Errorf("expected at most 2x, %v dead and %v stored", code.maxMeanDead, code.maxStored)
						}
					})
				}
			}
		}
	}
}

func TestBoundHoldsOnceASpentLoadHasStopped(t *testing.T) {
	s := scenario{uniform, 16, 3, 1, 60, 2 * time.Minute, testReclaimTime}
	m := newModel(s, Choose, 1)
	m.run()
	m.deleteWave(0.7)
	for range 2 {
		m.compact()
		m.now += testReclaimTime / 2
	}
	if m.getDeadFraction() > 0.63 || m.writtenBytes > 2*m.logicalBytes {
		t.Errorf("%.3f is dead after %d of %d bytes", m.getDeadFraction(), m.writtenBytes, 2*m.logicalBytes)
	}
}

func TestOneWaveIsReclaimedWithoutTraffic(t *testing.T) {
	for _, code := range [][3]int{{16, 3, 1}, {8, 2, 1}, {8, 2, 3}} {
		for _, segmentCount := range []int{10, 100} {
			for seed := range uint64(5) {
				s := scenario{dataCount: code[0], parityCount: code[1], framingPercent: code[2], segmentCount: segmentCount, reclaimTime: testReclaimTime}
				m := newModel(s, Choose, seed)
				m.now = time.Hour
				m.compact()
				m.deleteWave(0.5)
				m.now += testReclaimTime / 2
				if m.compact(); m.getDeadFraction() > 0 || m.writtenBytes > 2*m.logicalBytes {
					t.Errorf("%v, seed %d: %.3f is dead after %d of %d bytes", s, seed, m.getDeadFraction(), m.writtenBytes, 2*m.logicalBytes)
				}
			}
		}
	}
}

// newScoreChooser returns a policy that compacts the one candidate with the highest positive score.
func newScoreChooser(getScore func(candidate *Candidate, budgetBytes int64) float64) chooser {
	return func(candidates []Candidate, conditions Conditions) (indexes []int, cause device.Cause) {
		bestScore := 0.0
		for index := range candidates {
			if score := getScore(&candidates[index], conditions.BudgetBytes); score > bestScore {
				indexes, bestScore = []int{index}, score
			}
		}
		return indexes, device.CauseCompaction
	}
}

func newThresholdChooser(threshold float64) chooser {
	return newScoreChooser(func(candidate *Candidate, _ int64) float64 { return candidate.getDeadFraction() - threshold })
}

func newBudgetChooser(getScore func(deadFraction float64, age time.Duration) float64) chooser {
	return newScoreChooser(func(candidate *Candidate, budgetBytes int64) float64 {
		if !IsDue(candidate.TileBytes, candidate.LiveBytes) || budgetBytes < int64(candidate.StoredBytes) {
			return 0
		}
		return getScore(candidate.getDeadFraction(), candidate.Age)
	})
}

// TestAlternativePolicies logs the table in journal/decisions/compaction-policy.md.
func TestAlternativePolicies(t *testing.T) {
	for name, choose := range map[string]chooser{
		"threshold 30%": newThresholdChooser(0.3), "threshold 50%": newThresholdChooser(0.5), "threshold 63%": newThresholdChooser(0.63),
		"greedy":       newBudgetChooser(func(dead float64, _ time.Duration) float64 { return dead }),
		"cost-benefit": newBudgetChooser(func(dead float64, age time.Duration) float64 { return dead * age.Seconds() / (2 - dead) }),
		"Choose":       Choose,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, pattern := range []workload{wholeStudies, waves, uniform, overwrites} {
				result := newModel(scenario{pattern, 16, 3, 1, 60, 2 * time.Minute, testReclaimTime}, choose, 1).run()
				t.Logf("%s, %s: %v", name, pattern, result)
				if name == "threshold 50%" && pattern == uniform && result.cumulative <= 2 {
					t.Error("expected the model to show a fixed threshold above 2x")
				}
			}
		})
	}
}
