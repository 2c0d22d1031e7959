package chunkstore

import "testing"

func TestOldDiskIsDetectedAfterAnEarlierReleasesRebuild(t *testing.T) {
	checkOldDiskAfterRebuild(t, func(n *testNode) {
		n.requireError(n.ssd.Attach(n.main).Remove(n.store.getDisks()[0].log.name+rebuildMarkerSuffix), nil)
	})
}
