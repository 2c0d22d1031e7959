package upload

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// fakeGateway has the requests of an upload of small files, without slide states.
type fakeGateway struct {
	bucket *s3client.Bucket
	// intercept, unless nil, handles a request or returns false.
	intercept func(http.ResponseWriter, *http.Request) bool
	mutex     sync.Mutex
	// etags has the compared size of a tile that has lost its ETag.
	etags map[string]string
}

func computeETag(content string) string { return fmt.Sprintf("%x", md5.Sum([]byte(content))) }

func startFakeGateway(t *testing.T) *fakeGateway {
	gateway := &fakeGateway{etags: map[string]string{}}
	server := httptest.NewServer(gateway)
	t.Cleanup(server.Close)
	bucket, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{server.URL}, Region: "any", Bucket: "slides", AccessKey: "access", SecretKey: "secret", Timeout: time.Hour,
	})
	requireNoError(t, err)
	gateway.bucket = bucket
	return gateway
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if g.intercept != nil && g.intercept(writer, request) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch query := request.URL.Query(); {
	case query.Has("slide-states"):
		writer.WriteHeader(http.StatusNotImplemented)
	case query.Has("extract"):
		archive := tar.NewReader(request.Body)
		for header, err := archive.Next(); err == nil; header, err = archive.Next() {
			if len(header.Name) > tile.MaxKeyLength {
				writer.WriteHeader(http.StatusBadRequest)
				return
			}
			content, _ := io.ReadAll(archive)
			g.etags[header.Name] = computeETag(string(content))
		}
	case query.Has("compare"):
		var pairs []string
		if json.NewDecoder(io.LimitReader(request.Body, tile.MaxKeyListSize)).Decode(&pairs) != nil {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		comparisons := []tile.Comparison{}
		for pair := range slices.Chunk(pairs, 2) {
			comparison := tile.ComparisonDifferent
			switch stored := g.etags[pair[0]]; {
			case stored == "":
				comparison = tile.ComparisonAbsent
			case strings.HasPrefix(stored, tile.ComparedSizePrefix) && (stored == pair[1] || !strings.HasPrefix(pair[1], tile.ComparedSizePrefix)):
				comparison = tile.ComparisonUnknown
			case stored == pair[1]:
				comparison = tile.ComparisonEqual
			}
			comparisons = append(comparisons, comparison)
		}
		_ = json.NewEncoder(writer).Encode(comparisons)
	}
}

func (g *fakeGateway) requireKeys(t *testing.T, expected string) {
	t.Helper()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if keys := strings.Join(slices.Sorted(maps.Keys(g.etags)), " "); keys != expected {
		t.Fatalf("the stored keys are %q, expected %q", keys, expected)
	}
}

func (g *fakeGateway) deletePrefix(prefix string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.etags, func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
}

// runUpload stops a watch at the first notice that contains lastNotice.
func (g *fakeGateway) runUpload(t *testing.T, config Config, lastNotice string) progress.Summary {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	summary, err := SendSlides(ctx, g.bucket, config, progress.Observer{
		OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { t.Log(name, err) },
		OnNotice: func(text string) {
			if t.Log(text); config.Watches && strings.Contains(text, lastNotice) {
				cancel()
			}
		},
	})
	if err != nil || ctx.Err() == context.DeadlineExceeded {
		t.Fatalf("the upload has ended with %v before the notice %q", cmp.Or(err, ctx.Err()), lastNotice)
	}
	return summary
}
