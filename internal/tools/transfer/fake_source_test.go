package transfer

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

var sourceTime = time.UnixMilli(1_500_000_000_123).UTC()

type sourceObject struct {
	content    []byte
	etag       string
	modifiedAt time.Time
	headers    map[string]string
	partSize   int
}

// fakeSource is an S3 store with one bucket and short pages. Like some real ones, it lists the keys of a
// directory before those that continue its name.
type fakeSource struct {
	url     string
	mutex   sync.Mutex
	objects map[string]sourceObject
	// intercept, unless nil, may answer a request. key is empty for a listing.
	intercept func(writer http.ResponseWriter, request *http.Request, key string) (isAnswered bool)
	// readCount counts the GETs of objects that exist.
	readCount int
}

func startFakeSource(t *testing.T, keys ...string) *fakeSource {
	source := &fakeSource{objects: map[string]sourceObject{}}
	for _, key := range keys {
		source.putObject(key, sourceObject{content: []byte("content of " + key)})
	}
	server := httptest.NewServer(source)
	t.Cleanup(server.Close)
	source.url = server.URL
	return source
}

func (s *fakeSource) putObject(key string, object sourceObject) {
	if object.modifiedAt.IsZero() {
		object.modifiedAt = sourceTime
	}
	if object.etag == "" && object.partSize > 0 {
		var digests []byte
		for part := range slices.Chunk(object.content, object.partSize) {
			digests = append(digests, new(md5.Sum(part))[:]...)
		}
		object.etag = formatETag(md5.Sum(digests), len(digests)/md5.Size)
	} else if object.etag == "" {
		object.etag = formatETag(md5.Sum(object.content), 0)
	}
	s.runLocked(func() { s.objects[key] = object })
}

func (s *fakeSource) runLocked(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeSource) setIntercept(intercept func(http.ResponseWriter, *http.Request, string) bool) {
	s.runLocked(func() { s.intercept = intercept })
}

func (s *fakeSource) takeReadCount() (count int) {
	s.runLocked(func() { count, s.readCount = s.readCount, 0 })
	return count
}

func writeS3Error(writer http.ResponseWriter, status int, code string) bool {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	return true
}

func (s *fakeSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	s.mutex.Lock()
	intercept := s.intercept
	s.mutex.Unlock()
	if intercept != nil && intercept(writer, request, key) {
		return
	}
	if key == "" {
		s.serveListing(writer, request.URL.Query(), "")
	} else {
		s.serveObject(writer, request, key)
	}
}

func (s *fakeSource) serveObject(writer http.ResponseWriter, request *http.Request, key string) {
	s.mutex.Lock()
	object, exists := s.objects[key]
	if exists && request.Method == http.MethodGet {
		s.readCount++
	}
	s.mutex.Unlock()
	if !exists {
		writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	writer.Header().Set("ETag", strconv.Quote(object.etag))
	writer.Header().Set("Content-Type", "image/jpeg")
	for name, value := range object.headers {
		writer.Header().Set(name, value)
	}
	if number, _ := strconv.Atoi(request.URL.Query().Get("partNumber")); number > 0 && object.partSize > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", (number-1)*object.partSize, number*object.partSize-1))
	}
	http.ServeContent(writer, request, "", object.modifiedAt, bytes.NewReader(object.content))
}

// serveListing leaves out omittedKey.
func (s *fakeSource) serveListing(writer http.ResponseWriter, query url.Values, omittedKey string) {
	type content struct {
		Key, ETag    string
		Size         int
		LastModified time.Time
	}
	type commonPrefix struct{ Prefix string }
	page := struct {
		XMLName                             xml.Name `xml:"ListBucketResult"`
		EncodingType, NextContinuationToken string
		IsTruncated                         bool
		Contents                            []content
		CommonPrefixes                      []commonPrefix
	}{EncodingType: "url"}
	s.mutex.Lock()
	objects := maps.Clone(s.objects)
	s.mutex.Unlock()
	compare := func(a, b string) int { return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/")) }
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	prefix, last := query.Get("prefix"), query.Get("continuation-token")
	for _, key := range slices.SortedFunc(maps.Keys(objects), compare) {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		name, _, isFolded := strings.Cut(rest, "/")
		if isFolded = isFolded && query.Has("delimiter"); isFolded {
			key = prefix + name + "/"
		}
		if !hasPrefix || key == omittedKey || last != "" && compare(key, last) <= 0 {
			continue
		}
		if len(page.Contents)+len(page.CommonPrefixes) == min(limit, 3) {
			page.IsTruncated, page.NextContinuationToken = true, last
			break
		}
		if last = key; isFolded {
			page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix{url.QueryEscape(key)})
		} else {
			page.Contents = append(page.Contents, content{url.QueryEscape(key), strconv.Quote(objects[key].etag), len(objects[key].content), objects[key].modifiedAt})
		}
	}
	_ = xml.NewEncoder(writer).Encode(page)
}
