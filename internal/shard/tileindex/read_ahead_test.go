package tileindex

import (
	"testing"

	"stripeseal/internal/base/tile"
)

func TestOnlyNearbyMissesReadAhead(t *testing.T) {
	for _, test := range []struct{ previous, key, expectedEnd tile.RoutingKey }{
		{"s/17/29_41.jp2", "s/17/30_41.jp2", "s/17/30_5"},
		{"s/0/c/41/29", "s/0/c/41/30", "s/0/c/41/4"},
		{"s/17/90_41.jp2", "s/17/30_41.jp2", ""},
		{"s/17/30_90.jp2", "s/17/30_41.jp2", ""},
		{"s/16/29_41.jp2", "s/17/30_41.jp2", ""},
		{"s/17/30_41.jp2", "s/17/30_41.jp2", ""},
		{"s/data", "s/data", ""},
	} {
		var readAhead readAhead
		readAhead.recordMiss(test.previous)
		keys, isNearby := readAhead.recordMiss(test.key)
		if keys.End != test.expectedEnd || isNearby != (keys.Start == test.key) {
			t.Errorf("a miss of %s after %s loads %q, expected an end at %q", test.key, test.previous, keys, test.expectedEnd)
		}
	}
}
