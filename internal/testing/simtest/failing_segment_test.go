package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// uploadMarkedSlide uploads count tiles of 6,000 bytes that repeat "<NAME>". name has four bytes.
func (r *trial) uploadMarkedSlide(name string, count int) (keys []string) {
	var tiles []client.Tile
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s/%04d", name, index))
		tiles = append(tiles, client.Tile{Key: keys[index], Data: bytes.Repeat([]byte("<"+name+">"), 1000)})
	}
	for _, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
		r.Require(result.Err)
	}
	r.Sleep(5 * time.Second)
	return keys
}

func TestUnreadableSegmentsDoNotStopTheCompactionOfOthers(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.CacheSize = 1 }}, func(r *trial) {
		lost, kept := r.uploadMarkedSlide("lost", 400), r.uploadMarkedSlide("kept", 1200)
		r.corruptLostMarkers()
		for index, key := range slices.Concat(lost, kept) {
			if index < len(lost) && index%10 != 0 || index >= len(lost) && index%4 != 0 {
				r.Require(r.observer.client.Delete(background, simcluster.Bucket, key))
			}
		}
		r.WaitForStatus("the compaction of the intact slide", 3*time.Minute, func(current *status.Status) bool { return current.DeadBytes < 500*6000 })
	})
}

// corruptLostMarkers damages each block of the capacity disks that contains "<lost>".
func (r *trial) corruptLostMarkers() {
	for _, machine := range r.Machines {
		for location, block := range machine.CapacityDisks[0].Clone().IterateBlocks() {
			if bytes.Contains(block, []byte("<lost>")) {
				machine.CapacityDisks[0].CorruptBytes(location.Name, location.Offset+chunkstore.HeaderSize, int64(len(block)-chunkstore.HeaderSize))
			}
		}
	}
}

// The cluster is over 85% full, and the unreadable segments are the best victims.
func TestUnreadableSharedSegmentsDoNotStopTheCompactionOfOthers(t *testing.T) {
	t.Parallel()
	const lostCount, tileCount = 400, 3800
	var splitTileCount int64
	configure := func(config *node.Config) { config.CacheSize, config.SplitTileCount = 1, splitTileCount }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, CapacitySize: 8 << 20, Configure: configure}, func(r *trial) {
		var deletedKeys []string
		for index := range tileCount {
			key, marker, isDeleted := "tiles/"+getRandomName(index, 16), "<kept>", index%2 == 0
			if index < lostCount {
				marker, isDeleted = "<lost>", index%10 != 0
			}
			_, err := r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: key, Data: bytes.Repeat([]byte(marker), 1000)})
			r.Require(err)
			if isDeleted {
				deletedKeys = append(deletedKeys, key)
			}
		}
		r.Sleep(5 * time.Second)
		splitTileCount = tileCount * 2 / 3
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitForStatus("the split", time.Minute, func(current *status.Status) bool { return current.ShardCount >= 2 })
		r.Sleep(20 * time.Second)
		getFillPercent := func() int { return clustermap.GetFillPercent(r.Machines[0].Node.Agent.GetMap().Nodes) }
		if getFillPercent() < compaction.PressureFillPercent+4 {
			r.Fatalf("the cluster is only %d%% full before the deletes", getFillPercent())
		}
		r.corruptLostMarkers()
		for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, deletedKeys) {
			r.Require(result.Err)
		}
		r.WaitForStatus("the compaction of the intact segments", time.Minute, func(*status.Status) bool { return getFillPercent() <= compaction.PressureFillPercent })
	})
}

// segmentBlocker fails each chunk write whose header names one of segments. The content of a checkpoint names them too.
type segmentBlocker struct {
	rpc.Transport
	segments *[]chunkstore.SegmentID
}

func (b segmentBlocker) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	// The ID follows the version byte.
	isNamed := func(id chunkstore.SegmentID) bool { return bytes.HasPrefix(body[0][1:], id.Append(nil)) }
	if (method == rpc.MethodWriteChunk || method == rpc.MethodWriteChunkThrough) && slices.ContainsFunc(*b.segments, isNamed) {
		return nil, errInjected
	}
	return b.Transport.Call(ctx, address, method, timeout, body...)
}

func TestFailingRepairsDoNotStopOthers(t *testing.T) {
	t.Parallel()
	const blockedCount = 12
	var blocked []chunkstore.SegmentID
	configure := func(config *node.Config) { config.Transport = segmentBlocker{config.Transport, &blocked} }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		r.uploadMarkedSlide("kept", 1000)
		disk := r.Machines[4].CapacityDisks[0]
		file, err := disk.Attach(r.Main).Open(disk.FindBytes([]byte("STRPSEAL"))[0].Name)
		r.Require(err)
		_, chunks, err := chunkstore.ListChunks(file)
		r.Require(err)
		for _, chunk := range chunks {
			if !checkpoint.IsPart(chunk.ID.Segment) && len(blocked) < blockedCount {
				blocked = append(blocked, chunk.ID.Segment)
			}
		}
		r.Machines[4].Destroy()
		r.Machines[4].Start()
		r.Sleep(time.Minute)
		if count := r.GetStatus().DegradedSegmentCount; count != blockedCount {
			r.Fatalf("%d segments are degraded, expected only the %d whose repairs fail", count, blockedCount)
		}
	})
}

func TestDrainThatWaitsForALostStagedTileEndsWithItsDelete(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.PayloadCacheSize = -1 }}, func(r *trial) {
		key := r.uploadMarkedSlide("lost", 1)[0]
		for _, machine := range r.Machines {
			for _, found := range machine.SSD.FindBytes([]byte("<lost>")) {
				machine.SSD.CorruptBytes(found.Name, found.Offset, 1)
			}
		}
		if _, _, err := r.observer.client.Get(background, simcluster.Bucket, key); err == nil {
			r.Fatalf("the damaged tile is readable")
		}
		r.AddMachine().Start()
		r.Sleep(5 * time.Second)
		changeNodes(r.Cluster, control.DrainNode, 2)
		r.Sleep(time.Minute)
		if current := r.GetStatus(); areDrained(current, 2) || current.Health != status.HealthUnavailable {
			r.Fatalf("node 2 is drained or health is %s, expected a drain that waits and unreadable data", current.Health)
		}
		r.Require(r.observer.client.Delete(background, simcluster.Bucket, key))
		r.WaitForStatus("a drained node", time.Minute, func(current *status.Status) bool { return areDrained(current, 2) })
	})
}

func TestRepairNarrowsStripesWhoseOnlySparesAreFull(t *testing.T) {
	t.Parallel()
	configure := func(config *node.Config) {
		if address := config.Location.Address; address == "node-11:1" || address == "node-12:1" {
			config.CapacityDisks[0].Size = 1 << 20
		}
	}
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 1, CapacitySize: 8 << 20, Configure: configure}, func(r *trial) {
		for index := range 5 {
			r.uploadMarkedSlide(fmt.Sprint("big", index), 1000)
		}
		r.loseNode(3)
	})
}
