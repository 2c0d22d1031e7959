package transfer

import (
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/knownbug"
)

// putExpiredTiles gives the backup a lifecycle rule, and the main site tiles in each of directories that are too old for it.
func (p *sitePair) putExpiredTiles(directories ...string) {
	ctx, rules := p.t.Context(), []client.LifecycleRule{{IsEnabled: true, Age: 24 * time.Hour}}
	requireNoError(p.t, p.backup.store.CreateBucket(ctx, p.bucket), p.backup.store.SetBucketLifecycle(ctx, p.bucket, rules))
	for _, directory := range directories {
		for _, key := range formatKeys(directory+"/s%d/tile", 8) {
			_, err := p.main.store.Put(ctx, p.bucket, client.Tile{Key: key, Data: []byte("old"), ModifiedAt: time.Now().Add(-48 * time.Hour)})
			requireNoError(p.t, err)
		}
	}
}

// requireProtectedTiles runs two partitions until they are current, and requires the keys of the main site under prefix.
func (p *sitePair) requireProtectedTiles(prefix string) {
	p.t.Helper()
	var followers []runningFollower
	for index := range 2 {
		followers = append(followers, p.startFollower(func(job *Follow) {
			copyProtections(job)
			job.Partition = Partition{Index: index, Count: 2}
		}))
	}
	p.waitUntilCurrent()
	if stored, expected := p.listVersions(p.backup, prefix), p.listVersions(p.main, prefix); len(stored) != len(expected) {
		p.t.Fatalf("the backup has %q under %q, expected the keys of %q", stored, prefix, expected)
	}
	requireNoError(p.t, followers[0].stop(), followers[1].stop())
}

// The second hold is set while the followers are stopped.
func testHeldTilesArriveDespiteALifecycleRule(p *sitePair) {
	p.putExpiredTiles("first", "second")
	for _, name := range []string{"first", "second"} {
		requireNoError(p.t, p.main.store.SetLegalHolds(p.t.Context(), p.bucket, client.LegalHold{Prefix: name + "/", Name: name, Reason: "test"}))
		p.requireProtectedTiles(name + "/")
	}
}

func testRetainedTilesArriveDespiteALifecycleRule(p *sitePair) {
	p.putExpiredTiles("study")
	requireNoError(p.t, p.main.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{Retention: new(72 * time.Hour)}))
	p.requireProtectedTiles("")
}

// The backup has the state after a forced recovery that has lost the last overwrite before the hold.
func testKnownBugOlderTileUnderACopiedHold(p *sitePair) {
	ctx, store := p.t.Context(), p.backup.store
	p.putTiles(p.main, "held", "a/1")
	hold := client.LegalHold{Prefix: "a/", Name: "a", Reason: "test"}
	requireNoError(p.t, p.main.store.SetLegalHolds(ctx, p.bucket, hold))
	p.copyOnce(copyProtections)
	copied, err := store.ListLegalHolds(ctx, p.bucket, "")
	requireNoError(p.t, err, store.ReleaseLegalHolds(ctx, p.bucket, hold))
	p.putTiles(p.backup, "older", "a/1")
	hold.Reason = copied[0].Reason
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, hold))
	p.resetBackup()
	p.startFollower(copyProtections)
	p.waitForBackup("the tile has failed", func(backup status.Backup) bool { return backup.FailedTileCount == 1 })
	// Each of these takes a further round, in which the hold must stay.
	for _, key := range formatKeys("later/%d", 4) {
		p.putTiles(p.main, "first", key)
		p.waitForBackup("a later tile arrives", func(status.Backup) bool {
			p.requireHolds("a")
			return p.listVersions(p.backup, "")[key] != ""
		})
	}
	hasArrived := p.listVersions(p.backup, "")["a/1"] == p.listVersions(p.main, "")["a/1"]
	knownbug.ExpectFailure(p.t, "the held tile has not arrived", func(t *testing.T) {
		if !hasArrived {
			t.Error("the held tile has not arrived")
		}
	})
	requireNoError(p.t, store.ReleaseLegalHolds(ctx, p.bucket, hold))
	p.requireMirror()
	p.requireHolds("a")
}

// The study b/ has a gap between its holds, in which a tile changes.
func testReplacedHoldLeavesNoGap(p *sitePair) {
	ctx, store := p.t.Context(), p.main.store
	newHold := func(prefix, name string) client.LegalHold {
		return client.LegalHold{Prefix: prefix, Name: name, Reason: "test"}
	}
	p.putTiles(p.main, "first", "a/1/1", "b/1")
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, newHold("a/1/", "a-first"), newHold("b/", "b-first")))
	p.copyOnce(copyProtections)
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, newHold("a/", "a-second")),
		store.ReleaseLegalHolds(ctx, p.bucket, newHold("a/1/", "a-first"), newHold("b/", "b-first")))
	p.putTiles(p.main, "second", "b/1")
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, newHold("b/", "b-second")))
	p.startFollower(copyProtections)
	p.waitForBackup("only the second holds remain", func(status.Backup) bool {
		holds, err := p.backup.store.ListLegalHolds(ctx, p.bucket, "")
		if requireNoError(p.t, err); !slices.ContainsFunc(holds, func(hold client.LegalHold) bool { return hold.Name[0] == 'a' }) {
			p.t.Fatalf("the backup has the holds %+v, expected one on a/1/", holds)
		}
		return len(holds) == 2 && holds[0].Name == "a-second" && holds[1].Name == "b-second"
	})
	p.requireMirror()
}
