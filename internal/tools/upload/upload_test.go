package upload

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

const wholeJPEG = "\xff\xd8\xff\xda pixels \xff\xd9"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFiles(t *testing.T, directory string, files map[string]string) {
	t.Helper()
	for name, content := range files {
		path := filepath.Join(directory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

func newDeepZoomFiles() map[string]string {
	return map[string]string{
		"S.dzi":              "\uFEFF<Image Format='jpeg' TileSize='1'>\r\n<Size Width='2' Height='1'/></Image>",
		"S_files/0/0_0.jpeg": wholeJPEG, "S_files/1/0_0.jpeg": wholeJPEG, "S_files/1/1_0.jpeg": wholeJPEG,
	}
}

func TestUpload(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	cluster := clustertest.Start(t, localcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	store, err := client.Dial(ctx, cluster.GetClientConfig())
	requireNoError(t, err)
	defer store.Close()
	gateway, err := url.Parse(cluster.Nodes[0].S3Endpoint)
	requireNoError(t, err)
	// The proxy truncates the first archive, and drops the response to the second.
	var archiveCount atomic.Int64
	var racingKey atomic.Pointer[string]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forward := httputil.NewSingleHostReverseProxy(gateway)
		if key := racingKey.Load(); key != nil && (request.URL.Query().Has("extract") || request.URL.Query().Has("uploads")) {
			if _, err := store.Put(ctx, "slides", client.Tile{Key: *key, Data: []byte("other")}); err != nil {
				t.Error(err)
			}
			racingKey.Store(nil)
		}
		if request.URL.Query().Has("extract") {
			switch archiveCount.Add(1) {
			case 1:
				request.Body = io.NopCloser(io.LimitReader(request.Body, 1500))
			case 2:
				forward.ServeHTTP(httptest.NewRecorder(), request)
				panic(http.ErrAbortHandler)
			}
		}
		forward.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	bucket, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{proxy.URL}, Region: "any", Bucket: "slides", AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Timeout: time.Minute,
	})
	requireNoError(t, err)
	runUpload := func(ctx context.Context, config Config, onNotice func(string)) progress.Summary {
		summary, err := SendSlides(ctx, bucket, config, progress.Observer{
			OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { t.Log(name, err) }, OnNotice: onNotice,
		})
		if err != nil {
			t.Error(err)
		}
		return summary
	}
	logNotice := func(text string) { t.Log(text) }
	requireStored := func(prefix string, expected map[string]string) {
		t.Helper()
		page, err := store.List(ctx, "slides", client.ListOptions{Prefix: prefix})
		requireNoError(t, err)
		stored := map[string]string{}
		for _, info := range page.Tiles {
			reader := store.OpenRange(ctx, "slides", info, 0, info.Size)
			content, err := io.ReadAll(reader)
			reader.Close()
			requireNoError(t, err)
			stored[strings.TrimPrefix(info.Key, prefix)] = string(content)
		}
		if !maps.Equal(stored, expected) {
			t.Fatalf("%s has %.30q, expected %.30q", prefix, stored, expected)
		}
	}

	config, files := Config{Directory: t.TempDir(), Prefix: "site"}, newDeepZoomFiles()
	maps.Copy(files, map[string]string{
		"S.svs": strings.Repeat("0123456789", 900_000), "série/1.dcm": "DICM",
		"Z.zarr/.zgroup":   `{"zarr_format": 2}`,
		"Z.zarr/.zattrs":   `{"multiscales": [{"datasets": [{"path": "0"}]}]}`,
		"Z.zarr/0/.zarray": `{"shape": [3], "chunks": [2], "dtype": "|u1", "compressor": null}`, "Z.zarr/0/0": "ab", "Z.zarr/0/1": "cd",
	})
	writeFiles(t, config.Directory, files)
	writeFiles(t, config.Directory, map[string]string{"S_files/1/Thumbs.db": "cache"})
	runUpload(ctx, config, logNotice)
	maps.Copy(files, map[string]string{"S_files/_SUCCESS": "", "Z.zarr/_SUCCESS": "", "série/_SUCCESS": ""})
	requireStored("site/", files)

	requireNoError(t, store.Delete(ctx, "slides", "site/S_files/1/0_0.jpeg"))
	if summary := runUpload(ctx, config, logNotice); summary.CopiedCount != 1 || summary.FailureCount != 0 {
		t.Errorf("the resumed upload has %+v, expected one copied file", summary)
	}
	writeFiles(t, config.Directory, map[string]string{"série/1.dcm": "MCID", "série/2.dcm": "DICM"})
	if summary := runUpload(ctx, config, logNotice); summary.FailureCount != 2 {
		t.Errorf("the upload of other content has %+v, expected two failures", summary)
	}
	requireStored("site/", files)

	// A directory with a number as its name has the locality prefix of its parent. Its marker still follows its files.
	numbered := Config{Directory: t.TempDir(), Prefix: "numbered/0017"}
	writeFiles(t, numbered.Directory, map[string]string{"1.dcm": "DICM", "_SUCCESS": ""})
	racingKey.Store(new("numbered/0017/1.dcm"))
	runUpload(ctx, numbered, logNotice)
	requireStored("numbered/", map[string]string{"0017/1.dcm": "other"})
	requireNoError(t, store.Delete(ctx, "slides", "numbered/0017/1.dcm"))
	runUpload(ctx, numbered, logNotice)
	requireStored("numbered/", map[string]string{"0017/1.dcm": "DICM", "0017/_SUCCESS": ""})

	// Another scanner stores a key between its comparison and its upload.
	for prefix, content := range map[string]string{"small-race/": "DICM", "large-race/": files["S.svs"]} {
		config := Config{Directory: t.TempDir(), Prefix: prefix}
		writeFiles(t, config.Directory, map[string]string{"1.dcm": content})
		racingKey.Store(new(prefix + "1.dcm"))
		if summary := runUpload(ctx, config, logNotice); summary.FailureCount != 1 {
			t.Errorf("the upload to %s has %+v, expected one failure", prefix, summary)
		}
		requireStored(prefix, map[string]string{"1.dcm": "other"})
	}
	for _, prefix := range []string{"site//", "./site", "other/../site", "site/S_files"} {
		if _, err := SendSlides(ctx, bucket, Config{Directory: config.Directory, Prefix: prefix}, progress.Observer{}); err == nil {
			t.Errorf("the prefix %q was accepted", prefix)
		}
	}

	for index, lastTile := range []string{"", wholeJPEG[:8], wholeJPEG} {
		config, files := Config{Directory: t.TempDir(), Prefix: fmt.Sprintf("watch-%d/", index), Watches: true, HistoryDirectory: t.TempDir()}, newDeepZoomFiles()
		files["S_files/1/1_0.jpeg"] = lastTile
		writeFiles(t, config.Directory, files)
		watchContext, stopWatch := context.WithCancel(ctx)
		runUpload(watchContext, config, func(string) { stopWatch() })
		if files["S_files/_SUCCESS"] = ""; lastTile != wholeJPEG {
			files = nil
		}
		requireStored(config.Prefix, files)
	}
}

func TestUploadRepairsUnreadableTiles(t *testing.T) { checkUploadRepair(t, 0) }

func TestUploadRepairsUnreadableTilesUnderARetention(t *testing.T) { checkUploadRepair(t, time.Hour) }

func checkUploadRepair(t *testing.T, retention time.Duration) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{ChunkSize: 128 << 10, CacheSize: 1 << 20})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	bucket, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{cluster.Nodes[4].S3Endpoint}, Region: "any", Bucket: "slides", AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Timeout: time.Minute,
	})
	requireNoError(t, err)
	config, files := Config{Directory: t.TempDir(), Prefix: "series"}, map[string]string{}
	for index := range 300 {
		files[fmt.Sprint(index, ".dcm")] = strings.Repeat(fmt.Sprint(index), 5000)
	}
	files["large-entry.dcm"], files["multipart.dcm"] = strings.Repeat("a", 1<<20), strings.Repeat("b", 9<<20)
	writeFiles(t, config.Directory, files)
	countCopies := func() int64 {
		summary, err := SendSlides(ctx, bucket, config, progress.Observer{
			OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { t.Error(name, err) }, OnNotice: func(string) {},
		})
		requireNoError(t, err)
		return summary.CopiedCount
	}
	countCopies()
	store, err := client.Dial(ctx, cluster.GetClientConfig())
	requireNoError(t, err)
	defer store.Close()
	requireNoError(t, store.SetBucketSettings(ctx, "slides", client.BucketSettings{Retention: &retention}))
	clustertest.WaitForSeal(t, store, "slides", "series/")
	for index, member := range cluster.Nodes[:3] {
		requireNoError(t, cluster.KillNode(index))
		for _, path := range member.CapacityDevices {
			requireNoError(t, os.Remove(path))
		}
	}
	for index := range 3 {
		requireNoError(t, cluster.StartNode(index))
	}
	for countCopies() == 0 { // The leader learns of the loss soon, and ctx is the timeout.
		time.Sleep(100 * time.Millisecond)
	}
	for name, expected := range files {
		for {
			var content []byte
			reader, _, err := store.OpenObject(ctx, "slides", "series/"+name)
			if err == nil {
				content, err = io.ReadAll(reader)
				reader.Close()
			}
			if err == nil && string(content) == expected {
				break
			}
			countCopies()
		}
	}
}
