package simtest

import (
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/testing/simcluster"
)

// The leader reaches two followers. One of them is cut off as it is, and the other reaches all nodes.
func TestLeaderTriesAnotherRelay(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 7, Configure: disableProbes}, func(r *trial) {
		for index := range 8 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 200)...))
		}
		voters := r.findShard()
		r.Network.Partition(listAddresses(voters[:2]), listAddresses(r.listOthers(voters[:3]...)))
		for keys := range slices.Chunk(r.keys, 40) {
			_, err := r.observer.getTiles(background, keys[0])
			r.Require(err)
		}
		if r.findShard()[0] != voters[0] {
			r.Fatalf("the leader has changed, so the test needs no relay")
		}
		r.Network.Heal()
	})
}
