package shard

import (
	"fmt"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestEmptiedDirectoriesHasWholeNamesAndIsBounded(t *testing.T) {
	var emptied emptiedDirectories
	emptied.add(tile.NewCatalogKey("slides", "site/study-10/slide/"))
	for directory, expected := range map[string]bool{"site/": true, "site/study-10/": true, "site/study-10/slide/": true, "site/study-1/": false, "site/study-1": false} {
		if emptied.contains(tile.NewCatalogKey("slides", directory)) != expected || emptied.contains(tile.NewCatalogKey("other", directory)) {
			t.Errorf("contains(%q) differs from %v, or is true in another bucket", directory, expected)
		}
	}
	for index := range 2 * emptiedGenerationSize {
		emptied.add(tile.NewCatalogKey("slides", fmt.Sprintf("study-%d/", index)))
	}
	if emptied.contains(tile.NewCatalogKey("slides", "site/")) {
		t.Error("the oldest directory is still recorded")
	}
}
