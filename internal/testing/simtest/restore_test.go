package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/simcluster"
)

// runWithUndeletePeriod calls scenario with the empty model of the name case-1. Idle slides get slide indexes.
func runWithUndeletePeriod(t *testing.T, seed uint64, period time.Duration, splitTileCount int64, scenario func(h *slideHistory)) {
	t.Parallel()
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 2}
	options.Settings = clustermap.Settings{ChunkSize: 16 << 10, ReclaimTime: 4 * time.Second, SlideIndexDelay: time.Second}
	options.Configure = func(config *node.Config) {
		config.SplitTileCount, config.SlideIndex = splitTileCount, jobs.SlideIndexOptions{BlockTileCount: 16, IsUnbudgeted: true}
	}
	runTrial(t, options, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
		r.setUndeletePeriod(period)
		scenario(r.newSlideHistory(r.observer, "case-1", period))
	})
}

// putSlide writes tileCount tiles by direct seal, and a large object.
func (h *slideHistory) putSlide(tileCount int) (contents [][]byte) {
	h.T.Helper()
	tiles := h.newSlide(h.name+"_files", tileCount)
	for _, added := range tiles {
		h.tiles[added.Key], contents = modelTile{content: added.Data}, append(contents, added.Data)
	}
	h.Require(findResultError(h.sender.client.Upload(background, undeleteBucket, tiles)))
	h.putLargeObject(background)
	return append(contents, h.tiles[h.name+"/scan.tiff"].content)
}

func (h *slideHistory) getLastSnapshot() slideSnapshot {
	h.takeSnapshot()
	return h.snapshots[len(h.snapshots)-1]
}

// requireRestore restores the whole name, and requires the counts, unless expected is nil.
func (h *slideHistory) requireRestore(snapshot slideSnapshot, expected *client.RestoreCounts) {
	h.T.Helper()
	selection := client.Selection{Prefix: h.name}
	planned, err := h.sender.client.PlanRestore(background, undeleteBucket, selection, snapshot.takenAt, func(client.RestoreChange) {})
	h.Require(err)
	counts, err := h.sender.client.Restore(background, undeleteBucket, selection, snapshot.takenAt)
	if h.Require(err); counts != planned || expected != nil && counts != *expected {
		h.Fatalf("the restore has the counts %+v, its dry run %+v, expected %+v", counts, planned, expected)
	}
	h.tiles = maps.Clone(snapshot.tiles)
	h.verifyTiles()
}

func (r *trial) countOnDisks(patterns ...[]byte) (count int) {
	isFound := make([]bool, len(patterns))
	for _, machine := range r.Machines {
		for _, disk := range machine.GetDisks() {
			for _, block := range disk.IterateBlocks() {
				for index, pattern := range patterns {
					if !isFound[index] && bytes.Contains(block, pattern[:min(len(pattern), 24)]) {
						isFound[index], count = true, count+1
					}
				}
			}
		}
	}
	return count
}

func TestRestoreOfAnIndexedSlideRewritesNothingAndCanBeUndone(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		var size int64
		for _, content := range h.putSlide(200) {
			size += int64(len(content))
		}
		h.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 150 })
		intact := h.getLastSnapshot()
		h.deleteAll()
		deleted := h.getLastSnapshot()
		h.Sleep(30 * time.Second)
		before := h.GetStatus()
		slides, err := h.sender.client.ListRetained(background, undeleteBucket, client.Selection{})
		if h.Require(err); before.RetainedBytes != size || before.RetainedTileCount != 201 || before.TileCount != 0 || len(slides) != 2 || slides[1].TileCount != 200 {
			h.Fatalf("the status has %d live tiles and %d retained ones in %d bytes, expected 0, 201 and %d; the listing is %+v",
				before.TileCount, before.RetainedTileCount, before.RetainedBytes, size, slides)
		}
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 201})
		h.Sleep(10 * time.Second)
		h.requireRestore(intact, &client.RestoreCounts{})
		h.requireRestore(deleted, &client.RestoreCounts{DeletedCount: 201})
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 201})
		after := h.GetStatus()
		for _, cause := range []string{"seal", "compaction"} {
			if written := after.CapacityBytesWritten[cause] - before.CapacityBytesWritten[cause]; written != 0 || after.RetainedBytes != 0 {
				h.Fatalf("the restores have written %d bytes for %s, and left %d retained bytes", written, cause, after.RetainedBytes)
			}
		}
	})
}

func TestRetainedTilesExpireAndALongerPeriodBringsNoneBack(t *testing.T) {
	const period = 20 * time.Second
	runWithUndeletePeriod(t, 1, period, 0, func(h *slideHistory) {
		h.putSlide(100)
		first := h.getLastSnapshot()
		h.putSlide(100)
		h.deleteAll()
		h.Sleep(period - 5*time.Second)
		if count := h.GetStatus().RetainedTileCount; count != 202 {
			h.Fatalf("%d tiles are retained within the period, expected 202", count)
		}
		h.Sleep(5*time.Second + h.GetStatus().Settings.ReclaimTime)
		if current := h.GetStatus(); current.LiveBytes != 0 || current.RetainedTileCount != 0 {
			h.Fatalf("%d bytes and %d retained tiles remain after the period and the reclaim time", current.LiveBytes, current.RetainedTileCount)
		}
		h.setUndeletePeriod(time.Hour)
		for _, asOf := range []time.Time{first.takenAt, h.Main.WallTime().Add(time.Minute)} {
			if _, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{}, asOf); !errors.Is(err, client.ErrInvalid) {
				h.Fatalf("the restore as of %v returned %v, expected ErrInvalid", asOf, err)
			}
		}
		h.waitUntil(func() error { return h.findStorageProblem(0) })
	})
}

func TestClockStepExpiresNoRetainedTile(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSlide(50)
		intact := h.getLastSnapshot()
		h.deleteAll()
		for _, step := range []time.Duration{48 * time.Hour, 0} {
			for _, machine := range h.Machines {
				machine.Process.WallClockOffset = step
			}
			h.Sleep(30 * time.Second)
		}
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 51})
	})
}

// With two nodes down, one wrong clock makes the times of new tiles too late.
func TestOneWrongClockChangesNoRestore(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSlide(10)
		first := h.getLastSnapshot()
		h.Machines[0].Kill()
		h.Machines[1].Kill()
		h.Machines[2].Process.WallClockOffset = 400 * day
		h.Sleep(15 * time.Second)
		tiles := h.newSlide(h.name+"_files", 20)
		for _, added := range tiles {
			h.tiles[added.Key] = modelTile{content: added.Data}
		}
		h.Require(findResultError(h.sender.client.PutBatch(background, undeleteBucket, tiles)))
		second := h.getLastSnapshot()
		if modifiedAt := h.tiles[tiles[0].Key].modifiedAt; modifiedAt.Before(second.takenAt) {
			h.Fatalf("the last put has the time %v, expected that of the wrong clock", modifiedAt)
		}
		startIfStopped(h.Machines...)
		h.Sleep(15 * time.Second)
		h.requireRestore(second, &client.RestoreCounts{})
		h.requireRestore(first, &client.RestoreCounts{RestoredCount: 10, DeletedCount: 10})
		h.requireRestore(second, &client.RestoreCounts{RestoredCount: 20})
		h.requireRestore(h.getLastSnapshot(), &client.RestoreCounts{})
		h.deleteAll()
		h.setUndeletePeriod(0)
		h.waitUntil(func() error { return h.findStorageProblem(0) })
	})
}

func TestPurgeErasesRetainedTilesOfOnlyItsName(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		other := h.newSlideHistory(h.sender, "case-10", h.period)
		other.putSlide(40)
		contents := slices.Concat(h.putSlide(60), h.putSlide(3), [][]byte{[]byte("case-1_files"), []byte("case-1/scan")})
		intact := other.getLastSnapshot()
		h.deleteAll()
		other.deleteAll()
		h.Sleep(checkpointTime)
		if count := h.countOnDisks(contents...); count < len(contents)*9/10 {
			h.Fatalf("the search finds %d of %d retained contents and names", count, len(contents))
		}
		h.Require(getError(h.sender.client.PurgeName(background, undeleteBucket, h.name)))
		if count := h.countOnDisks(contents...); count > 0 {
			h.Fatalf("the disks have %d purged contents and names", count)
		}
		other.requireRestore(intact, &client.RestoreCounts{RestoredCount: 41})
	})
}

func TestProtectionsHoldAgainstRestoresAndPurges(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		owner := h.sender.client
		empty := h.getLastSnapshot()
		h.putSlide(20)
		first := h.getLastSnapshot()
		h.putSlide(20)
		h.Require(owner.SetLegalHolds(background, undeleteBucket, newLegalHold(h.name)))
		for _, snapshot := range []slideSnapshot{empty, first} {
			h.requireRestore(slideSnapshot{snapshot.takenAt, h.tiles}, &client.RestoreCounts{DeniedCount: 21})
		}
		h.Require(owner.ReleaseLegalHolds(background, undeleteBucket, newLegalHold(h.name)))
		h.Require(owner.SetBucketSettings(background, undeleteBucket, client.BucketSettings{Retention: new(time.Minute)}))
		for _, snapshot := range []slideSnapshot{empty, first} {
			h.requireRestore(slideSnapshot{snapshot.takenAt, h.tiles}, &client.RestoreCounts{DeniedCount: 21})
		}
		h.Sleep(time.Minute + 2*time.Second)
		h.deleteAll()
		if err := owner.DeleteBucket(background, undeleteBucket); !errors.Is(err, client.ErrDenied) {
			h.Fatalf("DeleteBucket returned %v, expected ErrDenied", err)
		}
		h.Require(owner.SetBucketSettings(background, undeleteBucket, client.BucketSettings{IsLocked: true}))
		if _, err := owner.PurgeName(background, undeleteBucket, h.name); !errors.Is(err, client.ErrDenied) {
			h.Fatalf("the purge in a locked bucket returned %v, expected ErrDenied", err)
		}
		h.requireRestore(first, &client.RestoreCounts{RestoredCount: 21})
	})
}

// A split copies a tile and its version separately, so it must follow each delete and restore.
func TestRestoresDuringSplits(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithUndeletePeriod(t, seed, time.Hour, 60, func(h *slideHistory) {
				h.Require(getError(h.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{SlideIndexDelay: time.Hour}})))
				h.putSlide(25)
				first := h.getLastSnapshot()
				h.putSlide(400)
				second := h.getLastSnapshot()
				for deadline := h.World.Now() + 3*time.Second; h.World.Now() < deadline; {
					h.Require(getError(h.sender.client.Restore(background, undeleteBucket, client.Selection{}, choose(h.random, first, second, second, second).takenAt)))
					h.deletePrefix(background, fmt.Sprintf("%s_files/12/%d", h.name, h.random.IntN(8)))
					sched.Sleep(h.Main, h.drawDuration(100*time.Millisecond))
				}
				h.requireRestore(first, nil)
				h.requireRestore(second, &client.RestoreCounts{RestoredCount: 401})
				if count := h.coverage["shard has split"]; count < 3 {
					h.Fatalf("%d shards have split, expected at least 3", count)
				}
				(&restoreWorkload{&workload{trial: h.trial}, []*slideHistory{h}}).verifyRestores()
				h.verifyCluster()
			})
		})
	}
}

func TestRestoreCompletesItsSlide(t *testing.T) {
	for name, splitTileCount := range map[string]int64{"one shard": 0, "several shards": 150} {
		t.Run(name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Hour, splitTileCount, runSlideCompletion(splitTileCount > 0))
		})
	}
}

func runSlideCompletion(isSpanning bool) func(h *slideHistory) {
	return func(h *slideHistory) {
		h.putSlide(400)
		// The marker is not the last key of its slide.
		for _, key := range []string{h.name + "_files/zarr.json", h.name + "_files/_SUCCESS"} {
			h.tiles[key] = modelTile{}
			h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: key})))
		}
		h.Sleep(10 * time.Second)
		intact := h.getLastSnapshot()
		for _, deleted := range []struct {
			prefix    string
			tileCount int
		}{{"_files/12/0_", 50}, {"_files/", 402}, {"_files/12/7_", 50}} {
			h.deletePrefix(background, h.name+deleted.prefix)
			h.requireRestore(intact, &client.RestoreCounts{RestoredCount: deleted.tileCount})
			records, current, shards := h.verifySlideRecords(), h.findNewestMap(), map[clustermap.ShardID]bool{}
			for key := range h.tiles {
				if !strings.Contains(key, "_files/") {
					continue
				}
				if slide := records.findSlide(current, undeleteBucket, key); !slide.IsComplete() {
					h.Fatalf("after the restore of %s, the part of the slide with %s is not complete: %+v", deleted.prefix, key, slide)
				}
				shards[current.FindShard(tile.NewRoutingKey(undeleteBucket, key)).ID] = true
			}
			if len(shards) > 1 != isSpanning {
				h.Fatalf("the slide is in %d shards", len(shards))
			}
		}
	}
}

func TestRetainedTilesSurviveTheLossOfAllSSDs(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 150, func(h *slideHistory) {
		h.putSlide(300)
		first := h.getLastSnapshot()
		h.putSlide(300)
		h.deleteAll()
		// Later tiles fill the stripes of the retained ones that are still staged.
		for index := range 12 {
			h.Require(h.observer.putTiles(background, h.trial.newSlide(fmt.Sprint("filler-", index), 40)...))
		}
		scenario := &recoveryScenario{Cluster: h.Cluster}
		scenario.waitForCheckpoints()
		loseSSDs(h.Machines)
		h.Require(scenario.newNodeCommand(h.Main, io.Discard).Recover(background, true))
		h.sender.client = h.Dial(h.Main, "later-client:1")
		h.Sleep(20 * time.Second)
		// Like live tiles, those that were only staged are lost.
		lostCount, selection := 0, client.Selection{Prefix: h.name}
		h.Require(getError(h.sender.client.PlanRestore(background, undeleteBucket, selection, first.takenAt, func(change client.RestoreChange) {
			if change.Action == "lost" {
				delete(first.tiles, change.Key)
				lostCount++
			}
		})))
		if lostCount > 30 {
			h.Fatalf("%d of 301 retained tiles are lost", lostCount)
		}
		h.requireRestore(first, &client.RestoreCounts{RestoredCount: 301 - lostCount, LostCount: lostCount})
	})
}

func TestLostRetainedTilesDelayNoSalvageAndAreNotRestored(t *testing.T) {
	checkSalvageBesideRetainedTiles(t, 1)
}

// With some seeds, a lost piece of the retained large object shares a segment with intact tiles.
func TestLostPieceOfARetainedObjectDelaysNoSalvage(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed <= 9; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { checkSalvageBesideRetainedTiles(t, seed) })
	}
}

func checkSalvageBesideRetainedTiles(t *testing.T, seed uint64) {
	runWithUndeletePeriod(t, seed, time.Hour, 0, func(h *slideHistory) {
		settings := clustermap.Settings{SlideIndexDelay: time.Hour, RepairDelay: time.Second}
		h.Require(getError(h.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: settings})))
		h.putSlide(100)
		h.deletePrefix(background, h.name+"/")
		intact := h.getLastSnapshot()
		for _, machine := range h.Machines[:3] {
			machine.Kill()
			machine.WipeCapacityDisks()
		}
		startIfStopped(h.Machines...)
		h.Sleep(30 * time.Second)
		var lostKeys []string
		keys := slices.Sorted(maps.Keys(h.tiles))
		for index, result := range h.sender.client.GetBatch(background, undeleteBucket, keys) {
			if result.Err != nil {
				lostKeys = append(lostKeys, keys[index])
			}
		}
		if len(lostKeys) == 0 || len(lostKeys) == len(keys) {
			h.Fatalf("%d of %d tiles are unreadable, expected some", len(lostKeys), len(keys))
		}
		h.deleteKeys(background, lostKeys)
		h.Sleep(30 * time.Second)
		h.requireRestore(slideSnapshot{intact.takenAt, h.tiles}, &client.RestoreCounts{LostCount: len(lostKeys)})
		// The other tiles survive the loss of their remaining chunks only in new stripes.
		h.killAll() // That empties the caches.
		for _, machine := range h.Machines[3:] {
			machine.WipeCapacityDisks()
		}
		startIfStopped(h.Machines...)
		h.verifyTiles()
		h.Require(getError(h.sender.client.PurgeName(background, undeleteBucket, h.name)))
		h.WaitUntilHealthy()
	})
}

func TestRestoreCompletesNoSlideThatHadChangedAfterItsMarker(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		marker := h.name + "_files/_SUCCESS"
		putEmptyTile := func(key string) {
			h.tiles[key] = modelTile{}
			h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: key})))
			h.Sleep(time.Second)
		}
		h.putSlide(40)
		for _, changeSlide := range []func(){
			func() { putEmptyTile(h.name + "_files/0/late") },
			func() { h.deletePrefix(background, h.name+"_files/12/1_") },
		} {
			putEmptyTile(marker)
			changeSlide()
			changed := h.getLastSnapshot()
			for _, prefix := range []string{"_files/12/0_", "_files/"} {
				h.deletePrefix(background, h.name+prefix)
				h.requireRestore(changed, nil)
				if slide := h.verifySlideRecords().findSlide(h.findNewestMap(), undeleteBucket, marker); slide.IsComplete() {
					h.Fatalf("the restore of %s has completed the slide: %+v", prefix, slide)
				}
			}
		}
	})
}

// The version of an indexed tile takes far more of the SSDs than its block did, unless its whole slide is deleted.
func TestDeleteOfIndexedTilesLeavesSSDSpaceForTheirRestore(t *testing.T) {
	t.Run("partial prefixes", func(t *testing.T) {
		runWithSmallSSDs(t, func(h *slideHistory, slide string, _ time.Time) (int, error) {
			return h.sender.client.DeletePrefix(background, undeleteBucket, slide+"12/", time.Time{})
		})
	})
	t.Run("restore", func(t *testing.T) {
		runWithSmallSSDs(t, func(h *slideHistory, slide string, emptyAt time.Time) (int, error) {
			counts, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: slide}, emptyAt)
			return counts.DeletedCount, err
		})
	})
}

// runWithSmallSSDs deletes and restores whole slides. It then calls deleteTiles for all of them in parallel, which must be refused.
func runWithSmallSSDs(t *testing.T, deleteTiles func(h *slideHistory, slide string, emptyAt time.Time) (deletedCount int, err error)) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		const slideCount, tileCount = 8, 8 * 1000
		emptyAt := h.getLastSnapshot().takenAt
		var tiles []client.Tile
		for index := range slideCount {
			tiles = append(tiles, h.newSlide(fmt.Sprint(h.name, "/slide-", index), tileCount/slideCount)...)
		}
		for index := range tiles {
			note := strings.Repeat("n", 1900)
			tiles[index].Attributes, h.tiles[tiles[index].Key] = newNote(note), modelTile{content: tiles[index].Data, note: note}
		}
		h.Require(findResultError(h.sender.client.Upload(background, undeleteBucket, tiles)))
		h.WaitForStatus("a slide index", 5*time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > tileCount*9/10 })
		intact := h.getLastSnapshot()
		// The journal's reserve shrinks with the SSD, so the size is found in steps.
		const spareSize = 10 << 20
		capacities := slices.Repeat([]int64{1 << 30}, len(h.Machines))
		for step := range 12 {
			for index, machine := range h.Machines {
				if step > 0 {
					capacities[index] += spareSize - machine.Node.Host.GetJournalUsage().SpareSize
				}
				machine.SSD.SetCapacity(capacities[index])
			}
			h.putSlideInMainBucket(fmt.Sprint("step-", step))
		}
		h.deletePrefix(background, "")
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: tileCount})
		counts, failures := make([]int, slideCount), make([]error, slideCount)
		sched.RunLimited(h.Main, slideCount, slideCount, func(index int) {
			counts[index], failures[index] = deleteTiles(h, fmt.Sprint(h.name, "/slide-", index, "/"), emptyAt)
		})
		deletedCount, err := 0, errors.Join(failures...)
		for _, count := range counts {
			deletedCount += count
		}
		if !strings.Contains(fmt.Sprint(err), "no space to retain") || deletedCount == 0 || deletedCount >= tileCount {
			h.Fatalf("the delete of %d tiles returned %d and %v, expected a refusal after some; the journal has %+v",
				tileCount, deletedCount, err, h.Machines[0].Node.Host.GetJournalUsage())
		}
		h.putSlideInMainBucket("later")
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: deletedCount})
	})
}

// putSlideInMainBucket makes the journals measure their file systems.
func (h *slideHistory) putSlideInMainBucket(name string) {
	h.trial.putSlide(name, 20)
	h.Sleep(3 * time.Second)
}
