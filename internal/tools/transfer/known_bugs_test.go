package transfer

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/tools/progress"
)

func TestKnownBugFileWithoutARecordIsNotVerified(t *testing.T) {
	knownbug.ExpectFailure(t, "a damaged file was imported", func(t *testing.T) {
		directory, restored := t.TempDir(), newMemoryStore(nil)
		exportStore(t, newMemoryStore(map[string]string{"a": "old"}), "", directory)
		requireNoError(t, os.WriteFile(filepath.Join(directory, "a"), []byte("new"), 0o644))
		_, err := Import(t.Context(), restored, directory, Location{Bucket: "bucket"}, recordFailures(map[string]string{}))
		if requireNoError(t, err); len(restored.tiles) > 0 {
			t.Error("a damaged file was imported")
		}
	})
}

// The source has the tile at all times, but never on the page that is being listed.
func testKnownBugRepeatedRenames(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	name := "c"
	r.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ string) bool {
		r.runLocked(func() {
			object := r.objects[name]
			delete(r.objects, name)
			if name = "z"; request.URL.Query().Has("continuation-token") {
				name = "0"
			}
			r.objects[name] = object
		})
		return false
	})
	r.job.Deletes = true
	_, err := r.runImport()
	requireNoError(r.T, err)
	copies := r.listCopies()
	knownbug.ExpectFailure(r.T, "has no name", func(t *testing.T) {
		if len(copies) < 7 {
			t.Error("the backup has no name of the renamed tile")
		}
	})
}

func testKnownBugLateMetadataUnderALock(p *sitePair) {
	const key, graceTime = "s.zarr/zarr.json", time.Second
	ctx, settings := p.t.Context(), client.BucketSettings{Retention: new(time.Hour), MetadataGraceTime: new(graceTime), IsLocked: true}
	requireNoError(p.t, p.backup.store.CreateBucket(ctx, p.bucket), p.backup.store.SetBucketSettings(ctx, p.bucket, settings))
	p.putTiles(p.main, "first", key)
	first, err := p.main.store.Head(ctx, p.bucket, key)
	requireNoError(p.t, err)
	p.copyOnce(nil)
	_, err = p.main.store.Put(ctx, p.bucket, client.Tile{Key: key, Data: []byte("second"), ModifiedAt: first.ModifiedAt.Add(time.Millisecond)})
	requireNoError(p.t, err)
	time.Sleep(3 * graceTime)
	p.startFollower(nil)
	now := time.Now()
	backup := p.waitForBackup("the round has ended", func(backup status.Backup) bool { return backup.FailedTileCount > 0 || backup.CompleteUntil.After(now) })
	knownbug.ExpectFailure(p.t, "is denied", func(t *testing.T) {
		if backup.FailedTileCount > 0 {
			t.Error("the overwrite from the source's grace time is denied")
		}
	})
}

// The renames outlast the wait of the delete.
func testKnownBugEndlessRenames(p *sitePair) {
	p.putTiles(p.main, "renamed", "s0/2")
	p.copyOnce(nil)
	stopRenames := p.renameAfterEachRead(formatKeys("s%d/2", 10_000), nil)
	p.startFollower(nil)
	p.waitForBackup("the old name is deleted", func(status.Backup) bool { return p.listVersions(p.backup, "")["s0/2"] == "" })
	stored := p.listVersions(p.backup, "")
	stopRenames()
	knownbug.ExpectFailure(p.t, "has no name", func(t *testing.T) {
		if len(stored) == 0 {
			t.Error("the backup has no name of the renamed tile")
		}
	})
}

// As a restore does, the second put changes only the metadata, and gives the tile an earlier time.
func testKnownBugMetadataRestoredDuringASuspension(p *sitePair) {
	ctx := p.t.Context()
	requireNoError(p.t, p.backup.store.CreateBucket(ctx, p.bucket), p.backup.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: new(time.Second)}))
	putVersion := func(patient string, modifiedAt time.Time) {
		version := client.Tile{Key: "a/1", Data: []byte("first"), Attributes: client.Attributes{Metadata: map[string]string{"patient": patient}}, ModifiedAt: modifiedAt}
		_, err := p.main.store.Put(ctx, p.bucket, version)
		requireNoError(p.t, err)
	}
	putVersion("wrong", time.Time{})
	p.copyOnce(nil)
	p.deleteTiles("a/1")
	running := p.startFollower(nil)
	p.requireSuspension("the source was empty")
	putVersion("right", time.Now().Add(-studyAge))
	p.waitUntilCurrent()
	requireNoError(p.t, running.stop())
	p.resetBackup()
	p.copyOnce(nil)
	_, info, err := p.backup.store.Get(ctx, p.bucket, "a/1")
	requireNoError(p.t, err)
	knownbug.ExpectFailure(p.t, `the backup has the patient "wrong"`, func(t *testing.T) {
		if patient := info.Attributes.Metadata["patient"]; patient != "right" {
			t.Errorf("the backup has the patient %q after a reset, expected that of the source", patient)
		}
	})
}

// A job completes an image again after the partition of its part has copied the first state. A job that keeps doing so
// is always that far ahead.
func testKnownBugMarkerWaitsForALaterPart(p *sitePair) {
	slide, part := findSharedSlide("d%d/S.zarr/", "d%d/S.zarr/s0/0")
	owner, other := p.startOneOfTwo(0), p.startOneOfTwo(1)
	p.waitUntilCurrent()
	requireNoError(p.t, owner.stop())
	p.putImage("first", slide, part)
	completedAt := time.Now()
	p.waitForBackup("the partition of the part is current", func(backup status.Backup) bool {
		return slices.ContainsFunc(backup.Partitions, func(partition status.BackupPartition) bool { return partition.CompleteUntil.After(completedAt) })
	})
	requireNoError(p.t, other.stop())
	p.putImage("second", slide, part)
	p.startOneOfTwo(0)
	backup := p.waitForBackup("the marker is copied or fails", func(backup status.Backup) bool {
		return backup.FailedTileCount > 0 || backup.CompleteUntil.After(completedAt)
	})
	knownbug.ExpectFailure(p.t, "complete_until stays before the first completion", func(t *testing.T) {
		if !backup.CompleteUntil.After(completedAt) {
			t.Errorf("complete_until stays before the first completion, whose part is copied: %+v", backup)
		}
	})
}

// Without --delete, the backup still has a tile that the main site deleted before the hold, and has put again since.
// That put can arrive only while the backup has no hold.
func testKnownBugReplacedHoldOverAnOlderTile(p *sitePair) {
	ctx := p.t.Context()
	first, second := client.LegalHold{Prefix: "a/", Name: "first", Reason: "test"}, client.LegalHold{Prefix: "a/", Name: "second", Reason: "test"}
	p.putTiles(p.main, "older", "a/1", "a/2")
	p.startFollower(func(job *Follow) { copyProtections(job); job.Deletes = false })
	p.waitUntilCurrent()
	p.deleteTiles("a/1")
	requireNoError(p.t, p.main.store.SetLegalHolds(ctx, p.bucket, first))
	p.waitUntilCurrent()
	p.requireHolds(first.Name)
	p.putTiles(p.main, "newer", "a/1")
	p.waitForBackup("the hold denies the put", func(backup status.Backup) bool { return backup.FailedTileCount == 1 })
	requireNoError(p.t, p.main.store.SetLegalHolds(ctx, p.bucket, second), p.main.store.ReleaseLegalHolds(ctx, p.bucket, first))
	p.waitForBackup("the second hold is set", func(status.Backup) bool {
		holds, err := p.backup.store.ListLegalHolds(ctx, p.bucket, "")
		return err == nil && slices.ContainsFunc(holds, func(hold client.LegalHold) bool { return hold.Name == second.Name })
	})
	content, _, err := p.backup.store.Get(ctx, p.bucket, "a/1")
	requireNoError(p.t, err)
	knownbug.ExpectFailure(p.t, "the backup had no hold", func(t *testing.T) {
		if string(content) != "older" {
			t.Error("the backup had no hold for a while, since a held tile was replaced")
		}
	})
}
