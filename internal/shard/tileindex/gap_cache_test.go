package tileindex

import (
	"testing"

	"stripeseal/internal/base/tile"
)

func TestGapCacheSkipsOnlyAbsentKeys(t *testing.T) {
	keys, added := tile.Range{Start: "a", End: "z"}, []Record{{Key: "b"}, {Key: "f", Exists: true}}
	for name, test := range map[string]struct {
		beforeSeek, duringSeek, afterSeek []Record
		expected                          tile.RoutingKey
	}{
		"no commit":                  {expected: "m"},
		"commit that the seek joins": {beforeSeek: added, expected: "f"},
		"commit during the seek":     {duringSeek: added, expected: "f"},
		"commit after the seek":      {afterSeek: added, expected: "f"},
	} {
		var cache gapCache
		cache.beginCommit(test.beforeSeek)
		_, started := cache.beginSeek(keys)
		cache.beginCommit(test.duringSeek)
		cache.endSeek(started, "m")
		cache.beginCommit(test.afterSeek)
		cache.endCommit()
		if from, _ := cache.beginSeek(keys); from != test.expected {
			t.Errorf("%s: the next seek starts at %q, expected %q", name, from, test.expected)
		}
		if from, _ := cache.beginSeek(tile.Range{Start: "0", End: "z"}); from != "0" {
			t.Errorf("%s: a seek before the gap starts at %q", name, from)
		}
	}
}
