package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The true offset is 0 in these tests.
func TestBoundsContainTheTrueTimeWithTwoWrongClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	clockErrors := []time.Duration{0, time.Second, -time.Second, 400 * 24 * time.Hour, -400 * 24 * time.Hour}
	for range 10000 {
		samples := make([]bounds, minSampleCount+random.IntN(8))
		for index := range samples {
			var clockError time.Duration
			if index < wrongClockCount {
				clockError = clockErrors[random.IntN(len(clockErrors))]
			}
			drawDelay := func() time.Duration { return time.Duration(random.IntN(100)) * time.Millisecond }
			samples[index] = newSample(time.Unix(0, 0).Add(clockError), -drawDelay(), drawDelay())
		}
		combined := combineSamples(samples)
		if combined.earliest > 0 || combined.latest < 0 {
			t.Fatalf("samples %v give the bounds %v, which exclude the true offset 0", samples, combined)
		}
		if len(samples) > 2*wrongClockCount && !isConclusive(samples) {
			t.Fatalf("samples %v give the bounds %v, expected at most %v between them", samples, combined, Tolerance)
		}
	}
}

func TestTwoEqualClocksAreNotConclusive(t *testing.T) {
	wrong := bounds{time.Hour, time.Hour}
	for _, samples := range [][]bounds{{wrong, wrong}, {wrong, wrong, {}}, {wrong, wrong, {}, {}}} {
		if isConclusive(samples) {
			t.Errorf("samples %v are conclusive", samples)
		}
	}
}
