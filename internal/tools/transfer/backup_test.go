package transfer

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
)

func TestSecondExportNamesTheFilesOfDeletedTiles(t *testing.T) {
	store, directory := newMemoryStore(map[string]string{"s/a": "1", "s/b/": "", "s/b/c": "2", "s/d/": ""}), t.TempDir()
	exportStore(t, store, "s/", directory)
	delete(store.tiles, "s/b/c")
	source, failures := Location{Bucket: "bucket", Prefix: "s/"}, map[string]string{}
	if _, err := Export(t.Context(), store, source, directory, recordFailures(failures)); err == nil || !strings.Contains(err.Error(), "1 other files") {
		t.Errorf("the error is %v, expected one about the deleted tile's file", err)
	}
	checkFailures(t, failures, map[string]string{filepath.Join(directory, "b/c"): "no tile"})
	_, err := ExportAndMerge(t.Context(), store, source, directory, recordFailures(nil))
	requireNoError(t, err, os.Remove(filepath.Join(directory, "b/c")))
	exportStore(t, store, "s/", directory)
}

// The last key gets a name on the first page, after that page has been listed.
func testRenameDuringTheRun(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ string) bool {
		r.runLocked(func() {
			if object, exists := r.objects["c"]; exists && request.URL.Query().Has("continuation-token") {
				r.objects["0"] = object
				delete(r.objects, "c")
			}
		})
		return false
	})
	r.job.Deletes = true
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 6, DeletedCount: 1})
	r.requireCopies()
}

func testOverlapCheckNeedsAnAnswer(r *importTrial, config client.Config) {
	closed, err := client.Dial(r.Context(), config)
	requireNoError(r.T, err)
	requireNoError(r.T, closed.CreateBucket(r.Context(), r.job.Destination.Bucket), closed.Close())
	r.job.SourceLocation.Bucket = r.job.Destination.Bucket
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	if err := (&bucketImporter{BucketImport: r.job, store: closed}).checkSource(ctx); err == nil {
		r.Error("the source counts as another store, although the lookup in the destination has failed")
	}
}

func testDamagedLargeFiles(r *importTrial) {
	ctx, location, directory := r.Context(), Location{Bucket: r.job.Destination.Bucket}, r.TempDir()
	requireNoError(r.T, r.store.CreateBucket(ctx, location.Bucket))
	attributes, sizes := client.Attributes{ChecksumAlgorithm: "CRC32-1", Checksum: []byte("1234")}, map[string]int{"small": 1, "large": 5 << 20}
	for key, size := range sizes {
		uploadID, err := r.store.CreateUpload(ctx, location.Bucket, key, attributes)
		requireNoError(r.T, err)
		part, err := r.store.UploadPart(ctx, location.Bucket, uploadID, 1, client.Object{Key: key, Content: bytes.NewReader(generateContent(size))})
		requireNoError(r.T, err)
		_, err = r.store.CompleteUpload(ctx, location.Bucket, key, uploadID, []client.Part{part}, attributes, client.Condition{})
		requireNoError(r.T, err)
	}
	failures, expected := map[string]string{}, map[string]string{}
	_, exportError := Export(ctx, r.store, location, directory, recordFailures(failures))
	_, importError := Import(ctx, r.store, directory, location, recordFailures(failures))
	requireNoError(r.T, exportError, importError)
	checkFailures(r.T, failures, nil)
	for key, size := range sizes {
		expected[filepath.Join(directory, key)] = "has changed since its export"
		requireNoError(r.T, os.WriteFile(filepath.Join(directory, key), make([]byte, size), 0o644))
	}
	_, importError = Import(ctx, r.store, directory, location, recordFailures(failures))
	requireNoError(r.T, importError)
	checkFailures(r.T, failures, expected)
}

// Every tile is renamed after the first partition has finished.
func testRenameAcrossPartitions(r *importTrial) {
	checkRenameAcrossPartitions(r, func(object sourceObject) sourceObject { return object })
}

func testOverwriteAndRenameAcrossPartitions(r *importTrial) {
	checkRenameAcrossPartitions(r, func(sourceObject) sourceObject { return sourceObject{content: make([]byte, 777)} })
}

func checkRenameAcrossPartitions(r *importTrial, changeObject func(sourceObject) sourceObject) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	original := r.listCopies()
	for key := range original {
		r.putObject("renamed-"+key, changeObject(r.objects[key]))
		r.runLocked(func() { delete(r.objects, key) })
	}
	r.job.Deletes, r.job.Partition = true, Partition{Index: 1, Count: 2}
	_, err := r.runImport()
	requireNoError(r.T, err)
	copies := r.listCopies()
	for key := range original {
		if copies[key].Key == "" && copies["renamed-"+key].Key == "" {
			r.Errorf("the backup has neither name of %q", key)
		}
	}
}

func TestSecondExportAfterAChangeBetweenFileAndDirectory(t *testing.T) {
	for oldKey, newKey := range map[string]string{"a": "a/b/c", "a/b/c": "a"} {
		directory, failures := t.TempDir(), map[string]string{}
		exportStore(t, newMemoryStore(map[string]string{oldKey: "old"}), "", directory)
		store := newMemoryStore(map[string]string{newKey: "new"})
		_, err := Export(t.Context(), store, Location{Bucket: "bucket"}, directory, recordFailures(failures))
		requireNoError(t, err)
		checkFailures(t, failures, map[string]string{newKey: "remove what the output directory has there"})
		checkTree(t, directory, map[string]string{oldKey: "old"})
		requireNoError(t, os.Remove(filepath.Join(directory, oldKey)))
		exportStore(t, store, "", directory)
		checkTree(t, directory, map[string]string{newKey: "new"})
	}
}
