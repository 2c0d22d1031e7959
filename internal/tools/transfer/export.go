package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/durable"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

var errFileAndDirectory = errors.New("a path is both a file and a directory; remove what the output directory has there, or export to an empty directory")

// syncConcurrency files of each batch are synced at a time, after all writes, to share the file system's commits.
// Each file needs its own sync: syncfs returns success without asking a FUSE server.
const syncConcurrency = 32

type exporter struct {
	progress.Tracker
	store     Store
	source    Location
	root      *os.Root
	manifests manifestWriter
	// wasEmpty means that root had no file of an earlier export.
	wasEmpty bool
	markers  *markerQueue[exportedMarker]
	// isStale has the keys of the markers that complete no slide.
	isStale map[string]bool
	// tileCounts has those of the slides, by the keys of their markers.
	tileCounts map[string]int64
	// listedCounts has the tiles that the listing has had.
	listedCounts tileCounts
	// lastSlides is those of the last key of invalidateMarkers.
	lastSlides []string
}

// ResolveExportSource returns the directory of source, so that Export writes its content without its name. It fails
// if that would omit a sibling which the credential can read.
func ResolveExportSource(ctx context.Context, store Lister, source Location) (Location, error) {
	keys, prefixes := source.getSiblings()
	for tiles, err := range listTiles(ctx, retryingLister{store}, source.Bucket, keys, prefixes) {
		switch {
		case err == nil:
			return source, fmt.Errorf("the name %q also selects %q; pass --keep-name to export that too, "+
				"or append a slash to export only the directory", source.Prefix, tiles[0].Key)
		case !errors.Is(err, client.ErrDenied):
			return source, fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
		}
	}
	return source.getDirectory(), nil
}

// Export copies the tiles of source to outputDirectory, which it creates if needed, and replaces existing files.
// The path of a file is its key after the last slash of source.Prefix.
// It never writes outside outputDirectory, or through a link at a file's own name.
// What a file cannot hold of its tile goes into the manifest of its directory, for Import.
// A nil error implies that the copies are durable, but not that progress.Summary.FailureCount is zero.
// It deletes no file, but fails after the copy if outputDirectory has other files, whose paths observer gets.
func Export(ctx context.Context, store Store, source Location, outputDirectory string, observer progress.Observer) (progress.Summary, error) {
	summary, err := ExportAndMerge(ctx, store, source, outputDirectory, observer)
	if err == nil && summary.FailureCount == 0 {
		err = checkExportedFiles(ctx, store, source, outputDirectory, summary.CopiedCount, observer)
	}
	return summary, err
}

// ExportAndMerge is Export, but accepts other files in outputDirectory.
func ExportAndMerge(ctx context.Context, store Store, source Location, outputDirectory string, observer progress.Observer) (progress.Summary, error) {
	selection := tile.Selection{Prefix: source.Prefix}
	start, startError := readFeedEnd(ctx, store, source)
	getNextPage, stopListing := iter.Pull2(ListSelection(ctx, retryingLister{store}, source.Bucket, selection))
	defer stopListing()
	page, err, hasPage := getNextPage()
	if err != nil {
		return progress.Summary{}, fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
	}
	if !hasPage && source.Prefix != "" {
		return progress.Summary{}, fmt.Errorf("no key in the bucket %q is selected by %q", source.Bucket, source.Prefix)
	}
	markers := newMarkerQueue[exportedMarker]()
	e := &exporter{Tracker: progress.Tracker{Observer: markers.recordFailures(observer)}, store: store, source: source, markers: markers}
	e.isStale, e.tileCounts, e.listedCounts = map[string]bool{}, map[string]int64{}, tileCounts{}
	if err = durable.MkdirAll(outputDirectory, 0o777); err == nil {
		e.root, err = os.OpenRoot(outputDirectory)
	}
	if err != nil {
		return progress.Summary{}, fmt.Errorf("open the output directory %q: %w", outputDirectory, errors.Unwrap(err))
	}
	defer e.root.Close()
	e.wasEmpty = isEmptyDirectory(e.root)

	parent := ctx
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(batchConcurrency)
	var namer fileNamer
	for hasPage && err == nil {
		if err = e.invalidateMarkers(page); err != nil {
			break
		}
		e.AddProgress(len(page), 0, 0)
		for _, batch := range e.splitPage(page, &namer) {
			downloads.Go(func() error { return e.downloadBatch(ctx, batch) })
		}
		page, err, hasPage = getNextPage()
		if err = cmp.Or(err, ctx.Err()); err != nil {
			err = fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
		}
	}
	// A failed download cancels ctx, so its error is the cause.
	if downloadError := downloads.Wait(); downloadError != nil {
		err = downloadError
	}
	if err == nil {
		err = e.exportMarkers(parent, start, startError)
	}
	return e.Summary, err
}

// download is the keys of one read, and the file of each.
type download struct {
	keys  []string
	files []exportedFile
}

// splitPage divides a page of the listing into downloads, and queues its markers.
func (e *exporter) splitPage(tiles []client.Info, namer *fileNamer) (batches []download) {
	byteCount := maxBatchByteCount
	for _, listed := range tiles {
		e.listedCounts.countKey(listed.Key)
		file := namer.assignFile(strings.TrimPrefix(listed.Key, e.source.getParentPrefix()))
		if slide, isMarker := tile.GetMarkedSlide(listed.Key); isMarker {
			e.markers.markers[slide] = exportedMarker{file, listed.Size}
			continue
		}
		if byteCount >= maxBatchByteCount {
			batches, byteCount = append(batches, download{}), 0
		}
		batch := &batches[len(batches)-1]
		batch.keys = append(batch.keys, listed.Key)
		batch.files = append(batch.files, file)
		byteCount += listed.Size
	}
	return batches
}

func (e *exporter) downloadBatch(ctx context.Context, batch download) error {
	var buffer client.Buffer
	defer buffer.Release()
	results, _ := retryResults(ctx, batch.keys, isOverloaded, func(keys []string) []client.Result {
		return e.store.GetBatch(client.WithBuffer(ctx, &buffer), e.source.Bucket, keys)
	})
	var storeError error
	var directoryNames []string
	// Consecutive keys share a directory, which is resolved once.
	for start, end := 0, 1; end <= len(results); end++ {
		if end < len(results) && batch.files[end].directory == batch.files[start].directory {
			continue
		}
		name := path.Clean(batch.files[start].directory)
		if directory, err := e.openDirectory(name); err != nil {
			for _, key := range batch.keys[start:end] {
				e.AddFailure(key, err)
			}
		} else {
			part := download{batch.keys[start:end], batch.files[start:end]}
			storeError = cmp.Or(e.writeFiles(ctx, directory, part, results[start:end]), directory.Close(), storeError)
			directoryNames = append(directoryNames, name)
		}
		start = end
	}
	return errors.Join(storeError, e.syncDirectories(directoryNames))
}

// syncDirectories also syncs the ancestors of names, any of which an interrupted export may have created.
func (e *exporter) syncDirectories(names []string) error {
	var failures []error
	isSynced := map[string]bool{}
	for _, name := range names {
		for ; !isSynced[name]; name = path.Dir(name) {
			isSynced[name] = true
			if err := syncPath(e.root, name); err != nil {
				failures = append(failures, fmt.Errorf("sync the directory %q: %w", name, progress.RemovePath(err)))
			}
		}
	}
	return errors.Join(failures...)
}

// writeFiles writes tiles of one directory, and returns the last error that must end the export.
func (e *exporter) writeFiles(
	ctx context.Context, directory *os.Root, batch download, results []client.Result,
) (storeError error) {
	fileMD5s, writeErrors := make([][md5.Size]byte, len(results)), make([]error, len(results))
	// Only the replacement of a file waits for a sync. Concurrent creations would contend for the directory's lock.
	writerCount := syncConcurrency
	if e.wasEmpty {
		writerCount = 1
	}
	sched.RunLimited(sched.Real{}, len(results), writerCount, func(index int) {
		fileMD5s[index], writeErrors[index] = e.writeTile(ctx, directory, batch.files[index].name, &results[index])
	})
	sched.RunLimited(sched.Real{}, len(results), syncConcurrency, func(index int) {
		if writeErrors[index] == nil {
			writeErrors[index] = syncPath(directory, batch.files[index].name)
		}
	})
	var writtenKeys []string
	var records []manifestRecord
	var writtenBytes int64
	for index, key := range batch.keys {
		result := &results[index]
		if isFatal(result.Err) {
			storeError = fmt.Errorf("read %q: %w", key, result.Err)
			continue
		}
		err := writeErrors[index]
		if err == nil {
			record := newManifestRecord(batch.files[index], &result.Info, fileMD5s[index])
			if record.CompletesNoSlide = e.isStale[key]; !record.CompletesNoSlide {
				record.TileCount = e.tileCounts[key]
				if slide, isMarker := tile.GetMarkedSlide(key); isMarker {
					record.ImagePartCount = e.listedCounts[slide].partCount
				}
			}
			records = append(records, record)
			err = e.checkDuplicateFiles(key, batch.files[index])
		}
		if err != nil {
			e.AddFailure(key, err)
			continue
		}
		writtenKeys = append(writtenKeys, key)
		writtenBytes += int64(result.Info.Size)
	}
	if len(records) == 0 {
		return storeError
	}
	if err := e.manifests.appendManifest(directory, records); err != nil {
		for _, key := range writtenKeys {
			e.AddFailure(key, fmt.Errorf("write %s: %w", manifestName, err))
		}
		return storeError
	}
	e.AddProgress(0, len(writtenKeys), writtenBytes)
	return storeError
}

// writeTile returns the MD5 of the file.
func (e *exporter) writeTile(
	ctx context.Context, directory *os.Root, name string, result *client.Result,
) ([md5.Size]byte, error) {
	fileMD5 := result.Info.MD5
	switch {
	case errors.Is(result.Err, client.ErrLargeObject):
		return e.downloadLargeObject(ctx, directory, name, result.Info)
	case result.Err != nil:
		return fileMD5, result.Err
	case result.Info.GetPartCount() > 0:
		fileMD5 = md5.Sum(result.Data)
	}
	return fileMD5, writeFile(directory, name, bytes.NewReader(result.Data))
}

// checkDuplicateFiles returns an error if an earlier export has left another file for key than written.
func (e *exporter) checkDuplicateFiles(key string, written exportedFile) error {
	if e.wasEmpty {
		return nil
	}
	relativeKey := strings.TrimPrefix(key, e.source.getParentPrefix())
	if paths := findDuplicateFiles(e.root.Name(), relativeKey, written.directory+written.name); len(paths) > 0 {
		return fmt.Errorf("an earlier export has left another file for this key, so an import would refuse both; remove %s", strings.Join(paths, " and "))
	}
	return nil
}

func isEmptyDirectory(root *os.Root) bool {
	directory, err := root.Open(".")
	if err != nil {
		return false
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// isOverloaded selects the reads that are repeated. An unreadable tile would delay each of its batches in vain.
func isOverloaded(err error) bool { return errors.Is(err, client.ErrOverloaded) }

// isFatal reports a read error that every later read would have too. One unreadable tile is not fatal.
func isFatal(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNoSuchBucket) ||
		errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}

func (e *exporter) openDirectory(name string) (*os.Root, error) {
	err := e.root.MkdirAll(name, 0o777)
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrExist) {
		if info, statError := e.root.Stat(name); statError == nil && !info.IsDir() || errors.Is(statError, syscall.ENOTDIR) {
			return nil, errFileAndDirectory
		}
	} else if err != nil {
		return nil, err
	}
	return e.root.OpenRoot(name)
}
