package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

const (
	importSlideCount     = 6
	importSlideTileCount = 400
	// importObjectCount includes the objects beside the slides.
	importObjectCount = importSlideCount*importSlideTileCount + 5
)

func startImportCluster(t *testing.T, directory string) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, ChunkSize: 128 << 10, JournalSize: 128 << 20})
	connection, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, connection.Close()) })
	requireNoError(t, connection.CreateBucket(t.Context(), "slides"))
	return cluster, connection
}

// fillImportSource returns the bytes of the slides.
func fillImportSource(t *testing.T, source *client.Client) (slideBytes int64) {
	random := rand.NewChaCha8([32]byte{})
	generateContent := func(size int) []byte {
		content := make([]byte, size)
		_, _ = random.Read(content)
		return content
	}
	attributes := client.Attributes{ContentType: "image/jpeg", CacheControl: "no-store", Metadata: map[string]string{"scanner": "é 7"}}
	var tiles []client.Tile
	for index := range importSlideCount * importSlideTileCount {
		key := fmt.Sprintf("s%d_files/9/%d_0.jpeg", index%importSlideCount, index)
		tiles = append(tiles, client.Tile{Key: key, Data: generateContent(3000 + index), Attributes: attributes, ModifiedAt: time.Unix(int64(1e9+index), 0)})
		slideBytes += int64(3000 + index)
	}
	// The first two cannot be members of a tar stream.
	for _, key := range []string{"t\x00", "u/", "v//../ +%"} {
		tiles = append(tiles, client.Tile{Key: key, Data: []byte(key), Attributes: attributes})
	}
	for _, result := range source.Upload(t.Context(), "slides", tiles) {
		requireNoError(t, result.Err)
	}
	_, err := source.PutObject(t.Context(), "slides", client.Object{Key: "w.svs", Content: bytes.NewReader(generateContent(9 << 20)), Attributes: attributes})
	requireNoError(t, err)
	uploadID, err := source.CreateUpload(t.Context(), "slides", "x.svs", attributes)
	requireNoError(t, err)
	parts := make([]client.Part, 2)
	for index, size := range []int{6 << 20, 7} {
		parts[index], err = source.UploadPart(t.Context(), "slides", uploadID, index+1, client.Object{Key: "x.svs", Content: bytes.NewReader(generateContent(size))})
		requireNoError(t, err)
	}
	attributes.ChecksumAlgorithm, attributes.Checksum = "CRC32-2", []byte("1234")
	_, err = source.CompleteUpload(t.Context(), "slides", "x.svs", uploadID, parts, attributes, client.Condition{})
	requireNoError(t, err)
	return slideBytes
}

// readBucket returns all that S3 shows of each object.
func readBucket(t *testing.T, connection *client.Client) map[string][]any {
	page, err := connection.List(t.Context(), "slides", client.ListOptions{Limit: 2 * importObjectCount})
	requireNoError(t, err)
	objects := map[string][]any{}
	for _, info := range page.Tiles {
		reader := connection.OpenRange(t.Context(), "slides", info, 0, info.Size)
		content, err := io.ReadAll(reader)
		requireNoError(t, err)
		requireNoError(t, reader.Close())
		objects[info.Key] = []any{info.MD5, info.GetPartCount(), info.ModifiedAt.Unix(), info.Attributes, content}
	}
	return objects
}

func hasCopies(t *testing.T, backup *client.Client, keys ...string) bool {
	return !slices.ContainsFunc(backup.HeadBatch(t.Context(), "slides", keys), func(result client.Result) bool { return result.Err != nil })
}

func requireEqualBuckets(t *testing.T, source, backup *client.Client) {
	t.Helper()
	expected, actual := readBucket(t, source), readBucket(t, backup)
	for key := range expected {
		if !reflect.DeepEqual(actual[key], expected[key]) {
			t.Fatalf("%q is %.200s, expected %.200s", key, fmt.Sprint(actual[key]), fmt.Sprint(expected[key]))
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("the backup has %d objects, expected %d", len(actual), len(expected))
	}
}

// sourceProxy counts the single reads of tiles. While isStalling, it never answers those that mention slide 4.
type sourceProxy struct {
	next            http.Handler
	isStalling      atomic.Bool
	singleReadCount atomic.Int64
}

func (p *sourceProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if p.isStalling.Load() && bytes.Contains(body, []byte("s4_files")) {
		<-request.Context().Done()
		return
	}
	if strings.HasSuffix(request.URL.Path, ".jpeg") {
		p.singleReadCount.Add(1)
	}
	p.next.ServeHTTP(writer, request)
}

func TestImportKeepsABackupCurrent(t *testing.T) {
	sourceDirectory, backupDirectory := t.TempDir(), t.TempDir()
	sourceCluster, source := startImportCluster(t, sourceDirectory)
	backupCluster, backup := startImportCluster(t, backupDirectory)
	slideBytes := fillImportSource(t, source)
	gateway, err := url.Parse(sourceCluster.Nodes[0].S3Endpoint)
	requireNoError(t, err)
	proxy := &sourceProxy{next: httputil.NewSingleHostReverseProxy(gateway)}
	server := httptest.NewServer(proxy)
	defer server.Close()
	arguments := []string{"import", "--dir", backupDirectory, "s3://slides", "slides", "--source-endpoint", server.URL}
	requireSubstring(t, runDataCommand(t, 1, arguments...), sourceSecretKeyVariable)
	t.Setenv(sourceAccessKeyVariable, sourceCluster.AccessKey)
	t.Setenv(sourceSecretKeyVariable, sourceCluster.SecretKey)

	proxy.isStalling.Store(true)
	killed := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...)
	requireNoError(t, killed.Start())
	for deadline := time.Now().Add(time.Minute); !hasCopies(t, backup, "s0_files/9/0_0.jpeg", "w.svs", "x.svs"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the first import did not copy a slide and the large objects")
		}
	}
	requireNoError(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the first import finished")
	}
	proxy.isStalling.Store(false)
	requireSubstring(t, runDataCommand(t, 0, arguments...), "up to date")
	requireEqualBuckets(t, source, backup)
	requireSubstring(t, runDataCommand(t, 0, arguments...), fmt.Sprintf("MB/s; %d up to date", importObjectCount))
	current, err := backupCluster.GetStatus(t.Context())
	requireNoError(t, err)
	// The objects beside the slides have 15 MiB and a few bytes.
	if excess := current.LogicalBytesWritten - slideBytes - 15<<20; excess < 0 || excess > 100 {
		t.Errorf("%d bytes were written again", excess)
	}

	// The attributes change in the same second as the content, if the import does not wait that out.
	_, err = source.Put(t.Context(), "slides", client.Tile{Key: "s0_files/9/0_0.jpeg", Data: []byte("changed")})
	requireNoError(t, err)
	requireSubstring(t, runDataCommand(t, 0, arguments...), "imported 1 tiles")
	_, err = source.SetAttributes(t.Context(), "slides", "s0_files/9/0_0.jpeg", client.Attributes{ContentType: "text/plain"}, client.Condition{})
	requireNoError(t, err)
	runDataCommand(t, 0, "delete", "--dir", sourceDirectory, "--bucket", "slides", "--prefix", "s1_files/")
	requireNoError(t, source.Delete(t.Context(), "slides", "t\x00"))
	requireNoError(t, backupCluster.KillNode(4))
	requireSubstring(t, runDataCommand(t, 0, append(arguments, "--delete")...), fmt.Sprintf("; %d deleted", importSlideTileCount+1))
	requireEqualBuckets(t, source, backup)
	if count := proxy.singleReadCount.Load(); count > 0 {
		t.Errorf("%d tiles were read singly", count)
	}

	requireSubstring(t, runDataCommand(t, 1, "import", "--dir", sourceDirectory, "s3://slides", "slides/copy", "--source-endpoint", server.URL), "overlap")
	requireSubstring(t, runDataCommand(t, 1, "import", "--dir", backupDirectory, t.TempDir(), "slides", "--delete"), "is a directory")
}
