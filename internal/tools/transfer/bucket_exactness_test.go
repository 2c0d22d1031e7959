package transfer

import (
	"net/http"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
)

func testHeldObjectsDoNotExpire(r *importTrial) {
	ctx, bucket := r.Context(), r.job.Destination.Bucket
	requireNoError(r.T, r.store.CreateBucket(ctx, bucket),
		r.store.SetBucketLifecycle(ctx, bucket, []client.LifecycleRule{{IsEnabled: true, Age: 24 * time.Hour}}),
		r.store.SetLegalHolds(ctx, bucket, client.LegalHold{Prefix: "copy/a/", Name: "case", Reason: "test"}))
	r.requireSummary(progress.Summary{CopiedCount: 2, ExpiredCount: 5})
	r.requireCopies("a-b/1", "a.txt", "b/1", "b/2", "c")
}

func testTileOfTheSameSecondIsKept(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.putCopy("copy/c")
	r.putObject("c", sourceObject{content: []byte("older"), modifiedAt: r.listCopies()["c"].ModifiedAt.Truncate(time.Second)})
	r.requireSummary(progress.Summary{CurrentCount: 6, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{"c": "--overwrite-newer"})
}

func testFutureTime(r *importTrial) {
	r.putObject("c", sourceObject{content: []byte("future"), modifiedAt: time.Now().Add(24 * time.Hour)})
	r.requireSummary(progress.Summary{CopiedCount: 7})
	r.requireSummary(progress.Summary{CurrentCount: 7})
	r.putCopy("copy/c")
	r.requireSummary(progress.Summary{CurrentCount: 6, FailureCount: 1})

	// Only the metadata of this object changes.
	r.putObject("a/1", sourceObject{content: r.objects["a/1"].content, modifiedAt: time.Now().Add(time.Hour), headers: map[string]string{"X-Amz-Meta-Patient": "7"}})
	r.requireSummary(progress.Summary{CurrentCount: 5, FailureCount: 2})
	r.job.OverwritesNewer = true
	r.requireSummary(progress.Summary{CopiedCount: 2, CurrentCount: 5})
	r.requireSummary(progress.Summary{CurrentCount: 7})
	if metadata := r.listCopies()["a/1"].Attributes.Metadata; metadata["patient"] != "7" {
		r.Errorf("the metadata is %v, expected patient=7", metadata)
	}
}

// The source answers two part numbers with the same range.
func testRepeatedPart(r *importTrial) {
	r.job.HasOpaqueETags = true
	r.putObject("parts", sourceObject{content: generateContent(15 << 20), partSize: 5 << 20})
	r.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ string) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "partNumber=3", "partNumber=2", 1)
		return false
	})
	r.requireSummary(progress.Summary{CopiedCount: 8, UnverifiedCount: 1})
	r.requireCopies()
}

// The object changes after its listing, and a lookup of its key then finds a longer one first.
func testUnsortedLookup(r *importTrial) {
	r.putObject("c0", sourceObject{})
	r.setIntercept(func(writer http.ResponseWriter, request *http.Request, key string) bool {
		if key == "c" {
			r.putObject(key, sourceObject{content: []byte("later")})
		}
		isLookup := request.URL.Query().Get("max-keys") == "1"
		if isLookup {
			r.serveListing(writer, request.URL.Query(), "c")
		}
		return isLookup
	})
	r.requireSummary(progress.Summary{CopiedCount: 8})
	r.requireCopies()
}

func testCompositeChecksumWithoutPartCount(r *importTrial) {
	headers := map[string]string{"X-Amz-Checksum-Crc32": "AAAAAA=="}
	r.putObject("one", sourceObject{content: []byte("1"), partSize: 1, headers: headers})
	r.putObject("two", sourceObject{content: generateContent(6 << 20), partSize: 5 << 20, headers: headers})
	r.putObject("full", sourceObject{content: []byte("1"), partSize: 1, headers: map[string]string{"X-Amz-Checksum-Crc32": "g9zvtw==", "X-Amz-Checksum-Type": "FULL_OBJECT"}})
	r.requireSummary(progress.Summary{CopiedCount: 10})
	for key, info := range r.requireCopies() {
		if hasChecksum := len(info.Attributes.Checksum) > 0; hasChecksum != (key == "full") {
			r.Errorf("%q has the checksum %x", key, info.Attributes.Checksum)
		}
	}
}

// The destination's attributes change while the source is read.
func testConcurrentChangeOfAttributes(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	later := sourceTime.Add(time.Hour)
	for key, size := range map[string]int{"a/1": 10, "a/2": 10, "b/1": 5 << 20} {
		r.putObject(key, sourceObject{content: generateContent(size), modifiedAt: later})
	}
	r.putObject("b/2", sourceObject{content: generateContent(6 << 20), modifiedAt: later, partSize: 5 << 20})
	expected := map[string]string{"a/1": "--overwrite-newer", "b/1": "--overwrite-newer", "b/2": "--overwrite-newer"}
	r.setIntercept(func(_ http.ResponseWriter, _ *http.Request, key string) bool {
		if expected[key] != "" {
			if _, err := r.store.SetAttributes(r.Context(), r.job.Destination.Bucket, "copy/"+key, client.Attributes{}, client.Condition{}); err != nil {
				r.Error(err)
			}
		}
		return false
	})
	r.requireSummary(progress.Summary{CopiedCount: 1, CurrentCount: 3, FailureCount: 3})
	checkFailures(r.T, r.failures, expected)
}

func testRestoreKeepsNewerAttributes(r *importTrial) {
	r.putObject("large", sourceObject{content: generateContent(5 << 20)})
	r.putObject("parts", sourceObject{content: generateContent(6 << 20), partSize: 5 << 20})
	r.requireSummary(progress.Summary{CopiedCount: 9})
	keys := []string{"c", "large", "parts"}
	for _, key := range keys {
		_, err := r.store.SetAttributes(r.Context(), r.job.Destination.Bucket, "copy/"+key, client.Attributes{ContentType: "text/plain"}, client.Condition{})
		requireNoError(r.T, err)
	}
	expected := r.listCopies()
	r.job.VisitUnreadable = func(visit func(bucket, key string)) error {
		for _, key := range keys {
			visit(r.job.Destination.Bucket, "copy/"+key)
		}
		return nil
	}
	r.requireSummary(progress.Summary{CopiedCount: 3, CurrentCount: 6})
	for key, info := range r.listCopies() {
		if info.Attributes.ContentType != expected[key].Attributes.ContentType || !info.ModifiedAt.Equal(expected[key].ModifiedAt) {
			r.Errorf("%q is %+v, expected %+v", key, info, expected[key])
		}
	}
}
