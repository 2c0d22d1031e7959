package shard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// waitForShardLeader returns the machine that leads a shard.
func (m *model) waitForShardLeader(id clustermap.ShardID) *simcluster.Machine {
	isLeader := func(machine *simcluster.Machine) bool {
		return machine.Node.Shards.GetReadAdmission(id) != protocol.StatusNotLeader
	}
	m.pollUntil(func() bool { return slices.ContainsFunc(m.Machines, isLeader) })
	return m.Machines[slices.IndexFunc(m.Machines, isLeader)]
}

func TestChildRefusesReadsBeforeItsImport(t *testing.T) {
	runSplit(t, func(m *model, _ clustermap.ShardID) {
		child := m.getMap().PendingShards[0].ID
		if status := m.waitForShardLeader(child).Node.Shards.GetReadAdmission(child); status != protocol.StatusWrongShard {
			m.Fatalf("an empty child answers a read with status %v, expected StatusWrongShard", status)
		}
	})
}

func TestChildDoesNotTakeARemovalByItsParentForItsOwn(t *testing.T) {
	runSplit(t, func(m *model, parent clustermap.ShardID) {
		child, keys := m.getMap().PendingShards[0], m.listKeys("")
		m.pollUntil(func() bool { return len(m.getMap().PendingShards) == 0 })
		m.Sleep(10 * time.Second)
		index := slices.IndexFunc(keys, func(key string) bool {
			return m.getMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, key)).ID == child.ID
		})
		query := protocol.UploadQuery{Kind: protocol.QueryCommit, Key: keys[index], UploadID: strings.Repeat("0", tile.UploadIDLength)}
		for _, remover := range []clustermap.ShardID{parent, child.ID} {
			var answer protocol.UploadState
			var err error
			leader := m.waitForShardLeader(child.ID)
			leader.Process.Go(func() {
				answer, err = leader.Node.Shards.QueryAfterRemoval(child.ID, remover, simcluster.Bucket, query)
			})
			m.pollUntil(func() bool { return answer.IsAnswered || err != nil })
			if err != nil || answer.IsRemovedInEarlierTerm != (remover == parent) {
				m.Fatalf("after a removal by shard %d, shard %d answers %+v, %v", remover, child.ID, answer, err)
			}
		}
	})
}
