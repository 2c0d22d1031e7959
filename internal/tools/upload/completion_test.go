package upload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// writeNamedFiles gives each file its name as its content.
func writeNamedFiles(t *testing.T, names string) (directory string) {
	directory, files := t.TempDir(), map[string]string{}
	for name := range strings.FieldsSeq(names) {
		files[name] = name
	}
	writeFiles(t, directory, files)
	return directory
}

// A tar upload and an import select their markers from the keys alone.
func TestScanSelectsTheSameMarkersAsASlideSet(t *testing.T) {
	for names, expected := range map[string]string{
		"0017/a.dcm 0018/a.dcm":                                    "n/0017/ n/0018/",
		"17/a.dcm 18/a.svs notes.txt":                              "n/17/ n/18/",
		"2024/10/17/a.dcm 2024/notes.txt":                          "n/2024/10/17/",
		"0017/a.dcm 0017/_SUCCESS 0018/a.dcm":                      "n/0017/",
		"0017/a.dcm 0017/_SUCCESS 0018/S.dzi 0018/S_files/0/0.png": "n/0017/ n/0018/S_files/",
		"_SUCCESS 0017/a.dcm 2024/0018/a.dcm":                      "n/ n/0017/ n/2024/0018/",
		"a.dcm 1/a.dcm":                                            "n/",
		"0/0_0.png 1/0_0.png 12/2048/7.png":                        "n/",
		"0017/0/0_0.png 0017/1/0_0.png":                            "n/0017/",
	} {
		var scanned []string
		root := source{path: writeNamedFiles(t, names), name: "n/", markerPattern: tile.CompletionMarker}
		root.visitSlides(func(source) bool { return false }, func(found *slide) bool {
			found.planMarkers()
			for _, directory := range found.directories {
				scanned = append(scanned, directory.marker.key)
			}
			return true
		})
		selected := tile.SlideSet{}
		for name := range strings.FieldsSeq(names) {
			selected.AddKey(root.name, root.name+name)
		}
		for _, markers := range [][]string{scanned, slices.Concat(selected.ListMarkers()...)} {
			actual := strings.Fields(strings.ReplaceAll(strings.Join(markers, " "), tile.CompletionMarker, ""))
			if slices.Sort(actual); strings.Join(actual, " ") != expected {
				t.Errorf("the files %q complete %q, expected %q", names, actual, expected)
			}
		}
	}
}

// requestHook handles a request in place of the proxy, or returns false.
type requestHook func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool

func TestUploadCompletesOnlyWhatItHasVerified(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	store, err := client.Dial(ctx, cluster.GetClientConfig())
	requireNoError(t, err)
	defer store.Close()
	gateway, err := url.Parse(cluster.Nodes[0].S3Endpoint)
	requireNoError(t, err)
	var hook atomic.Pointer[requestHook]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if forward, current := httputil.NewSingleHostReverseProxy(gateway), hook.Load(); current == nil || !(*current)(writer, request, forward) {
			forward.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	bucket, err := s3client.NewBucket(s3client.Config{
		Endpoints: []string{proxy.URL}, Region: "any", Bucket: "slides", AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Timeout: time.Minute,
	})
	requireNoError(t, err)
	requireUpload := func(prefix, names string, isFailure bool, expected map[string]client.SlideState) {
		t.Helper()
		config := Config{Directory: writeNamedFiles(t, names), Prefix: prefix}
		summary, err := SendSlides(ctx, bucket, config, progress.Observer{
			OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { t.Log(name, err) }, OnNotice: func(text string) { t.Log(text) },
		})
		hook.Store(nil)
		requireNoError(t, err)
		if (summary.FailureCount > 0) != isFailure {
			t.Errorf("the upload of %q to %q has %+v, expected a failure: %t", names, prefix, summary, isFailure)
		}
		slides := slices.Sorted(maps.Keys(expected))
		states, err := store.ReadSlideStates(ctx, "slides", slides)
		requireNoError(t, err)
		for index, state := range states {
			if state.Version = ""; state != expected[slides[index]] {
				t.Errorf("after the upload of %q, %q has the state %+v, expected %+v", names, slides[index], state, expected[slides[index]])
			}
		}
	}
	newComplete := func(tileCount int64) client.SlideState {
		return client.SlideState{TileCount: tileCount, HasMarker: true, IsComplete: true}
	}

	requireUpload("case", "1.dcm 2.dcm", false, map[string]client.SlideState{"case/": newComplete(2)})
	for _, names := range []string{"3.dcm 4.dcm", "1.dcm", "_SUCCESS"} {
		requireUpload("case", names, true, map[string]client.SlideState{"case/": newComplete(2)})
	}
	requireUpload("files", "a.svs", false, map[string]client.SlideState{"files/": newComplete(1)})
	requireUpload("files", "b.svs", false, map[string]client.SlideState{"files/": {TileCount: 2, HasMarker: true}})
	requireUpload("site", "0017/a.dcm", false, nil)
	requireUpload("site", "0018/a.dcm", false, map[string]client.SlideState{"site/": {TileCount: 4}, "site/0017/": newComplete(1), "site/0018/": newComplete(1)})

	for index, names := range [][2]string{{"a.kfb", "b.kfb"}, {"a.svs", "b.svs b.dcm"}, {"2027/01/10/a.jpg", "2027/01/11/b.jpg"}, {"1234/1.jpg", "1235/1.jpg"}} {
		prefix := fmt.Sprint("shared-", index)
		requireUpload(prefix, names[0], false, nil)
		requireUpload(prefix, names[1], false, nil)
		if _, err := store.Head(ctx, "slides", prefix+"/"+strings.Fields(names[1])[0]); err != nil {
			t.Errorf("%q after %q: %v", names[1], names[0], err)
		}
	}
	requireUpload("case", "3.dcm 2/3.dcm 2/_SUCCESS _SUCCESS", true, map[string]client.SlideState{"case/": newComplete(2)})
	putTiles := func(keys string) {
		for key := range strings.FieldsSeq(keys) {
			_, err := store.Put(ctx, "slides", client.Tile{Key: key})
			requireNoError(t, err)
		}
	}
	putTiles("synced/ synced/1/ synced/.DS_Store synced/1/._2.dcm")
	requireUpload("synced", "1.dcm 1/2.dcm 1/._2.dcm", false, map[string]client.SlideState{"synced/": newComplete(6)})

	uploadArray := func(name string) (progress.Summary, error) {
		files := mergeFiles(map[string]string{"S.zarr/zarr.json": "{}", "S.zarr/a/zarr.json": "{}"}, newArrayFiles("S.zarr/a/"+name+"/", `"uint8"`, "", "ab"))
		return SendSlides(ctx, bucket, Config{Directory: createDirectory(t, files)}, progress.Observer{
			OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { t.Log(name, err) }, OnNotice: func(string) {},
		})
	}
	for index, name := range []string{"he", "ihc", "he"} {
		if summary, err := uploadArray(name); err != nil || (summary.CopiedCount+summary.CompletedCount > 0) != (name == "he") {
			t.Errorf("the upload %d, of the array %s, has %+v and the error %v", index, name, summary, err)
		} else if index == 1 {
			putTiles("S.zarr/labels/zarr.json") // A job's result does not stop a repetition.
		}
	}

	hookMarker := func(hasSlideStates bool, handle requestHook) {
		var isHandled atomic.Bool
		hook.Store(new(requestHook(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool {
			if !hasSlideStates && request.URL.Query().Has("slide-states") {
				writer.WriteHeader(http.StatusNotImplemented)
				return true
			}
			body, err := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			return err == nil && bytes.Contains(body, []byte(tile.CompletionMarker)) && !isHandled.Swap(true) && handle(writer, request, forward)
		})))
	}
	changeBeforeMarker := func(key, content string) requestHook {
		return func(http.ResponseWriter, *http.Request, http.Handler) bool {
			if _, err := store.Put(ctx, "slides", client.Tile{Key: key, Data: []byte(content)}); err != nil {
				t.Error(err)
			}
			return false
		}
	}
	hookMarker(true, changeBeforeMarker("added/2.dcm", "other"))
	requireUpload("added", "1.dcm", true, map[string]client.SlideState{"added/": {TileCount: 2}})
	hookMarker(true, changeBeforeMarker("replaced/1.dcm", "other"))
	requireUpload("replaced", "1.dcm", true, map[string]client.SlideState{"replaced/": {TileCount: 1}})
	hookMarker(true, changeBeforeMarker("equal/1.dcm", "1.dcm"))
	requireUpload("equal", "1.dcm", false, map[string]client.SlideState{"equal/": newComplete(1)})
	for _, hasSlideStates := range []bool{true, false} {
		hookMarker(hasSlideStates, func(_ http.ResponseWriter, request *http.Request, forward http.Handler) bool {
			forward.ServeHTTP(httptest.NewRecorder(), request)
			if _, err := store.DeletePrefix(ctx, "slides", "deleted/", time.Time{}); err != nil {
				t.Error(err)
			}
			panic(http.ErrAbortHandler)
		})
		requireUpload("deleted", "1.dcm", true, map[string]client.SlideState{"deleted/": {}})
	}
	hookMarker(false, func(http.ResponseWriter, *http.Request, http.Handler) bool { return false })
	requireUpload("old-gateway", "1.dcm", false, map[string]client.SlideState{"old-gateway/": newComplete(1)})
}
