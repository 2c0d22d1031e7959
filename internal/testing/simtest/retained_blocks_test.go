package simtest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// putIndexedSlide is putSlide, and waits until most tiles are in blocks.
func (h *slideHistory) putIndexedSlide(tileCount int) {
	h.T.Helper()
	before := h.GetStatus().SlideIndexTileCount
	h.putSlide(tileCount)
	h.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool {
		return current.SlideIndexTileCount-before > int64(tileCount)*3/4
	})
}

// countVersions returns the versions that have records of their own and the retained blocks, each on the machine that has the most.
func (r *trial) countVersions() (maxRecordCount, maxBlockCount int) {
	for _, machine := range r.Machines {
		recordCount, blockCount := 0, 0
		for _, shard := range r.findNewestMap().Shards {
			r.Require(tileindex.New(machine.Store.Attach(r.Main), shard.ID).Read(tileindex.AllKeys, func(index *tileindex.Reader) {
				index.IgnoreIndexedTiles()
				recordCount += len(slices.Collect(index.VisitVersions(tileindex.AllKeys)))
				blockCount += len(slices.Collect(index.VisitRetainedBlocks(tileindex.AllKeys)))
			}))
		}
		maxRecordCount, maxBlockCount = max(maxRecordCount, recordCount), max(maxBlockCount, blockCount)
	}
	return maxRecordCount, maxBlockCount
}

// requireFewRecords requires that at most maxCount versions have records of their own, and that there are retained blocks.
func (h *slideHistory) requireFewRecords(maxCount int) {
	h.T.Helper()
	if count, blockCount := h.countVersions(); count > maxCount || blockCount == 0 {
		h.Fatalf("there are %d version records and %d retained blocks, expected at most %d and at least 1", count, blockCount, maxCount)
	}
}

func TestWholeBlocksAreRetainedRestoredAndExpired(t *testing.T) {
	const period = time.Minute
	runWithUndeletePeriod(t, 1, period, 0, func(h *slideHistory) {
		h.putIndexedSlide(400)
		unindexedCount := 401 - int(h.GetStatus().SlideIndexTileCount)
		intact := h.getLastSnapshot()
		var deleted slideSnapshot
		for round := range 3 {
			h.Require(getError(h.sender.client.DeletePrefix(background, undeleteBucket, "", choose(h.random, time.Time{}, h.Main.WallTime()))))
			clear(h.tiles)
			deleted = h.getLastSnapshot()
			h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 401})
			h.requireFewRecords(2 * unindexedCount * (round + 1))
		}
		h.requireRestore(deleted, &client.RestoreCounts{DeletedCount: 401})
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 401})
		h.Sleep(5 * time.Second)
		h.deleteAll()
		h.Sleep(period + h.GetStatus().Settings.ReclaimTime)
		if _, count := h.countVersions(); count > 0 {
			h.Fatalf("%d retained blocks remain after the period", count)
		}
		h.waitUntil(func() error { return h.findStorageProblem(0) })
	})
}

func TestPurgeErasesAPartOfARetainedBlock(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putIndexedSlide(200)
		intact := h.getLastSnapshot()
		// The restore leaves blocks that have only keys.
		h.deleteAll()
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 201})
		h.deleteAll()
		h.requireFewRecords(100)
		h.Sleep(checkpointTime)
		for _, prefix := range []string{h.name + "_files/12/3_1", h.name + "_files/"} {
			var purged [][]byte
			for _, key := range slices.Sorted(maps.Keys(intact.tiles)) {
				if strings.HasPrefix(key, prefix) {
					purged = append(purged, intact.tiles[key].content)
					delete(intact.tiles, key)
				}
			}
			h.Require(getError(h.sender.client.Purge(background, undeleteBucket, prefix)))
			purged = append(purged, []byte(prefix))
			if count := h.countOnDisks(purged...); count > 0 {
				h.Fatalf("the disks have %d of the %d contents and names under %s", count, len(purged), prefix)
			}
			h.requireRestore(intact, &client.RestoreCounts{RestoredCount: len(intact.tiles), MayLackPurgedTiles: true})
			h.Sleep(5 * time.Second)
			h.deleteAll()
		}
		if _, count := h.countVersions(); count > 0 {
			h.Fatalf("%d blocks of the purged slide remain", count)
		}
	})
}

// The slides share their segments and listing tables. The purge of one moves the tiles and pages of the others.
func TestRetainedBlocksSurviveRewritesAndSplits(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 400, func(h *slideHistory) {
		var tiles []client.Tile
		for index := range 8 {
			tiles = append(tiles, h.newSlide(fmt.Sprint(h.name, "/slide-", index), 40)...)
		}
		for _, added := range tiles {
			h.tiles[added.Key] = modelTile{content: added.Data}
		}
		h.Require(findResultError(h.sender.client.PutBatch(background, undeleteBucket, tiles)))
		h.WaitForStatus("slide indexes", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 250 })
		intact := h.getLastSnapshot()
		for index := range 8 {
			h.deletePrefix(background, fmt.Sprint(h.name, "/slide-", index, "/"))
		}
		h.requireFewRecords(70)
		for _, name := range []string{h.name + "/slide-2/", h.name + "/slide-5/"} {
			h.Require(getError(h.sender.client.Purge(background, undeleteBucket, name)))
			maps.DeleteFunc(intact.tiles, func(key string, _ modelTile) bool { return strings.HasPrefix(key, name) })
		}
		h.omitsPurgedTiles = true
		for index := range 1500 {
			h.Require(h.observer.putTiles(background, h.trial.newTile(fmt.Sprint("filler-", index, "/tile"), 100)))
		}
		for _, event := range []string{"moved the pages of a listing table", "copied retained blocks"} {
			if h.coverage[event] == 0 {
				h.Fatalf("the event %q is missing", event)
			}
		}
		h.killAll() // That empties the caches.
		startIfStopped(h.Machines...)
		h.WaitUntilHealthy()
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 240, MayLackPurgedTiles: true})
		(&restoreWorkload{&workload{trial: h.trial}, []*slideHistory{h}}).verifyRestores()
		h.verifyCluster()
	})
}

func TestTrailersKeepRetainedBlocksRestorableWithoutTheirListingTable(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		var tiles []client.Tile
		for index := range 200 {
			added := h.newTile(fmt.Sprint(h.name, "_files/0/", index), 4000)
			tiles, h.tiles[added.Key] = append(tiles, added), modelTile{content: added.Data}
		}
		h.Require(findResultError(h.sender.client.Upload(background, undeleteBucket, tiles)))
		h.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 100 })
		intact := h.getLastSnapshot()
		h.deleteAll()
		(&indexedSlide{trial: h.trial}).destroySegments(chunkstore.SegmentID.IsListingTable)
		h.Sleep(2 * time.Minute)
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: len(tiles)})
		h.WaitUntilHealthy()
	})
}

// Tiles this small have no trailers.
func TestSalvageMakesRetainedBlocksRestorable(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		var tiles []client.Tile
		for index := range 600 {
			added := h.newTile(fmt.Sprint(h.name, "_files/0/", index), 150)
			tiles, h.tiles[added.Key] = append(tiles, added), modelTile{content: added.Data}
		}
		h.Require(findResultError(h.sender.client.Upload(background, undeleteBucket, tiles)))
		h.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 300 })
		intact := h.getLastSnapshot()
		h.deleteAll()
		(&indexedSlide{trial: h.trial}).destroySegments(chunkstore.SegmentID.IsListingTable)
		h.Sleep(2 * time.Minute)
		lostKeys, err := listPlannedKeys(h.sender.client, undeleteBucket, intact.takenAt, protocol.RestoreUnknown)
		h.Require(err)
		count, err := (&recoveryScenario{Cluster: h.Cluster}).newCommand(nil).SalvageTiles(background)
		if err != nil || count != len(lostKeys) || count < 300 {
			h.Fatalf("the salvage returned %d and %v, expected the %d lost tiles", count, err, len(lostKeys))
		}
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 600})
	})
}
