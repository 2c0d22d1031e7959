package simtest

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// splittingOptions puts shard 1 on the nodes 1 to 5, and its first child on the nodes 2 to 6.
var splittingOptions = simcluster.Options{NodeCount: 9, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 700 }}

// startSplit makes a split of shard 1 due. A recovery may undo its puts.
func (s *recoveryScenario) startSplit() {
	s.T.Helper()
	undo := s.allowUndo()
	var tiles []client.Tile
	for _, extra := range s.newTiles("extra", 150) {
		tiles = append(tiles, client.Tile{Key: extra.Key, Data: []byte("x")})
	}
	s.putTiles(tiles)
	undo()
}

// splitShard returns as soon as a node has the map that publishes shard 2.
func (s *recoveryScenario) splitShard() {
	s.T.Helper()
	s.startSplit()
	for len(s.findNewestMap().Shards) == 1 {
		s.Sleep(time.Millisecond)
	}
}

func pauseMachines(machines []*simcluster.Machine) (resume func()) {
	for _, machine := range machines {
		machine.Process.Pause()
	}
	return func() {
		for _, machine := range machines {
			machine.Process.Resume()
		}
	}
}

// The two surviving replicas of the child were paused during the split, and the child has no checkpoint yet.
func TestRecoveryIgnoresReplicasThatASplitHasNotFilled(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		resume := pauseMachines(s.Machines[4:6])
		s.splitShard()
		if members := s.chooseMembers(2, 5); slices.ContainsFunc(members, func(member *simcluster.Machine) bool { return !slices.Contains(s.Machines[1:6], member) }) {
			s.Fatalf("shard 2 is on the nodes %v, expected 2 to 6", s.findNewestMap().GetShard(2).Nodes)
		}
		loseSSDs(s.Machines[1:4])
		resume()
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}

// The only surviving replica of the parent, on node 1, was paused before the split, and the child keeps its quorum.
func TestRecoveryNarrowsAParentThatHasMissedItsSplit(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		s.loseParentAfterSplit()
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}

// loseParentAfterSplit leaves shard 1 only the replicas that were stopped before its split.
func (s *recoveryScenario) loseParentAfterSplit() {
	s.Machines[0].Kill()
	s.Machines[1].Kill()
	s.Sleep(2 * failoverTime)
	s.splitShard()
	s.Sleep(300 * time.Millisecond)
	loseSSDs(s.Machines[2:5])
	startIfStopped(s.Machines...)
}

// The recovery is interrupted before its reconciliation, and each idle client has the map from before the split.
func TestRecoveredParentServesNoKeyOfItsChild(t *testing.T) {
	isRejecting, options := false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = methodRejector{config.Transport, rpc.MethodReconcile, &isRejecting}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		idleReader, idleDeleter := s.Dial(s.Main, "reader:1"), s.Dial(s.Main, "deleter:1")
		s.loseParentAfterSplit()
		isRejecting = true
		s.requireRefusal("reconcile shard")
		isRejecting = false
		keys := map[clustermap.ShardID]string{}
		for number := range 5 {
			key := fmt.Sprintf("old-%d/002", number)
			keys[s.findNewestMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, key)).ID] = key
		}
		s.putTiles([]client.Tile{{Key: keys[2], Data: []byte("overwritten")}})
		for _, key := range []string{keys[2], keys[1]} {
			if data, _, err := idleReader.Get(background, simcluster.Bucket, key); err != nil || !bytes.Equal(data, s.allowed[key][0]) {
				s.Fatalf("the read of %q returned %.30q and %v, expected %.30q", key, data, err, s.allowed[key][0])
			}
		}
		s.Require(idleDeleter.Delete(background, simcluster.Bucket, keys[2]))
		s.allowed[keys[2]] = [][]byte{nil}
		s.requireRecovery(true, "Recovered groups")
		s.verifyAfterUndo(stagedBytes)
	})
}
