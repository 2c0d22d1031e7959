package shard_test

import (
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// runSplit loads a shard until it starts to split, and calls scenario.
func runSplit(t *testing.T, scenario func(m *model, parent clustermap.ShardID)) {
	const splitTileCount = 300
	configure := func(config *node.Config) { config.SplitTileCount = splitTileCount }
	runModel(t, simcluster.Options{NodeCount: 15, ShardCount: 3, Configure: configure}, func(m *model) {
		tiles := m.newFlatTiles(splitTileCount * 3 / 2)
		parent := m.getMap().FindShard(tile.NewRoutingKey(simcluster.Bucket, tiles[0].Key)).ID
		m.recordPuts(tiles, m.client.PutBatch(background, simcluster.Bucket, tiles))
		m.pollUntil(func() bool { return len(m.getMap().PendingShards) > 0 })
		scenario(m, parent)
	})
}

// getMap returns the newest map of any running node.
func (m *model) getMap() (newest *clustermap.Map) {
	for _, machine := range m.Machines {
		if machine.IsRunning() && (newest == nil || machine.Node.Agent.GetMap().Version > newest.Version) {
			newest = machine.Node.Agent.GetMap()
		}
	}
	return newest
}

func (m *model) pollUntil(condition func() bool) {
	for deadline := m.World.Now() + 10*time.Second; !condition(); m.Sleep(50 * time.Microsecond) {
		if m.World.Now() > deadline {
			m.Fatalf("the split did not reach the expected step")
		}
	}
}

// stopControlGroup kills a majority of the control group, and of no shard with tiles.
func (m *model) stopControlGroup() {
	clusterMap := m.getMap()
	for range 100 {
		victims := slices.Clone(clusterMap.Control.Nodes)
		m.random.Shuffle(len(victims), func(a, b int) { victims[a], victims[b] = victims[b], victims[a] })
		isVictim := func(id clustermap.NodeID) bool { return slices.Contains(victims[:clustermap.QuorumSize], id) }
		if slices.ContainsFunc(slices.Concat(clusterMap.Shards, clusterMap.PendingShards), func(shard clustermap.Shard) bool {
			hasTiles := slices.ContainsFunc(m.listKeys(""), func(key string) bool { return shard.Range.Contains(tile.NewRoutingKey(simcluster.Bucket, key)) })
			return hasTiles && len(slices.DeleteFunc(slices.Clone(shard.Nodes), isVictim)) < clustermap.QuorumSize
		}) {
			continue
		}
		for _, id := range victims[:clustermap.QuorumSize] {
			m.Machines[slices.Index(m.GetAddresses(), clusterMap.GetNode(id).Address)].Kill()
		}
		return
	}
	m.Fatalf("every majority of the control group is also one of a shard")
}

// requireReadable reads no contents, since three nodes are more than a stripe can lose.
func (m *model) requireReadable(reader *client.Client) {
	for _, result := range reader.HeadBatch(background, simcluster.Bucket, m.listKeys("")) {
		if result.Err != nil {
			m.Fatalf("a tile is unreadable without the control group: %v", result.Err)
		}
	}
}

func TestClientFollowsASplitWithoutTheControlGroup(t *testing.T) {
	runSplit(t, func(m *model, _ clustermap.ShardID) {
		m.pollUntil(func() bool { return len(m.getMap().PendingShards) == 0 })
		m.Sleep(2 * time.Second)
		m.stopControlGroup()
		m.Sleep(2 * time.Second)
		m.requireReadable(m.client)
	})
}

func TestControlOutageDuringTheCopyOfASplit(t *testing.T) {
	runSplit(t, func(m *model, _ clustermap.ShardID) {
		child := m.getMap().PendingShards[0].ID
		m.pollUntil(func() bool { return m.hasSplitAttempt(child) })
		m.stopControlGroup()
		m.Sleep(20 * time.Second)
		m.requireReadable(m.client)
	})
}

func runOutageAfterHandoff(t *testing.T, scenario func(m *model)) {
	runSplit(t, func(m *model, parent clustermap.ShardID) {
		m.pollUntil(func() bool { return m.hasSplitAttempt(parent) })
		m.stopControlGroup()
		m.Sleep(20 * time.Second)
		if len(m.getMap().PendingShards) == 0 {
			m.Fatalf("the split was published before the outage")
		}
		scenario(m)
	})
}

func TestControlOutageAfterTheHandoffOfASplit(t *testing.T) {
	runOutageAfterHandoff(t, func(m *model) { m.requireReadable(m.client) })
}

func TestKnownBugControlOutageAfterAHandoffRefusesWrites(t *testing.T) {
	knownbug.ExpectFailure(t, "a moved key is not writable without the control group", func(t *testing.T) {
		runOutageAfterHandoff(t, func(m *model) {
			if _, err := m.client.Put(background, simcluster.Bucket, client.Tile{Key: slices.Max(m.listKeys("")), Data: []byte("content")}); err != nil {
				m.Fatalf("a moved key is not writable without the control group: %v", err)
			}
		})
	})
}

// hasSplitAttempt reports whether a child has begun its import, or a parent has committed its handoff.
func (m *model) hasSplitAttempt(id clustermap.ShardID) bool {
	return slices.ContainsFunc(m.Machines, func(machine *simcluster.Machine) bool { return machine.Node.Shards.HasSplitAttempt(id) })
}
