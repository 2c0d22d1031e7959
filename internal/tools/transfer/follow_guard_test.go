package transfer

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
)

// This file tests that a follower deletes nothing without stored evidence.

const guardedSlideSize = 100

func lowerGuard(job *Follow) { job.minSuspendedCount = 3 * guardedSlideSize }

// fillSlides puts the slides from first up to end.
func (p *sitePair) fillSlides(format string, first, end int) {
	for slide := first; slide < end; slide++ {
		p.putTiles(p.main, "content", formatKeys(fmt.Sprintf(format, slide)+"%d", guardedSlideSize)...)
	}
}

func (p *sitePair) deletePrefix(prefix string) {
	p.t.Helper()
	_, err := p.main.store.DeletePrefix(p.t.Context(), p.bucket, prefix, time.Time{})
	requireNoError(p.t, err)
}

func (p *sitePair) resetBackup() {
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: p.bucket})
}

// replaceSource makes the source another bucket of the same name.
func (p *sitePair) replaceSource() {
	p.deletePrefix("")
	requireNoError(p.t, p.main.store.DeleteBucket(p.t.Context(), p.bucket), p.main.store.CreateBucket(p.t.Context(), p.bucket))
}

// The source deletes 9 of 10 slides, one after the other. A reset then confirms that.
func testGuardCountsEveryDelete(p *sitePair) {
	for name, followDelete := range map[string]func(p *sitePair, slide int){
		"restarts": func(*sitePair, int) {},
		"purges": func(p *sitePair, slide int) {
			if slide%3 == 0 {
				_, err := p.main.store.Purge(p.t.Context(), p.bucket, fmt.Sprintf("old/s%d/", slide))
				requireNoError(p.t, err)
			}
		},
		"puts": func(p *sitePair, slide int) { p.fillSlides("new/s%d/", slide, slide+1) },
	} {
		p := newSitePair(p.t, p.main, p.backup, p.bucket+"-"+name)
		p.fillSlides("old/s%d/", 0, 10)
		for slide := range 10 {
			running := p.startFollower(lowerGuard)
			p.waitUntilCurrent()
			requireNoError(p.t, running.stop())
			if slide < 9 {
				p.deletePrefix(fmt.Sprintf("old/s%d/", slide))
				followDelete(p, slide)
			}
		}
		if count, suspension := len(p.listVersions(p.backup, "old/")), p.getBackup().Suspension; count != 5*guardedSlideSize || suspension == "" {
			p.t.Fatalf("with %s, the backup has kept %d of 1000 tiles and has the suspension %q, expected 500 and one", name, count, suspension)
		}
		p.resetBackup()
		p.startFollower(lowerGuard)
		p.requireMirror()
	}
}

// The partition grows after its first count, and a hold denies deletes many times.
func testGuardAdmitsUnderHalf(p *sitePair) {
	p.fillSlides("s%d/", 0, 2)
	p.startFollower(lowerGuard)
	p.waitUntilCurrent()
	p.deletePrefix("s0/")
	p.waitUntilCurrent()
	p.fillSlides("s%d/", 2, 12)
	p.waitUntilCurrent()
	hold := client.LegalHold{Prefix: "", Name: "case", Reason: "test"}
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	for slide := 2; slide < 6; slide++ {
		p.deletePrefix(fmt.Sprintf("s%d/", slide))
		p.waitUntilCurrent()
	}
	requireNoError(p.t, p.backup.store.ReleaseLegalHolds(p.t.Context(), p.bucket, hold))
	p.waitForBackup("the deletes are repeated", func(backup status.Backup) bool {
		return len(backup.ProtectedDirectories) == 0 || backup.Suspension != ""
	})
	p.requireMirror()
}

func TestDeleteWindowSlides(t *testing.T) {
	start := time.Unix(1e9, 0)
	var window deleteWindow
	addDeletes := func(elapsed time.Duration, count int64) (deletedCount int64) {
		window = window.slideTo(start.Add(elapsed))
		window[len(window)-1].DeletedCount += count
		deletedCount, _ = window.getTotals()
		return deletedCount
	}
	counts := []int64{
		addDeletes(0, 1), addDeletes(deletePeriod-time.Minute, 10), addDeletes(deletePeriod+time.Hour, 100),
		addDeletes(time.Hour, 1000), addDeletes(2*deletePeriod-2*time.Minute, 0), addDeletes(3*deletePeriod, 0),
	}
	if expected := []int64{1, 11, 110, 1110, 1110, 0}; !slices.Equal(counts, expected) {
		t.Errorf("the deletes of the last day are %v, expected %v", counts, expected)
	}
}

func testSourceIsReplacedAfterAFailedFirstRound(p *sitePair) {
	p.putTiles(p.main, "second", "held/a", "b/1", "b/2")
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putTiles(p.backup, "first", "held/a")
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, client.LegalHold{Prefix: "held/", Name: "case", Reason: "test"}))
	running := p.startFollower(nil)
	p.waitForBackup("a tile fails", func(backup status.Backup) bool { return backup.FailedTileCount > 0 })
	requireNoError(p.t, running.stop())
	expected := p.listVersions(p.main, "b/")
	p.replaceSource()
	p.putTiles(p.main, "new", "c/1")
	p.startFollower(nil)
	p.requireSuspension("the source refused the cursor")
	p.requireVersions("b/", expected)
}

// The record is as a forced recovery of the backup leaves it, under this release and under an earlier one.
func testSourceIsReplacedAfterARecovery(p *sitePair) {
	for index, expected := range []string{"the source refused the cursor", "does not show which source"} {
		p := newSitePair(p.t, p.main, p.backup, fmt.Sprint(p.bucket, index))
		p.putTiles(p.main, "first", "a/1", "a/2")
		p.copyOnce(nil)
		name := clustermap.FollowerName{Bucket: p.bucket, Partition: 1, PartitionCount: 1}
		request := protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name, Source: p.bucket + "/", Owner: "test"}, IsClaim: true}
		stored, err := p.backup.store.UpdateFollower(p.t.Context(), request)
		requireNoError(p.t, err)
		if request.IsClaim, request.Follower.Sequence = false, 1; index == 0 {
			request.Follower.Progress = clustermap.FollowerProgress{DiscardedCursor: stored.Progress.Cursor, Deletes: true}
		}
		_, err = p.backup.store.UpdateFollower(p.t.Context(), request)
		requireNoError(p.t, err)
		versions := p.listVersions(p.main, "a/")
		p.replaceSource()
		p.putTiles(p.main, "new", "b/1")
		p.startFollower(nil)
		p.requireSuspension(expected)
		p.requireVersions("a/", versions)
	}
}

// The sites alternate, so that the chain a, b, c has a bucket at each.
func testCyclesAreRefused(p *sitePair) {
	p.putTiles(p.main, "first", "a/1")
	setDestination := func(bucket, prefix string) func(*Follow) {
		return func(job *Follow) { job.Destination = Location{Bucket: bucket, Prefix: prefix} }
	}
	second, third := newSitePair(p.t, p.backup, p.main, p.bucket+"-b"), newSitePair(p.t, p.main, p.main, p.bucket+"-c")
	requireErrorText(p.t, third.startFollower(setDestination(third.bucket, "backup/")).wait(), "overlap")
	first := p.startFollower(setDestination(second.bucket, ""))
	second.startFollower(setDestination(third.bucket, ""))
	p.waitForBackup("the chain has copied the tile", func(status.Backup) bool { return len(third.listVersions(p.main, "")) > 0 })
	requireErrorText(p.t, second.startFollower(setDestination(p.bucket, "")).wait(), "cycle")
	requireErrorText(p.t, third.startFollower(setDestination(p.bucket, "a/")).wait(), "cycle")
	p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: second.bucket})
	requireSuperseded(p.t, first.wait())
	second.putTiles(p.backup, "after the failover", "a/2")
	second.startFollower(setDestination(p.bucket, ""))
	p.waitForBackup("the failback has copied the tile", func(status.Backup) bool { return len(p.listVersions(p.main, "")) == 2 })
}

func copyProtections(job *Follow) { job.Copies = []Copy{CopyHolds, CopySettings} }

func (p *sitePair) requireHolds(expected ...string) {
	p.t.Helper()
	holds, err := p.backup.store.ListLegalHolds(p.t.Context(), p.bucket, "")
	if requireNoError(p.t, err); !slices.EqualFunc(holds, expected, func(hold client.LegalHold, name string) bool { return hold.Name == name }) {
		p.t.Fatalf("the backup has the holds %+v, expected %q", holds, expected)
	}
}

// The rebuilt source has got only the hold b, and releases it later.
func testFailbackKeepsHolds(p *sitePair) {
	var holds []client.LegalHold
	for _, name := range []string{"a", "b", "c"} {
		holds = append(holds, client.LegalHold{Prefix: name + "/", Name: name, Reason: "test"})
	}
	ctx, store := p.t.Context(), p.main.store
	p.putTiles(p.main, "first", "a/1", "b/1")
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, holds...))
	running := p.startFollower(copyProtections)
	p.waitUntilCurrent()
	p.requireHolds("a", "b", "c")
	requireNoError(p.t, running.stop(), store.ReleaseLegalHolds(ctx, p.bucket, holds[2]))
	p.resetBackup()
	running = p.startFollower(copyProtections)
	p.waitUntilCurrent()
	p.requireHolds("a", "b")
	requireNoError(p.t, running.stop(), store.ReleaseLegalHolds(ctx, p.bucket, holds[:2]...))
	p.replaceSource()
	p.putTiles(p.main, "first", "a/1", "b/1")
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, holds[1]))
	p.resetBackup()
	p.startFollower(copyProtections)
	p.waitUntilCurrent()
	p.requireHolds("a", "b")
	requireNoError(p.t, store.ReleaseLegalHolds(ctx, p.bucket, holds[1]))
	p.waitUntilCurrent()
	p.requireHolds("a")
}

// The directories are slides at the source, and parts of one slide at the backup.
func testNumberedDirectoriesUnderAPrefix(p *sitePair) {
	configure := func(job *Follow) { lowerGuard(job); job.Destination.Prefix = "site-a/" }
	p.fillSlides("100%d/", 0, 6)
	p.putTiles(p.main, "first", formatKeys("100%d.json", 7)...)
	p.copyOnce(configure)
	p.putTiles(p.main, "second", formatKeys("100%d.json", 7)...)
	p.deletePrefix("1003/")
	_, err := p.main.store.Purge(p.t.Context(), p.bucket, "1003/")
	requireNoError(p.t, err)
	var readCount atomic.Int64
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if strings.HasPrefix(request.URL.Path, "/"+p.bucket+"/1001/") {
			readCount.Add(1)
		}
		return false
	}))
	p.copyOnce(configure)
	if p.requireVersions("site-a/", p.listVersions(p.main, "")); readCount.Load() > 0 {
		p.t.Fatalf("the follower has read %d unchanged tiles", readCount.Load())
	}
}

func testSuspensionCopiesRevocations(p *sitePair) {
	createCredential := func(accessKey string, verbs ...clustermap.Verb) {
		credential := clustermap.Credential{SecretKey: strings.Repeat("s", 16), Verbs: verbs, Bucket: p.bucket}
		p.main.administer(p.t, control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
	}
	createCredential("FOLLOWER000000000000", clustermap.VerbRead, clustermap.VerbList, clustermap.VerbBackup, clustermap.VerbSecrets)
	createCredential("KEPT0000000000000000", clustermap.VerbRead)
	createCredential("REVOKED0000000000000", clustermap.VerbRead)
	p.putTiles(p.main, "first", "a/1")
	p.startFollower(func(job *Follow) {
		job.Copies, job.Source = []Copy{CopyCredentials}, p.openSource("FOLLOWER000000000000", strings.Repeat("s", 16))
	})
	p.waitUntilCurrent()
	p.deleteTiles("a/1")
	p.requireSuspension("the source was empty")
	createCredential("ADDED000000000000000", clustermap.VerbRead)
	p.main.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: "REVOKED0000000000000"})
	p.waitUntilCurrent()
	output := p.backup.runCommand(p.t, "backup", "failover", "--bucket", p.bucket)
	if !strings.Contains(output, "KEPT") || strings.Contains(output, "REVOKED") || strings.Contains(output, "ADDED") || !strings.Contains(output, "the source was empty") {
		p.t.Fatalf("the failover printed %q, expected the suspension and only the kept credential", output)
	}
}

func testFollowerActsAreAudited(p *sitePair) {
	const accessKey = "AUDITED0000000000000"
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	credential := clustermap.Credential{SecretKey: strings.Repeat("s", 16), Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: p.bucket}
	record := clustermap.Follower{FollowerName: clustermap.FollowerName{Bucket: p.bucket, Partition: 1, PartitionCount: 1}, Owner: "test"}
	for sequence := range uint64(3) {
		request := protocol.FollowerRequest{Follower: record, IsClaim: sequence == 0}
		if request.Follower.Sequence = sequence; !request.IsClaim {
			request.Standby = &protocol.Standby{Credentials: map[string]clustermap.Credential{accessKey: credential}}
		}
		_, err := p.backup.store.UpdateFollower(p.t.Context(), request)
		requireNoError(p.t, err)
	}
	p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: p.bucket})
	for action, expected := range map[string]string{"follow": `"bucket":"` + p.bucket + `"`, "store_standby": accessKey, "fail_over": accessKey} {
		p.waitForBackup("the audit log has "+action, func(status.Backup) bool {
			output := p.backup.runCommand(p.t, "audit", "--action", action, "--json")
			return strings.Contains(output, expected) && !strings.Contains(output, credential.SecretKey)
		})
	}
}

// The guard's count of the destination must equal a listing, wherever the prefixes put the bounds of slides.
func testGuardCountsEachTileOnce(p *sitePair) {
	for index, prefixes := range [][2]string{{"", ""}, {"", "site/"}, {"", "site/17/"}, {"a/", "b/17/"}, {"a/17/", "b/"}, {"a/17/", "b/17/"}} {
		p := newSitePair(p.t, p.main, p.backup, fmt.Sprint(p.bucket, index))
		source, destination := prefixes[0], prefixes[1]
		configure := func(job *Follow) {
			lowerGuard(job)
			job.SourceLocation.Prefix, job.Destination.Prefix = source, destination
		}
		for _, directory := range []string{"1001/", "c/", "deleted/"} {
			p.putTiles(p.main, "content", formatKeys(source+directory+"%d", 30)...)
		}
		for _, slide := range []string{"1000/12/", "1000/labels/", "1000/", "cases/0017/", "cases/", ""} {
			p.putSlides(p.main, "content", source+slide)
		}
		p.copyOnce(configure)
		expected := int64(len(p.listVersions(p.backup, "")))
		p.deletePrefix(source + "deleted/")
		p.copyOnce(configure)
		name := clustermap.FollowerName{Bucket: p.bucket, Prefix: destination, Partition: 1, PartitionCount: 1}
		stored, err := p.backup.store.UpdateFollower(p.t.Context(), protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name, Owner: "test"}})
		requireNoError(p.t, err)
		if deletedCount, peakCount := deleteWindow(stored.Progress.DeleteCounts).getTotals(); deletedCount != 30 || peakCount != expected {
			p.t.Errorf("from %q to %q, the guard has counted %d deletes of %d tiles, expected 30 of %d", source, destination, deletedCount, peakCount, expected)
		}
	}
}

func testMassDeleteOfOneRoundSendsNothing(p *sitePair) {
	configure := func(job *Follow) { job.minSuspendedCount = deleteGroupSize + 1 }
	keys := formatKeys("deleted/%d", deleteGroupSize+1000)
	p.putTiles(p.main, "", append(keys, "kept/1")...)
	p.copyOnce(configure)
	p.deletePrefix("deleted/")
	p.copyOnce(configure)
	if count, suspension := len(p.listVersions(p.backup, "deleted/")), p.getBackup().Suspension; count != len(keys) || suspension == "" {
		p.t.Fatalf("the backup has kept %d of %d tiles with the suspension %q, expected all and one", count, len(keys), suspension)
	}
	p.resetBackup()
	p.startFollower(configure)
	p.requireMirror()
}

// The record is that of a follower of version 3.0, which has dropped a denied delete.
func testEarlierRecordIsScanned(p *sitePair) {
	p.putTiles(p.main, "first", "a/1")
	p.copyOnce(nil)
	p.putTiles(p.backup, "deleted", "b/1")
	name := clustermap.FollowerName{Bucket: p.bucket, Partition: 1, PartitionCount: 1}
	request := protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name, Source: p.bucket + "/", Owner: "test"}, IsClaim: true}
	stored, err := p.backup.store.UpdateFollower(p.t.Context(), request)
	requireNoError(p.t, err)
	request.IsClaim, request.Follower.Sequence, request.Follower.Progress = false, 1, clustermap.FollowerProgress{Cursor: stored.Progress.Cursor, Deletes: true}
	_, err = p.backup.store.UpdateFollower(p.t.Context(), request)
	requireNoError(p.t, err)
	p.startFollower(nil)
	p.requireMirror()
}

// The reset confirms the delete of the first slide only. No follower runs during the later ones.
func testDeletesAfterAResetAreCounted(p *sitePair) {
	p.fillSlides("s%d/", 0, 10)
	p.copyOnce(lowerGuard)
	p.deletePrefix("s0/")
	p.resetBackup()
	for slide := 1; slide < 9; slide++ {
		p.deletePrefix(fmt.Sprintf("s%d/", slide))
	}
	_, err := readFeedEnd(p.t.Context(), p.main.store, Location{Bucket: p.bucket})
	requireNoError(p.t, err)
	p.startFollower(lowerGuard)
	p.requireSuspension("lost over half")
	if count := len(p.listVersions(p.backup, "")); count < 5*guardedSlideSize {
		p.t.Fatalf("the backup has kept %d of 1000 tiles, expected at least half", count)
	}
}

// A scan would meet the limit only in its third group of slides.
func testPurgedMassDeleteSendsNothing(p *sitePair) {
	const slideCount = 4 * scannedSlideCount
	configure := func(job *Follow) { job.minSuspendedCount = slideCount / 2 }
	p.putTiles(p.main, "content", append(formatKeys("old/s%d/tile", slideCount), "kept/tile")...)
	p.copyOnce(configure)
	p.deletePrefix("old/")
	_, err := p.main.store.Purge(p.t.Context(), p.bucket, "old/")
	requireNoError(p.t, err)
	p.startFollower(configure)
	p.requireSuspension("lost over half")
	if count := len(p.listVersions(p.backup, "old/")); count != slideCount {
		p.t.Fatalf("the backup has kept %d of %d tiles, expected all", count, slideCount)
	}
}

// The source loses its tiles after the reset, and before the follower's next start.
func testResetConfirmsNoLaterLoss(p *sitePair) {
	p.putTiles(p.main, "first", "a/1", "a/2")
	p.copyOnce(nil)
	expected := p.listVersions(p.main, "a/")
	p.resetBackup()
	time.Sleep(2 * clock.Tolerance)
	p.replaceSource()
	p.putTiles(p.main, "new", "b/1")
	p.startFollower(nil)
	p.requireSuspension("the source refused the cursor")
	p.requireVersions("a/", expected)
	p.resetBackup()
	p.requireMirror()
}
