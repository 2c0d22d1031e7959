package compaction

import (
	"testing"
	"time"
)

// waveLoad writes studies at a steady rate. Each gets one wave at the age of a quarter of its life, and later expires whole.
type waveLoad struct {
	*model
	// studies has the keys of each study that has not expired, oldest first.
	studies [][]int
}

const waveStudyCount, waveStudySize = 40, 4 * tilesPerSegment

func (l *waveLoad) advanceStudies(deadFraction float64) {
	var keys []int
	for range waveStudySize {
		keys, l.keys = append(keys, len(l.keys)), append(l.keys, nil)
		l.put(len(l.keys) - 1)
	}
	l.studies = append(l.studies, keys)
	if index := len(l.studies) - 1 - waveStudyCount/4; index >= 0 {
		for position, key := range l.studies[index] {
			if int(float64(position+1)*deadFraction) > int(float64(position)*deadFraction) {
				l.delete(key)
			}
		}
	}
	if len(l.studies) > waveStudyCount {
		for _, key := range l.studies[0] {
			if l.keys[key] != nil {
				l.delete(key)
			}
		}
		l.studies = l.studies[1:]
	}
}

// runWaveLoad takes the sizes of the waves from deadFractions in turn. It returns the longest time for which a segment was due, and the amplification.
func runWaveLoad(s scenario, deadFractions []float64) (maxWait time.Duration, amplification float64) {
	const stepsPerStudy = 4
	load := &waveLoad{model: newModel(s, Choose, 1)}
	for step := range 6 * waveStudyCount * stepsPerStudy {
		if load.now += s.turnover / waveStudyCount / stepsPerStudy; step%stepsPerStudy == 0 {
			load.advanceStudies(deadFractions[step/stepsPerStudy%len(deadFractions)])
		}
		load.compact()
		for _, segment := range load.segments {
			if segment.liveCount > 0 && IsDue(len(segment.tiles), segment.liveCount) {
				maxWait = max(maxWait, load.now-segment.dueAt)
			}
		}
	}
	return maxWait, float64(load.writtenBytes) / float64(load.logicalBytes)
}

// The survivors of each load's waves are the share of the written bytes that docs/compaction.md allows.
func TestWavesAreReclaimedWithinTheReclaimTimeUnderLoad(t *testing.T) {
	for _, test := range []struct {
		dataCount, parityCount int
		deadFractions          []float64
	}{
		{16, 3, []float64{0.4, 0.7, 0.5, 0.6}},
		{16, 3, []float64{0.4, 0.4, 0.4, 0}},
		{8, 2, []float64{0.4, 0.7, 0.5, 0}},
		{3, 2, []float64{0.5, 0, 0, 0, 0, 0, 0, 0, 0, 0}},
	} {
		s := scenario{dataCount: test.dataCount, parityCount: test.parityCount, framingPercent: 1, turnover: 40 * 24 * time.Hour, reclaimTime: 24 * time.Hour}
		if maxWait, amplification := runWaveLoad(s, test.deadFractions); maxWait > s.reclaimTime/2 || amplification > 2 {
			t.Errorf("%+v: a segment waited for %v at %.2fx, expected at most %v and 2.0x", test, maxWait, amplification, s.reclaimTime/2)
		}
	}
}

// Waves that hit the survivors of earlier ones cost C divided by their dead share, whatever the policy.
func TestReclaimOfRepeatedWavesExceedsTheAmplificationLimit(t *testing.T) {
	s := scenario{waves, 16, 3, 1, 60, 2 * time.Minute, testReclaimTime}
	if result := newModel(s, newThresholdChooser(1.0/3), 1).run(); result.cumulative <= 2 {
		t.Errorf("%v, expected over 2.0x", result)
	}
}
