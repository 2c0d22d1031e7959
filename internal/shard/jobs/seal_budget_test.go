package jobs

import "testing"

func TestOnlyManyWindowsOfTinyTilesLiftTheLimitOnSeals(t *testing.T) {
	for _, test := range []struct {
		tileSize, stagedCount, windowBytes int
		isBehind                           bool
	}{
		{2000, 20_000, 768 << 10, true},
		{2000, 1000, 768 << 10, false},
		{100_000, 1000, 768 << 10, false},
		{6000, 20_000, maxWindowBytes, false},
	} {
		if isBehind := areSealsBehind(test.tileSize*test.stagedCount, test.stagedCount, test.windowBytes); isBehind != test.isBehind {
			t.Errorf("%+v: areSealsBehind returned %v", test, isBehind)
		}
	}
}
