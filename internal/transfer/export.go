package transfer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
)

var errFileAndDirectory = errors.New("a path is both a file and a directory")

type exporter struct {
	tracker
	store  Store
	source Location
	root   *os.Root
}

// Export copies the tiles below source to outputDirectory, which it creates if needed, and replaces
// existing files. It never writes outside outputDirectory, or through a link at a file's own name.
// A nil error does not imply that Summary.FailureCount is zero.
func Export(ctx context.Context, store Store, source Location, outputDirectory string, observer Observer) (Summary, error) {
	options := client.ListOptions{Prefix: source.Prefix}
	page, err := store.List(ctx, source.Bucket, options)
	if err != nil {
		return Summary{}, fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
	}
	if len(page.Tiles) == 0 && page.NextStartAfter == "" && source.Prefix != "" {
		return Summary{}, fmt.Errorf("no key in the bucket %q starts with %q", source.Bucket, source.Prefix)
	}
	e := &exporter{tracker: tracker{observer: observer}, store: store, source: source}
	if err = os.MkdirAll(outputDirectory, 0o777); err == nil {
		e.root, err = os.OpenRoot(outputDirectory)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("open the output directory %q: %w", outputDirectory, errors.Unwrap(err))
	}
	defer e.root.Close()

	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(batchConcurrency)
	var ancestors keyStack
	for err == nil {
		e.addProgress(len(page.Tiles), 0, 0)
		for _, keys := range e.splitPage(page.Tiles, &ancestors) {
			downloads.Go(func() error { return e.downloadBatch(ctx, keys) })
		}
		if options.StartAfter = page.NextStartAfter; options.StartAfter == "" {
			break
		}
		if page, err = store.List(ctx, source.Bucket, options); err != nil {
			err = fmt.Errorf("list the bucket %q: %w", source.Bucket, err)
		}
	}
	// A failed download cancels the listing, so its error is the cause.
	if downloadError := downloads.Wait(); downloadError != nil {
		err = downloadError
	}
	return e.summary, err
}

// splitPage reports the keys that cannot be files, and divides the others into batches.
func (e *exporter) splitPage(tiles []client.Info, ancestors *keyStack) (batches [][]string) {
	byteCount := maxBatchByteCount
	for _, listed := range tiles {
		name := strings.TrimPrefix(listed.Key, e.source.Prefix)
		err := checkName(name)
		if err == nil {
			err = ancestors.pushName(name)
		}
		if err != nil {
			e.addFailure(listed.Key, err)
			continue
		}
		if byteCount >= maxBatchByteCount {
			batches, byteCount = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], listed.Key)
		byteCount += listed.Size
	}
	return batches
}

func checkName(name string) error {
	components := strings.Split(name, "/")
	switch {
	case name == "" || strings.HasSuffix(name, "/"):
		return errors.New("the key ends with a slash, so it names no file")
	case strings.HasPrefix(name, "/"):
		return errors.New("the key is an absolute path")
	case slices.Contains(components, ".."):
		return errors.New(`the key has a ".." component`)
	case slices.Contains(components, ".") || slices.Contains(components, ""):
		return errors.New(`the key has an empty or "." component`)
	case strings.Contains(name, "\x00"):
		return errors.New("the key has a NUL byte")
	}
	return nil
}

// keyStack holds the accepted names that are prefixes of the latest name of a listing in byte order.
type keyStack []string

// pushName fails for a name below an earlier file, so the file wins whichever is written first.
func (s *keyStack) pushName(name string) error {
	*s = slices.DeleteFunc(*s, func(earlier string) bool { return !strings.HasPrefix(name, earlier) })
	for _, earlier := range *s {
		if strings.HasPrefix(name[len(earlier):], "/") {
			return fmt.Errorf("%w: %q is a file", errFileAndDirectory, earlier)
		}
	}
	*s = append(*s, name)
	return nil
}

func (e *exporter) downloadBatch(ctx context.Context, keys []string) error {
	var buffer client.Buffer
	defer buffer.Release()
	results := e.store.GetBatch(client.WithBuffer(ctx, &buffer), e.source.Bucket, keys)
	var storeError error
	// Consecutive keys share a directory, which is resolved once.
	for start, end := 0, 1; end <= len(keys); end++ {
		if end == len(keys) || path.Dir(keys[end]) != path.Dir(keys[start]) {
			if err := e.writeFiles(keys[start:end], results[start:end]); err != nil {
				storeError = err
			}
			start = end
		}
	}
	return storeError
}

// writeFiles writes tiles of one directory, and returns the last error that must end the export.
func (e *exporter) writeFiles(keys []string, results []client.Result) (storeError error) {
	directoryName := path.Dir(strings.TrimPrefix(keys[0], e.source.Prefix))
	directory, directoryError := e.openDirectory(directoryName)
	if directoryError == nil {
		defer directory.Close()
	}
	var copiedCount int
	var copiedBytes int64
	for index, key := range keys {
		err := results[index].Err
		if isFatal(err) {
			storeError = fmt.Errorf("read %q: %w", key, err)
			continue
		}
		if err == nil {
			if err = directoryError; err == nil {
				err = writeFile(directory, path.Base(key), results[index].Data)
			}
		}
		if err != nil {
			e.addFailure(key, err)
			continue
		}
		copiedCount, copiedBytes = copiedCount+1, copiedBytes+int64(len(results[index].Data))
	}
	e.addProgress(0, copiedCount, copiedBytes)
	return storeError
}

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
func writeFile(directory *os.Root, name string, content []byte) error {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL | syscall.O_NONBLOCK
	file, err := directory.OpenFile(name, flags, 0o666)
	if errors.Is(err, fs.ErrExist) {
		return replaceFile(directory, name, content)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if closeError := file.Close(); err == nil {
		err = closeError
	}
	if err != nil {
		_ = directory.Remove(name) // A truncated tile must not look complete.
	}
	return err
}

// replaceFile keeps an existing regular file until its replacement is completely written.
func replaceFile(directory *os.Root, name string, content []byte) error {
	switch info, err := directory.Lstat(name); {
	case err != nil:
		return err
	case info.IsDir():
		return errFileAndDirectory
	case !info.Mode().IsRegular():
		return fmt.Errorf("the destination is a symbolic link or a special file (mode %v)", info.Mode())
	}
	temporaryName := ".stripeseal-" + rand.Text()
	if err := writeFile(directory, temporaryName, content); err != nil {
		return err
	}
	err := directory.Rename(temporaryName, name)
	if err != nil {
		_ = directory.Remove(temporaryName)
	}
	return err
}
