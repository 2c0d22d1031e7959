package shard_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

func TestSealedTilesSurviveRestartAndTwoLosses(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12}, func(m *model) {
		m.put(m.newSlide("a", 1500)...)
		m.put(m.newSlide("b", 500)...)
		m.put(m.newTile("empty", 0), m.newTile("largest", 128<<10))
		m.Sleep(2 * time.Second)
		if current := m.verify(); current.StagedBytes > current.LiveBytes/10 {
			m.Fatalf("%d of %d bytes are still staged", current.StagedBytes, current.LiveBytes)
		}
		m.restartAll()
		m.verify()
		for _, index := range []int{0, 2} {
			m.Machines[index].Destroy()
			m.Machines[index+1].Destroy()
			m.verify()
			m.WaitUntilHealthy()
		}
		m.Machines[4].Destroy()
		m.Machines[9].Destroy()
		m.verify()
	})
}

func TestNothingSealsOnATimer(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 24, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 128 << 10}}, func(m *model) {
		tiles := m.newSlide("trickle", 1200)
		m.put(tiles[:250]...)
		m.Sleep(2 * time.Minute)
		if current := m.verify(); current.SegmentCount != 0 {
			m.Fatalf("%d segments were sealed from %d bytes", current.SegmentCount, current.LiveBytes)
		}
		for start := 250; start < len(tiles); start += 50 {
			m.put(tiles[start : start+50]...)
			m.Sleep(2 * time.Second)
		}
		if current := m.verify(); current.SegmentCount < 3 || current.CapacityAmplification > 1.25 {
			m.Fatalf("%d segments cost %.3fx, expected at least 3 and at most 1.25x", current.SegmentCount, current.CapacityAmplification)
		}
	})
}

func TestDirectSealSkipsTheJournal(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12, Settings: clustermap.Settings{ChunkSize: 256 << 10}}, func(m *model) {
		tiles := m.newSlide("direct", 2000)
		tiles = append(tiles, m.newTile(tiles[3].Key, 999), m.newTile("direct/12/empty", 0))
		m.recordPuts(tiles, m.client.Upload(background, simcluster.Bucket, tiles))
		if current := m.verify(); current.SSDBytesWritten["journal"] > current.LiveBytes/2 {
			m.Fatalf("the journals took %d bytes for an upload of %d", current.SSDBytesWritten["journal"], current.LiveBytes)
		}
		m.Machines[0].Destroy()
		m.Machines[1].Destroy()
		m.verify()
	})
}

func TestSparsePayloadsDoNotPinTheJournal(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		for index := range 1500 {
			m.put(m.newTile(fmt.Sprintf("kept/%d", index), 10), m.newTile("kept/overwritten", 120<<10))
		}
		m.verify()
	})
}

func TestFullClusterRefusesWritesAndRecovers(t *testing.T) {
	var log bytes.Buffer
	configure := func(config *node.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
	runModel(t, simcluster.Options{CapacitySize: 8 << 20, Configure: configure}, func(m *model) {
		var refusal error
		for index := 0; refusal == nil; index++ {
			if index > 1000 {
				m.Fatalf("%d bytes were accepted", m.getLiveBytes())
			}
			for _, added := range m.newSlide(fmt.Sprintf("slide-%d", index), 200) {
				if _, refusal = m.client.Put(background, simcluster.Bucket, added); refusal != nil {
					m.recordDeletes([]string{added.Key})
					break
				}
				m.tiles[added.Key] = added.Data
			}
		}
		if !errors.Is(refusal, client.ErrFull) {
			m.Fatalf("the refusal is %v, expected ErrFull", refusal)
		}
		m.Sleep(30 * time.Second)
		if count := strings.Count(log.String(), `retried" job=seal`); count == 0 || count > len(m.Machines) {
			m.Fatalf("%d warnings about seals, expected at most one for each node", count)
		}
		m.restartAll()
		m.verify()
		m.deleteKeys(m.chooseKeys(0.7))
		m.waitUntilReclaimed(2 * time.Minute)
		m.Sleep(6 * time.Second)
		m.put(m.newSlide("after", 1000)...)
		m.verify()
	})
}

func TestDrainedNodesCanBeDestroyed(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 10}, func(m *model) {
		m.put(m.newSlide("a", 1000)...)
		for index := range 3 {
			_, err := m.Administer(control.AdminRequest{Action: control.DrainNode, Node: clustermap.NodeID(index + 1)})
			m.Require(err)
		}
		m.WaitForStatus("three drained nodes", 2*time.Minute, func(current *status.Status) bool {
			return current.Nodes[0].IsDrained && current.Nodes[1].IsDrained && current.Nodes[2].IsDrained && current.Health == status.HealthOK
		})
		for _, machine := range m.Machines[:5] {
			machine.Destroy()
		}
		m.verify()
	})
}

func TestHandoverWastesNoSeal(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 256 << 10}}, func(m *model) {
		for _, machine := range m.Machines {
			machine.CapacityDisks[0].InjectDelay(100 * time.Millisecond)
		}
		for round := range 12 {
			action := [...]control.AdminAction{control.DrainNode, control.UndrainNode}[round%2]
			_, err := m.Administer(control.AdminRequest{Action: action, Node: 1})
			m.Require(err)
			for index := range 4 {
				tiles := m.newSlide(fmt.Sprintf("slide-%d-%d", round, index), 300)
				m.recordPuts(tiles, m.client.Upload(background, simcluster.Bucket, tiles))
			}
		}
		if current := m.verify(); current.CapacityBytesWritten["seal"] != current.StoredBytes {
			m.Fatalf("seals wrote %d bytes, but segments take %d", current.CapacityBytesWritten["seal"], current.StoredBytes)
		}
	})
}

func TestSealsResumeAfterShortOutages(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		for round := range 4 {
			victim := m.Machines[slices.IndexFunc(m.Machines, func(machine *simcluster.Machine) bool { return len(machine.Node.Shards.GetReports()) == 0 })]
			m.Sleep(15 * time.Second)
			victim.Kill()
			m.put(m.newSlide(fmt.Sprint("slide-", round), 40)...)
			m.Sleep(2 * time.Second)
			victim.Start()
			m.WaitUntilHealthy()
		}
		m.Sleep(time.Second)
		if current := m.verify(); current.StoredBytes == 0 || current.CapacityBytesWritten["seal"] != current.StoredBytes {
			m.Fatalf("seals wrote %d bytes, but segments take %d", current.CapacityBytesWritten["seal"], current.StoredBytes)
		}
	})
}

func TestWaitingSealDoesNotKeepAnOutdatedRefusal(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		victim := m.Machines[slices.IndexFunc(m.Machines, func(machine *simcluster.Machine) bool { return len(machine.Node.Shards.GetReports()) == 0 })]
		victim.CapacityDisks[0].SetCapacity(1)
		tiles := m.newSlide("a", 40)
		m.recordPuts(tiles, m.client.PutBatch(background, simcluster.Bucket, tiles))
		m.Sleep(4 * time.Second)
		victim.CapacityDisks[0].SetCapacity(0)
		m.Sleep(500 * time.Millisecond)
		victim.Kill()
		m.Sleep(2 * time.Second)
		m.put(m.newSlide("b", 1)...)
	})
}

func TestRestagingWastesNoSeal(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12, ShardCount: 1}, func(m *model) {
		for round := range 8 {
			// Deletes leave the payloads sparse, and the next puts make a seal due while they are restaged.
			for batch := range 60 {
				tiles := m.newSlide(fmt.Sprint("slide-", round, "-", batch), 8)
				m.put(tiles...)
				m.deleteKeys(m.listKeys(fmt.Sprint("slide-", round, "-", batch, "/"))[1:])
			}
			for _, machine := range m.Machines {
				machine.SSD.InjectDelay(50 * time.Millisecond)
			}
			m.Sleep(time.Duration(round) * 70 * time.Millisecond)
			tiles := m.newSlide(fmt.Sprint("large-", round), 100)
			m.recordPuts(tiles, m.client.PutBatch(background, simcluster.Bucket, tiles))
			m.Sleep(3 * time.Second)
			for _, machine := range m.Machines {
				machine.SSD.ClearFaults()
			}
		}
		if current := m.verify(); current.CapacityAmplification > 1.3 {
			m.Fatalf("amplification is %.2fx, expected only the cost of 8+2", current.CapacityAmplification)
		}
	})
}

func TestAbandonedSealsAreCounted(t *testing.T) {
	for _, isLeaderKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("isLeaderKilled=", isLeaderKilled), func(t *testing.T) {
			runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
				isLeader := func(machine *simcluster.Machine) bool { return len(machine.Node.Shards.GetReports()) > 0 }
				leader := slices.IndexFunc(m.Machines, isLeader)
				m.Machines[(leader+1)%5].Kill()
				m.put(m.newSlide("a", 40)...)
				if m.Sleep(time.Second); isLeaderKilled {
					m.Machines[leader].Kill()
				}
				m.Sleep(time.Minute)
				observed := m.Machines[(leader+2)%5]
				store := observed.Node.Chunks
				if written := observed.CapacityDisks[0].GetCounters().Written[device.CauseSeal]; written == 0 || store.GetAbandonedBytes() != written {
					m.Fatalf("%d of %d bytes count as abandoned, expected all", store.GetAbandonedBytes(), written)
				}
			})
		})
	}
}

func TestSealsAreNotRepeatedOnADeadNode(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		const stripeBytes = 5 * 64 << 10
		m.Machines[4].Kill()
		m.put(m.newSlide("a", 40)...)
		m.Sleep(5 * time.Second)
		if written := m.verify().CapacityBytesWritten["seal"]; written > stripeBytes {
			m.Fatalf("failed seals wrote %d bytes, expected at most one stripe of %d", written, stripeBytes)
		}
	})
}

func TestUploadWithManyVersionsOfOneKeyStoresTheLast(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		const tileSize = 100 << 10
		tiles := make([]client.Tile, protocol.MaxWriteBytes/tileSize+5)
		for index := range tiles {
			tiles[index] = m.newTile("a/12/0_0.jpeg", tileSize)
		}
		m.recordPuts(tiles, m.client.Upload(background, simcluster.Bucket, tiles))
		m.verify()
	})
}
