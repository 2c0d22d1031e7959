package target

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
)

// startStatusServer answers each request with the status code that its key names. Key "0" closes
// the connection without an answer.
func startStatusServer(t *testing.T, requestCount *atomic.Int64) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		code, _ := strconv.Atoi(path.Base(request.URL.Path))
		if code == 0 {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(code)
	}))
	t.Cleanup(server.Close)
	return server
}

func putKey(t *testing.T, store *S3, key string) error {
	errs := make([]error, 1)
	store.PutTiles(t.Context(), []client.Tile{{Key: key, Data: []byte("tile")}}, false, errs)
	return errs[0]
}

func TestS3ClassifiesFailuresWithoutRetrying(t *testing.T) {
	var requestCount atomic.Int64
	store, err := NewS3(S3Config{Endpoints: []string{startStatusServer(t, &requestCount).URL}, Bucket: "bucket"})
	if err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]error{
		"200": nil, "403": client.ErrDenied, "404": client.ErrNotFound, "503": client.ErrRefused, "500": errServerFailed, "0": ErrConnectionFailed,
	} {
		requestCount.Store(0)
		if err := putKey(t, store, key); !errors.Is(err, expected) || requestCount.Load() != 1 {
			t.Errorf("status %s: error %v after %d requests, expected %v after 1", key, err, requestCount.Load(), expected)
		}
	}
}

func TestS3SkipsAStoppedEndpoint(t *testing.T) {
	var requestCount atomic.Int64
	running, stopped := startStatusServer(t, &requestCount), startStatusServer(t, &requestCount)
	stopped.Close()
	store, err := NewS3(S3Config{Endpoints: []string{running.URL, stopped.URL}, Bucket: "bucket"})
	if err != nil {
		t.Fatal(err)
	}
	for range 4 {
		if err := putKey(t, store, "200"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestS3RefusesInvalidEndpoints(t *testing.T) {
	for _, endpoint := range []string{"", "127.0.0.1:80", "ftp://127.0.0.1", "http://127.0.0.1/bucket", "http://:80"} {
		if _, err := NewS3(S3Config{Endpoints: []string{endpoint}}); err == nil {
			t.Errorf("endpoint %q was accepted", endpoint)
		}
	}
}

func TestS3DoesNotUseAConnectionThatClosedWhileIdle(t *testing.T) {
	var requestCount atomic.Int64
	server := startStatusServer(t, &requestCount)
	store, err := NewS3(S3Config{Endpoints: []string{server.URL}, Bucket: "bucket"})
	if err != nil {
		t.Fatal(err)
	}
	if err := putKey(t, store, "200"); err != nil {
		t.Fatal(err)
	}
	server.CloseClientConnections()
	time.Sleep(idleCheckTime)
	if err := putKey(t, store, "200"); err != nil || requestCount.Load() != 2 {
		t.Errorf("error %v after %d requests; expected none after 2", err, requestCount.Load())
	}
}

func TestS3ConnectionsLeaveFileDescriptors(t *testing.T) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	store, err := NewS3(S3Config{Endpoints: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, RetryCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	if count := uint64(store.endpoints[0].client.MaxConns); count >= limit.Cur/2 {
		t.Errorf("each of two endpoints may have %d connections, expected under half of the limit of %d open files", count, limit.Cur)
	}
}
