package client

import (
	"fmt"
	"testing"

	"stripeseal/internal/storage/chunkstore"
)

func TestGroupRunsSortsBySlideSegmentAndOffset(t *testing.T) {
	locate := func(key string, sequence uint64, offset int) locatedTile {
		return locatedTile{TileSize{Key: key, Size: 1}, chunkstore.SegmentID{WriteID: chunkstore.WriteID{Term: min(sequence, 1), Sequence: sequence}}, offset}
	}
	tiles := []locatedTile{locate("a/1", 3, 9), locate("a/2", 0, 0), locate("a/3", 2, 0), locate("a/4", 3, 4), locate("b/1", 1, 0), locate("b/2", 1, 1)}
	if actual, expected := fmt.Sprint(groupRuns(tiles)), "[[{a/3 1 0}] [{a/4 1 0} {a/1 1 0}] [{b/1 1 0} {b/2 1 0}] [{a/2 1 0}]]"; actual != expected {
		t.Errorf("runs = %s, expected %s", actual, expected)
	}
	for _, test := range []struct {
		count         int
		nextKey       string
		expectedCount int
	}{{6, "b/3", 4}, {6, "c/1", 6}, {4, "a/5", 4}} {
		if count := len(removeDividedSlide(tiles[:test.count], test.nextKey)); count != test.expectedCount {
			t.Errorf("%d of %d tiles remain before %q, expected %d", count, test.count, test.nextKey, test.expectedCount)
		}
	}
}
