package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// The nodes hold audit records that may have the purged name, so a full shard must accept their batches.
func TestPurgeOfAFullClusterCompletes(t *testing.T) {
	options := simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1, CapacitySize: 6 << 20, Configure: enableAudit}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.putTiles(s.newTiles("small", 1))
		for number := 0; s.client.PutBatch(background, simcluster.Bucket, s.newTiles(fmt.Sprint("fill-", number), 100))[0].Err == nil; number++ {
			s.Sleep(100 * time.Millisecond)
		}
		s.deleteTile("small/000")
		result, err := s.client.Purge(background, simcluster.Bucket, "small/")
		s.Require(err)
		if len(result.PendingNodes) > 0 {
			s.Fatalf("the nodes %v are pending, expected none", result.PendingNodes)
		}
	})

}
