package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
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
	"stripeseal/internal/base/tile"
)

var errFileAndDirectory = errors.New("a path is both a file and a directory; remove what the output directory has there, or export to an empty directory")

type exporter struct {
	tracker
	store       Store
	source      Location
	root        *os.Root
	fileSystems fileSystemSet
	manifests   manifestWriter
	// wasEmpty means that root had no file of an earlier export.
	wasEmpty bool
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
// A nil error implies that the copies are durable, but not that Summary.FailureCount is zero.
// It deletes no file, but fails after the copy if outputDirectory has other files, whose paths observer gets.
func Export(ctx context.Context, store Store, source Location, outputDirectory string, observer Observer) (Summary, error) {
	summary, err := ExportAndMerge(ctx, store, source, outputDirectory, observer)
	if err == nil && summary.FailureCount == 0 {
		err = checkExportedFiles(ctx, store, source, outputDirectory, summary.CopiedCount, observer)
	}
	return summary, err
}

// ExportAndMerge is Export, but accepts other files in outputDirectory.
func ExportAndMerge(ctx context.Context, store Store, source Location, outputDirectory string, observer Observer) (Summary, error) {
	return exportAndSync(ctx, store, source, outputDirectory, observer, syncFileSystem)
}

func exportAndSync(ctx context.Context, store Store, source Location, outputDirectory string, observer Observer, syncOutput func(*os.File) error) (Summary, error) {
	selection := tile.Selection{Prefix: source.Prefix}
	getNextPage, stopListing := iter.Pull2(ListSelection(ctx, retryingLister{store}, source.Bucket, selection))
	defer stopListing()
	page, err, hasPage := getNextPage()
	if err != nil {
		return Summary{}, fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
	}
	if !hasPage && source.Prefix != "" {
		return Summary{}, fmt.Errorf("no key in the bucket %q is selected by %q", source.Bucket, source.Prefix)
	}
	e := &exporter{tracker: tracker{observer: observer}, store: store, source: source}
	if err = os.MkdirAll(outputDirectory, 0o777); err == nil {
		e.root, err = os.OpenRoot(outputDirectory)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("open the output directory %q: %w", outputDirectory, errors.Unwrap(err))
	}
	defer e.root.Close()
	defer e.fileSystems.closeDirectories()
	if err := e.fileSystems.addDirectory(e.root); err != nil {
		return Summary{}, fmt.Errorf("open the output directory %q: %w", outputDirectory, errors.Unwrap(err))
	}
	e.wasEmpty = isEmptyDirectory(e.root)

	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(batchConcurrency)
	var namer fileNamer
	for hasPage && err == nil {
		e.addProgress(len(page), 0, 0)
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
	if syncError := e.fileSystems.syncAll(syncOutput); syncError != nil {
		err = errors.Join(err, fmt.Errorf("sync the output directory %q: %w", outputDirectory, syncError))
	}
	return e.summary, err
}

// download is the keys of one read, and the file of each.
type download struct {
	keys  []string
	files []exportedFile
}

// splitPage divides a page of the listing into downloads.
func (e *exporter) splitPage(tiles []client.Info, namer *fileNamer) (batches []download) {
	byteCount := maxBatchByteCount
	for _, listed := range tiles {
		if byteCount >= maxBatchByteCount {
			batches, byteCount = append(batches, download{}), 0
		}
		batch := &batches[len(batches)-1]
		batch.keys = append(batch.keys, listed.Key)
		batch.files = append(batch.files, namer.assignFile(strings.TrimPrefix(listed.Key, e.source.getParentPrefix())))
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
	// Consecutive keys share a directory, which is resolved once.
	for start, end := 0, 1; end <= len(results); end++ {
		if end == len(results) || batch.files[end].directory != batch.files[start].directory {
			if err := e.writeFiles(ctx, download{batch.keys[start:end], batch.files[start:end]}, results[start:end]); err != nil {
				storeError = err
			}
			start = end
		}
	}
	return storeError
}

// writeFiles writes tiles of one directory, and returns the last error that must end the export.
func (e *exporter) writeFiles(ctx context.Context, batch download, results []client.Result) (storeError error) {
	directory, directoryError := e.openDirectory(path.Clean(batch.files[0].directory))
	if directoryError == nil {
		defer directory.Close()
		directoryError = e.fileSystems.addDirectory(directory)
	}
	var writtenKeys []string
	var records []manifestRecord
	var writtenBytes int64
	for index, key := range batch.keys {
		result := &results[index]
		if isFatal(result.Err) {
			storeError = fmt.Errorf("read %q: %w", key, result.Err)
			continue
		}
		fileMD5, err := result.Info.MD5, cmp.Or(directoryError, result.Err)
		if errors.Is(err, client.ErrLargeObject) {
			fileMD5, err = e.downloadLargeObject(ctx, directory, batch.files[index].name, result.Info)
		} else if err == nil {
			err = writeFile(directory, batch.files[index].name, bytes.NewReader(result.Data))
			if result.Info.GetPartCount() > 0 {
				fileMD5 = md5.Sum(result.Data)
			}
		}
		if err == nil {
			records = append(records, newManifestRecord(batch.files[index], &result.Info, fileMD5))
			err = e.checkDuplicateFiles(key, batch.files[index])
		}
		if err != nil {
			e.addFailure(key, err)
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
			e.addFailure(key, fmt.Errorf("write %s: %w", manifestName, err))
		}
		return storeError
	}
	e.addProgress(0, len(writtenKeys), writtenBytes)
	return storeError
}

// checkDuplicateFiles returns an error if an earlier export has left another file for key than written.
func (e *exporter) checkDuplicateFiles(key string, written exportedFile) error {
	if e.wasEmpty {
		return nil
	}
	if paths := findDuplicateFiles(e.root.Name(), strings.TrimPrefix(key, e.source.getParentPrefix()), written.directory+written.name); len(paths) > 0 {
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

// writeFile creates a new file, so that it cannot write through a symbolic or hard link.
func writeFile(directory *os.Root, name string, content io.Reader) error {
	err := createFile(directory, name, content, false)
	if errors.Is(err, fs.ErrExist) {
		return replaceFile(directory, name, content)
	}
	return err
}

func createFile(directory *os.Root, name string, content io.Reader, needsSync bool) error {
	file, err := directory.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, 0o666)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil && needsSync {
		err = file.Sync()
	}
	if closeError := file.Close(); err == nil {
		err = closeError
	}
	if err != nil {
		_ = directory.Remove(name) // A truncated tile must not look complete.
	}
	return err
}

// replaceFile keeps an existing regular file until its replacement is durable.
func replaceFile(directory *os.Root, name string, content io.Reader) error {
	info, err := directory.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.IsDir():
		if err := removeEmptyTree(directory, name); err != nil {
			return err
		}
	case !info.Mode().IsRegular():
		return fmt.Errorf("the destination is a symbolic link or a special file (mode %v)", info.Mode())
	}
	temporaryName := reservedPrefix + rand.Text()
	if err := createFile(directory, temporaryName, content, info != nil); err != nil {
		return err
	}
	err = directory.Rename(temporaryName, name)
	if err != nil {
		_ = directory.Remove(temporaryName)
	}
	return err
}

// removeEmptyTree removes the directory name, or returns errFileAndDirectory if it has anything but directories below it.
func removeEmptyTree(parent *os.Root, name string) error {
	entries, err := fs.ReadDir(parent.FS(), name)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			return errFileAndDirectory
		}
		if err := removeEmptyTree(parent, path.Join(name, entry.Name())); err != nil {
			return err
		}
	}
	return parent.Remove(name)
}
