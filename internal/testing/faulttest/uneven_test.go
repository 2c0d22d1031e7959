package faulttest

import (
	"testing"

	"stripeseal/internal/tools/localcluster"
)

// Stripes of 4+2 need one of the three small nodes, and 3+2 needs none.
func TestUnevenDisksFillDespiteRestartsAndRecover(t *testing.T) {
	const largeSize, rawBytes = 64 << 20, 5*(64<<20) + 3*(16<<20)
	runScenario(t, func(options *localcluster.Options) {
		shortenReclaimTime(options)
		options.NodeCount, options.SmallNodeCount, options.CapacitySize, options.JournalSize = 8, 3, largeSize, 64<<20
	}, func(s *scenario) {
		keys := s.putSlides("early", 10)
		s.restartNodes([]int{0, 7}, 0)
		s.waitUntil("health ok", isHealthy)
		keys = append(keys, s.fillUntilRefused()...)
		if storedBytes := s.getStatus(t.Context()).StoredBytes; storedBytes < rawBytes*85/100 {
			t.Errorf("the cluster is full with %d of %d bytes stored", storedBytes, rawBytes)
		}
		s.recoverFromFullCluster(keys)
	})
}
