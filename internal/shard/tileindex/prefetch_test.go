package tileindex

import (
	"testing"

	"stripeseal/internal/base/tile"
)

func TestPrefetchedCellsAreCurrent(t *testing.T) {
	var prefetched prefetchedRecords
	requireFound := func(key tile.RoutingKey, expected bool, when string) {
		t.Helper()
		if _, isFound := prefetched.findRecord(key); isFound != expected {
			t.Fatalf("%s, findCell(%q) reports %t, expected %t", when, key, isFound, expected)
		}
	}
	slots := prefetched.reserve([]tile.RoutingKey{"unchanged", "changed", "relocated", "shared"})
	requireFound("unchanged", false, "before the read")
	prefetched.removeChanged([]Record{{Key: "changed", IsChanged: true}, {Key: "unchanged"}})
	prefetched.publish(slots)
	requireFound("changed", false, "after a change during the read")
	requireFound("relocated", true, "after the read")
	prefetched.removeChanged([]Record{{Key: "relocated", IsRelocated: true}})
	requireFound("relocated", false, "after a relocation")
	requireFound("unchanged", true, "after commits of other keys")

	laterSlots := prefetched.reserve([]tile.RoutingKey{"shared"})
	prefetched.publish(laterSlots)
	prefetched.release(slots)
	requireFound("unchanged", false, "after the release")
	requireFound("shared", true, "after the release of an earlier write")
	if prefetched.release(laterSlots); prefetched.slots != nil {
		t.Fatalf("%d slots are left", len(prefetched.slots))
	}
}
