package simtest

import (
	"context"
	"maps"
	"slices"
	"strings"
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

// newDistantChildOptions gives the first child so few of its parent's nodes that either keeps its quorum without the other's.
func newDistantChildOptions(wrapTransport func(*node.Config) rpc.Transport) simcluster.Options {
	return simcluster.Options{NodeCount: 9, ShardCount: 2, Settings: longRepairDelay, Configure: func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = wrapTransport(config)
	}}
}

// waitForPendingChild makes one of two shards split. A recovery may undo its puts.
func (s *recoveryScenario) waitForPendingChild() clustermap.Shard {
	undo, tiles := s.allowUndo(), s.newTiles("extra", 600)
	for index := range tiles {
		tiles[index].Data = []byte("x")
	}
	s.putTiles(tiles)
	undo()
	for len(s.findNewestMap().PendingShards) == 0 {
		s.Sleep(100 * time.Microsecond)
	}
	return s.findNewestMap().PendingShards[0]
}

// methodDelayer delays each call for as long as its method is delayedMethod.
type methodDelayer struct {
	rpc.Transport
	scheduler     sched.Scheduler
	delayedMethod *rpc.Method
}

func (d methodDelayer) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	for *d.delayedMethod != 0 && method == *d.delayedMethod {
		sched.Sleep(d.scheduler, 5*time.Millisecond)
	}
	return d.Transport.Call(ctx, address, method, timeout, body...)
}

// The child continues from the parent's checkpoint, which alone keeps the segments that the overwrites have emptied.
func TestParentKeepsSegmentsUntilARestoredChildIsReconciled(t *testing.T) {
	var delayedMethod rpc.Method
	options := newDistantChildOptions(func(config *node.Config) rpc.Transport {
		return methodDelayer{config.Transport, config.Scheduler, &delayedMethod}
	})
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		delayedMethod = rpc.MethodSplitStep
		child, undo := s.waitForPendingChild(), s.allowUndo()
		s.Sleep(50 * time.Millisecond) // A checkpoint starts together with the split.
		var overwrites []client.Tile
		for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
			if child.Range.Contains(tile.NewRoutingKey(simcluster.Bucket, key)) && strings.HasPrefix(key, "old-") {
				overwrites = append(overwrites, client.Tile{Key: key, Data: []byte("x")})
			}
		}
		s.putTiles(overwrites)
		undo()
		delayedMethod = rpc.MethodReconcile
		for len(s.findNewestMap().PendingShards) > 0 {
			s.Sleep(time.Millisecond)
		}
		loseSSDs(s.chooseMembers(child.ID, 5))
		s.Main.Go(func() {
			s.Sleep(25 * time.Second)
			delayedMethod = 0
		})
		s.requireRecovery(true, "it continues from the checkpoint of shard 1")
		s.WaitUntilHealthy()
		var lostBytes int64
		for _, key := range s.requireListed() {
			lostBytes += int64(len(s.allowed[key][0]))
		}
		if lostBytes > stagedBytes {
			s.Fatalf("%d bytes of the checkpoint's tiles are unreadable, but only %d were staged", lostBytes, stagedBytes)
		}
		s.verifyAfterUndo(stagedBytes)
	})
}

// Only the search for the parent's checkpoint shows that the child must restart too.
func TestRecoveryUndoesAHandoffToAChildWithAQuorum(t *testing.T) {
	isRejecting := false
	options := newDistantChildOptions(func(config *node.Config) rpc.Transport {
		return activationRejector{config.Transport, &isRejecting, true}
	})
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		isRejecting = true
		child := s.waitForPendingChild()
		s.Sleep(2 * time.Second)
		loseSSDs(s.chooseMembers(child.Parent, 5))
		isRejecting = false
		s.requireRecovery(true, "Recovered groups")
		s.WaitForStatus("the end of the split", time.Minute, func(*status.Status) bool { return len(s.findNewestMap().PendingShards) == 0 })
		s.verifyAfterUndo(stagedBytes)
	})
}
