package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestSelectionScanNamesNoUnselectedKey(t *testing.T) {
	t.Parallel()
	var expected, keys, visited []tile.RoutingKey
	for _, key := range []string{"flat/a", "flat/a.dzi", "flat/a/0", "flat/a_files/0/0"} {
		expected = append(expected, tile.NewRoutingKey("slides", key))
	}
	for index := range 2 * selectionVisitCount {
		for _, format := range []string{"secret%d/0", "flat/a-secret%d", "flat/a0secret%d"} {
			keys = append(keys, tile.NewRoutingKey("slides", fmt.Sprintf(format, index)))
		}
	}
	keys = slices.Sorted(slices.Values(append(keys, expected...)))
	findKey := func(rest tile.Range) (tile.RoutingKey, bool) {
		if index, _ := slices.BinarySearch(keys, rest.Start); index < len(keys) && rest.Contains(keys[index]) {
			return keys[index], true
		}
		return "", false
	}
	pageCount := 0
	for next := tile.RoutingKey(""); pageCount == 0 || next != ""; pageCount++ {
		scan := selectionScan{bucket: "slides", selection: tile.Selection{Prefix: "flat/a"}, keys: tile.Range{Start: next}}
		scan.visitKeys(findKey, func(key tile.RoutingKey) bool {
			visited = append(visited, key)
			return true
		})
		if next = scan.getNext(); strings.Contains(string(next), "secret") {
			t.Fatalf("the scan continues at %q, expected no name outside the selection", next)
		}
	}
	if slices.Sort(expected); !slices.Equal(visited, expected) || pageCount < 2 {
		t.Errorf("%d pages have visited %q, expected several pages with %q", pageCount, visited, expected)
	}
}
