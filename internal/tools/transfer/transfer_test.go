package transfer

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/sourcefile"
)

const testMaxTileSize = 1 << 20

// memoryStore is a Store with one bucket and short listing pages.
type memoryStore struct {
	// Store is nil, since there are no large objects, as at feature level 1.
	Store
	mutex     sync.Mutex
	hasBucket bool
	tiles     map[string]client.Tile
	// uploadErrors fails the next tiles, in order.
	uploadErrors []error
	// uploads has the keys of each call.
	uploads [][]string
}

func newMemoryStore(contents map[string]string) *memoryStore {
	store := &memoryStore{tiles: map[string]client.Tile{}}
	for key, content := range contents {
		store.tiles[key] = client.Tile{Key: key, Data: []byte(content)}
	}
	return store
}

// ReadChanges fails as below feature level 3.
func (s *memoryStore) ReadChanges(context.Context, string, client.ChangeOptions) (client.ChangePage, error) {
	return client.ChangePage{}, client.ErrInvalid
}

func (s *memoryStore) ReadSlideStates(context.Context, string, []string) ([]client.SlideState, error) {
	return nil, errors.ErrUnsupported
}

func (s *memoryStore) GetMaxTileSize() int { return testMaxTileSize }

func (s *memoryStore) GetMaxObjectSize() int { return testMaxTileSize }

func (s *memoryStore) CreateBucket(context.Context, string) error { s.hasBucket = true; return nil }

func (s *memoryStore) GetBucket(context.Context, string) (client.Bucket, error) {
	if !s.hasBucket {
		return client.Bucket{}, client.ErrNoSuchBucket
	}
	return client.Bucket{}, nil
}

func (s *memoryStore) Upload(_ context.Context, _ string, tiles []client.Tile) []client.Result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	results, keys := make([]client.Result, len(tiles)), make([]string, len(tiles))
	for index, uploaded := range tiles {
		if keys[index] = uploaded.Key; len(s.uploadErrors) > 0 {
			results[index].Err, s.uploadErrors = s.uploadErrors[0], s.uploadErrors[1:]
		} else {
			uploaded.Data = slices.Clone(uploaded.Data)
			s.tiles[uploaded.Key] = uploaded
		}
	}
	s.uploads = append(s.uploads, keys)
	return results
}

func (s *memoryStore) GetBatch(_ context.Context, _ string, keys []string) (results []client.Result) {
	for _, key := range keys {
		stored := s.tiles[key]
		results = append(results, client.Result{Data: stored.Data, Info: client.Info{Size: len(stored.Data), MD5: md5.Sum(stored.Data), Attributes: stored.Attributes}})
	}
	return results
}

func (s *memoryStore) HeadBatch(_ context.Context, _ string, keys []string) []client.Result {
	results := make([]client.Result, len(keys))
	for index, key := range keys {
		results[index].Info.Key = key
		if _, exists := s.tiles[key]; !exists {
			results[index].Err = client.ErrNotFound
		}
	}
	return results
}

func (s *memoryStore) List(_ context.Context, _ string, options client.ListOptions) (page client.ListPage, err error) {
	for _, key := range slices.Sorted(maps.Keys(s.tiles)) {
		if len(page.Tiles) == 3 {
			page.NextStartAfter = page.Tiles[2].Key
		} else if strings.HasPrefix(key, options.Prefix) && key > options.StartAfter {
			page.Tiles = append(page.Tiles, client.Info{Key: key, Size: len(s.tiles[key].Data)})
		}
	}
	return page, nil
}

func recordFailures(failures map[string]string) progress.Observer {
	return progress.Observer{OnProgress: func(progress.Summary) {}, OnFailure: func(name string, err error) { failures[name] = err.Error() }}
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func createTree(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		filePath := filepath.Join(directory, name)
		requireNoError(t, os.MkdirAll(filepath.Dir(filePath), 0o755), os.WriteFile(filePath, []byte(content), 0o644))
	}
	return directory
}

func checkTree(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	files, tree := map[string]string{}, os.DirFS(directory)
	requireNoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = fs.ReadFile(tree, name)
			files[name] = string(content)
		}
		return err
	}))
	if !maps.Equal(files, expected) {
		t.Errorf("files are %.40q, expected %.40q", files, expected)
	}
}

func checkFailures(t *testing.T, failures, expected map[string]string) {
	t.Helper()
	for name, reason := range expected {
		if !strings.Contains(failures[name], reason) {
			t.Errorf("failure of %q is %q, expected %q", name, failures[name], reason)
		}
	}
	if len(failures) != len(expected) {
		t.Errorf("failures are %q, expected %d", failures, len(expected))
	}
}

func TestRoundTrip(t *testing.T) {
	files := map[string]string{"s.dzi": "<Image/>", "empty": "", "é &+%\n.JPEG": "x", "limit": strings.Repeat("x", testMaxTileSize)}
	for index := range 50 {
		files[fmt.Sprintf("s_files/%d/%d_0.png", index%3, index)] = strings.Repeat(fmt.Sprint(index), index)
	}
	var location Location
	store, failures, outputDirectory := newMemoryStore(map[string]string{"study-2/other": "x"}), map[string]string{}, filepath.Join(t.TempDir(), "new")
	requireNoError(t, location.UnmarshalText([]byte("bucket/study")))
	imported, importError := Import(t.Context(), store, createTree(t, files), location, recordFailures(failures))
	source, sourceError := ResolveExportSource(t.Context(), store, location)
	exported, exportError := Export(t.Context(), store, source, outputDirectory, recordFailures(failures))
	requireNoError(t, importError, sourceError, exportError)
	checkFailures(t, failures, nil)
	checkTree(t, outputDirectory, files)
	if !store.hasBucket || imported != exported || imported.CopiedCount != int64(len(files)) {
		t.Errorf("bucket created: %v; imported %+v, exported %+v", store.hasBucket, imported, exported)
	}
	for name, expected := range map[string]string{"s.dzi": "application/xml", "é &+%\n.JPEG": "image/jpeg", "empty": ""} {
		if contentType := store.tiles["study/"+name].Attributes.ContentType; contentType != expected {
			t.Errorf("content type of %q is %q, expected %q", name, contentType, expected)
		}
	}
}

func TestImportUploadsOneSlideAtATime(t *testing.T) {
	content, store := strings.Repeat("x", testMaxTileSize), newMemoryStore(nil)
	directory := createTree(t, map[string]string{"a_files/0/0": content, "a_files/1/0": content, "b_files/0/0": content})
	_, err := Import(t.Context(), store, directory, Location{Bucket: "bucket"}, recordFailures(nil))
	requireNoError(t, err)
	if slices.SortFunc(store.uploads, slices.Compare); fmt.Sprint(store.uploads) != "[[a_files/0/0 a_files/1/0] [b_files/0/0]]" {
		t.Errorf("uploads are %v", store.uploads)
	}
}

func TestImportMergesSmallDirectories(t *testing.T) {
	files, store := map[string]string{}, newMemoryStore(nil)
	for index := range 8 {
		files[fmt.Sprintf("case-%d/tile", index)] = strings.Repeat("x", testMaxTileSize/2)
	}
	_, err := Import(t.Context(), store, createTree(t, files), Location{Bucket: "bucket"}, recordFailures(nil))
	requireNoError(t, err)
	if len(store.uploads) != 1 {
		t.Errorf("uploads are %v, expected one", store.uploads)
	}
}

// retainingStore keeps the tiles of its first upload, whose outcome is unknown.
type retainingStore struct {
	*memoryStore
	once     sync.Once
	retained []client.Tile
}

func (s *retainingStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	results := s.memoryStore.Upload(ctx, bucket, tiles)
	s.once.Do(func() { s.retained, results[0].Err = slices.Clone(tiles), client.ErrUnknownOutcome })
	return results
}

func TestImportDoesNotReuseTheBufferOfAnUnknownOutcome(t *testing.T) {
	store := &retainingStore{memoryStore: newMemoryStore(nil)}
	directory := createTree(t, map[string]string{"a": "aaaa", "b": "bbbb", "c": "cccc"})
	uploader := &importer{Tracker: progress.Tracker{Observer: recordFailures(nil)}, store: store}
	for _, name := range []string{"a", "b", "c"} {
		err := uploader.uploadBatch(t.Context(), []sourceFile{{path: filepath.Join(directory, name), key: name, size: 4}}, 4)
		if expected := map[string]error{"a": client.ErrUnknownOutcome}[name]; !errors.Is(err, expected) {
			t.Fatalf("the upload of %s returned %v, expected %v", name, err, expected)
		}
	}
	if contents := fmt.Sprintf("%s %s %s", store.retained[0].Data, store.tiles["b"].Data, store.tiles["c"].Data); contents != "aaaa bbbb cccc" {
		t.Errorf("the retained tile and the later ones are %q", contents)
	}
}

func TestImportReportsFilesAndCopiesTheRest(t *testing.T) {
	directory := createTree(t, map[string]string{"a": "1", "b": "2", "c": "3", "large": strings.Repeat("x", testMaxTileSize+1)})
	join := func(name string) string { return filepath.Join(directory, name) }
	requireNoError(t, os.Symlink("a", join("link")), syscall.Mkfifo(join("fifo"), 0o644))
	store, failures := newMemoryStore(nil), map[string]string{}
	store.uploadErrors = []error{client.ErrInvalid, client.ErrOverloaded}
	summary, err := Import(t.Context(), store, directory, Location{Bucket: "bucket"}, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, map[string]string{join("a"): "invalid", join("large"): "too large", join("link"): "not a regular", join("fifo"): "not a regular"})
	if expected := (progress.Summary{FoundCount: 6, CopiedCount: 2, CopiedBytes: 2, FailureCount: 4}); summary != expected || len(store.tiles) != 2 {
		t.Errorf("summary is %+v with %d tiles stored, expected %+v", summary, len(store.tiles), expected)
	}
	store.uploadErrors = []error{client.ErrFull}
	if _, err = Import(t.Context(), store, directory, Location{Bucket: "bucket"}, recordFailures(failures)); !errors.Is(err, client.ErrFull) {
		t.Errorf("error is %v, expected ErrFull", err)
	}
}

func TestReadFileDetectsASizeChange(t *testing.T) {
	filePath := filepath.Join(createTree(t, map[string]string{"file": "1234"}), "file")
	for _, size := range []int{0, 3, 4, 5} {
		if err := sourcefile.Read(filePath, make([]byte, size, size+1)); (err == nil) != (size == 4) {
			t.Errorf("error for size %d is %v", size, err)
		}
	}
}

func TestExportStaysInsideTheOutputDirectory(t *testing.T) {
	parent := createTree(t, map[string]string{"outside/file": "old", "output/existing": "old", "output/plain": "old", "output/directory/file": "old"})
	outputDirectory, outsideFile := filepath.Join(parent, "output"), filepath.Join(parent, "outside/file")
	requireNoError(t, os.Symlink("../outside", filepath.Join(outputDirectory, "linked")),
		os.Symlink(outsideFile, filepath.Join(outputDirectory, "link")), os.Link(outsideFile, filepath.Join(outputDirectory, "hard")))
	expected := map[string]string{
		"linked/file": "escapes", "linked/new/file": "escapes", "link": "symbolic link",
		"plain/child": "both a file", "plain/deep/child": "both a file", "directory": "both a file",
	}
	contents := map[string]string{"both": "new", "both-1": "new", "both-2": "new", "both-3": "new", "existing": "new", "hard": "new"}
	for key := range expected {
		contents[key] = "new"
	}
	failures := map[string]string{}
	_, err := Export(t.Context(), newMemoryStore(contents), Location{Bucket: "bucket"}, outputDirectory, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, expected)
	checkTree(t, parent, map[string]string{
		"outside/file": "old", "output/plain": "old", "output/directory/file": "old", "output/existing": "new", "output/hard": "new",
		"output/both": "new", "output/both-1": "new", "output/both-2": "new", "output/both-3": "new",
	})
}

func TestMissingSourcesAreErrors(t *testing.T) {
	store, missing := newMemoryStore(map[string]string{"study-1/a": "x"}), filepath.Join(t.TempDir(), "missing")
	if _, err := Import(t.Context(), store, missing, Location{Bucket: "bucket"}, recordFailures(nil)); !errors.Is(err, fs.ErrNotExist) || store.hasBucket {
		t.Errorf("import: error %v, bucket created: %v", err, store.hasBucket)
	}
	if _, err := Export(t.Context(), store, Location{Bucket: "bucket", Prefix: "study/"}, missing, recordFailures(nil)); err == nil {
		t.Error("export of a prefix without tiles succeeded")
	}
}

// orderedStore records the keys in the order of their uploads.
type orderedStore struct {
	*memoryStore
	orderMutex sync.Mutex
	uploads    [][]string
}

func (s *orderedStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	var keys []string
	for _, each := range tiles {
		keys = append(keys, each.Key)
	}
	s.orderMutex.Lock()
	s.uploads = append(s.uploads, keys)
	s.orderMutex.Unlock()
	return s.memoryStore.Upload(ctx, bucket, tiles)
}

func TestImportWritesMarkersLastAndNotAfterAFailure(t *testing.T) {
	directory := createTree(t, map[string]string{"Z.zarr/_SUCCESS": "", "Z.zarr/labels/_SUCCESS": "", "Z.zarr/labels/a": "a", "Z.zarr/zarr.json": "{}", "S_files/_SUCCESS": ""})
	requireNoError(t, os.Symlink("missing", filepath.Join(directory, "S.dzi")))
	store := &orderedStore{memoryStore: newMemoryStore(map[string]string{})}
	summary, err := Import(t.Context(), store, directory, Location{Bucket: "slides"}, recordFailures(map[string]string{}))
	const expected = "[[Z.zarr/labels/a Z.zarr/zarr.json] [Z.zarr/labels/_SUCCESS] [Z.zarr/_SUCCESS]]"
	if err != nil || fmt.Sprint(store.uploads) != expected || summary.FailureCount != 2 {
		t.Errorf("the uploads are %v, with %+v and %v; expected %s and two failures", store.uploads, summary, err, expected)
	}
}
