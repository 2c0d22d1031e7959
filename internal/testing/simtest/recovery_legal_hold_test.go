package simtest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func (s *recoveryScenario) holdFirstSlide() {
	s.T.Helper()
	s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation", Prefix: "old-0/"}))
}

func (s *recoveryScenario) requireFirstSlideHeld() {
	s.T.Helper()
	if err := s.client.Delete(background, simcluster.Bucket, "old-0/002"); !errors.Is(err, client.ErrLegalHold) {
		s.Fatalf("the delete of a held tile returned %v, expected ErrLegalHold", err)
	}
}

func TestLegalHoldOutlivesEverySSDOnceItIsAcknowledged(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.requireControlGroup() // Its checkpoint delays the next one.
		s.Sleep(100 * time.Millisecond)
		s.holdFirstSlide()
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		s.requireFirstSlideHeld()
	})
}

// The only survivor is a leader that was cut off with a delete in its log, which it never committed.
func TestRecoveryDeletesNoHeldTile(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		leader, others := s.findShardLeader()
		s.Network.Partition([]string{leader.Address}, listAddresses(others))
		ctx, cancel := context.WithCancel(background)
		s.Main.Go(func() { _ = s.client.Delete(ctx, simcluster.Bucket, "old-0/002") })
		s.Sleep(50 * time.Millisecond)
		cancel()
		leader.Kill()
		s.Sleep(2 * failoverTime)
		s.holdFirstSlide()
		_, _, err := s.client.Get(background, simcluster.Bucket, "old-0/002")
		s.Require(err)
		s.Sleep(checkpointTime)
		loseSSDs(others)
		s.Network.Heal()
		leader.Start()
		s.requireRecovery(true, "Recovered groups")
		s.readAll()
	})
}

// mapBlocker keeps the node at *blocked from receiving any further map. address is that of the calling node.
type mapBlocker struct {
	rpc.Transport
	address string
	blocked *string
}

func (b mapBlocker) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	const callLeaderMethod, pushDeltaMethod, queryMapMethod = 96, 97, 103
	if b.address == *b.blocked && (method == callLeaderMethod || method == queryMapMethod) || address == *b.blocked && method == pushDeltaMethod {
		return nil, rpc.ErrNotSent
	}
	return b.Transport.Call(ctx, address, method, timeout, body...)
}

// The hold is revoked only in the parent's log, and the child's leader has a map from before it.
func TestChildWithAMapFromBeforeAHoldDeletesNoHeldTile(t *testing.T) {
	isRejecting, blocked, options := false, "", splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = mapBlocker{activationRejector{config.Transport, &isRejecting, false}, config.Location.Address, &blocked}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		isRejecting = true
		s.startSplit()
		s.Sleep(3 * time.Second)
		child := s.findNewestMap().PendingShards[0]
		blocked = s.Machines[child.Nodes[0]-1].Address
		s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation"}))
		for isRejecting = false; len(s.findNewestMap().Shards) == 1; {
			s.Sleep(time.Millisecond)
		}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.allowed)), func(key string) bool { return !child.Range.Contains(tile.NewRoutingKey(simcluster.Bucket, key)) })
		if err := s.client.Delete(background, simcluster.Bucket, keys[0]); err == nil {
			s.Fatalf("the held tile %s is deleted", keys[0])
		}
		blocked = ""
	})
}

// The leader that writes the map's checkpoint is cut off from the control group, and misses a new bucket.
func TestRecoveryPrintsTheTimeOfAnOutdatedCheckpointedMap(t *testing.T) {
	blocked, options := "", singleShardOptions
	options.Configure = func(config *node.Config) {
		config.Transport = mapBlocker{config.Transport, config.Location.Address, &blocked}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		leader, others := s.findShardLeader()
		blocked = leader.Address
		s.Require(others[0].Node.Client.CreateBucket(background, "second"))
		createdAt := s.Main.WallTime()
		s.Sleep(2 * time.Second)
		s.deleteTile("old-0/002")
		s.Sleep(checkpoint.MaxDelay)
		loseSSDs(s.Machines)
		blocked = ""
		s.requireRecovery(true, "its checkpoint")
		current := s.findNewestMap()
		if _, exists := current.Buckets["second"]; !exists && current.Control.Recovery.IntactUntil.After(createdAt) {
			s.Fatalf("a bucket from %v is lost, but the printed time is %v", createdAt, current.Control.Recovery.IntactUntil)
		}
	})
}
