package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// A follower deletes a tile at the backup if the source lacks it, and afterwards still accepts the follower's cursor.

// separateLogLeader restarts nodes until the change log and the control group have different leaders.
func (s *recoveryScenario) separateLogLeader() (logLeader *simcluster.Machine) {
	logShard := s.findNewestMap().GetChangeLogShard()
	s.Machines[0].Kill() // Both groups prefer it.
	for range 10 {
		s.Sleep(10 * time.Second)
		for _, machine := range s.Machines[1:clustermap.VoterCount] {
			for _, report := range machine.Node.Shards.GetReports() {
				if report.Shard == logShard {
					logLeader = machine
				}
			}
		}
		if s.Machines[s.GetStatus().ControlLeader-1] != logLeader {
			return logLeader
		}
		logLeader.Kill()
		logLeader.Start()
	}
	s.Fatalf("the change log and the control group have had the same leader in 10 elections")
	return nil
}

// loseNewTile puts a tile of shard that only three of its replicas have, and wipes their SSDs.
func (s *recoveryScenario) loseNewTile(shard clustermap.ShardID) (key string) {
	current := s.findNewestMap()
	for index := 0; key == "" || current.FindShard(tile.NewRoutingKey(simcluster.Bucket, key)).ID != shard; index++ {
		key = fmt.Sprintf("lost-%d/0", index)
	}
	members := s.chooseMembers(shard, clustermap.VoterCount)
	for _, survivor := range members[:2] {
		survivor.Kill()
	}
	s.Sleep(failoverTime)
	s.Require(getError(s.client.Put(background, simcluster.Bucket, client.Tile{Key: key, Data: []byte("copied to the backup")})))
	for _, lost := range members[2:] {
		lost.Kill()
		lost.WipeSSD()
	}
	startIfStopped(members...)
	return key
}

// mapOutage keeps the cluster map from the node at address, starting with the push of a recovery.
type mapOutage struct {
	address   string
	isStarted bool
}

// mapLosingTransport loses the calls of a mapOutage.
type mapLosingTransport struct {
	rpc.Transport
	sender string
	outage *mapOutage
}

func (t mapLosingTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	isPush := method == rpc.MethodPushDelta && address == t.outage.address
	isFetch := (method == rpc.MethodCallControlLeader || method == rpc.MethodQueryMap) && t.sender == t.outage.address
	t.outage.isStarted = t.outage.isStarted || isPush && bytes.Contains(body[0], []byte(`"recovery"`))
	if t.outage.isStarted && (isPush || isFetch) {
		return nil, rpc.ErrConnectionLost
	}
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

func TestLogLeaderThatMissedARecoveryAcceptsNoCursor(t *testing.T) {
	var outage mapOutage
	configure := func(config *node.Config) {
		config.Transport = mapLosingTransport{config.Transport, config.Location.Address, &outage}
	}
	runRecoveryScenario(t, simcluster.Options{Seed: 1, NodeCount: 15, ShardCount: 3, Configure: configure}, func(s *recoveryScenario) {
		// The control group and the change log are on the first five machines, and the last shard on the last five.
		lastShard := s.findNewestMap().Shards[2].ID
		reader := startFeedReader(s.Cluster, s.client, client.ChangeOptions{})
		reader.options.IsSynced = false
		logLeader := s.separateLogLeader()
		lostKey := s.loseNewTile(lastShard)
		outage.address = logLeader.Address
		command := s.newCommand(&strings.Builder{})
		command.Addresses = command.Addresses[clustermap.VoterCount:]
		var recovered sched.Event
		s.Main.Go(func() {
			defer recovered.Set()
			s.Require(recoverAsPrinted(command, true))
		})
		for !outage.isStarted && !recovered.IsSet() {
			s.Sleep(10 * time.Millisecond)
		}

		if _, err := s.client.Head(background, simcluster.Bucket, lostKey); !errors.Is(err, client.ErrNotFound) {
			s.Fatalf("a head of the lost tile returned %v, expected ErrNotFound", err)
		} else if agent := logLeader.Node.Agent; agent.GetMap().CountRecoveries() != 0 || !agent.HasCurrentCredentials() {
			s.Fatalf("the leader of the change log has the map of the recovery, or no lease")
		}
		if _, err := s.client.ReadChanges(background, simcluster.Bucket, reader.options); err == nil {
			s.Fatalf("the feed has accepted a cursor from before the recovery that lost %s", lostKey)
		}
		outage = mapOutage{}
		recovered.Wait(background, s.Main, sched.Forever)
		reader.requireExpiredCursor("forced recovery")
	})
}

// The five nodes are all of the control group and of the change log, and the others may have recovered both.
// A gateway's client has the node secret, so the check of leases for access keys does not apply to it.
func TestLogLeaderInAMinorityAcceptsNoCursor(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{Seed: 1, NodeCount: 15, ShardCount: 3}, func(s *recoveryScenario) {
		reader := startFeedReader(s.Cluster, s.Machines[0].Node.Client, client.ChangeOptions{})
		reader.options.IsSynced = false
		s.Network.Partition(s.GetAddresses()[:5], s.GetAddresses()[5:])
		s.Sleep(control.LeaseExpiryTime)
		if _, err := reader.client.ReadChanges(background, simcluster.Bucket, reader.options); !errors.Is(err, client.ErrRefused) {
			s.Fatalf("ReadChanges returned %v, expected ErrRefused", err)
		}
		s.Network.Heal()
		s.WaitUntilHealthy()
		reader.readToEnd()
	})
}
