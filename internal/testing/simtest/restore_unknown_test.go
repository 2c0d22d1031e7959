package simtest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// This file has the restores that lack information, which must destroy nothing.

// putSmallTiles puts tiles that have no trailers through staging, so only their pages have their times.
func (h *slideHistory) putSmallTiles(suffix string, count int) {
	var tiles []client.Tile
	for index := range count {
		added := h.newTile(fmt.Sprint(h.name, "_files/0/", index, suffix), 150)
		tiles, h.tiles[added.Key] = append(tiles, added), modelTile{content: added.Data}
	}
	h.Require(findResultError(h.sender.client.PutBatch(background, undeleteBucket, tiles)))
}

// indexMixedSlide returns the slide's state from before a third of its tiles was added. Its blocks have tiles of both times.
func (h *slideHistory) indexMixedSlide() slideSnapshot {
	setDelay := func(delay time.Duration) {
		h.Require(getError(h.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{SlideIndexDelay: delay}})))
	}
	setDelay(time.Hour)
	h.putSmallTiles("_0", 600)
	h.putMarker(h.name + "_files/")
	intact := h.getLastSnapshot()
	h.putSmallTiles("_1", 300)
	h.verifyTiles()
	setDelay(time.Second)
	for index := range 12 {
		h.Require(h.observer.putTiles(background, h.trial.newSlide(fmt.Sprint("filler-", index), 40)...))
	}
	h.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount > 1100 })
	return intact
}

// requireSafeRestore requires that each key gets its state of snapshot or is counted, and that some are.
func (h *slideHistory) requireSafeRestore(snapshot slideSnapshot, afterRestore func()) {
	h.T.Helper()
	selection := client.Selection{Prefix: h.name}
	counts, err := h.sender.client.Restore(background, undeleteBucket, selection, snapshot.takenAt)
	h.Require(err)
	afterRestore()
	if keptCount := h.applyRestore(selection, snapshot, !h.purgedAt.IsZero()); keptCount == 0 || keptCount > counts.CountFailures() {
		h.Fatalf("the restore has left %d keys in another state, and has the counts %+v", keptCount, counts)
	}
	h.verifyTiles()
}

func TestUnmountedDisksLoseNoTileOrVersion(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		intact := h.indexMixedSlide()
		h.killAll() // That empties the caches.
		startIfStopped(h.Machines...)
		h.WaitUntilHealthy()
		remount := h.unmountDisks(h.Machines)
		h.Sleep(20 * time.Second)
		if page, err := h.sender.client.List(background, undeleteBucket, client.ListOptions{}); !errors.Is(err, client.ErrUnavailable) {
			h.Fatalf("a listing without its tables returned %d tiles and %v, expected ErrUnavailable", len(page.Tiles), err)
		}
		key := h.name + "_files/0/300_0"
		if err := h.sender.client.DeleteBatch(background, undeleteBucket, []string{key})[0].Err; !errors.Is(err, client.ErrUnavailable) {
			h.Fatalf("the delete of a tile that cannot be retained returned %v, expected ErrUnavailable", err)
		}
		h.requireSafeRestore(intact, remount)
		h.requireRestore(intact, nil)
	})
}

// salvageMixedSlide is indexMixedSlide, followed by the loss of the listing table and a salvage.
func (h *slideHistory) salvageMixedSlide() slideSnapshot {
	intact := h.indexMixedSlide()
	(&indexedSlide{trial: h.trial}).destroySegments(chunkstore.SegmentID.IsListingTable)
	h.Sleep(2 * time.Minute)
	h.Require(getError((&recoveryScenario{Cluster: h.Cluster}).newCommand(nil).SalvageTiles(background)))
	return intact
}

func (h *slideHistory) requireUnchangedTilesAfterRestore(intact slideSnapshot) {
	counts, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{}, intact.takenAt)
	h.Require(err)
	keys := slices.Sorted(maps.Keys(intact.tiles))
	if err := findResultError(h.sender.client.HeadBatch(background, undeleteBucket, keys)); err != nil || counts.UnknownCount == 0 {
		h.Fatalf("after a restore with the counts %+v, an unchanged tile has the error %v", counts, err)
	}
}

func TestRestoreAfterASalvageDeletesNoUnchangedTile(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) { h.requireUnchangedTilesAfterRestore(h.salvageMixedSlide()) })
}

func TestRestoreAfterAPurgeDeletesNoKeyThatHadATile(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 150, func(h *slideHistory) {
		other := h.newSlideHistory(h.sender, "case-10", h.period)
		h.putSlide(40)
		other.putSlide(40)
		intact, otherIntact := h.getLastSnapshot(), other.getLastSnapshot()
		keys := slices.Sorted(maps.Keys(h.tiles))
		h.putTiles(background, keys[:10], h.sender.client.PutBatch)
		h.deleteKeys(background, keys[10:30])
		h.setAttributes(background)
		changed := h.getLastSnapshot()
		h.Require(getError(h.sender.client.PurgeName(background, undeleteBucket, h.name)))
		h.purgedAt = h.Main.WallTime()
		// These keys have no record of their earlier tiles, and the children of splits must know that too.
		h.putTiles(background, keys[10:20], h.sender.client.PutBatch)
		h.putSlide(400)
		other.putSlide(50)
		h.Sleep(20 * time.Second)
		if h.verifyTiles(); h.coverage["shard has split"] == 0 {
			h.Fatalf("no shard has split")
		}
		h.requireSafeRestore(intact, func() {})
		h.requireRestore(changed, nil)
		other.requireRestore(otherIntact, &client.RestoreCounts{RestoredCount: 41, DeletedCount: 10})
		h.setUndeletePeriod(0)
		h.Sleep(10 * time.Second)
		if count := h.countRestoreLimits(); count > 0 {
			h.Fatalf("%d restore limits remain without an undelete period", count)
		}
	})
}

// runAtLevel3 passes a client whose acts the audit log records, and that cannot read the log.
func runAtLevel3(t *testing.T, run func(h *slideHistory, operator *client.Client)) {
	t.Parallel()
	configure := func(config *node.Config) {
		enableAudit(config)
		config.SlideIndex.IsUnbudgeted = true
	}
	runTrial(t, simcluster.Options{NodeCount: 5, Settings: clustermap.Settings{Level: clustermap.Level3}, Configure: configure}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
		r.setUndeletePeriod(time.Hour)
		run(r.newSlideHistory(r.observer, "case-1", time.Hour), r.dialWithVerbs("OPERATOR", clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbDelete))
	})
}

// checkAcrossUpgrade calls check in the same terms, in later ones, and at level 4.
func (h *slideHistory) checkAcrossUpgrade(check func()) {
	check()
	h.restartWithClockOffset(0)
	check()
	h.Require(getError(h.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.Level4})))
	h.Sleep(2 * control.LeaseExpiryTime)
	h.restartWithClockOffset(0)
	check()
}

func TestRestoreAfterAPurgeAtLevel3DeletesNoKeyThatHadATile(t *testing.T) {
	runAtLevel3(t, func(h *slideHistory, operator *client.Client) {
		h.putKeys("case-1/0", "case-2/0")
		intact := h.recordTime()
		h.putKeys("case-1/0", "case-2/0", "case-10/0")
		requirePlan := func(asOf time.Time, expected client.RestoreCounts) {
			h.T.Helper()
			if counts, err := operator.PlanRestore(background, undeleteBucket, client.Selection{}, asOf, func(client.RestoreChange) {}); err != nil || counts != expected {
				h.Fatalf("the plan has the counts %+v and the error %v, expected %+v", counts, err, expected)
			}
		}
		requirePlan(intact, client.RestoreCounts{RestoredCount: 2, DeletedCount: 1})
		h.Require(getError(operator.PurgeName(background, undeleteBucket, "case-1")))
		purged := h.recordTime()
		h.putKeys("case-1/1")
		// A leader of version 3 would plan the delete that this loss covers.
		losses := audit.HistoryLosses{{Selection: client.Selection{Prefix: "case-10"}, At: purged.UnixMilli()}}
		if err := auditlog.CheckLevel3Restore(background, operator, losses, undeleteBucket, client.Selection{}, intact); err == nil {
			h.Fatalf("the check of the command has accepted the delete of a key that %+v covers", losses)
		}
		if losses, err := auditlog.ListLevel3Losses(background, h.sender.client, intact); err != nil || !losses.MayAffect(undeleteBucket, "case-1/0", intact.UnixMilli()) {
			h.Fatalf("the command finds the losses %+v and the error %v, expected the purge", losses, err)
		}
		h.checkAcrossUpgrade(func() {
			requirePlan(intact, client.RestoreCounts{RestoredCount: 1, DeletedCount: 1, UnknownCount: 2, MayLackPurgedTiles: true})
			requirePlan(purged, client.RestoreCounts{DeletedCount: 1})
		})
	})
}

func TestRestoreAfterAPurgeAtLevel3CompletesNoSlideThatLacksATile(t *testing.T) {
	runAtLevel3(t, func(h *slideHistory, operator *client.Client) {
		slides := []string{"case-1_files/", "case-10_files/"}
		for _, slide := range slides {
			h.putKeys(slide+"0/0", slide+"1/0")
			h.putMarker(slide)
		}
		intact := h.recordTime()
		h.deletePrefix(background, "case-1")
		// The nodes then have the result of a search from before the purge.
		h.Require(getError(operator.PlanRestore(background, undeleteBucket, client.Selection{}, intact, func(client.RestoreChange) {})))
		h.Require(getError(operator.Purge(background, undeleteBucket, slides[0]+"1/")))
		h.checkAcrossUpgrade(func() {
			for index, name := range []string{"case-1", "case-10"} {
				counts, err := operator.Restore(background, undeleteBucket, client.Selection{Prefix: name}, intact)
				if h.Require(err); counts.RestoredCount != 2+index || counts.MayLackPurgedTiles != (index == 0) {
					h.Fatalf("the restore of %s has the counts %+v", name, counts)
				}
				h.requireCompletion(slides[index], index == 1)
			}
			h.deletePrefix(background, "case-1")
		})
	})
}

func TestRestoreAfterASalvageAtLevel3DeletesNoUnchangedTile(t *testing.T) {
	runAtLevel3(t, func(h *slideHistory, _ *client.Client) {
		intact := h.salvageMixedSlide()
		h.checkAcrossUpgrade(func() { h.requireUnchangedTilesAfterRestore(intact) })
	})
}

func TestKnownBugThreeWrongClocksMisdateChanges(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "deleted a key that had a tile", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
			r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
			r.setUndeletePeriod(time.Hour)
			h := r.newSlideHistory(r.observer, "case-1", time.Hour)
			setClockOffsets(h.Machines, time.Minute)
			h.Sleep(15 * time.Second)
			h.putSmallTiles("", 1)
			intact := h.getLastSnapshot()
			setClockOffsets(h.Machines, 0)
			h.Sleep(2 * time.Minute)
			h.requireNoDelete(intact)
		})
	})
}

func (h *slideHistory) requireNoDelete(snapshot slideSnapshot) {
	counts, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{}, snapshot.takenAt)
	if h.Require(err); counts.DeletedCount > 0 {
		h.Fatalf("the restore has deleted a key that had a tile: %+v", counts)
	}
}

func TestRestoreReplacesNoTileByAnUnreadableOne(t *testing.T) {
	for name, stoppedCount := range map[string]int{"all nodes up": 0, "one node down": 1} {
		t.Run(name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
				h.Require(getError(h.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{SlideIndexDelay: time.Hour}})))
				h.putSlide(100)
				large := h.name + "/large.svs"
				h.tiles[large] = modelTile{content: h.newObjectContent(600_000)}
				h.Require(getError(h.sender.client.PutObject(background, undeleteBucket, newObject(large, h.tiles[large].content))))
				intact := h.getLastSnapshot()
				h.killAll()
				for _, machine := range h.Machines[:3] {
					machine.WipeCapacityDisks()
				}
				startIfStopped(h.Machines...)
				h.Sleep(30 * time.Second)
				h.putTiles(background, slices.Sorted(maps.Keys(h.tiles)), h.sender.client.PutBatch)
				h.verifyTiles()
				for _, machine := range h.Machines[:stoppedCount] {
					machine.Kill()
					h.Sleep(10 * time.Second)
				}
				h.requireSafeRestore(intact, func() { startIfStopped(h.Machines...) })
			})
		})
	}
}

func TestTwoWrongClocksMisdateNoChange(t *testing.T) {
	for _, offset := range []time.Duration{10 * time.Minute, -400 * day} {
		for _, stoppedCount := range []int{1, 2} {
			t.Run(fmt.Sprint(offset, " with ", stoppedCount, " nodes down"), func(t *testing.T) {
				runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
					h.putSmallTiles("_0", 16)
					first := h.getLastSnapshot()
					setClockOffsets(h.Machines[3:], offset)
					for _, machine := range h.Machines[:stoppedCount] {
						machine.Kill()
					}
					h.Sleep(15 * time.Second)
					h.deleteAll()
					h.putSmallTiles("_1", 16)
					second := h.getLastSnapshot()
					startIfStopped(h.Machines...)
					h.Sleep(15 * time.Second)
					if slides, err := h.sender.client.ListRetained(background, undeleteBucket, client.Selection{}); err != nil || len(slides) != 1 {
						h.Fatalf("the retained slides are %+v, with the error %v, expected one", slides, err)
					}
					h.requireRestore(second, &client.RestoreCounts{})
					h.requireRestore(first, &client.RestoreCounts{RestoredCount: 16, DeletedCount: 16})
				})
			})
		}
	}
}

func TestFastMonotonicClockMisdatesNoChange(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		machine := h.Machines[4]
		machine.Process.SetClockRate(1.2)
		for step := range 400 {
			if h.Sleep(100 * time.Millisecond); step == 200 {
				machine.Process.WallClockOffset = -time.Hour
			}
			now, err := machine.Node.Clock.ReadSince(0, 0)
			if dateError := now.LikelyTime.Sub(h.Main.WallTime()); err == nil && dateError.Abs() > snapshotMargin {
				h.Fatalf("the time of a change would be %v late", dateError)
			}
		}
	})
}

// After a shutdown, the verified time cannot tell which two of four clocks are right.
func TestChangesOfAnUncertainTimeAreReported(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSmallTiles("_0", 16)
		first := h.getLastSnapshot()
		h.killAll()
		h.Sleep(time.Minute)
		setClockOffsets(h.Machines[3:], 10*time.Minute)
		startIfStopped(h.Machines[1:]...)
		h.Sleep(15 * time.Second)
		h.deleteAll()
		h.putSmallTiles("_1", 16)
		second := h.getLastSnapshot()
		startIfStopped(h.Machines...)
		h.Sleep(15 * time.Second)
		h.requireRestore(second, &client.RestoreCounts{UnknownCount: 32})
		h.Sleep(10 * time.Minute)
		h.requireRestore(h.getLastSnapshot(), &client.RestoreCounts{})
		h.requireRestore(first, &client.RestoreCounts{RestoredCount: 16, DeletedCount: 16})
	})
}

func TestTileFromBeforeThePeriodWithALaterTimeIsKept(t *testing.T) {
	runWithUndeletePeriod(t, 1, 0, 0, func(h *slideHistory) {
		// With two nodes down, one wrong clock makes the tile's time too late.
		h.Machines[0].Kill()
		h.Machines[1].Kill()
		setClockOffsets(h.Machines[2:3], day)
		h.Sleep(15 * time.Second)
		h.putSmallTiles("", 1)
		startIfStopped(h.Machines...)
		h.WaitUntilHealthy()
		h.setUndeletePeriod(time.Hour)
		intact := h.getLastSnapshot()
		h.requireRestore(intact, &client.RestoreCounts{})
		h.deleteAll()
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 1})
	})
}

func TestUndeletePeriodStartsAfterTheLastChangeWithoutAVersion(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"command succeeds": false, "command fails": true} {
		t.Run(name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, 0, 0, func(h *slideHistory) {
				const keyCount = 40
				var stopped, finished sched.Event
				h.putSmallTiles("", keyCount)
				keys := slices.Sorted(maps.Keys(h.tiles))
				h.Main.Go(func() {
					defer finished.Set()
					sched.RunLimited(h.Main, keyCount, keyCount, func(index int) {
						for !stopped.IsSet() {
							h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: keys[index]})))
						}
					})
				})
				h.Sleep(100 * time.Millisecond)
				h.dialWithVerbs("OPERATOR", clustermap.VerbAdmin)
				operator := h.dialWithStub("OPERATOR", func(method rpc.Method, _ []byte) []byte {
					if isInterrupted && method == rpc.MethodFenceLegalHolds {
						return []byte{0xff}
					}
					return nil
				})
				h.Main.Go(func() { h.Sleep(200 * time.Millisecond); stopped.Set() })
				if err := operator.SetBucketSettings(background, undeleteBucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}); err != nil != isInterrupted {
					h.Fatalf("the change of the period returned %v", err)
				}
				finished.Wait(background, h.Main, sched.Forever)
				h.Sleep(10 * time.Second)
				bucket, err := h.sender.client.GetBucket(background, undeleteBucket)
				h.Require(err)
				counts, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{}, bucket.Policy.GetRestorableStart(h.Main.WallTime()))
				if err != nil || counts.DeletedCount+counts.CountFailures() > 0 {
					h.Fatalf("the restore to the earliest time has the counts %+v and the error %v, although each key always had a tile", counts, err)
				}
			})
		})
	}
}

func TestRestoreGivesTheStateThatAReadReturnedAtItsTime(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		key := h.name + "_files/0/0"
		for _, readSize := range []func() (int, error){
			func() (int, error) {
				info, err := h.sender.client.Head(background, undeleteBucket, key)
				return info.Size, err
			},
			func() (int, error) { return h.listTiles()[0].Size, nil },
		} {
			h.putSmallTiles("", 1)
			intact := h.getLastSnapshot()
			for _, machine := range h.Machines {
				machine.SSD.InjectDelay(50 * time.Millisecond)
			}
			var finished sched.Event
			h.Main.Go(func() {
				defer finished.Set()
				h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: key})))
			})
			for !finished.IsSet() {
				startedAt := h.Main.WallTime()
				size, err := readSize()
				// A change in the same millisecond counts as earlier.
				if h.Require(err); size > 0 {
					intact.takenAt = startedAt.Add(-time.Millisecond)
				}
			}
			for _, machine := range h.Machines {
				machine.SSD.InjectDelay(0)
			}
			h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 1})
		}
	})
}

func TestEachListedChangeIsUndoneByItsTime(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		// A Zarr writer overwrites its metadata before it writes the chunks.
		for range 2 {
			h.putSmallTiles("/zarr.json", 1)
		}
		h.putSmallTiles("_0", 50)
		h.verifyTiles()
		intact := maps.Clone(h.tiles)
		h.putSmallTiles("_0", 20)
		h.deletePrefix(background, h.name+"_files/0/4")
		slides, err := h.sender.client.ListRetained(background, undeleteBucket, client.Selection{})
		h.Require(err)
		var lines []string
		for _, change := range slides[0].Changes {
			lines = append(lines, fmt.Sprint(change.GetKind(), " ", change.TileCount))
		}
		if listed := strings.Join(lines, ", "); listed != "overwrite 1, overwrite 20, delete 11" {
			h.Fatalf("the listed changes are %q", listed)
		}
		h.requireRestore(slideSnapshot{time.UnixMilli(slides[0].Changes[1].FirstChangeAt - 1), intact}, &client.RestoreCounts{RestoredCount: 30})
	})
}

func TestRetainedTilesEndWithTheirPeriodAtTheDefaultReclaimTime(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 2, Settings: clustermap.Settings{ReclaimTime: day}}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
		h := r.newSlideHistory(r.observer, "case-1", time.Hour)
		requireRetained := func(expected int64) {
			r.T.Helper()
			r.Sleep(5 * time.Second)
			if count := r.GetStatus().RetainedTileCount; count != expected {
				r.Fatalf("%d tiles are retained, expected %d", count, expected)
			}
		}
		r.setUndeletePeriod(time.Hour)
		h.putSlide(20)
		h.deleteAll()
		requireRetained(21)
		r.setUndeletePeriod(0)
		r.setUndeletePeriod(time.Minute)
		requireRetained(0)
		h.putSlide(20)
		h.deleteAll()
		r.Require(r.observer.client.SetBucketSettings(background, undeleteBucket, client.BucketSettings{QuotaBytes: new(int64(1000))}))
		requireRetained(21)
		r.Sleep(time.Minute)
		requireRetained(0)
	})
}

// countRestoreLimits returns the records in all replicas of the current shards.
func (r *trial) countRestoreLimits() (count int) {
	for _, machine := range r.Machines {
		for _, shard := range r.findNewestMap().Shards {
			limits, err := state.ListRestoreLimits(state.NewMachine(r.Main, machine.Store.Attach(r.Main), shard).GetView())
			r.Require(err)
			count += len(limits)
		}
	}
	return count
}
