package shard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

var background = context.Background()

// model is a cluster and the tiles that it must hold.
type model struct {
	*simcluster.Cluster
	client  *client.Client
	random  *rand.Rand
	content *rand.ChaCha8
	tiles   map[string][]byte
	deleted map[string]struct{}
}

func runModel(t *testing.T, options simcluster.Options, scenario func(m *model)) {
	t.Helper()
	t.Parallel()
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		scenario(&model{
			Cluster: c, client: c.Initialize(), random: c.World.Rand, content: rand.NewChaCha8([32]byte{byte(options.Seed)}),
			tiles: map[string][]byte{}, deleted: map[string]struct{}{},
		})
	})
}

func (m *model) newTile(key string, size int) client.Tile {
	data := make([]byte, size)
	_, _ = m.content.Read(data)
	return client.Tile{Key: key, Data: data}
}

// newSlide returns count tiles of 200 B to 12 KB.
func (m *model) newSlide(name string, count int) []client.Tile {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		tiles[index] = m.newTile(fmt.Sprintf("%s/12/%d_%d.jpeg", name, index%32, index/32), 200+m.random.IntN(11800))
	}
	return tiles
}

func (m *model) recordPuts(tiles []client.Tile, results []client.Result) {
	m.T.Helper()
	for index, result := range results {
		m.Require(result.Err)
		m.tiles[tiles[index].Key] = tiles[index].Data
		delete(m.deleted, tiles[index].Key)
	}
}

func (m *model) put(tiles ...client.Tile) {
	m.T.Helper()
	for batch := range slices.Chunk(tiles, 16) {
		m.recordPuts(batch, m.client.PutBatch(background, simcluster.Bucket, batch))
	}
}

func (m *model) recordDeletes(keys []string) {
	for _, key := range keys {
		delete(m.tiles, key)
		m.deleted[key] = struct{}{}
	}
}

func (m *model) deleteKeys(keys []string) {
	m.T.Helper()
	for _, result := range m.client.DeleteBatch(background, simcluster.Bucket, keys) {
		m.Require(result.Err)
	}
	m.recordDeletes(keys)
}

func (m *model) listKeys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.tiles)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// chooseKeys returns each live key with the given probability.
func (m *model) chooseKeys(probability float64) []string {
	return slices.DeleteFunc(m.listKeys(""), func(string) bool { return m.random.Float64() >= probability })
}

func (m *model) deletePrefix(prefix string) {
	m.T.Helper()
	expected := m.listKeys(prefix)
	count, err := m.client.DeletePrefix(background, simcluster.Bucket, prefix, time.Time{})
	if m.Require(err); count != len(expected) {
		m.Fatalf("prefix delete removed %d tiles, expected %d", count, len(expected))
	}
	m.recordDeletes(expected)
}

func (m *model) getLiveBytes() (total int64) {
	for _, data := range m.tiles {
		total += int64(len(data))
	}
	return total
}

// verify checks every read, the listing and the live totals.
func (m *model) verify() *status.Status {
	m.T.Helper()
	keys := slices.Concat(m.listKeys(""), slices.Sorted(maps.Keys(m.deleted)))
	for index, result := range m.client.GetBatch(background, simcluster.Bucket, keys) {
		expected, exists := m.tiles[keys[index]]
		if exists && (result.Err != nil || !bytes.Equal(result.Data, expected)) || !exists && !errors.Is(result.Err, client.ErrNotFound) {
			m.Fatalf("read of %q returned %d bytes and error %v; expected %d bytes, exists: %v", keys[index], len(result.Data), result.Err, len(expected), exists)
		}
	}
	var listed []string
	for options := (client.ListOptions{}); ; {
		page, err := m.client.List(background, simcluster.Bucket, options)
		m.Require(err)
		for _, info := range page.Tiles {
			listed = append(listed, info.Key)
		}
		if options.StartAfter = page.NextStartAfter; options.StartAfter == "" {
			break
		}
	}
	if !slices.Equal(listed, m.listKeys("")) {
		m.Fatalf("listing has %d keys, which differ from the %d expected", len(listed), len(m.tiles))
	}
	return m.WaitForStatus(fmt.Sprintf("%d live bytes in %d tiles", m.getLiveBytes(), len(m.tiles)), 10*time.Second, func(current *status.Status) bool {
		return current.LiveBytes == m.getLiveBytes() && current.TileCount == int64(len(m.tiles))
	})
}

// waitUntilReclaimed waits until the capacity disks hold nothing but the referenced chunks.
func (m *model) waitUntilReclaimed(timeout time.Duration) *status.Status {
	m.T.Helper()
	const labelBytes = 16 << 10
	return m.WaitForStatus("no reclaim backlog and no leaked chunk", timeout, func(current *status.Status) bool {
		var allocated int64
		for _, machine := range m.Machines {
			if machine.IsRunning() {
				allocated += max(machine.CapacityDisks[0].GetAllocatedSize()-labelBytes, 0)
			}
		}
		return current.ServingShardCount == current.ShardCount && current.ReclaimBacklogBytes == 0 && allocated <= current.StoredBytes+current.CheckpointBytes
	})
}

func (m *model) restartAll() {
	for _, machine := range m.Machines {
		machine.Kill()
	}
	for _, machine := range m.Machines {
		machine.Start()
	}
	m.WaitForStatus("full redundancy", 2*time.Minute, func(current *status.Status) bool { return current.IsFullyRedundant })
}
