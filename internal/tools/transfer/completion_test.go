package transfer

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// This file tests that a copy of a slide is complete only if the source's is, and has the same tiles.

func (p *sitePair) putSlides(target site, content string, slides ...string) {
	for _, slide := range slides {
		p.putTiles(target, content, formatKeys(slide+"9/%d", 4)...)
		p.putTiles(target, "", slide+tile.CompletionMarker)
	}
}

func (p *sitePair) requireComplete(expected ...string) {
	p.t.Helper()
	events := p.listEvents()
	maps.DeleteFunc(events, func(_ string, event client.Event) bool { return event != client.EventCompleted })
	if complete := slices.Sorted(maps.Keys(events)); !slices.Equal(complete, expected) {
		p.t.Fatalf("the complete slides of the copy are %q, expected %q", complete, expected)
	}
}

func (p *sitePair) runImport(configure func(*BucketImport)) (failures map[string]string) {
	p.t.Helper()
	job, failures := p.newJob(), map[string]string{}
	defer job.Source.Close()
	configure(&job)
	summary, err := ImportBucket(p.t.Context(), p.backup.store, job, recordFailures(failures))
	if requireNoError(p.t, err); summary.FoundCount != summary.GetFinishedCount() {
		p.t.Fatalf("the summary is %+v, expected one result for each object", summary)
	}
	return failures
}

func keepDeletes(*BucketImport) {}

func testImportKeepsStates(p *sitePair) {
	p.putSlides(p.main, "first", "changed/", "racing/", "smaller/", "whole/")
	p.deleteTiles("changed/9/0")
	// The source changes after the first listing.
	change := sync.OnceFunc(func() { p.putTiles(p.main, "later", "racing/9/4"); p.putTiles(p.main, "", "racing/_SUCCESS") })
	p.intercept.Store(new(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.Method == http.MethodPost && request.URL.Query().Has("archive") {
			change()
		}
		return false
	}))
	p.runImport(func(job *BucketImport) { job.Deletes = false })
	p.requireComplete("racing/", "smaller/", "whole/")
	if stored := p.listVersions(p.backup, ""); stored["changed/_SUCCESS"] == "" || stored["racing/9/4"] == "" {
		p.t.Fatalf("the copy has %q, expected the stale marker and the later tile", stored)
	}
	p.deleteTiles("smaller/9/0")
	p.putTiles(p.main, "", "smaller/_SUCCESS")
	p.putTiles(p.main, "temporary", "whole/9/9")
	p.deleteTiles("whole/9/9")
	p.runImport(keepDeletes)
	p.requireComplete("racing/", "smaller/")
	// A source of version 3.0 tells the states only by its feed.
	p.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) bool {
		if request.URL.Query().Has("slide-states") {
			writer.WriteHeader(http.StatusNotImplemented)
		}
		return request.URL.Query().Has("slide-states")
	}))
	p.putSlides(p.main, "second", "whole/")
	p.deleteTiles("racing/9/0")
	p.runImport(keepDeletes)
	p.requireComplete("smaller/", "whole/")
}

func testImportCompletesNoMixedSlide(p *sitePair) {
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putSlides(p.main, "scan A", "larger/", "newer/", "whole/")
	p.putTiles(p.backup, "scan B", "larger/9/7", "newer/9/0")
	if failures := p.runImport(func(job *BucketImport) { job.Deletes = false }); len(failures) != 2 {
		p.t.Fatalf("the failures are %q, expected the newer tile and its marker", failures)
	}
	p.requireComplete("whole/")
	p.runImport(keepDeletes)
	p.requireComplete("larger/", "newer/", "whole/")
}

// changingStore calls change before its first read of tiles.
type changingStore struct {
	Store
	change func()
}

func (s changingStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	s.change()
	return s.Store.GetBatch(ctx, bucket, keys)
}

func testExportKeepsStates(p *sitePair) {
	p.putSlides(p.main, "first", "changed/", "racing/", "whole/")
	p.deleteTiles("changed/9/0")
	store := changingStore{p.main.store, sync.OnceFunc(func() {
		p.putTiles(p.main, "later", "racing/9/4")
		// The second event stands for one that a new leader repeats.
		p.putTiles(p.main, "", "racing/_SUCCESS", "whole/_SUCCESS")
	})}
	directory, location := p.t.TempDir(), Location{Bucket: p.bucket}
	_, err := Export(p.t.Context(), store, location, directory, recordFailures(map[string]string{}))
	requireNoError(p.t, err)
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putTiles(p.backup, "", "whole/", "whole/9/") // Directory objects are no other specimen.
	summary, err := Import(p.t.Context(), p.backup.store, directory, location, recordFailures(map[string]string{}))
	if requireNoError(p.t, err); summary.CopiedCount != 14 {
		p.t.Fatalf("the import's summary is %+v, expected 11 tiles and 3 markers", summary)
	}
	p.requireComplete("whole/")
}

func testStatesUnderARetention(p *sitePair) {
	ctx := p.t.Context()
	requireNoError(p.t, p.backup.store.CreateBucket(ctx, p.bucket), p.backup.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: new(time.Hour)}))
	p.putSlides(p.main, "first", "again/")
	p.copyOnce(nil)
	p.putSlides(p.main, "first", "changed/")
	p.putTiles(p.main, "later", "again/9/4", "changed/9/4")
	p.putTiles(p.main, "", "again/_SUCCESS")
	p.copyOnce(nil)
	p.requireComplete("again/")
}

// The slide loses a tile after the round has read its completion.
func testSlideChangesDuringItsRound(p *sitePair) {
	p.copyOnce(nil)
	p.putSlides(p.main, "first", "racing/", "whole/")
	change := sync.OnceFunc(func() { p.deleteTiles("racing/9/0") })
	p.runOneRound(func(request *http.Request) {
		if request.URL.Query().Has("sync") {
			change()
		}
	})
	p.requireComplete("whole/")
}

// The copy gets the time of its arrival, which the write that closes its upload must not take for another writer's.
func testMultipartObjectUnderARetention(p *sitePair) {
	ctx, store := p.t.Context(), p.main.store
	requireNoError(p.t, p.backup.store.CreateBucket(ctx, p.bucket))
	_, err := p.backup.store.Put(ctx, p.bucket, client.Tile{Key: "scan.svs", ModifiedAt: time.Unix(1e9, 0)})
	requireNoError(p.t, err, p.backup.store.SetBucketSettings(ctx, p.bucket, client.BucketSettings{Retention: new(time.Hour)}))
	uploadID, err := store.CreateUpload(ctx, p.bucket, "scan.svs", client.Attributes{})
	requireNoError(p.t, err)
	part, err := store.UploadPart(ctx, p.bucket, uploadID, 1, client.Object{Key: "scan.svs", Content: bytes.NewReader(make([]byte, 2<<20))})
	requireNoError(p.t, err)
	_, err = store.CompleteUpload(ctx, p.bucket, "scan.svs", uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})
	requireNoError(p.t, err)
	if failures := p.runImport(keepDeletes); len(failures) > 0 {
		p.t.Fatalf("the import has the failures %q", failures)
	}
}

// The destination has a further tile of one slide, and the directory lacks a file of another. Then a second export ends
// before its markers.
func testDirectoryImportCompletesNoMixedSlide(p *sitePair) {
	p.putSlides(p.main, "first", "cases/0017/", "cases/", "occupied/", "partial/", "whole/")
	directory, location, failures := p.t.TempDir(), Location{Bucket: p.bucket}, map[string]string{}
	importDirectory := func() {
		clear(failures)
		_, err := Import(p.t.Context(), p.backup.store, directory, location, recordFailures(failures))
		requireNoError(p.t, err)
	}
	_, err := Export(p.t.Context(), p.main.store, location, directory, recordFailures(failures))
	requireNoError(p.t, err, os.Remove(filepath.Join(directory, "partial/9/0")), p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putTiles(p.backup, "earlier", "occupied/9/7")
	if importDirectory(); len(failures) != 2 {
		p.t.Fatalf("the failures are %q, expected two markers", failures)
	}
	p.requireComplete("cases/", "cases/0017/", "whole/")
	ctx, cancel := context.WithCancel(p.t.Context())
	if _, err := Export(ctx, changingStore{p.main.store, cancel}, location, directory, recordFailures(failures)); err == nil {
		p.t.Fatal("the cancelled export has succeeded")
	}
	importDirectory()
	p.requireComplete()
	_, err = Export(p.t.Context(), p.main.store, location, directory, recordFailures(failures))
	requireNoError(p.t, err)
	importDirectory()
	p.requireComplete("cases/", "cases/0017/", "partial/", "whole/")
}
