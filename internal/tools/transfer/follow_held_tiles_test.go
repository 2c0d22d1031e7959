package transfer

import (
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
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

// The backup has the state after a forced recovery that has lost the last overwrite before each hold. One tile also has a
// hold of its own there.
func testOlderTileUnderACopiedHoldIsReplaced(p *sitePair) {
	ctx, store := p.t.Context(), p.backup.store
	p.putTiles(p.main, "held", "a/1", "b/1")
	holds := []client.LegalHold{{Prefix: "a/", Name: "a", Reason: "test"}, {Prefix: "b/", Name: "b", Reason: "test"}}
	requireNoError(p.t, p.main.store.SetLegalHolds(ctx, p.bucket, holds...))
	p.copyOnce(copyProtections)
	copied, err := store.ListLegalHolds(ctx, p.bucket, "")
	requireNoError(p.t, err, store.ReleaseLegalHolds(ctx, p.bucket, holds...))
	p.putTiles(p.backup, "older", "a/1", "b/1")
	holds[0].Reason, holds[1].Reason = copied[0].Reason, copied[1].Reason
	own := client.LegalHold{Prefix: "b/", Name: "own", Reason: "test"}
	requireNoError(p.t, store.SetLegalHolds(ctx, p.bucket, append(holds, own)...))
	before, err := store.ListLegalHolds(ctx, p.bucket, "")
	requireNoError(p.t, err)
	p.resetBackup()
	p.startFollower(copyProtections)
	p.waitForBackup("the held tile arrives", func(status.Backup) bool {
		return p.listVersions(p.backup, "")["a/1"] == p.listVersions(p.main, "")["a/1"]
	})
	if after, err := store.ListLegalHolds(ctx, p.bucket, ""); err != nil || len(after) < 2 || after[len(after)-2].Version != before[1].Version {
		p.t.Fatalf("the backup has the holds %+v and error %v, expected that the hold b is unchanged", after, err)
	}
	requireNoError(p.t, store.ReleaseLegalHolds(ctx, p.bucket, own))
	p.requireMirror()
	p.requireHolds("a", "b")
}
