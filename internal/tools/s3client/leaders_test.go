package s3client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestArchivesFollowTheLeaderAmongTheEndpoints(t *testing.T) {
	const uploadCount = 6
	var leader atomic.Value
	var requestCounts [4]atomic.Int32
	var refusesAll atomic.Bool
	var endpoints []string
	for index := range requestCounts {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCounts[index].Add(1); request.Header.Get(locateHeader) == "a%20slide%2F17%2F0.jpeg" {
				writer.Header().Set(leaderHeader, "7, "+leader.Load().(string))
			}
			if index == 1 && refusesAll.Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	bucket, err := NewBucket(Config{Endpoints: endpoints[:3], Region: "region", Bucket: "tiles", AccessKey: "access", SecretKey: "secret", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer bucket.Close()
	countUploadsTo := func(leaderIndex int) int32 {
		leader.Store(endpoints[leaderIndex])
		requestCounts[leaderIndex].Store(0)
		ctx := WithSlide(t.Context(), "a slide/17/0.jpeg", "a slide/18/9.jpeg")
		for range uploadCount {
			if err := bucket.ExtractArchive(ctx, true, func(bool) ([]byte, error) { return []byte("archive"), nil }); err != nil {
				t.Fatal(err)
			}
		}
		return requestCounts[leaderIndex].Load()
	}
	for _, index := range []int{2, 1} {
		if count := countUploadsTo(index); count < uploadCount-1 {
			t.Errorf("the leader %d got %d of %d uploads, expected all but the first", index, count, uploadCount)
		}
	}
	refusesAll.Store(true)
	countUploadsTo(1) // Each retry goes to another endpoint.
	refusesAll.Store(false)
	if count := countUploadsTo(3); count > 0 {
		t.Errorf("a leader that is not an endpoint got %d requests, expected none", count)
	}
}
