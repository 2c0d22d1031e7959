package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// expectExcessAmplification is the expected failure of a load that costs five nodes over 2.0x. prepare, unless nil, is not measured.
func expectExcessAmplification(t *testing.T, options simcluster.Options, prepare, runLoad func(r *trial)) {
	t.Parallel()
	knownbug.ExpectFailure(t, `amplification is [\d.]+x, expected at most 2.0x`, func(t *testing.T) { checkAmplification(t, options, prepare, runLoad) })
}

// Only an earlier release creates such a cluster. Each stripe holds one tile, and its chunks are rounded up from 8.5 KiB to 12 KiB.
func TestPaddingOfTheSmallestChunksStaysWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{Settings: clustermap.Settings{ChunkSize: 16 << 10}}, nil, func(r *trial) {
		r.putNumberedTiles("slide", 200, 26_000)
	})
}

func TestTrickleOfDeletesStaysWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{}, func(r *trial) { r.putNumberedTiles("old", 500, 6000) }, func(r *trial) {
		for index := range 10 {
			r.putNumberedTiles(fmt.Sprint("new-", index), 1, 2000)
			r.Require(r.observer.client.Delete(background, simcluster.Bucket, fmt.Sprint("old/", index*40)))
			r.Sleep(time.Minute)
		}
	})
}

// The first tiles fill 90% of the disks. A quarter of them are then replaced.
func TestNearlyFullClusterStaysWithinTheAmplificationLimit(t *testing.T) {
	var tiles []client.Tile
	expectExcessAmplification(t, simcluster.Options{CapacitySize: 8 << 20}, func(r *trial) { tiles = r.putNumberedTiles("old", 3700, 6000) }, func(r *trial) {
		r.deleteTilesAtStride(tiles, 4)
		for index := range 14 {
			r.Sleep(2 * time.Second)
			r.putNumberedTiles(fmt.Sprint("new-", index), 50, 6000)
		}
	})
}

// The leader stops after it has written most stripes of the only upload of a turnover.
func TestFirstAbandonedUploadStaysWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{IsThrottled: true}, nil, (*trial).restartLeaderDuringUpload)
}

func (r *trial) restartLeaderDuringUpload() {
	tiles, leader := make([]client.Tile, 1000), r.findShard()[0]
	for index := range tiles {
		tiles[index] = r.newTile(fmt.Sprint("slide/", index), 12_000)
	}
	r.runParallel(func() { r.Require(r.observer.uploadTiles(background, tiles...)) }, func() {
		for leader.Node.Chunks.GetStatus().Disks[0].StoredBytes < 3<<20 {
			r.Sleep(time.Millisecond)
		}
		leader.KillProcess()
		leader.Start()
	})
}

func TestAbandonedChunksAreChargedAfterARestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `the restarted node counts no abandoned chunk`, func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, IsThrottled: true}, func(r *trial) {
			r.Sleep(10 * time.Second)
			members := r.findShard()
			r.restartLeaderDuringUpload()
			r.Sleep(time.Minute)
			if otherBytes := members[1].Node.Chunks.GetAbandonedBytes(); otherBytes > 0 && members[0].Node.Chunks.GetAbandonedBytes() == 0 {
				r.Fatalf("the restarted node counts no abandoned chunk, and another %d bytes", otherBytes)
			}
		})
	})
}

// Each round writes a slide, deletes one tile in ten, and purges it.
func TestPurgesStayWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{}, nil, func(r *trial) {
		for index := range 3 {
			slide := fmt.Sprint("slide-", index)
			tiles := r.putNumberedTiles(slide, 300, 6000)
			r.Sleep(5 * time.Second)
			r.deleteTilesAtStride(tiles, 10)
			r.Require(getError(r.observer.client.Purge(background, simcluster.Bucket, slide+"/")))
		}
	})
}

func TestRebalanceStaysWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{}, nil, func(r *trial) {
		r.putNumberedTiles("slide", 500, 6000)
		for range 3 {
			r.AddMachine().Start()
		}
		r.WaitForStatus("eight nodes", time.Minute, func(current *status.Status) bool { return len(current.Nodes) == 8 && current.Health == status.HealthOK })
		r.startRebalance(false)
		r.waitForRebalance()
	})
}

func TestAuditRecordsStayWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{Configure: enableAudit}, nil, func(r *trial) {
		for range 10 {
			putTilesNamed(r.Cluster, r.observer.client, 1000, 200, func(int) string { return getRandomName(r.random.Int(), 128) + "/frame" })
			r.Sleep(2 * time.Second)
		}
	})
}

func TestAuditRecordsOfReadsStayWithinTheAmplificationLimit(t *testing.T) {
	expectExcessAmplification(t, simcluster.Options{Configure: enableAudit}, nil, func(r *trial) {
		tiles := putTilesNamed(r.Cluster, r.observer.client, 100, 6000, func(index int) string { return getRandomName(index, 128) + "/frame" })
		for range 40 {
			for _, stored := range tiles {
				r.Require(getError(r.observer.client.Head(background, simcluster.Bucket, stored.Key)))
			}
			r.Sleep(10 * time.Second)
		}
	})
}

func TestFileSystemJournalOfSmallChunksStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `with the journal commits of ext4, amplification is`, func(t *testing.T) { checkSmallSlidesOnExt4(t, 128<<10) })
}

// expectDeadBytes is the expected failure of a load that leaves dead bytes.
func expectDeadBytes(t *testing.T, options simcluster.Options, runLoad func(r *trial)) {
	t.Parallel()
	knownbug.ExpectFailure(t, `bytes are dead after twice the reclaim time`, func(t *testing.T) {
		runTrial(t, options, func(r *trial) {
			runLoad(r)
			r.Sleep(2 * options.Settings.ReclaimTime)
			if deadBytes := r.GetStatus().DeadBytes; deadBytes > 0 {
				r.Fatalf("%d bytes are dead after twice the reclaim time", deadBytes)
			}
		})
	})
}

func expectDeadBytesAtStride(t *testing.T, stride int) {
	expectDeadBytes(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: 10 * time.Second}}, func(r *trial) {
		tiles := r.putNumberedTiles("slide", 1000, 6000)
		r.Sleep(5 * time.Second)
		r.deleteTilesAtStride(tiles, stride)
	})
}

func TestScatteredDeletesAreReclaimedWithinTheReclaimTime(t *testing.T) {
	expectDeadBytesAtStride(t, 4)
}

func TestDeletesBeyondTheWriteBudgetAreReclaimedWithinTheReclaimTime(t *testing.T) {
	expectDeadBytesAtStride(t, 2)
}

func TestOverwritesAfterASplitOfTinyTilesAreReclaimedWithinTheReclaimTime(t *testing.T) {
	expectDeadBytes(t, splitOfTinyTilesOptions, (*trial).overwriteAfterSplitOfTinyTiles)
}

func TestPiecesOfARefusedObjectAreNotLogicalBytes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, `a refused object counts as \d+ logical bytes`, func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
			source := newObject("scan", r.newObjectContent(1<<20))
			source.Verify = func(*client.Info) error { return errInjected }
			if _, err := r.observer.client.PutObject(background, simcluster.Bucket, source); !errors.Is(err, errInjected) {
				r.Fatalf("PutObject returned %v, expected %v", err, errInjected)
			}
			if logicalBytes := r.GetStatus().LogicalBytesWritten; logicalBytes != 0 {
				r.Fatalf("a refused object counts as %d logical bytes", logicalBytes)
			}
		})
	})
}

// The other four nodes write the chunks of each seal that the fifth refuses.
func TestKnownBugSealsBesideAFullSSDExceedTheAmplificationLimit(t *testing.T) {
	restartOnFullSSD := func(r *trial) {
		r.putMixSlide(steadyMix{tileCount: 200, tileSize: 6000}, 0)
		r.Sleep(5 * time.Second)
		r.Machines[1].Kill()
		r.Machines[1].Start()
		r.Sleep(time.Second)
		r.Machines[1].SSD.SetCapacity(1)
	}
	expectExcessAmplification(t, simcluster.Options{}, restartOnFullSSD, func(r *trial) {
		r.putMixSlide(steadyMix{tileCount: 600, tileSize: 6000}, 1)
		r.Sleep(time.Minute)
		r.Machines[1].SSD.SetCapacity(0)
		r.WaitUntilHealthy()
	})
}
