package transfer

import (
	"net/http"
	"strings"
	"time"

	"stripeseal/client"
)

func testHeldObjectsDoNotExpire(r *importTrial) {
	ctx, bucket := r.Context(), r.job.Destination.Bucket
	requireNoError(r.T, r.store.CreateBucket(ctx, bucket),
		r.store.SetBucketLifecycle(ctx, bucket, []client.LifecycleRule{{IsEnabled: true, Age: 24 * time.Hour}}),
		r.store.SetLegalHolds(ctx, bucket, client.LegalHold{Prefix: "copy/a/", Name: "case", Reason: "test"}))
	r.requireSummary(Summary{CopiedCount: 2, ExpiredCount: 5})
	r.requireCopies("a-b/1", "a.txt", "b/1", "b/2", "c")
}

func testTileOfTheSameSecondIsKept(r *importTrial) {
	r.requireSummary(Summary{CopiedCount: 7})
	r.putCopy("copy/c")
	r.putObject("c", sourceObject{content: []byte("older"), modifiedAt: r.listCopies()["c"].ModifiedAt.Truncate(time.Second)})
	r.requireSummary(Summary{CurrentCount: 6, FailureCount: 1})
	checkFailures(r.T, r.failures, map[string]string{"c": "--overwrite-newer"})
}

func testFutureTime(r *importTrial) {
	r.putObject("c", sourceObject{content: []byte("future"), modifiedAt: time.Now().Add(24 * time.Hour)})
	r.requireSummary(Summary{CopiedCount: 7})
	r.requireSummary(Summary{CurrentCount: 7})
	r.putCopy("copy/c")
	r.requireSummary(Summary{CurrentCount: 6, FailureCount: 1})
}

// The source answers two part numbers with the same range.
func testRepeatedPart(r *importTrial) {
	r.job.HasOpaqueETags = true
	r.putObject("parts", sourceObject{content: generateContent(15 << 20), partSize: 5 << 20})
	r.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ string) bool {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "partNumber=3", "partNumber=2", 1)
		return false
	})
	r.requireSummary(Summary{CopiedCount: 8, UnverifiedCount: 1})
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
	r.requireSummary(Summary{CopiedCount: 8})
	r.requireCopies()
}

func testCompositeChecksumWithoutPartCount(r *importTrial) {
	headers := map[string]string{"X-Amz-Checksum-Crc32": "AAAAAA=="}
	r.putObject("one", sourceObject{content: []byte("1"), partSize: 1, headers: headers})
	r.putObject("two", sourceObject{content: generateContent(6 << 20), partSize: 5 << 20, headers: headers})
	r.putObject("full", sourceObject{content: []byte("1"), partSize: 1, headers: map[string]string{"X-Amz-Checksum-Crc32": "g9zvtw==", "X-Amz-Checksum-Type": "FULL_OBJECT"}})
	r.requireSummary(Summary{CopiedCount: 10})
	for key, info := range r.requireCopies() {
		if hasChecksum := len(info.Attributes.Checksum) > 0; hasChecksum != (key == "full") {
			r.Errorf("%q has the checksum %x", key, info.Attributes.Checksum)
		}
	}
}
