package transfer

import (
	"context"
	"crypto/md5"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
)

// overloadedStore refuses the first read of each key, and the first request for each later page.
type overloadedStore struct {
	*memoryStore
	refused sync.Map
}

func (s *overloadedStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results := s.memoryStore.GetBatch(ctx, bucket, keys)
	for index, key := range keys {
		if _, wasRefused := s.refused.Swap(key, true); !wasRefused {
			results[index] = client.Result{Err: client.ErrOverloaded}
		}
	}
	return results
}

func (s *overloadedStore) List(ctx context.Context, bucket string, options client.ListOptions) (client.ListPage, error) {
	if _, wasRefused := s.refused.Swap(options, true); !wasRefused && options.StartAfter != "" {
		return client.ListPage{}, client.ErrOverloaded
	}
	return s.memoryStore.List(ctx, bucket, options)
}

func TestExportRepeatsRefusedReads(t *testing.T) {
	files, directory, failures := map[string]string{"a": "1", "b": "2", "c": "3", "d": "4"}, t.TempDir(), map[string]string{}
	_, err := Export(t.Context(), &overloadedStore{memoryStore: newMemoryStore(files)}, Location{Bucket: "bucket"}, directory, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, nil)
	checkTree(t, directory, files)
}

// The source's tile is put again with the same content, and the hold keeps the copy's time.
func testHeldCopyOfARepeatedPut(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	requireNoError(r.T, r.store.SetLegalHolds(r.Context(), r.job.Destination.Bucket, client.LegalHold{Prefix: "copy/", Name: "case", Reason: "test"}))
	r.putObject("c", sourceObject{content: []byte("content of c"), modifiedAt: sourceTime.Add(time.Hour)})
	r.requireSummary(progress.Summary{CurrentCount: 7})
}

func testEmptyLastPart(r *importTrial) {
	content := generateContent(5 << 20)
	etag := formatETag(md5.Sum(slices.Concat(new(md5.Sum(content))[:], new(md5.Sum(nil))[:])), 2)
	r.putObject("parts", sourceObject{content: content, partSize: len(content), etag: etag})
	r.setIntercept(func(writer http.ResponseWriter, request *http.Request, _ string) bool {
		isLastPart := request.URL.Query().Get("partNumber") == "2"
		if isLastPart {
			writer.Header().Set("ETag", strconv.Quote(etag))
			writer.WriteHeader(http.StatusPartialContent)
		}
		return isLastPart
	})
	r.requireSummary(progress.Summary{CopiedCount: 8})
	if info := r.requireCopies()["parts"]; formatETag(info.MD5, info.GetPartCount()) != etag {
		r.Errorf("the copy has the ETag %s, expected %s", formatETag(info.MD5, info.GetPartCount()), etag)
	}
}
