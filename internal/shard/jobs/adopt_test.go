package jobs

import (
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/segment"
)

// The stale index lacks the tile of the partial key, so nothing completes that key.
func TestKeyBoundsOfAnAdoptedStripeCoverAPartialKeyOfAnotherLocality(t *testing.T) {
	whole := tile.NewRoutingKey("bucket", "kept/0")
	for partialName, expected := range map[string]bool{"kept/1": false, "other/1": true} {
		var record state.SegmentRecord
		setKeyBounds(&record, []segment.Tile{{Key: whole}, {Key: tile.NewRoutingKey("bucket", partialName), IsKeyPartial: true}})
		if record.FirstKey != whole || record.LastKey < whole {
			t.Errorf("the bounds %q and %q exclude %q", record.FirstKey, record.LastKey, whole)
		}
		if actual := newPurgeTarget("bucket", "other/").mayMatch(record); actual != expected {
			t.Errorf("mayMatch is %t with the partial key %q, expected %t", actual, partialName, expected)
		}
	}
}
