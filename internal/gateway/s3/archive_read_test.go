package s3

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/viewertoken"
)

func (f *fakeStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results := make([]client.Result, len(keys))
	for index, key := range keys {
		results[index].Data, results[index].Info, results[index].Err = f.Get(ctx, bucket, key)
	}
	return results
}

func (f *fakeStore) HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	return f.GetBatch(ctx, bucket, keys)
}

// ListStorageOrder returns pages of 100 keys, each in reverse order.
func (f *fakeStore) ListStorageOrder(ctx context.Context, bucket, prefix, startAfter string) (client.StoragePage, error) {
	page, err := f.List(ctx, bucket, client.ListOptions{Prefix: prefix, StartAfter: startAfter, Limit: 100})
	var run []client.TileSize
	for _, info := range slices.Backward(page.Tiles) {
		run = append(run, client.TileSize{Key: info.Key, Size: info.Size})
	}
	return client.StoragePage{Runs: [][]client.TileSize{run}, NextStartAfter: page.NextStartAfter}, err
}

// hookedStore lets a test change the results of GetBatch.
type hookedStore struct {
	*fakeStore
	changeResult func(*client.Result)
}

func (h hookedStore) GetBatch(ctx context.Context, bucket string, keys []string) []client.Result {
	results := h.fakeStore.GetBatch(ctx, bucket, keys)
	for index := range results {
		h.changeResult(&results[index])
	}
	return results
}

func getArchiveContent(key string, size int) []byte {
	return bytes.Repeat([]byte(key), size/len(key)+1)[:size]
}

func (f *fakeStore) putArchiveTiles(count, size int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("own/%04d", index))
		_, _ = f.Put(context.Background(), testBucket, client.Tile{Key: keys[index], Data: getArchiveContent(keys[index], size)})
	}
	return keys
}

func encodeKeys(keys ...string) string {
	body, _ := json.Marshal(keys)
	return string(body)
}

// readMembers checks each member's content and the end marker.
func readMembers(t *testing.T, body string) (headers []*tar.Header, names []string) {
	t.Helper()
	for archive := tar.NewReader(archiveStream{strings.NewReader(body)}); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return headers, names
		}
		requireNoError(t, err)
		data, err := io.ReadAll(archive)
		requireNoError(t, err)
		checkEqual(t, "content", string(data), string(getArchiveContent(header.Name, len(data))))
		checkEqual(t, "etag", header.PAXRecords[headerRecordPrefix+"etag"], fmt.Sprintf("%x", md5.Sum(data)))
		headers, names = append(headers, header), append(names, header.Name)
	}
}

func TestArchiveReadsReturnEveryTileInOrder(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, gateway *testGateway) {
		keys := gateway.store.putArchiveTiles(250, 60_000)
		requested := slices.Concat(keys[100:], keys[:120])
		body := encodeKeys(requested...)
		// All requests share a connection, which must stay usable.
		socket := gateway.dial()
		for range 2 {
			_, err := io.WriteString(socket, gateway.formatHead(scopedKey, "POST", "/tiles?archive=tar", fmt.Sprint("content-length: ", len(body)))+body)
			requireNoError(t, err)
			_, names := readMembers(t, gateway.readResponse(socket, "POST").body)
			checkEqual(t, "names", encodeKeys(names...), body)

			_, err = io.WriteString(socket, gateway.formatHead(scopedKey, "GET", "/tiles/own/?archive=tar"))
			requireNoError(t, err)
			_, names = readMembers(t, gateway.readResponse(socket, "GET").body)
			checkEqual(t, "first name", names[0], keys[99])
			checkEqual(t, "sorted names", encodeKeys(slices.Sorted(slices.Values(names))...), encodeKeys(keys...))
		}
		response := gateway.sendText(strings.Replace(gateway.formatHead(adminKey, "GET", "/tiles?archive=tar"), "HTTP/1.1", "HTTP/1.0", 1))
		_, names := readMembers(t, response.body)
		checkEqual(t, "HTTP/1.0 member count", len(names), len(keys))
	})
}

func TestArchiveReadCarriesNamesAndAttributes(t *testing.T) {
	gateway := startGateway(t, Config{})
	keys := []string{strings.Repeat("é/", 341) + "x", "line\nbreak", "marker/", "empty"}
	attributes := client.Attributes{ContentType: "image/jpeg", ChecksumAlgorithm: "CRC32", Checksum: []byte{0, 0, 0, 1}, Metadata: map[string]string{"stain": "H&E\n9 path=x", "a=b": "c"}}
	for index, key := range keys {
		_, err := gateway.store.Put(t.Context(), testBucket, client.Tile{Key: key, Data: getArchiveContent(key, 700*max(2-index, 0)), Attributes: attributes})
		requireNoError(t, err)
	}
	headers, names := readMembers(t, gateway.checkRequest("200", adminKey, "POST", "/tiles?archive=tar", encodeKeys(keys...)).body)
	checkEqual(t, "names", encodeKeys(names...), encodeKeys(keys...))
	for name, expected := range map[string]string{"content-type": "image/jpeg", "x-amz-checksum-crc32": "AAAAAQ==", "x-amz-meta-stain": "H&E\n9 path=x"} {
		checkEqual(t, name, headers[0].PAXRecords[headerRecordPrefix+name], expected)
	}
	for _, key := range []string{"directory/", "nul\x00"} {
		_, err := gateway.store.Put(t.Context(), testBucket, client.Tile{Key: key, Data: []byte("content")})
		requireNoError(t, err)
		gateway.checkRequest("400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", encodeKeys(key))
	}
}

func TestArchiveReadRefusals(t *testing.T) {
	gateway := startGateway(t, Config{})
	keys := gateway.store.putArchiveTiles(200, 60_000)
	withMissing := encodeKeys(append(keys, "own/missing")...)
	sign := func(accessKey, prefix string) string {
		return "&" + TokenParameter + "=" + viewertoken.Token{AccessKey: accessKey, Bucket: testBucket, Prefix: prefix, ExpiresAt: time.Now().Add(time.Hour)}.Sign(secretKey)
	}
	for _, test := range []struct{ expected, accessKey, method, target, body string }{
		{"404 NoSuchKey", adminKey, "POST", "/tiles?archive=tar", withMissing},
		{"200", adminKey, "POST", "/tiles?archive=tar&missing=skip", withMissing},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar&missing=", withMissing},
		{"200", adminKey, "POST", "/tiles?archive=tar", "[]"},
		{"404 NoSuchBucket", adminKey, "POST", "/absent?archive=tar", "[]"},
		{"404 NoSuchBucket", adminKey, "GET", "/absent/own/?archive=tar", ""},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", "null"},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", "[null]"},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", "[1]"},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", `["own/0000"]["own/0001"]`},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", "[\"\xff\"]"},
		{"400 InvalidArgument", adminKey, "POST", "/tiles?archive=tar", encodeKeys(slices.Repeat([]string{"a"}, maxKeyListCount+1)...)},
		{"400 KeyTooLongError", adminKey, "POST", "/tiles?archive=tar", encodeKeys(strings.Repeat("a", 1025))},
		{"400 EntityTooLarge", adminKey, "POST", "/tiles?archive=tar", strings.Repeat(" ", maxKeyListSize+1)},
		{"501 NotImplemented", adminKey, "POST", "/tiles?archive=zip", "[]"},
		{"501 NotImplemented", adminKey, "GET", "/tiles/own/0000?archive=zip", ""},
		{"403 AccessDenied", scopedKey, "POST", "/tiles?archive=tar", encodeKeys(keys[0], "other")},
		{"403 AccessDenied", scopedKey, "GET", "/tiles/own?archive=tar", ""},
		{"403 AccessDenied", scopedKey, "GET", "/tiles?archive=keys", ""},
		{"403 AccessDenied", writerKey, "POST", "/tiles?archive=tar", encodeKeys(keys[0])},
		{"403 AccessDenied", writerKey, "GET", "/tiles/own/?archive=tar", ""},
		{"200", "", "POST", "/tiles?archive=tar" + sign(adminKey, "own"), encodeKeys(keys[0])},
		{"200", "", "GET", "/tiles/own/000?archive=tar" + sign(adminKey, "own"), ""},
		{"403 AccessDenied", "", "POST", "/tiles?archive=tar" + sign(adminKey, "own/0001"), encodeKeys(keys[:2]...)},
		{"403 AccessDenied", "", "GET", "/tiles/own?archive=tar" + sign(adminKey, "own"), ""},
		{"403 AccessDenied", "", "GET", "/tiles?archive=keys" + sign(scopedKey, ""), ""},
		{"403 AccessDenied", "", "GET", "/?archive=tar" + sign(adminKey, ""), ""},
		{"403 AccessDenied", "", "PUT", "/tiles/own/0000?archive=tar" + sign(adminKey, ""), "x"},
		{"501 NotImplemented", "", "POST", "/tiles?delete&archive=tar" + sign(adminKey, ""), "<Delete/>"},
		{"501 NotImplemented", "", "GET", "/tiles?cors&archive=tar" + sign(adminKey, ""), ""},
	} {
		gateway.checkRequest(test.expected, test.accessKey, test.method, test.target, test.body)
	}
	gateway.store.setFailure(client.ErrRefused)
	gateway.checkRequest("503 ServiceUnavailable", adminKey, "POST", "/tiles?archive=tar&missing=skip", withMissing)
	gateway.checkRequest("503 ServiceUnavailable", adminKey, "GET", "/tiles?archive=tar", "")
}

func TestInterruptedArchiveFailsInHTTPAndInTar(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeStore, *client.Result){
		"refused": func(_ *fakeStore, result *client.Result) { result.Err = client.ErrRefused },
		"deleted": func(_ *fakeStore, result *client.Result) { result.Err = client.ErrNotFound },
		"panic":   func(*fakeStore, *client.Result) { panic("planted") },
		"revoked": func(store *fakeStore, _ *client.Result) {
			next := *store.GetMap()
			next.Credentials = maps.Clone(next.Credentials)
			next.Credentials[adminKey] = clustermap.Credential{}
			store.clusterMap.Store(&next)
		},
	} {
		for _, version := range []string{"HTTP/1.0", "HTTP/1.1"} {
			t.Run(name+" "+version, func(t *testing.T) {
				store := newFakeStore()
				keys := store.putArchiveTiles(300, 60_000)
				gateway := startGateway(t, Config{Maps: store, Client: hookedStore{store, func(result *client.Result) {
					if result.Info.Key == keys[299] {
						interrupt(store, result)
					}
				}}})
				body, socket := encodeKeys(keys...), gateway.dial()
				head := gateway.formatHead(adminKey, "POST", "/tiles?archive=tar", fmt.Sprint("content-length: ", len(body)))
				_, err := io.WriteString(socket, strings.Replace(head, "HTTP/1.1", version, 1)+body)
				requireNoError(t, err)
				response, err := http.ReadResponse(bufio.NewReader(socket), nil)
				requireNoError(t, err)
				defer response.Body.Close()
				received, err := io.ReadAll(response.Body)
				if response.StatusCode != http.StatusOK || err == nil {
					t.Fatalf("status = %d and read error = %v, expected 200 and an error", response.StatusCode, err)
				}
				archive := tar.NewReader(bytes.NewReader(received))
				for err = nil; err == nil; {
					_, err = archive.Next()
				}
				checkEqual(t, "tar error", err, io.ErrUnexpectedEOF)
			})
		}
	}
}

func TestArchiveReadStopsAheadOfStalledCaller(t *testing.T) {
	store := newFakeStore()
	const tileSize = 1 << 20
	key := store.putArchiveTiles(1, tileSize)[0]
	var readCount atomic.Int64
	gateway := startGateway(t, Config{Maps: store, Timeout: time.Second, Client: hookedStore{store, func(*client.Result) { readCount.Add(1) }}})
	body := encodeKeys(slices.Repeat([]string{key}, 1000)...)
	_, err := io.WriteString(gateway.dial(), gateway.formatHead(adminKey, "POST", "/tiles?archive=tar", fmt.Sprint("content-length: ", len(body)))+body)
	requireNoError(t, err)
	for finishedCount := int64(0); finishedCount == 0; time.Sleep(10 * time.Millisecond) {
		gateway.server.VisitRequestCounts(func(_, _ string, count int64) { finishedCount += count })
	}
	// The kernel's socket buffers take some megabytes too.
	if readCount.Load()*tileSize > 2*maxPipelineMemory {
		t.Errorf("read %d tiles of 1 MiB for a caller that received none", readCount.Load())
	}
}
