package transfer

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
)

func TestFollow(t *testing.T) {
	t.Parallel()
	main, backup := startSite(t), startSite(t)
	// The followers of all subtests save their progress through one control group, which commits one change at a time.
	const maxRunningCount = 10
	running := make(chan struct{}, maxRunningCount)
	for bucket, test := range followTests {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			t.Cleanup(func() { <-running })
			test(newSitePair(t, main, backup, bucket))
		})
	}
}

var followTests = map[string]func(*sitePair){
	"layouts": testFollowedLayouts, "prefix": testFollowedPrefix, "markers": testMarkerFollowsItsSlide, "emptied": testEmptiedSource,
	"replaced": testReplacedSource, "held": testFailedTileStopsTheTime, "purged": testPurgedNames, "owners": testOneOwnerAndFailover,
	"stale":      testStaleMarker,
	"round-loss": testSourceIsReplacedDuringARound, "round-failover": testFailoverDuringARound,
	"expired": testMassDelete, "once": testPlainImportCompletesSlides,
	"guard": testGuardCountsEveryDelete, "guard-under": testGuardAdmitsUnderHalf, "first-round": testSourceIsReplacedAfterAFailedFirstRound,
	"cycle": testCyclesAreRefused, "failback": testFailbackKeepsHolds, "retry": testRetriedCopyAfterFailover, "rescan": testRescanDuringARound,
	"rename": testRenameDuringARound, "foreign": testPartitionsShareASlide, "quota": testDeletesFreeTheQuota, "denied": testDeniedDeleteIsRetried,
	"retention": testRetentionFollowsEarlierChanges, "hold-again": testHoldIsSetAgain, "revoked": testSecondFailoverKeepsARevocation,
	"recovered": testSourceIsReplacedAfterARecovery, "numbered": testNumberedDirectoriesUnderAPrefix, "imported": testImportedTilesAreCurrent,
	"states": testImportKeepsStates, "mixed": testImportCompletesNoMixedSlide, "export": testExportKeepsStates, "retained-states": testStatesUnderARetention,
	"late-claim": testLateClaimOfFormerProcess, "known-rename": testKnownBugEndlessRenames, "known-lock": testKnownBugLateMetadataUnderALock,
	"whole-round": testMassDeleteOfOneRoundSendsNothing, "equal-put": testEqualPutOfAnotherPartition, "upgraded": testEarlierRecordIsScanned,
	"count": testGuardCountsEachTileOnce, "directory": testDirectoryImportCompletesNoMixedSlide, "late-write": testLateWriteOfFormerOwner, "audit": testFollowerActsAreAudited, "late-metadata": testLateMetadataUnderARetention, "late-change": testSlideChangesDuringItsRound, "multipart": testMultipartObjectUnderARetention,
	"release": testDeleteWaitsForItsRelease, "suspended": testSuspensionCopiesRevocations,
	"partition-rename": testRenameIntoAPartitionThatIsBehind, "partition-swap": testPartitionsRenameIntoEachOther,
	"partition-twice": testSecondRenameIntoAPartitionThatHasPassedTheFirst, "partition-rate": testPartitionsShareTheWaitOfTheirDeletes,
	"rename-fails": testRenameWhoseCopyFails, "renames": testRenamesBeforeTheCopy, "whole-scan": testPurgedMassDeleteSendsNothing, "reset-loss": testResetConfirmsNoLaterLoss, "image-part": testPartEndsTheCompletionOfItsImageInTheBackup,
	"after-reset": testDeletesAfterAResetAreCounted, "markers-arrive": testWaitingMarkersArrive,
	"parts-export": testExportCompletesNoOtherParts, "parts-import": testImportCompletesNoOtherParts,
	"parts-follow": testFollowerCompletesNoOtherParts, "parts-delete": testMarkerDeletesThePartsOfOtherPartitions,
	"parts-delayed": testImageIsCompletedAfterTheDelayedDeleteOfAPart, "parts-partitions": testPartitionsOfAnImportCompleteImagesThatHaveLostAPart,
	"revoked-rebuilt": testRebuiltSiteKeepsARevocation, "renames-busy": testRenamesInABusySlide, "renames-partitions": testRenamesAcrossPartitions,
	"held-expired": testHeldTilesArriveDespiteALifecycleRule, "retained-expired": testRetainedTilesArriveDespiteALifecycleRule, "known-held": testKnownBugOlderTileUnderACopiedHold, "hold-replaced": testReplacedHoldLeavesNoGap,
	"known-metadata": testKnownBugMetadataRestoredDuringASuspension, "known-marker": testKnownBugMarkerWaitsForALaterPart, "known-gap": testKnownBugReplacedHoldOverAnOlderTile,
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

func testFollowedLayouts(p *sitePair) {
	flat, nested := formatKeys("flat/%05d", 20_000), []string{"cases/0017/1/a", "cases/0017/_SUCCESS", "cases/0018/a", "cases/0017/sub/a"}
	p.putTiles(p.main, "first", slices.Concat(flat, nested, formatKeys("single/d%d/tile", 300), []string{"t\x00", "u/", "v//../ +%", "é/_SUCCESS", "_SUCCESS"})...)
	p.startFollower(nil)
	p.requireMirror()
	_, err := p.main.store.PutObject(p.t.Context(), p.bucket, client.Object{Key: "w.svs", Content: bytes.NewReader(make([]byte, 3<<20))})
	requireNoError(p.t, err)
	p.putTiles(p.main, "second", flat[7], flat[19_000], "flat/zz", "cases/0017/2/b", "v//../ +%")
	p.deleteTiles(slices.Concat(flat[100:12_000], []string{flat[15_000], "t\x00", "single/d7/tile", "cases/0018/a"})...)
	p.requireMirror()
}

func testFollowedPrefix(p *sitePair) {
	p.putTiles(p.main, "first", "site/a", "site/17/b", "site/S_files/0/c", "site/S_files/_SUCCESS", "site-2/d", "e")
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putTiles(p.backup, "old", "copy/17/gone", "copy/T_files/0/gone", "copy-2/kept")
	setPrefixes := func(job *Follow) { job.SourceLocation.Prefix, job.Destination.Prefix = "site", "copy/17" }
	running := p.startFollower(func(job *Follow) { setPrefixes(job); job.Deletes = false })
	p.waitUntilCurrent()
	p.deleteTiles("site/17/b")
	p.waitUntilCurrent()
	if stored := p.listVersions(p.backup, "copy/17/"); len(stored) != 5 {
		p.t.Fatalf("without deletes, the backup has %q, expected 5 keys", stored)
	}
	requireNoError(p.t, running.stop())
	p.startFollower(setPrefixes)
	p.putTiles(p.main, "second", "site/18/f", "site-2/g")
	p.deleteTiles("site/a")
	p.waitUntilCurrent()
	p.requireVersions("copy/17/", p.listVersions(p.main, "site/"))
	if stored := p.listVersions(p.backup, ""); stored["copy/T_files/0/gone"] == "" || stored["copy-2/kept"] == "" {
		p.t.Fatalf("the backup has %q, expected the keys outside the destination", stored)
	}
}

// The follower's partition has the slide S, but neither its descriptor nor the labels of Z.
func testMarkerFollowsItsSlide(p *sitePair) { checkMarkersOfPartitions(p, false) }

func testWaitingMarkersArrive(p *sitePair) { checkMarkersOfPartitions(p, true) }

// Without deliversWaitingMarkers, the backup is reset while markers wait.
func checkMarkersOfPartitions(p *sitePair, deliversWaitingMarkers bool) {
	const partitionCount = 16
	slides := map[string][]string{"a/S_files/": {"a/S.dzi", "a/S_files/0/0"}, "Z.zarr/": {"Z.zarr/labels/cells/0/0", "Z.zarr/0/0"}}
	for slide, keys := range slides {
		p.putTiles(p.main, "first", keys...)
		p.putTiles(p.main, "", slide+"_SUCCESS")
	}
	waitingCount := 0
	for index := range partitionCount {
		running := p.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: partitionCount} })
		// A partition is not complete while its marker waits for the keys of a later one.
		p.waitForBackup("the partition is complete, or a marker waits", func(backup status.Backup) bool {
			return len(backup.Partitions) > index && (!backup.Partitions[index].CompleteUntil.IsZero() || backup.FailedTileCount > waitingCount)
		})
		requireNoError(p.t, running.stop())
		stored := p.listVersions(p.backup, "")
		waitingCount = p.getBackup().FailedTileCount
		for slide, keys := range slides {
			if stored[slide+"_SUCCESS"] != "" && (stored[keys[0]] == "" || stored[keys[1]] == "") {
				p.t.Fatalf("the backup has the marker of %q, but only %q", slide, stored)
			}
		}
		if backup := p.getBackup(); index < partitionCount-1 && backup.LagSeconds != nil {
			p.t.Fatalf("the backup has a lag with %d of %d partitions", index+1, partitionCount)
		}
	}
	// Each marker that has waited arrives in the next run of its partition.
	for index := range partitionCount {
		for slide := range slides {
			if filter := (protocol.ChangeFilter{PartitionIndex: index, PartitionCount: partitionCount}); deliversWaitingMarkers && filter.IsInPartition(slide) {
				running := p.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: partitionCount} })
				p.waitForBackup("the marker of "+slide+" arrives", func(status.Backup) bool { return p.listEvents()[slide] == client.EventCompleted })
				requireNoError(p.t, running.stop())
			}
		}
	}
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: p.bucket})
	p.startFollower(nil)
	p.putTiles(p.main, "second", "a/S_files/0/0", "T_files/0/0")
	if backup := p.waitUntilCurrent(); !slices.Contains(backup.IncompleteSlides, "a/S_files/") || !slices.Contains(backup.IncompleteSlides, "T_files/") {
		p.t.Fatalf("the incomplete slides are %q, expected a/S_files/ and T_files/", backup.IncompleteSlides)
	}
	p.putTiles(p.main, "", "a/S_files/_SUCCESS")
	p.requireMirror()
	if events, incomplete := p.listEvents(), p.getBackup().IncompleteSlides; events["a/S_files/"] != client.EventCompleted ||
		events["Z.zarr/"] != client.EventCompleted || events["T_files/"] != client.EventChanged || slices.Contains(incomplete, "a/S_files/") {
		p.t.Fatalf("the backup's slides are %q, and the incomplete ones %q", events, incomplete)
	}
}

func testStaleMarker(p *sitePair) {
	slides := []string{"S_files/", "Z.zarr/", "cases/0017/"}
	for _, name := range []string{"0/a", "_SUCCESS", "0/b"} {
		for _, slide := range slides {
			p.putTiles(p.main, "content", slide+name)
		}
	}
	p.startFollower(nil)
	for _, expected := range []client.Event{client.EventChanged, client.EventCompleted} {
		p.requireMirror()
		for _, slide := range slides {
			if event := p.listEvents()[slide]; event != expected {
				p.t.Fatalf("the backup's slide %q is %s, expected %s", slide, event, expected)
			}
		}
		for _, slide := range slides {
			p.putTiles(p.main, "", slide+"_SUCCESS")
		}
	}
}

func testPlainImportCompletesSlides(p *sitePair) {
	p.putTiles(p.main, strings.Repeat("x", 20_000), formatKeys("Z.zarr/c/%d", 2000)...)
	p.putTiles(p.main, "", "Z.zarr/_SUCCESS")
	job := p.newJob()
	defer job.Source.Close()
	_, err := ImportBucket(p.t.Context(), p.backup.store, job, recordFailures(map[string]string{}))
	if event := p.listEvents()["Z.zarr/"]; err != nil || event != client.EventCompleted {
		p.t.Fatalf("the import returned %v and left the slide %q, expected it completed", err, event)
	}
}

func (p *sitePair) requireSuspension(expected string) {
	p.t.Helper()
	if backup := p.waitUntilCurrent(); !strings.Contains(backup.Suspension, expected) {
		p.t.Fatalf("the suspension is %q, expected %q", backup.Suspension, expected)
	}
}

func testEmptiedSource(p *sitePair) {
	running := p.startFollower(nil)
	p.waitUntilCurrent()
	p.putTiles(p.main, "first", "a/1", "b/1")
	p.requireMirror()
	expected := p.listVersions(p.main, "")
	requireNoError(p.t, running.stop())
	p.deleteTiles("a/1", "b/1")
	running = p.startFollower(nil)
	p.requireSuspension("the source was empty")
	p.requireVersions("", expected)
	requireNoError(p.t, running.stop())
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: p.bucket})
	requireErrorText(p.t, p.startFollower(nil).wait(), "but the destination has tiles")
	p.requireVersions("", expected)
}

func testMassDelete(p *sitePair) {
	p.putTiles(p.main, "", formatKeys("kept/%d", 100)...)
	for slide := range 4 {
		p.putTiles(p.main, "", formatKeys(fmt.Sprint("deleted/s", slide, "/%d"), minSuspendedLoss/4+1000)...)
	}
	p.startFollower(nil)
	p.waitUntilCurrent()
	_, err := p.main.store.DeletePrefix(p.t.Context(), p.bucket, "deleted/", time.Time{})
	requireNoError(p.t, err)
	p.requireSuspension("lost over half")
	if count := len(p.listVersions(p.backup, "deleted/")); count < 4000 {
		p.t.Fatalf("the backup has kept %d deleted tiles, expected at least 4,000", count)
	}
}

// The source's bucket is deleted and created again, with an older version of one tile and without another.
func testReplacedSource(p *sitePair) {
	p.putTiles(p.main, "first", "a/1", "a/2", "a/3", "b/1")
	running := p.startFollower(nil)
	p.requireMirror()
	requireNoError(p.t, running.stop())
	expected := p.listVersions(p.main, "")
	p.deleteTiles("a/1", "a/2", "a/3", "b/1")
	requireNoError(p.t, p.main.store.DeleteBucket(p.t.Context(), p.bucket), p.main.store.CreateBucket(p.t.Context(), p.bucket))
	_, err := p.main.store.Put(p.t.Context(), p.bucket, client.Tile{Key: "a/1", Data: []byte("older"), ModifiedAt: time.Unix(1e9, 0)})
	requireNoError(p.t, err)
	p.putTiles(p.main, "new", "c/1")
	running = p.startFollower(nil)
	p.requireSuspension("the source refused the cursor")
	requireNoError(p.t, running.stop())
	p.startFollower(nil)
	p.putTiles(p.main, "new", "a/0", "a/4")
	p.requireSuspension("the source refused the cursor")
	current := p.listVersions(p.main, "")
	maps.Copy(current, expected)
	p.requireVersions("", current)
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: p.bucket})
	p.requireMirror()
}

// interruptRound puts keys while no follower runs, and calls interrupt before the next one's first listing of the source.
func (p *sitePair) interruptRound(keys []string, interrupt func()) runningFollower {
	p.putTiles(p.main, "first", "a/1", "a/2", "a/3")
	running := p.startFollower(nil)
	p.requireMirror()
	requireNoError(p.t, running.stop())
	p.putTiles(p.main, "second", keys...)
	isListing, isResumed := make(chan struct{}), make(chan struct{})
	defer close(isResumed)
	signalListing := sync.OnceFunc(func() { close(isListing) })
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Query().Has("ranges") {
			signalListing()
			<-isResumed
		}
		return false
	}))
	running = p.startFollower(nil)
	select {
	case <-isListing:
	case <-time.After(followTimeout):
		p.t.Fatal("the follower lists nothing")
	}
	interrupt()
	return running
}

// The new source has lost a/2, and in one case has an older a/3, whose overwrite comes before any delete.
func testSourceIsReplacedDuringARound(p *sitePair) {
	for index, olderKeys := range [][]string{nil, {"a/3"}} {
		p := newSitePair(p.t, p.main, p.backup, fmt.Sprint(p.bucket, index))
		var expected map[string]string
		p.interruptRound([]string{"a/0", "a/4"}, func() {
			expected = p.listVersions(p.backup, "a/")
			p.deleteTiles("a/0", "a/1", "a/2", "a/3", "a/4")
			requireNoError(p.t, p.main.store.DeleteBucket(p.t.Context(), p.bucket), p.main.store.CreateBucket(p.t.Context(), p.bucket))
			for _, key := range append(olderKeys, "b/1") {
				_, err := p.main.store.Put(p.t.Context(), p.bucket, client.Tile{Key: key, Data: []byte("older"), ModifiedAt: time.Unix(1e9, 0)})
				requireNoError(p.t, err)
			}
		})
		p.requireSuspension("the source refused the cursor")
		p.requireVersions("a/", expected)
	}
}

func testFailoverDuringARound(p *sitePair) {
	var expected map[string]string
	running := p.interruptRound([]string{"a/0", "a/4"}, func() {
		p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: p.bucket})
		p.putTiles(p.backup, "after the failover", "a/1", "a/15")
		expected = p.listVersions(p.backup, "")
	})
	requireErrorText(p.t, running.wait(), "has failed over")
	p.requireVersions("", expected)
}

func testFailedTileStopsTheTime(p *sitePair) {
	p.putTiles(p.main, "first", "a/1", "a/2")
	running := p.startFollower(nil)
	p.requireMirror()
	hold := client.LegalHold{Prefix: "a/", Name: "case", Reason: "test"}
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	p.deleteTiles("a/2")
	p.waitUntilCurrent()
	p.putTiles(p.main, "second", "a/1")
	changedAt := time.Now()
	p.putTiles(p.main, "", "a/_SUCCESS")
	for _, later := range []string{"b/1", "c/1"} {
		p.putTiles(p.main, "first", later)
		backup := p.waitForBackup("a later tile arrives despite the failure", func(backup status.Backup) bool {
			return backup.FailedTileCount > 0 && p.listVersions(p.backup, "")[later] != ""
		})
		if stored := p.listVersions(p.backup, "a/"); backup.CompleteUntil.After(changedAt) || !slices.Contains(backup.IncompleteSlides, "a/") || stored["_SUCCESS"] != "" || stored["2"] == "" {
			p.t.Fatalf("the status is %+v and the slide %q, expected it incomplete since %v", backup, stored, changedAt)
		}
		requireNoError(p.t, running.stop())
		running = p.startFollower(nil)
	}
	requireNoError(p.t, p.backup.store.ReleaseLegalHolds(p.t.Context(), p.bucket, hold))
	p.requireMirror()
}

func testPurgedNames(p *sitePair) {
	p.putTiles(p.main, "first", "studies/one/S_files/0/0", "studies/one/S.dzi", "studies/two/S_files/0/0")
	running := p.startFollower(nil)
	p.requireMirror()
	requireNoError(p.t, running.stop())
	p.deleteTiles("studies/one/S_files/0/0", "studies/one/S.dzi")
	_, err := p.main.store.Purge(p.t.Context(), p.bucket, "studies/one/")
	requireNoError(p.t, err)
	p.startFollower(nil)
	p.requireMirror()
	if incomplete := p.getBackup().IncompleteSlides; !slices.Contains(incomplete, "studies/two/S_files/") || strings.Contains(fmt.Sprint(incomplete), "one") {
		p.t.Fatalf("the incomplete slides are %q, expected only those of the second study", incomplete)
	}
}

func testOneOwnerAndFailover(p *sitePair) {
	p.putTiles(p.main, "first", "a/1")
	// Each batch read of a/1 finds a later version than its listing.
	var overwrites sync.Mutex
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); request.URL.Query().Has("archive") || strings.HasSuffix(request.URL.Path, "a/1") {
			overwrites.Lock()
			defer overwrites.Unlock()
			_, _ = p.main.store.Put(request.Context(), p.bucket, client.Tile{Key: "a/1", Data: []byte(time.Now().String())})
		}
		return false
	}))
	first := p.startFollower(nil)
	p.waitUntilCurrent()
	p.intercept.Store(nil)
	second := p.startFollower(nil)
	requireErrorText(p.t, first.wait(), "another process")
	requireErrorText(p.t, p.startFollower(func(job *Follow) { job.Partition.Count = 2 }).wait(), "already follows")
	p.requireMirror()
	p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: p.bucket})
	requireErrorText(p.t, second.wait(), "has failed over")
	requireErrorText(p.t, p.startFollower(nil).wait(), "has failed over")
}
