package shard_test

import (
	"crypto/md5"
	"testing"
	"time"

	"stripeseal/internal/shard"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// damageMemory calls damage on every node, and returns the sum of its results.
func (m *model) damageMemory(damage func(*shard.Service) int) (count int) {
	for _, machine := range m.Machines {
		count += damage(machine.Node.Shards)
	}
	return count
}

func (m *model) verifyEachTile() {
	m.T.Helper()
	for _, key := range m.listKeys("") {
		data, info, err := m.client.Get(background, simcluster.Bucket, key)
		m.Require(err)
		if expected := md5.Sum(m.tiles[key]); md5.Sum(data) != expected || info.MD5 != expected {
			m.Fatalf("%s has the MD5 %x and reports %x, expected %x", key, md5.Sum(data), info.MD5, expected)
		}
	}
}

func TestDamagedMemoryIsNeitherServedNorSealed(t *testing.T) {
	for name, damage := range map[string]func(*shard.Service) int{
		"payloads": (*shard.Service).DamageCachedPayloads, "entries": (*shard.Service).DamageCachedEntries,
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
				m.put(m.newSlide("first", 10)...)
				m.Sleep(time.Second)
				if count := m.damageMemory(damage); count < 10 {
					m.Fatalf("%d tiles are damaged in memory, expected at least 10", count)
				}
				m.verifyEachTile()
				m.put(m.newSlide("second", 200)...)
				m.Sleep(time.Second)
				m.verifyEachTile()
				m.restartAll()
				m.verifyEachTile()
			})
		})
	}
}

// The damage occurs after the seal has read the tiles, while its stripe waits for a slow disk.
func TestTilesDamagedDuringASealAreSealedAgain(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(m *model) {
		setDelay := func(delay time.Duration) {
			for _, machine := range m.Machines {
				machine.CapacityDisks[0].InjectDelay(delay)
			}
		}
		setDelay(300 * time.Millisecond)
		m.put(m.newSlide("slide", 50)...)
		m.Sleep(100 * time.Millisecond)
		m.damageMemory((*shard.Service).DamageCachedPayloads)
		setDelay(0)
		m.Sleep(5 * time.Second)
		if current := m.verify(); current.CapacityBytesWritten[device.CauseSeal.String()] < 2*current.StoredBytes || current.SegmentCount == 0 {
			m.Fatalf("seals wrote %v for %d stored bytes, expected a repeated stripe", current.CapacityBytesWritten, current.StoredBytes)
		}
		m.verifyEachTile()
	})
}
