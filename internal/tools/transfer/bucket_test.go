package transfer

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// importTrial is a fakeSource and a new bucket of a real cluster.
type importTrial struct {
	*testing.T
	*fakeSource
	store    *client.Client
	job      BucketImport
	failures map[string]string
}

func TestImportBucket(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{ChunkSize: 128 << 10, JournalSize: 128 << 20})
	store, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	for name, run := range map[string]func(*importTrial){
		"keys": testUnusualKeys, "changes": testChanges, "etags": testETags, "parts": testParts, "reads": testFailedReads,
		"listings": testFailedListings, "deletes": testDeletes, "partitions": testPartitions, "lifecycle": testLifecycle, "holds": testLegalHolds,
		"held": testHeldObjectsDoNotExpire, "same-second": testTileOfTheSameSecondIsKept, "future": testFutureTime,
		"repeated-part": testRepeatedPart, "unsorted": testUnsortedLookup, "composite": testCompositeChecksumWithoutPartCount,
		"attributes": testConcurrentChangeOfAttributes, "restore": testRestoreKeepsNewerAttributes, "held-again": testHeldCopyOfARepeatedPut, "empty-part": testEmptyLastPart,
		"rename": testRenameDuringTheRun, "large-files": testDamagedLargeFiles, "rename-partitions": testRenameAcrossPartitions,
		"resize-partitions": testOverwriteAndRenameAcrossPartitions,
		"names":             testImportByName, "denied-siblings": testDeniedSiblings,
		"name-partitions":  testPartitionsOfAName,
		"known-bug-rename": testKnownBugRepeatedRenames,
		"overlap":          func(r *importTrial) { testOverlapCheckNeedsAnAnswer(r, cluster.GetClientConfig()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startFakeSource(t, "a/1", "a/2", "a-b/1", "a.txt", "b/1", "b/2", "c")
			timeout := 3 * time.Second
			if name == "parts" {
				timeout = 2 * time.Minute // Its source holds one response until the other parts are stored.
			}
			bucket, err := s3client.NewBucket(s3client.Config{
				Endpoints: []string{source.url}, Region: "region", Bucket: "source", AccessKey: "access", SecretKey: "secret", Timeout: timeout,
			})
			requireNoError(t, err)
			defer bucket.Close()
			job := BucketImport{Source: bucket, SourceLocation: Location{Bucket: "source"}, Destination: Location{name, "copy/"}, RequestCount: 4}
			run(&importTrial{T: t, fakeSource: source, store: store, job: job})
		})
	}
}

func (r *importTrial) runImport() (progress.Summary, error) {
	r.failures = map[string]string{}
	return ImportBucket(r.Context(), r.store, r.job, recordFailures(r.failures))
}

// requireSummary ignores FoundCount and CopiedBytes.
func (r *importTrial) requireSummary(expected progress.Summary) {
	r.Helper()
	summary, err := r.runImport()
	expected.FoundCount, expected.CopiedBytes = expected.GetFinishedCount(), summary.CopiedBytes
	if err != nil || summary != expected {
		r.Fatalf("summary is %+v with the error %v and the failures %q, expected %+v", summary, err, r.failures, expected)
	}
}

func (r *importTrial) requireError(expected string) {
	r.Helper()
	if _, err := r.runImport(); err == nil || !strings.Contains(err.Error(), expected) {
		r.Fatalf("error is %v, expected %q", err, expected)
	}
}

func (r *importTrial) listCopies() map[string]client.Info {
	r.Helper()
	page, err := r.store.List(r.Context(), r.job.Destination.Bucket, client.ListOptions{Prefix: "copy/"})
	requireNoError(r.T, err)
	copies := map[string]client.Info{}
	for _, info := range page.Tiles {
		copies[strings.TrimPrefix(info.Key, "copy/")] = info
	}
	return copies
}

// requireCopies compares the keys, contents and times of both stores, apart from the source's missingKeys.
func (r *importTrial) requireCopies(missingKeys ...string) map[string]client.Info {
	r.Helper()
	copies := r.listCopies()
	if len(copies) != len(r.objects)-len(missingKeys) {
		r.Fatalf("the copies are %q, expected %q without %q", slices.Sorted(maps.Keys(copies)), slices.Sorted(maps.Keys(r.objects)), missingKeys)
	}
	for key, info := range copies {
		reader := r.store.OpenRange(r.Context(), r.job.Destination.Bucket, info, 0, info.Size)
		content, err := io.ReadAll(reader)
		requireNoError(r.T, err, reader.Close())
		if object := r.objects[key]; !bytes.Equal(content, object.content) || !info.ModifiedAt.Equal(object.modifiedAt) || slices.Contains(missingKeys, key) {
			r.Fatalf("%q has %.40q from %v, expected %.40q from %v", key, content, info.ModifiedAt, object.content, object.modifiedAt)
		}
	}
	return copies
}

func (r *importTrial) putCopy(key string) {
	_, err := r.store.Put(r.Context(), r.job.Destination.Bucket, client.Tile{Key: key, Data: []byte("written to the destination")})
	requireNoError(r.T, err)
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func testUnusualKeys(r *importTrial) {
	keys := []string{"a b&c+d%20é?#", "a//b", "./c", "d/../c", "/f", "line\nbreak", "marker/", " g "}
	for _, key := range keys {
		r.putObject(key, sourceObject{content: []byte(key)})
	}
	r.putObject("empty", sourceObject{headers: map[string]string{
		"Content-Encoding": "gzip", "Content-Language": "de", "Content-Disposition": "inline", "Cache-Control": "no-store", "Expires": "0",
		"X-Amz-Meta-Scanner": "7", "X-Amz-Checksum-Crc32": "AAAAAA==",
	}})
	longKey := strings.Repeat("k", 1024)
	r.putObject(longKey, sourceObject{})
	r.requireSummary(progress.Summary{CopiedCount: 16, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{longKey: "key has 1029 bytes"})
	attributes := r.requireCopies(longKey)["empty"].Attributes
	if expected := "{image/jpeg gzip inline de no-store 0 CRC32 [0 0 0 0] map[scanner:7]}"; fmt.Sprint(attributes) != expected {
		r.Fatalf("attributes are %v, expected %s", attributes, expected)
	}
}

func testChanges(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.takeReadCount()
	r.requireSummary(progress.Summary{CurrentCount: 7})
	if count := r.takeReadCount(); count != 0 {
		r.Fatalf("the second run read %d objects", count)
	}
	r.putObject("a/1", sourceObject{content: []byte("CONTENT of a/1")})
	r.putObject("a/2", sourceObject{content: []byte("content of a/2"), modifiedAt: sourceTime.Add(time.Millisecond), headers: map[string]string{"Content-Type": "text/plain"}})
	r.putCopy("copy/c")
	r.requireSummary(progress.Summary{CopiedCount: 2, CurrentCount: 4, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{"c": "--overwrite-newer"})
	r.job.OverwritesNewer = true
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 6})
	if contentType := r.requireCopies()["a/2"].Attributes.ContentType; contentType != "text/plain" {
		r.Fatalf("the content type is %q", contentType)
	}

	// Both stores change between the comparison and the copy.
	r.job.OverwritesNewer = false
	for _, key := range []string{"overwritten", "deleted", "raced"} {
		r.putObject(key, sourceObject{content: []byte("first")})
	}
	r.setIntercept(func(_ http.ResponseWriter, _ *http.Request, key string) bool {
		switch key {
		case "overwritten":
			r.putObject(key, sourceObject{content: []byte("later"), modifiedAt: sourceTime.Add(time.Hour)})
		case "deleted":
			r.runLocked(func() { delete(r.objects, key) })
		case "raced":
			r.putCopy("copy/raced")
		}
		return false
	})
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 7, VanishedCount: 1, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{"raced": "--overwrite-newer"})
	requireNoError(r.T, r.store.Delete(r.Context(), r.job.Destination.Bucket, "copy/raced"))
	r.requireCopies("raced")
}

func testETags(r *importTrial) {
	falseMD5 := strings.Repeat("ab", 16)
	r.putObject("opaque", sourceObject{content: []byte("1"), etag: "version-1"})
	r.putObject("encrypted", sourceObject{content: []byte("1"), etag: falseMD5, headers: map[string]string{"X-Amz-Server-Side-Encryption": "aws:kms"}})
	r.putObject("unknown parts", sourceObject{content: generateContent(6 << 20), etag: falseMD5 + "-2"})
	r.putObject("small parts", sourceObject{content: []byte("12345"), partSize: 2})
	r.putObject("damaged", sourceObject{content: []byte("1"), etag: falseMD5})
	r.putObject("damaged large", sourceObject{content: generateContent(5 << 20), etag: falseMD5})
	r.putObject("damaged parts", sourceObject{content: generateContent(6 << 20), etag: falseMD5 + "-2", partSize: 5 << 20})
	r.putObject("checksum", sourceObject{content: []byte("1"), etag: "opaque", headers: map[string]string{"X-Amz-Checksum-Crc32": "AAAAAA=="}})
	r.requireSummary(progress.Summary{CopiedCount: 11, UnverifiedCount: 4, FailureCount: 4})
	checkFailures(r.T, r.failures, map[string]string{"damaged": "--opaque-etags", "damaged large": "--opaque-etags", "damaged parts": "--opaque-etags", "checksum": "checksum did not match"})
	r.requireCopies("damaged", "damaged large", "damaged parts", "checksum")

	r.job.HasOpaqueETags = true
	r.putObject("opaque", sourceObject{content: []byte("2"), etag: "version-2"})
	r.requireSummary(progress.Summary{CopiedCount: 4, UnverifiedCount: 4, CurrentCount: 10, FailureCount: 1})
	r.requireSummary(progress.Summary{CurrentCount: 14, FailureCount: 1})
	r.requireCopies("checksum")
}

func testParts(r *importTrial) {
	r.putObject("one", sourceObject{content: []byte("1"), partSize: 1})
	r.putObject("three", sourceObject{content: generateContent(11 << 20), partSize: 5 << 20})
	r.setIntercept(func(writer http.ResponseWriter, request *http.Request, _ string) bool {
		if request.URL.Query().Get("partNumber") != "3" {
			return false
		}
		for r.Context().Err() == nil && r.countStoredParts("copy/three") < 2 {
			time.Sleep(10 * time.Millisecond)
		}
		return writeS3Error(writer, http.StatusForbidden, "AccessDenied")
	})
	r.requireSummary(progress.Summary{CopiedCount: 8, FailureCount: 1})
	r.setIntercept(nil)
	r.takeReadCount()
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 8})
	if count := r.takeReadCount(); count != 1 {
		r.Fatalf("the second run read %d parts, expected 1", count)
	}
	for key, info := range r.requireCopies() {
		if etag := formatETag(info.MD5, info.GetPartCount()); etag != r.objects[key].etag || len(info.Attributes.Metadata) > 0 {
			r.Fatalf("%q has the ETag %s and the metadata %v, expected %s and none", key, etag, info.Attributes.Metadata, r.objects[key].etag)
		}
	}
}

func (r *importTrial) countStoredParts(key string) int {
	page, _ := r.store.ListUploads(r.Context(), r.job.Destination.Bucket, client.ListUploadsOptions{Prefix: key, Limit: 1})
	for _, upload := range page.Uploads {
		parts, _ := r.store.ListParts(r.Context(), r.job.Destination.Bucket, key, upload.ID, 0, 10)
		return len(parts)
	}
	return 0
}

// truncatingWriter ends a response body after remainingSize bytes.
type truncatingWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	size, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingSize)])
	if w.remainingSize -= size; err == nil && size < len(data) {
		err = io.ErrShortWrite
	}
	return size, err
}

func testFailedReads(r *importTrial) {
	r.putObject("large", sourceObject{content: generateContent(5 << 20)})
	var overloadCount, redirectedCount atomic.Int32
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { redirectedCount.Add(1) }))
	defer other.Close()
	r.setIntercept(func(writer http.ResponseWriter, request *http.Request, key string) bool {
		switch key {
		case "a/1":
			return overloadCount.Add(1) <= 2 && writeS3Error(writer, http.StatusServiceUnavailable, "SlowDown")
		case "a/2":
			return writeS3Error(writer, http.StatusInternalServerError, "InternalError")
		case "b/1":
			return writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
		case "b/2":
			r.serveObject(writer, request, "b/1") // A proxy has rewritten the path.
		case "a.txt":
			http.Redirect(writer, request, other.URL, http.StatusTemporaryRedirect)
		case "large", "c": // Each response is cut after 2 MiB, or its first byte.
			r.serveObject(&truncatingWriter{writer, map[string]int{"large": 2 << 20, "c": 1}[key]}, request, key)
		default:
			return false
		}
		return true
	})
	r.job.Deletes = true
	r.requireError("nothing was deleted")
	checkFailures(r.T, r.failures, map[string]string{"a/2": "InternalError", "b/1": "does not find it", "b/2": "does not match", "a.txt": "307"})
	r.requireCopies("a/2", "b/1", "b/2", "a.txt")
	if redirectedCount.Load() > 0 {
		r.Fatal("a redirect was followed")
	}
}

func testFailedListings(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.putCopy("copy/0")
	r.job.Deletes = true
	for _, failure := range []struct {
		status         int
		body, expected string
	}{
		{http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>", "AccessDenied"},
		{http.StatusOK, "", "not a listing"},
		{http.StatusOK, "<Error><Code>InternalError</Code></Error>", "list the source"},
		{http.StatusOK, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>", "no new continuation token"},
		{http.StatusOK, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>b", "list the source"},
	} {
		r.setIntercept(func(writer http.ResponseWriter, request *http.Request, _ string) bool {
			if !request.URL.Query().Has("continuation-token") {
				return false
			}
			writer.WriteHeader(failure.status)
			_, _ = io.WriteString(writer, failure.body)
			return true
		})
		r.requireError(failure.expected)
	}
	r.setIntercept(nil)
	r.runLocked(func() { clear(r.objects) })
	r.requireError("no key in the source")
	if count := len(r.listCopies()); count != 8 {
		r.Fatalf("%d of 8 tiles remain", count)
	}
}

func testDeletes(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.putCopy("outside")
	r.runLocked(func() { delete(r.objects, "a/2"); delete(r.objects, "c") })
	r.requireSummary(progress.Summary{CurrentCount: 5})

	var actions []string
	r.job.Deletes, r.job.OnDryRun = true, func(action, key string) { actions = append(actions, action+" "+key) }
	r.putObject("d", sourceObject{})
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 5, DeletedCount: 2})
	if fmt.Sprint(actions) != "[copy copy/d delete copy/a/2 delete copy/c]" {
		r.Fatalf("the dry run has the actions %q", actions)
	}
	r.job.OnDryRun = nil
	r.setIntercept(func(writer http.ResponseWriter, _ *http.Request, key string) bool {
		return key == "c" && writeS3Error(writer, http.StatusNotFound, "NoSuchBucket")
	})
	r.requireError("confirm that the source lacks")
	if count := len(r.listCopies()); count != 8 {
		r.Fatalf("%d of 8 tiles remain", count)
	}

	r.setIntercept(func(writer http.ResponseWriter, request *http.Request, key string) bool {
		if key == "" {
			r.serveListing(writer, request.URL.Query(), "b/1")
		}
		return key == ""
	})
	r.requireSummary(progress.Summary{CurrentCount: 5, DeletedCount: 2})
	r.requireCopies()
	_, err := r.store.Head(r.Context(), r.job.Destination.Bucket, "outside")
	requireNoError(r.T, err)
}

func testPartitions(r *importTrial) {
	for index := range 60 {
		r.putObject(fmt.Sprintf("study-%d/s%d_files/%d/0_0", index%7, index%12, index), sourceObject{content: []byte{byte(index)}})
	}
	r.job.Deletes = true
	for depth := range 4 {
		// A new time makes every object a change.
		for key, object := range maps.Clone(r.objects) {
			object.modifiedAt = object.modifiedAt.Add(time.Second)
			r.putObject(key, object)
		}
		var total progress.Summary
		for index := range 3 {
			r.job.Partition = Partition{Index: index, Count: 3, Depth: depth}
			summary, err := r.runImport()
			if requireNoError(r.T, err); summary.CopiedCount == 0 {
				r.Fatalf("partition %d at depth %d is empty", index, depth)
			}
			total.Add(summary)
		}
		if total.FoundCount != 67 || total.CopiedCount != 67 || total.DeletedCount != 3*int64(min(depth, 1)) {
			r.Fatalf("the partitions at depth %d have the total %+v", depth, total)
		}
		r.requireCopies()
		for _, key := range []string{"copy/extra", "copy/study-1/extra", "copy/extra/s_files/1/0_0"} {
			r.putCopy(key)
		}
	}
}

func testLifecycle(r *importTrial) {
	bucket := r.job.Destination.Bucket
	rules := []client.LifecycleRule{{IsEnabled: true, Prefix: "copy/b/", Age: 24 * time.Hour}}
	requireNoError(r.T, r.store.CreateBucket(r.Context(), bucket), r.store.SetBucketLifecycle(r.Context(), bucket, rules))
	r.putObject("b/recent", sourceObject{modifiedAt: time.Now().Add(-time.Hour).Truncate(time.Second)})
	r.requireSummary(progress.Summary{CopiedCount: 6, ExpiredCount: 2})
	r.requireCopies("b/1", "b/2")
}

func testLegalHolds(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	requireNoError(r.T, r.store.SetLegalHolds(r.Context(), r.job.Destination.Bucket, client.LegalHold{Prefix: "copy/a/", Name: "case", Reason: "test"}))
	for _, key := range []string{"a/1", "b/1"} {
		r.putObject(key, sourceObject{content: []byte("changed")})
	}
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 5, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{"a/1": "hold"})

	r.runLocked(func() { delete(r.objects, "a/1"); delete(r.objects, "b/1") })
	r.job.Deletes = true
	if summary, err := r.runImport(); err != nil || summary.DeletedCount != 1 {
		r.Fatalf("summary is %+v with the error %v, expected one delete", summary, err)
	}
	checkFailures(r.T, r.failures, map[string]string{"copy/a/1": "hold"})
}
