package transfer

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
)

const studyAge = 400 * 24 * time.Hour

func TestFailback(t *testing.T) {
	t.Parallel()
	main, backup := startSite(t), startSite(t)
	for bucket, test := range map[string]func(forward, reverse *sitePair){
		"own-rule": testFailbackKeepsWhatOnlyTheBackupExpires, "same-rule": testFailbackWithEqualRulesDeletes, "restored": testFailbackKeepsARestore,
		"unchanged": testFailbackRewritesNoUnchangedTile, "attributes": testRestoredAttributesAreCopiedUnderARetention,
		"confirmed": testResetConfirmsTheExpiriesOfAFailedOverSource, "retained": testRetainedTileSuspendsNoFailback,
		"plain-metadata":    func(p, reverse *sitePair) { checkFailbackCopiesAttributes(p, reverse, 0) },
		"retained-metadata": func(p, reverse *sitePair) { checkFailbackCopiesAttributes(p, reverse, time.Second) },
	} {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			test(newSitePair(t, main, backup, bucket), newSitePair(t, backup, main, bucket))
		})
	}
}

func (p *sitePair) putOldTile(key string) {
	_, err := p.main.store.Put(p.t.Context(), p.bucket, client.Tile{Key: key, Data: []byte("first"), ModifiedAt: time.Now().Add(-studyAge)})
	requireNoError(p.t, err)
}

func (p *sitePair) setExpiryRule(target site) {
	requireNoError(p.t, target.store.SetBucketLifecycle(p.t.Context(), p.bucket, []client.LifecycleRule{{ID: "year", Prefix: "old/", IsEnabled: true, Age: 365 * 24 * time.Hour}}))
}

func (p *sitePair) failOver() {
	p.backup.administer(p.t, control.AdminRequest{Action: control.FailOver, Bucket: p.bucket})
}

func (p *sitePair) requireContent(target site, key, expected string) {
	p.t.Helper()
	if content, _, err := target.store.Get(p.t.Context(), p.bucket, key); string(content) != expected {
		p.t.Fatalf("%q has %q and %v, expected %q", key, content, err, expected)
	}
}

func testFailbackKeepsWhatOnlyTheBackupExpires(p, reverse *sitePair) {
	p.failOverWithoutOldTile()
	reverse.startFollower(nil)
	state := reverse.waitUntilCurrent()
	if p.requireContent(p.main, "old/1", "first"); !strings.Contains(state.Suspension, "lifecycle rules") {
		p.t.Fatalf("the suspension is %q, expected one that names the lifecycle rules", state.Suspension)
	}
	requireNoError(p.t, p.backup.store.SetBucketLifecycle(p.t.Context(), p.bucket, nil))
	p.runImport(func(job *BucketImport) { job.Deletes = false })
	reverse.resetBackup()
	reverse.waitForBackup("the suspension has ended", func(backup status.Backup) bool { return backup.Suspension == "" })
	reverse.waitUntilCurrent()
	p.requireContent(p.main, "old/1", "first")
	p.requireContent(p.backup, "old/1", "first")
}

// failOverWithoutOldTile leaves "old/1" only at the main site.
func (p *sitePair) failOverWithoutOldTile() {
	p.putOldTile("old/1")
	p.putTiles(p.main, "first", "new/1")
	p.setExpiryRule(p.backup)
	p.copyOnce(nil)
	p.failOver()
}

func testResetConfirmsTheExpiriesOfAFailedOverSource(p, reverse *sitePair) {
	p.failOverWithoutOldTile()
	reverse.copyOnce(func(job *Follow) { job.Deletes = false })
	reverse.resetBackup()
	reverse.copyOnce(nil)
	p.requireContent(p.main, "old/1", "first")
	reverse.failOver()
	reverse.resetBackup()
	reverse.copyOnce(nil)
	p.requireContent(p.main, "old/1", "first")
	reverse.resetBackup()
	reverse.startFollower(nil)
	reverse.requireMirror()
}

func testRetainedTileSuspendsNoFailback(p, reverse *sitePair) {
	p.failOverWithoutOldTile()
	requireNoError(p.t, p.main.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{Retention: new(2 * studyAge)}))
	reverse.startFollower(nil)
	if state := reverse.waitUntilCurrent(); state.Suspension != "" {
		p.t.Fatalf("the suspension is %q, expected none", state.Suspension)
	}
	p.requireContent(p.main, "old/1", "first")
}

// The main site's versions have the content of the backup's, other metadata, and an earlier or a later time.
func checkFailbackCopiesAttributes(p, reverse *sitePair, retention time.Duration) {
	ctx := p.t.Context()
	newVersion := func(key, patient string, age time.Duration) client.Tile {
		return client.Tile{Key: key, Data: []byte("first"), Attributes: client.Attributes{Metadata: map[string]string{"patient": patient}}, ModifiedAt: time.Now().Add(-age)}
	}
	ages := map[string]time.Duration{"a/earlier": 2 * studyAge, "a/later": studyAge / 2}
	for key := range ages {
		p.putAfterRetention(p.main, newVersion(key, "right", studyAge))
	}
	p.copyOnce(nil)
	for key, age := range ages {
		p.putAfterRetention(p.main, newVersion(key, "wrong", age))
	}
	for _, target := range []site{p.main, p.backup} {
		requireNoError(p.t, target.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: &retention}))
	}
	p.failOver()
	reverse.copyOnce(nil)
	for key := range ages {
		if _, info, err := p.main.store.Get(ctx, p.bucket, key); info.Attributes.Metadata["patient"] != "right" {
			p.t.Errorf("%q has the metadata %q and %v, expected that of the backup", key, info.Attributes.Metadata, err)
		}
	}
}

func testFailbackWithEqualRulesDeletes(p, reverse *sitePair) {
	p.putOldTile("old/1")
	p.putOldTile("other/1")
	p.putTiles(p.main, "first", "new/1", "old/2")
	p.setExpiryRule(p.backup)
	p.copyOnce(nil)
	p.failOver()
	reverse.deleteTiles("other/1", "old/2")
	p.setExpiryRule(p.main)
	reverse.startFollower(nil)
	reverse.requireMirror()
}

func testFailbackKeepsARestore(p, reverse *sitePair) {
	p.putTiles(p.main, "damaged", "a/restored")
	p.putOldTile("a/late")
	p.copyOnce(nil)
	time.Sleep(time.Second) // A plain import lists whole seconds.
	p.putTiles(p.main, "second", "a/late", "a/new")
	p.failOver()
	// As a restore does, this changes the tile and gives it an earlier time.
	reverse.putOldTile("a/restored")
	if failures := p.runImport(func(job *BucketImport) { job.Deletes = false }); len(failures) != 1 || failures["a/restored"] == "" {
		p.t.Errorf("the failures are %q, expected only the restored tile", failures)
	}
	for key, expected := range map[string]string{"a/restored": "first", "a/late": "second", "a/new": "second"} {
		p.requireContent(p.backup, key, expected)
	}
}

func testFailbackRewritesNoUnchangedTile(p, reverse *sitePair) {
	p.putOldTile("a/unchanged")
	p.putOldTile("a/replaced")
	for _, target := range []site{p.main, p.backup} {
		requireNoError(p.t, target.store.SetBucketSettings(p.t.Context(), p.bucket, client.BucketSettings{Retention: new(time.Second)}))
	}
	before := p.listVersions(p.main, "")
	p.copyOnce(nil)
	p.failOver()
	p.putAfterRetention(p.backup, client.Tile{Key: "a/replaced", Data: []byte("second")})
	reverse.copyOnce(nil)
	p.requireContent(p.main, "a/replaced", "second")
	if actual := p.listVersions(p.main, "")["a/unchanged"]; actual != before["a/unchanged"] {
		p.t.Fatalf("the unchanged tile is %q, expected %q", actual, before["a/unchanged"])
	}
}

func (p *sitePair) putAfterRetention(target site, replacement client.Tile) {
	p.waitForBackup("the retention has ended", func(status.Backup) bool {
		_, err := target.store.Put(p.t.Context(), p.bucket, replacement)
		return err == nil
	})
}

func testRestoredAttributesAreCopiedUnderARetention(p, _ *sitePair) {
	ctx := p.t.Context()
	requireNoError(p.t, p.backup.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: new(time.Second)}))
	var readCount atomic.Int64
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if strings.HasSuffix(request.URL.Path, "/neighbor") || request.URL.Query().Has("archive") && bytes.Contains(body, []byte("/neighbor")) {
			readCount.Add(1)
		}
		return false
	}))
	p.startFollower(nil)
	p.waitUntilCurrent()
	p.putTiles(p.main, "first", "a/250/neighbor")
	for _, patient := range []string{"wrong", "right"} {
		version := client.Tile{Key: "a/1", Data: []byte("first"), Attributes: client.Attributes{Metadata: map[string]string{"patient": patient}}}
		if patient == "right" {
			version.ModifiedAt = time.Now().Add(-studyAge)
		}
		_, err := p.main.store.Put(ctx, p.bucket, version)
		requireNoError(p.t, err)
		p.waitUntilCurrent()
		if _, info, err := p.backup.store.Get(ctx, p.bucket, "a/1"); !maps.Equal(info.Attributes.Metadata, version.Attributes.Metadata) {
			p.t.Fatalf("the backup has the metadata %q and %v, expected %q", info.Attributes.Metadata, err, version.Attributes.Metadata)
		}
	}
	p.putTiles(p.main, "first", formatKeys("a/%d", 500)[2:]...)
	p.putTiles(p.main, "first", formatKeys("a/z%d", 500)...)
	if p.waitUntilCurrent(); readCount.Load() != 1 {
		p.t.Fatalf("the follower has read an unchanged tile %d times, expected 1", readCount.Load())
	}
}
