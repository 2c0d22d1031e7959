package transfer

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
)

// This file tests that a follower passes no unfinished work, and writes only what it owns.

func requireSuperseded(t *testing.T, err error) {
	t.Helper()
	if _, isSuperseded := errors.AsType[supersededError](err); !isSuperseded {
		t.Fatalf("the follower returned %v, expected that it is superseded", err)
	}
}

// copyOnce leaves a current backup without a running follower.
func (p *sitePair) copyOnce(configure func(*Follow)) {
	p.t.Helper()
	running := p.startFollower(configure)
	p.waitUntilCurrent()
	requireNoError(p.t, running.stop())
}

// runOneRound calls afterRequest after each request to the source, and before its response.
func (p *sitePair) runOneRound(afterRequest func(*http.Request)) {
	p.t.Helper()
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
		forwardAndCall(writer, request, forward, func() { afterRequest(request) })
		return true
	}))
	p.runRoundOnce()
}

// runRoundOnce removes the intercept afterwards.
func (p *sitePair) runRoundOnce() {
	p.t.Helper()
	// The last save of a stopped follower can still advance the time, but not past this one.
	previous := time.Now()
	time.Sleep(2 * clock.Tolerance) // The time of a round is up to that before its start.
	running := p.startFollower(func(job *Follow) { job.Interval = time.Hour })
	p.waitForBackup("the round has ended", func(backup status.Backup) bool { return backup.CompleteUntil.After(previous) })
	requireNoError(p.t, running.stop())
	p.intercept.Store(nil)
}

// The follower is paused between a fence and its write, while a client puts and deletes the key after a failover.
func testRetriedCopyAfterFailover(p *sitePair) {
	p.copyOnce(nil)
	p.putTiles(p.main, "first", "a/1")
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	p.beforeWrite.Store(new(sync.OnceFunc(func() { close(isPaused); <-isResumed })))
	running := p.startFollower(nil)
	<-isPaused
	p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: p.bucket})
	p.putTiles(p.backup, "after the failover", "a/1")
	requireNoError(p.t, p.backup.store.Delete(p.t.Context(), p.bucket, "a/1"))
	close(isResumed)
	requireSuperseded(p.t, running.wait())
	p.requireVersions("", map[string]string{})
}

// The key is overwritten before the round. It is absent in every other response, from the first or the second one on.
func testRescanDuringARound(p *sitePair) {
	p.putTiles(p.main, "kept", "kept/1")
	for flipCount := 1; flipCount <= 5; flipCount++ {
		key, isPresent, remainingCount := fmt.Sprint("s", flipCount, "/tile"), flipCount%2 == 0, flipCount
		p.putTiles(p.main, "stale", key)
		p.copyOnce(nil)
		if p.putTiles(p.main, "second", key); !isPresent {
			p.deleteTiles(key)
		}
		var mutex sync.Mutex
		p.runOneRound(func(request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			if request.Method != http.MethodPost || remainingCount == 0 {
				return
			}
			if remainingCount, isPresent = remainingCount-1, !isPresent; isPresent {
				p.putTiles(p.main, "later", key)
			} else {
				p.deleteTiles(key)
			}
		})
		if content, _, _ := p.backup.store.Get(p.t.Context(), p.bucket, key); string(content) == "stale" {
			p.t.Fatalf("after %d changes during the round, complete_until has passed the overwrite of %q, which the backup lacks", flipCount, key)
		}
	}
}

func testRenameDuringARound(p *sitePair) {
	p.putTiles(p.main, "content", "a/2")
	p.copyOnce(nil)
	p.putTiles(p.main, "other", "a/1", "a/2", "a/3")
	rename := sync.OnceFunc(func() {
		p.putTiles(p.main, "other", "z/2")
		p.deleteTiles("a/2")
	})
	p.runOneRound(func(request *http.Request) {
		if request.URL.Query().Has("sync") && strings.Contains(request.URL.RawQuery, "cursor=") {
			rename()
		}
	})
	if stored := p.listVersions(p.backup, ""); stored["a/2"] == "" && stored["z/2"] == "" {
		p.t.Fatalf("the backup has %q, expected one name of the renamed tile", stored)
	}
}

// findSharedSlide returns a slide of the first of two partitions, whose part is in the second.
func findSharedSlide(slideFormat, partFormat string) (slide, part string) {
	first := protocol.ChangeFilter{PartitionCount: 2}
	for number := 0; slide == "" || !first.IsInPartition(slide) || first.IsInPartition(part); number++ {
		slide, part = fmt.Sprintf(slideFormat, number), fmt.Sprintf(partFormat, number)
	}
	return slide, part
}

func (p *sitePair) startOneOfTwo(index int) runningFollower {
	return p.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: 2} })
}

func testEqualPutOfAnotherPartition(p *sitePair) {
	slide, descriptor := findSharedSlide("d%d/S_files/", "d%d/S.dzi")
	p.putTiles(p.main, "content", slide+"0/0", descriptor)
	p.startOneOfTwo(0)
	p.startOneOfTwo(1)
	p.waitUntilCurrent()
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, client.LegalHold{Name: "case", Reason: "test"}))
	p.putTiles(p.main, "content", descriptor)
	p.putTiles(p.main, "", slide+"_SUCCESS")
	p.waitUntilCurrent()
	p.requireComplete(slide)
}

func testPartitionsShareASlide(p *sitePair) {
	for _, formats := range [][2]string{{"z%d.zarr/", "z%d.zarr/labels/0"}, {"d%d/S_files/", "d%d/S.dzi"}} {
		slide, part := findSharedSlide(formats[0], formats[1])
		p.putTiles(p.main, "content", slide+"0/0", part)
		p.putTiles(p.main, "", slide+"_SUCCESS")
		running := p.startOneOfTwo(0)
		p.waitForBackup("the marker waits", func(backup status.Backup) bool { return backup.FailedTileCount > 0 })
		if stored := p.listVersions(p.backup, ""); stored[part] != "" || stored[slide+"_SUCCESS"] != "" {
			p.t.Fatalf("the first partition has written %q, expected neither %q nor the marker", stored, part)
		}
		second := p.startOneOfTwo(1)
		p.requireMirror()
		requireNoError(p.t, running.stop())
		p.deleteTiles(slide + "_SUCCESS")
		p.deleteTiles(part)
		p.waitForBackup("the part is deleted", func(status.Backup) bool { return p.listVersions(p.backup, "")[part] == "" })
		if p.listVersions(p.backup, slide)["_SUCCESS"] != "" {
			p.t.Fatalf("the marker of %q has outlasted %q", slide, part)
		}
		requireNoError(p.t, second.stop())
	}
}

// More keys fail than the follower remembers.
func testDeletesFreeTheQuota(p *sitePair) {
	p.putTiles(p.main, "first", append(formatKeys("old/%d", 100), "kept/1")...)
	p.startFollower(func(job *Follow) { job.maxPendingCount = 4 })
	p.waitUntilCurrent()
	requireNoError(p.t, p.backup.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{QuotaTileCount: new(int64(100))}))
	p.waitForBackup("the quota is reached", func(status.Backup) bool {
		_, err := p.backup.store.Put(p.t.Context(), p.bucket, client.Tile{Key: "old/0"})
		return errors.Is(err, client.ErrQuotaExceeded)
	})
	p.putTiles(p.main, "first", formatKeys("new/s%d/a", 20)...)
	p.waitForBackup("the tiles fail", func(backup status.Backup) bool { return backup.FailedTileCount > 0 })
	p.deletePrefix("old/")
	p.requireMirror()
}

func testDeniedDeleteIsRetried(p *sitePair) {
	p.putTiles(p.main, "first", "a/1", "b/1")
	p.copyOnce(nil)
	hold := client.LegalHold{Prefix: "a/", Name: "case", Reason: "test"}
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	p.deleteTiles("a/1")
	p.copyOnce(nil)
	if directories := p.getBackup().ProtectedDirectories; !slices.Equal(directories, []string{"a/"}) {
		p.t.Fatalf("the protected directories are %q, expected a/", directories)
	}
	// The directory stays listed while a later put cannot replace the deleted version either.
	p.putTiles(p.main, "second", "a/1")
	running := p.startFollower(nil)
	backup := p.waitForBackup("the put fails", func(backup status.Backup) bool { return backup.FailedTileCount > 0 })
	if requireNoError(p.t, running.stop()); len(backup.ProtectedDirectories) == 0 {
		p.t.Fatalf("the status is %+v, expected the protected directory", backup)
	}
	p.deleteTiles("a/1")
	p.copyOnce(nil)
	requireNoError(p.t, p.backup.store.ReleaseLegalHolds(p.t.Context(), p.bucket, hold))
	p.startFollower(nil)
	p.waitForBackup("the delete is repeated", func(backup status.Backup) bool { return len(backup.ProtectedDirectories) == 0 })
	p.requireMirror()
}

func TestProtectedDirectoriesAreBounded(t *testing.T) {
	directories := append(formatKeys("root/study/slide-%d/", 5000), "root/other/a/", "root/other/a/b/")
	if merged := mergeDirectories(directories, "root/"); !slices.Equal(merged, []string{"root/other/", "root/study/"}) {
		t.Errorf("the directories are %q, expected the two parents", merged)
	}
}

func testRetentionFollowsEarlierChanges(p *sitePair) {
	p.putTiles(p.main, "first", "a/1", "a/2")
	p.copyOnce(copyProtections)
	p.putTiles(p.main, "second", "a/1")
	p.deleteTiles("a/2")
	requireNoError(p.t, p.main.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{Retention: new(time.Hour)}))
	p.startFollower(copyProtections)
	p.requireMirror()
	if bucket, err := p.backup.store.GetBucket(p.t.Context(), p.bucket); err != nil || bucket.Policy.Retention != time.Hour {
		p.t.Fatalf("the backup's bucket is %+v and %v, expected the retention", bucket, err)
	}
}

func testHoldIsSetAgain(p *sitePair) {
	hold := client.LegalHold{Prefix: "a/", Name: "case", Reason: "test"}
	p.putTiles(p.main, "first", "a/1")
	requireNoError(p.t, p.main.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	p.copyOnce(copyProtections)
	requireNoError(p.t, p.main.store.ReleaseLegalHolds(p.t.Context(), p.bucket, hold))
	p.putTiles(p.main, "second", "a/1")
	time.Sleep(time.Second) // The resolution of LegalHold.SetAt.
	requireNoError(p.t, p.main.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	p.startFollower(copyProtections)
	p.requireMirror()
	p.requireHolds("case")
}

// Three buckets have the credential. The follower of the last one stores it again after its revocation.
func testSecondFailoverKeepsARevocation(p *sitePair) {
	const accessKey = "SHAREDBYALLBUCKETS00"
	p.backup = startSite(p.t) // The failover of any other bucket concerns this credential too.
	standby := &protocol.Standby{Credentials: map[string]clustermap.Credential{accessKey: {SecretKey: strings.Repeat("s", 16), Verbs: []clustermap.Verb{clustermap.VerbRead}}}}
	var sequence atomic.Uint64
	storeStandby := func(bucket string) {
		requireNoError(p.t, ensureBucket(p.t.Context(), p.backup.store, bucket))
		record := clustermap.Follower{FollowerName: clustermap.FollowerName{Bucket: bucket, Partition: 1, PartitionCount: 1}, Owner: "test", Sequence: sequence.Add(1)}
		for _, request := range []protocol.FollowerRequest{{Follower: record, IsClaim: true}, {Follower: record, Standby: standby}} {
			_, err := p.backup.store.UpdateFollower(p.t.Context(), request)
			requireNoError(p.t, err)
		}
	}
	requireEnabled := func(bucket string, expected bool) {
		p.t.Helper()
		if output := p.backup.runCommand(p.t, "backup", "failover", "--bucket", bucket); strings.Contains(output, accessKey) != expected {
			p.t.Fatalf("the failover of %q printed %q; enables the credential: expected %v", bucket, output, expected)
		}
	}
	buckets := formatKeys(p.bucket+"-%d", 3)
	for _, bucket := range buckets {
		storeStandby(bucket)
	}
	requireEnabled(buckets[0], true)
	p.backup.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
	requireEnabled(buckets[1], false)
	storeStandby(buckets[2])
	requireEnabled(buckets[2], false)
	// The last step of a failback.
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: buckets[0]})
	storeStandby(buckets[0])
	requireEnabled(buckets[0], true)
	// The same step in the other order, once no bucket is in its failover.
	for _, bucket := range buckets {
		p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: bucket})
	}
	p.backup.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
	storeStandby(buckets[0])
	requireEnabled(buckets[0], true)
	// Once a follower runs again, as at a main site during its failback, a revocation is none of that step.
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: buckets[0]})
	storeStandby(buckets[0])
	p.backup.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
	storeStandby(buckets[0])
	requireEnabled(buckets[0], false)
	// No failback ends with the revocation of a credential that the site has created itself.
	p.backup.administer(p.t, control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: standby.Credentials[accessKey]})
	p.backup.administer(p.t, control.AdminRequest{Action: control.RevokeCredential, AccessKey: accessKey})
	p.backup.administer(p.t, control.AdminRequest{Action: control.ResetBackup, Bucket: buckets[0]})
	storeStandby(buckets[0])
	requireEnabled(buckets[0], false)
}

func testDeleteWaitsForItsRelease(p *sitePair) {
	hold := client.LegalHold{Prefix: "a/", Name: "case", Reason: "test"}
	p.putTiles(p.main, "first", "a/1", "b/1")
	requireNoError(p.t, p.main.store.SetLegalHolds(p.t.Context(), p.bucket, hold))
	p.startFollower(copyProtections)
	p.waitUntilCurrent()
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Query().Has("configuration") {
			writer.WriteHeader(http.StatusForbidden)
		}
		return request.URL.Query().Has("configuration")
	}))
	p.waitForBackup("the configuration is not copied", func(backup status.Backup) bool { return backup.HasOtherError })
	requireNoError(p.t, p.main.store.ReleaseLegalHolds(p.t.Context(), p.bucket, hold))
	p.deleteTiles("a/1")
	deletedAt := time.Now()
	// Later tiles arrive, until the source's feed has been complete past the delete for two rounds.
	p.waitForBackup("the feed passes the delete", func(status.Backup) bool {
		page, err := readFeedEnd(p.t.Context(), p.main.store, Location{Bucket: p.bucket})
		return err == nil && page.CompleteUntil.After(deletedAt)
	})
	for _, key := range formatKeys("later/%d", 3) {
		p.putTiles(p.main, "first", key)
		p.waitForBackup("a later tile arrives", func(status.Backup) bool { return p.listVersions(p.backup, "")[key] != "" })
	}
	if backup := p.getBackup(); backup.CompleteUntil.After(deletedAt) {
		p.t.Fatalf("the status is %+v, expected it incomplete since %v", backup, deletedAt)
	}
	p.intercept.Store(nil)
	p.requireMirror()
}

// A plain import keeps whole seconds of each time.
func testImportedTilesAreCurrent(p *sitePair) {
	second := time.Unix(1e9, 0)
	putTile := func(key, contentType string, offset time.Duration) {
		_, err := p.main.store.Put(p.t.Context(), p.bucket, client.Tile{Key: key, Attributes: client.Attributes{ContentType: contentType}, ModifiedAt: second.Add(offset)})
		requireNoError(p.t, err)
	}
	putTile("a/equal", "image/png", time.Millisecond)
	putTile("a/changed", "image/png", time.Millisecond)
	job := p.newJob()
	defer job.Source.Close()
	_, err := ImportBucket(p.t.Context(), p.backup.store, job, recordFailures(map[string]string{}))
	requireNoError(p.t, err)
	putTile("a/changed", "image/jpeg", 2*time.Millisecond)
	p.copyOnce(nil)
	stored := p.backup.store.HeadBatch(p.t.Context(), p.bucket, []string{"a/equal", "a/changed"})
	if !stored[0].Info.ModifiedAt.Equal(second) || stored[1].Info.Attributes.ContentType != "image/jpeg" {
		p.t.Fatalf("the backup has %+v, expected that only the changed tile was copied again", stored)
	}
}

// The source has no retention, so it can also rewrite a key after the backup's grace time.
func testLateMetadataUnderARetention(p *sitePair) {
	ctx, graceTime := p.t.Context(), time.Hour
	putMetadata := func(key, content string, age time.Duration) {
		_, err := p.main.store.Put(ctx, p.bucket, client.Tile{Key: key, Data: []byte(content), ModifiedAt: time.Now().Add(-age)})
		requireNoError(p.t, err)
	}
	putMetadata("timely.zarr/zarr.json", "first", 3*graceTime)
	putMetadata("late.zarr/zarr.json", "first", 3*graceTime)
	p.copyOnce(nil)
	requireNoError(p.t, p.backup.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: new(24 * time.Hour), MetadataGraceTime: &graceTime}))
	putMetadata("timely.zarr/zarr.json", "second", 5*graceTime/2)
	p.copyOnce(nil)
	putMetadata("late.zarr/zarr.json", "second", 3*graceTime/2)
	p.startFollower(nil)
	p.waitForBackup("the late overwrite is denied", func(backup status.Backup) bool { return backup.FailedTileCount == 1 })
	if content, _, err := p.backup.store.Get(ctx, p.bucket, "timely.zarr/zarr.json"); string(content) != "second" {
		p.t.Fatalf("the backup has %q and %v, expected the second version", content, err)
	}
}

// The test's own put is the former owner's copy, which has passed its check before the next process starts.
func testLateWriteOfFormerOwner(p *sitePair) {
	p.putTiles(p.main, "first", "a/1")
	p.putTiles(p.main, "first", "b/1")
	p.copyOnce(nil)
	isFirst := true
	ctx := router.WithFenceCheck(p.t.Context(), func() error {
		if !isFirst {
			return errUnclaimed
		}
		isFirst = false
		p.copyOnce(nil)
		return nil
	})
	_, err := p.backup.store.Put(ctx, p.bucket, client.Tile{Key: "a/2", Condition: client.Condition{IfAbsent: true}})
	if stored := p.listVersions(p.backup, ""); stored["a/2"] != "" {
		p.t.Fatalf("the late put returned %v and the backup has %q, expected that it lacks a/2", err, stored)
	}
}

func testLateClaimOfFormerProcess(p *sitePair) {
	p.copyOnce(nil)
	name := clustermap.FollowerName{Bucket: p.bucket, Partition: 1, PartitionCount: 1}
	late := protocol.FollowerRequest{Follower: clustermap.Follower{FollowerName: name, Source: p.bucket + "/", Owner: "dead"}, IsClaim: true, ReplacedOwner: new("")}
	if stored, err := p.backup.store.UpdateFollower(p.t.Context(), late); err != nil || stored.Owner == late.Follower.Owner {
		p.t.Fatalf("a claim from before the present owner's returned %+v and %v, expected no change", stored, err)
	}
}

// The descriptor's partition runs alone, so nothing but the destination itself can end the completion.
func testPartEndsTheCompletionOfItsImageInTheBackup(p *sitePair) {
	slide, descriptor := findSharedSlide("d%d/S_files/", "d%d/S.dzi")
	p.putTiles(p.main, "first", slide+"0/0", descriptor)
	p.putTiles(p.main, "", slide+"_SUCCESS")
	stop := p.startPartitions(2)
	p.waitUntilCurrent()
	stop()
	// The owner completes the image again before the equal put arrives, and later has no change of the source to copy.
	time.Sleep(time.Second)
	p.putTiles(p.main, "first", descriptor)
	p.putTiles(p.main, "", slide+"_SUCCESS")
	owner, markedAt := p.startOneOfTwo(0), time.Now()
	p.waitForBackup("the owner has copied the marker", func(backup status.Backup) bool { return backup.Partitions[0].CompleteUntil.After(markedAt) })
	requireNoError(p.t, owner.stop())
	time.Sleep(time.Second)
	p.startOneOfTwo(1)
	p.waitForBackup("the completion ends", func(status.Backup) bool { return p.listEvents()[slide] == client.EventChanged })
	p.startOneOfTwo(0)
	p.waitUntilCurrent()
	p.requireComplete(slide)
}
