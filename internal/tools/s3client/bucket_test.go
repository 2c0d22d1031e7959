package s3client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// startEndpoint answers with an empty listing, or while isUnresponsive with nothing.
func startEndpoint(t *testing.T, isUnresponsive *atomic.Bool, requestCount *atomic.Int32) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if isUnresponsive.Load() {
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestUnresponsiveEndpointIsAvoidedWhileAnotherAnswers(t *testing.T) {
	var isUnresponsive [2]atomic.Bool
	var requestCounts [2]atomic.Int32
	endpoints := []string{startEndpoint(t, &isUnresponsive[0], &requestCounts[0]), startEndpoint(t, &isUnresponsive[1], &requestCounts[1])}
	bucket, err := NewBucket(Config{Endpoints: endpoints, Region: "region", Bucket: "source", AccessKey: "access", SecretKey: "secret", Timeout: 3 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer bucket.Close()
	for unresponsiveIndex := range endpoints {
		isUnresponsive[1-unresponsiveIndex].Store(false)
		isUnresponsive[unresponsiveIndex].Store(true)
		requestCounts[unresponsiveIndex].Store(0)
		for range 12 {
			if _, err := bucket.FindEntry(t.Context(), ""); err != nil {
				t.Fatal(err)
			}
		}
		// net/http repeats a request that has failed on a reused connection.
		if count := requestCounts[unresponsiveIndex].Load(); count < 1 || count > 2 {
			t.Errorf("the unresponsive endpoint %d got %d requests, expected 1 or 2", unresponsiveIndex, count)
		}
	}
}

func TestInvalidEndpointsAreRefusedWithoutTheirText(t *testing.T) {
	for _, text := range []string{"", "host:9000", "ftp://host", "http://", "http://user:password@host", "http://host/bucket", "http://host?query"} {
		_, err := NewBucket(Config{Endpoints: []string{text}, Timeout: time.Second})
		if err == nil || strings.Contains(err.Error(), "password") {
			t.Errorf("the error for %q is %v", text, err)
		}
	}
}

func TestEnsureBucketNamesTheCauseOfAFailure(t *testing.T) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			writer.WriteHeader(http.StatusNotFound)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	})
	for expected, server := range map[string]*httptest.Server{
		`the bucket "slides" does not exist, and its creation has failed`: httptest.NewServer(handler),
		`open the bucket "slides": Get "https://`:                         httptest.NewTLSServer(handler),
	} {
		t.Cleanup(server.Close)
		bucket, err := NewBucket(Config{Endpoints: []string{server.URL}, Region: "region", Bucket: "slides", AccessKey: "access", SecretKey: "secret", Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(bucket.Close)
		if err := bucket.EnsureBucket(t.Context()); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("the error is %v, expected the prefix %q", err, expected)
		}
	}
}

func TestFaultyEndpointsAreAvoidedWhileAnotherServes(t *testing.T) {
	var requestCount, unavailableCount atomic.Int32
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		unavailableCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	endpoints := []string{startEndpoint(t, &atomic.Bool{}, &requestCount), untrusted.URL, unavailable.URL}
	bucket, err := NewBucket(Config{Endpoints: endpoints, Region: "region", Bucket: "source", AccessKey: "access", SecretKey: "secret", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer bucket.Close()
	for range 12 {
		if _, err := bucket.FindEntry(t.Context(), ""); err != nil {
			t.Fatal(err)
		}
	}
	if count := unavailableCount.Load(); count > 3 {
		t.Errorf("the unavailable endpoint got %d of 12 requests", count)
	}
}
