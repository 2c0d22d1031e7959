package simtest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
)

// runWithUndoneSplit stops node 1. The shard splits, both halves compact, and all other SSDs are lost, so the map lacks the split.
func runWithUndoneSplit(t *testing.T, interceptor *callInterceptor, scenario func(s *recoveryScenario, deletedKeys []string)) {
	options := simcluster.Options{NodeCount: 6, ShardCount: 1, Configure: func(config *node.Config) {
		splittingOptions.Configure(config)
		interceptor.configureNode(config)
	}}
	options.Settings = clustermap.Settings{ReclaimTime: 10 * time.Second, ChunkSize: 32 << 10}
	runRecoveryScenario(t, hideCheckpoints(options), func(s *recoveryScenario) {
		defer func() { interceptor.intercept = nil }()
		s.Machines[0].Kill()
		s.Sleep(2 * failoverTime)
		s.splitShard()
		var deletedKeys []string
		for index, key := range slices.Sorted(maps.Keys(s.allowed)) {
			// The tiles of the other slides may have been staged when node 1 stopped.
			if isSealed := key >= "old-0" && key < "old-5"; !isSealed || index%5 != 0 {
				s.deleteTile(key)
				delete(s.allowed, key)
				deletedKeys = append(deletedKeys, key)
			}
		}
		s.Sleep(time.Minute)
		loseSSDs(s.Machines[1:])
		startIfStopped(s.Machines[0])
		scenario(s, deletedKeys)
	})
}

func TestRecoveryThatUndoesASplitFindsTheTilesThatTheChildHasCompacted(t *testing.T) {
	var interceptor callInterceptor
	runWithUndoneSplit(t, &interceptor, func(s *recoveryScenario, deletedKeys []string) {
		// The search outlasts the command, after whose report the nodes look for orphans.
		resumeAt, readCount := s.World.Now()+2*time.Minute, 0
		interceptor.intercept = func(call interceptedCall) error {
			if call.isOrphanRead() && call.getSegmentID().Shard == 2 {
				readCount++
				sched.Sleep(call.scheduler, max(resumeAt-s.World.Now(), 0))
			}
			return nil
		}
		s.requireRecovery(true, "it continues from node")
		for _, result := range s.client.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			s.Require(result.Err)
		}
		s.Sleep(resumeAt - s.World.Now())
		_, err := s.client.Purge(background, simcluster.Bucket, "old-5/")
		s.Require(err)
		finder := checkpoint.Finder{Scheduler: s.Main, Transport: s.Network.Attach(s.Main, "finder:1", ""), Addresses: s.GetAddresses()}
		inventory, err := finder.ListChunks(2)
		s.Require(err)
		if slices.ContainsFunc(inventory.ListSegments(), func(id chunkstore.SegmentID) bool { return clustermap.GetGeneration(id.Term) == 0 }) {
			s.Fatalf("the nodes keep stripes of the undone shard 2 after a purge")
		}
		s.requireNoneLost()
		if readCount == 0 {
			s.Fatalf("no stripe of shard 2 was searched")
		}
	})
}
