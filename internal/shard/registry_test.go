package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

func TestLeaderWithoutPeersReleasesPutToNewLocality(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 9, ShardCount: 18}, func(m *model) {
		const directoryCount, maxStall = 60, 1500 * time.Millisecond
		for index := range directoryCount {
			m.put(m.newTile(fmt.Sprintf("old-%d/tile", index), 100))
		}
		// The client still reaches the first node.
		addresses := m.GetAddresses()
		m.Network.Partition(addresses[:1], addresses[1:])
		start := m.Main.Now()
		sched.RunParallel(m.Main, directoryCount, func(index int) {
			m.put(m.newTile(fmt.Sprintf("new-%d/tile", index), 100))
		})
		if stall := m.Main.Now() - start; stall > maxStall {
			m.Fatalf("the puts took %v, expected at most %v", stall, maxStall)
		}
	})
}

func TestConcurrentPutsRegisterTheirLocalityOnce(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		// The long name makes a catalog record cost as many journal bytes as a put.
		measurePuts := func(name string) int64 {
			before := m.GetStatus().SSDBytesWritten["journal"]
			sched.RunParallel(m.Main, 300, func(index int) {
				m.put(m.newTile(fmt.Sprintf("%s/%s-%d", strings.Repeat("d", 900), name, index), 10))
			})
			sched.Sleep(m.Main, time.Second)
			return m.GetStatus().SSDBytesWritten["journal"] - before
		}
		if first, second := measurePuts("first"), measurePuts("second"); first > second*5/4 {
			m.Fatalf("puts to a new locality wrote %d journal bytes, and later ones %d", first, second)
		}
	})
}
