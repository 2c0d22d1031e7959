package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// runWithSurvivorBeforeSplit stops a replica, lets the shard compact and then split, and erases the SSDs of the parent's
// other replicas. The slides are small, so stripes of the compaction have tiles of both shards.
func runWithSurvivorBeforeSplit(t *testing.T, interceptor *callInterceptor, scenario func(s *recoveryScenario)) {
	const tileCount, batchSize, splitTileCount = 2000, 100, 4000
	options := simcluster.Options{NodeCount: 10, ShardCount: 1, Configure: func(config *node.Config) {
		interceptor.configureNode(config)
		config.SplitTileCount = splitTileCount
	}}
	options.Settings = clustermap.Settings{RepairDelay: time.Hour, ReclaimTime: 10 * time.Second, ChunkSize: 32 << 10}
	runRecoveryScenario(t, hideCheckpoints(options), func(s *recoveryScenario) {
		defer func() { interceptor.intercept = nil }()
		putTiles := func(name string, size int) (keys []string) {
			for first := 0; first < tileCount; first += batchSize {
				batch := make([]client.Tile, batchSize)
				for index := range batch {
					key := fmt.Sprintf("slide-%03d/%s-%04d", index, name, first)
					batch[index], keys = client.Tile{Key: key, Data: bytes.Repeat([]byte(key), size/len(key))}, append(keys, key)
				}
				s.putTiles(batch)
				s.Sleep(100 * time.Millisecond)
			}
			return keys
		}
		keys := putTiles("first", 3000)
		members := s.chooseMembers(1, 5)
		members[0].Kill()
		s.Sleep(failoverTime)
		sealed := map[string][][]byte{}
		// Random deletes make a compaction choose segments of distant keys together.
		var deletedKeys []string
		for index, key := range keys {
			if s.World.Rand.IntN(5) > 0 {
				deletedKeys = append(deletedKeys, key)
			} else if index < tileCount/2 {
				sealed[key] = s.allowed[key]
			}
		}
		s.deleteTiles(deletedKeys)
		s.Sleep(20 * time.Second)
		putTiles("second", 100)
		putTiles("third", 100)
		s.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount >= 2 })
		s.Sleep(time.Second)
		s.allowed = sealed
		loseSSDs(members[1:])
		startIfStopped(members[0])
		scenario(s)
	})
}

func (s *recoveryScenario) deleteTiles(keys []string) {
	s.T.Helper()
	for index, result := range s.client.DeleteBatch(background, simcluster.Bucket, keys) {
		s.Require(result.Err)
		delete(s.allowed, keys[index])
	}
}

// requireSharedStripesKept reads all tiles, and then those of the child again after the parent has none left.
func (s *recoveryScenario) requireSharedStripesKept() {
	s.T.Helper()
	s.Sleep(30 * time.Second)
	s.requireNoneLost()
	parent := s.findNewestMap().GetShard(1).Range
	var parentKeys []string
	page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{Limit: 100_000})
	s.Require(err)
	for _, entry := range page.Tiles {
		if parent.Contains(tile.NewRoutingKey(simcluster.Bucket, entry.Key)) {
			parentKeys = append(parentKeys, entry.Key)
		}
	}
	keptCount := len(s.allowed)
	s.deleteTiles(parentKeys)
	if len(s.allowed) == 0 || len(s.allowed) == keptCount {
		s.Fatalf("the child has %d of %d kept tiles, expected a part", len(s.allowed), keptCount)
	}
	s.Sleep(time.Minute)
	s.requireNoneLost()
}

// The child tells the recovered parent of the compaction's stripes before the search starts, so they are no orphans.
func TestAdoptionSearchesSegmentsThatAChildHasAsserted(t *testing.T) {
	var interceptor callInterceptor
	runWithSurvivorBeforeSplit(t, &interceptor, func(s *recoveryScenario) {
		interceptor.intercept = func(call interceptedCall) error {
			for recovery := s.findNewestMap().GetShard(1).Recovery; call.method == rpc.MethodListChunks && recovery.Generation > 0 && !recovery.IsReported; {
				sched.Sleep(call.scheduler, 100*time.Millisecond)
				recovery = s.findNewestMap().GetShard(1).Recovery
			}
			return nil
		}
		s.requireRecovery(true, "it continues from node")
		s.requireSharedStripesKept()
	})
}

// The child tells of the stripes after the search has listed them as orphans.
func TestAdoptionKeepsReferencesThatAChildAssertsMeanwhile(t *testing.T) {
	var interceptor callInterceptor
	runWithSurvivorBeforeSplit(t, &interceptor, func(s *recoveryScenario) {
		var resumeAt time.Duration
		interceptor.intercept = func(call interceptedCall) error {
			if call.isOrphanRead() && resumeAt == 0 {
				resumeAt = s.World.Now() + 8*time.Second // The leadership settles meanwhile.
			}
			if call.isOrphanRead() && s.World.Now() < resumeAt {
				sched.Sleep(call.scheduler, resumeAt-s.World.Now())
			}
			for call.method == rpc.MethodAttribution && (resumeAt == 0 || s.World.Now() < resumeAt-time.Second) {
				sched.Sleep(call.scheduler, 100*time.Millisecond)
			}
			return nil
		}
		s.requireRecovery(true, "it continues from node")
		s.requireSharedStripesKept()
	})
}
