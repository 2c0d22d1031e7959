package transfer

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/sourcefile"
)

type sourceFile struct {
	path, key string
	size      int
	// record is nil if no manifest describes the file.
	record    *manifestRecord
	condition client.Condition
}

// isStaleMarker reports whether the file is the marker of a slide that was not complete at its export.
func (f *sourceFile) isStaleMarker() bool {
	return f.record != nil && f.record.CompletesNoSlide && tile.IsCompletionMarker(f.key)
}

// verifyContent checks the file against its record, if it has one, and returns the attributes of its tile.
func (f *sourceFile) verifyContent(computeMD5 func() [md5.Size]byte) (client.Attributes, error) {
	if f.record == nil {
		return client.Attributes{ContentType: tile.GetContentType(f.key)}, nil
	}
	digest := computeMD5()
	return f.record.getAttributes(digest), f.record.verifyContent(digest, f.size)
}

type importer struct {
	progress.Tracker
	store       Store
	destination Location
	uploads     *errgroup.Group

	batches batcher[sourceFile]
	// buffers holds *[]byte. The page faults of a new buffer cost more than reading the files.
	buffers sync.Pool
	// duplicates has, for the path of each file whose key has several, the path of another one.
	duplicates map[string]string
	markers    *markerQueue[sourceFile]
	tileCounts tileCounts
	// slides, unless nil, collects the slides to complete, whose markers are then not copied.
	slides *importedSlides
}

// Import copies the regular files below inputDirectory to the directory of destination, whose bucket it creates if
// needed. It does not follow symbolic links below inputDirectory. A nil error does not imply that
// progress.Summary.FailureCount is zero.
func Import(ctx context.Context, store Store, inputDirectory string, destination Location, observer progress.Observer) (progress.Summary, error) {
	return importDirectory(ctx, store, inputDirectory, destination, observer, nil)
}

func importDirectory(ctx context.Context, store Store, inputDirectory string, destination Location, observer progress.Observer, slides *importedSlides) (progress.Summary, error) {
	entries, err := os.ReadDir(inputDirectory)
	if err != nil {
		return progress.Summary{}, fmt.Errorf("read the directory %q: %w", inputDirectory, errors.Unwrap(err))
	}
	if err := ensureBucket(ctx, store, destination.Bucket); err != nil {
		return progress.Summary{}, err
	}
	markers := newMarkerQueue[sourceFile]()
	i := &importer{
		Tracker: progress.Tracker{Observer: markers.recordFailures(observer)}, store: store, destination: destination,
		duplicates: map[string]string{}, markers: markers, tileCounts: tileCounts{}, slides: slides,
	}
	err = i.runUploads(ctx, func(ctx context.Context) {
		i.addEntries(ctx, inputDirectory, destination.getDirectory().Prefix, entries)
	})
	if err != nil {
		return i.Summary, err
	}
	for _, slides := range markers.listGroups() {
		files, err := i.verifyMarkers(ctx, slides)
		if err != nil {
			return i.Summary, err
		}
		if err := i.runUploads(ctx, func(ctx context.Context) {
			for _, file := range files {
				i.addFile(ctx, file)
			}
		}); err != nil {
			return i.Summary, err
		}
	}
	return i.Summary, nil
}

// runUploads returns once the files that addFiles has added are stored.
func (i *importer) runUploads(ctx context.Context, addFiles func(context.Context)) error {
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(batchConcurrency)
	i.uploads, i.batches.startBatch = uploads, func(batch []sourceFile, byteCount int) { i.startUpload(uploadContext, batch, byteCount) }
	addFiles(uploadContext)
	i.batches.flush()
	return cmp.Or(uploads.Wait(), ctx.Err())
}

func (i *importer) addEntries(ctx context.Context, directory, prefix string, entries []fs.DirEntry) {
	var records map[string]*manifestRecord
	var manifestError error
	if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == manifestName }); index >= 0 {
		entries = slices.Delete(entries, index, index+1)
		records, manifestError = readManifest(filepath.Join(directory, manifestName))
	}
	i.addDuplicates(directory, entries, records)
	for chunk := range slices.Chunk(entries, maxBatchFileCount) {
		infos, errs := make([]fs.FileInfo, len(chunk)), make([]error, len(chunk))
		sourcefile.RunConcurrently(len(chunk), func(index int) { infos[index], errs[index] = chunk[index].Info() })
		for index, entry := range chunk {
			if ctx.Err() != nil {
				return
			}
			entryPath, err := filepath.Join(directory, entry.Name()), errs[index]
			if manifestError != nil && !entry.IsDir() {
				err = fmt.Errorf("read %s: %w", manifestName, manifestError)
			}
			if err == nil {
				err = i.addEntry(ctx, entryPath, prefix, infos[index], records[entry.Name()])
			}
			if err != nil {
				i.AddProgress(1, 0, 0)
				i.AddFailure(entryPath, err)
			}
		}
	}
}

// addDuplicates finds the other files of the keys of the escaped files in entries. All are in directory or below it.
func (i *importer) addDuplicates(directory string, entries []fs.DirEntry, records map[string]*manifestRecord) {
	for _, entry := range entries {
		if record := records[entry.Name()]; record != nil && record.Key != nil {
			escapedPath := filepath.Join(directory, entry.Name())
			for _, otherPath := range findDuplicateFiles(directory, *record.Key, entry.Name()) {
				i.duplicates[escapedPath], i.duplicates[otherPath] = otherPath, escapedPath
			}
		}
	}
}

func (i *importer) addEntry(ctx context.Context, entryPath, prefix string, info fs.FileInfo, record *manifestRecord) error {
	key := prefix + info.Name()
	switch {
	case info.IsDir():
		entries, err := os.ReadDir(entryPath)
		i.addEntries(ctx, entryPath, key+"/", entries)
		return err
	case temporaryNamePattern.MatchString(info.Name()):
		return nil
	case !info.Mode().IsRegular():
		return fmt.Errorf("not a regular file (mode %v)", info.Mode())
	case info.Size() > int64(i.store.GetMaxObjectSize()):
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", client.ErrTooLarge, info.Size(), i.store.GetMaxObjectSize())
	case i.duplicates[entryPath] != "":
		return fmt.Errorf("%s has the same key, from another export to this directory; remove the older file", i.duplicates[entryPath])
	case record != nil && record.Key != nil:
		key = prefix + *record.Key
	case strings.HasPrefix(info.Name(), escapedPrefix):
		return fmt.Errorf("%s has no key for this file", manifestName)
	}
	if key == "" && info.Size() == 0 {
		return nil // The root of a bucket has no directory marker.
	}
	if i.slides != nil {
		if i.slides.AddKey(i.destination.getDirectory().Prefix, key); tile.IsCompletionMarker(key) {
			if info.Size() > 0 {
				return fmt.Errorf("the marker has %d bytes; with --complete it must be empty", info.Size())
			}
			return nil
		}
	}
	i.tileCounts.countKey(key)
	file := sourceFile{path: entryPath, key: key, size: int(info.Size()), record: record}
	if _, isMarker := tile.GetMarkedSlide(key); isMarker && info.Name() == tile.CompletionMarker {
		i.markers.markers[strings.TrimSuffix(entryPath, tile.CompletionMarker)] = file
	} else {
		i.addFile(ctx, file)
	}
	return nil
}

func (i *importer) addFile(ctx context.Context, file sourceFile) {
	if file.size > i.store.GetMaxTileSize() {
		i.AddProgress(1, 0, 0)
		i.uploads.Go(func() error { return i.uploadLargeFile(ctx, file) })
	} else {
		i.batches.addItem(file, file.key, file.size)
	}
}

// startUpload blocks while batchConcurrency batches are in flight.
func (i *importer) startUpload(ctx context.Context, batch []sourceFile, byteCount int) {
	if ctx.Err() != nil {
		return
	}
	i.AddProgress(len(batch), 0, 0)
	i.uploads.Go(func() error { return i.uploadBatch(ctx, batch, byteCount) })
}

func (i *importer) uploadBatch(ctx context.Context, files []sourceFile, byteCount int) error {
	// Each file has one more byte than its size, to detect growth.
	pooled, _ := i.buffers.Get().(*[]byte)
	if size := byteCount + len(files); pooled == nil || len(*pooled) < size {
		pooled = new(make([]byte, size+size/8))
	}
	buffer, tiles, errs := *pooled, make([]client.Tile, len(files)), make([]error, len(files))
	for index, file := range files {
		tiles[index] = client.Tile{Key: file.key, Data: buffer[: file.size : file.size+1], CompletesNoSlide: file.isStaleMarker(), Condition: file.condition}
		buffer = buffer[file.size+1:]
	}
	sourcefile.RunConcurrently(len(files), func(index int) {
		if errs[index] = sourcefile.Read(files[index].path, tiles[index].Data); errs[index] == nil {
			tiles[index].Attributes, errs[index] = files[index].verifyContent(func() [md5.Size]byte { return md5.Sum(tiles[index].Data) })
		}
	})
	readCount := 0
	for index, err := range errs {
		if err != nil {
			i.AddFailure(files[index].path, err)
			continue
		}
		files[readCount], tiles[readCount] = files[index], tiles[index]
		readCount++
	}
	wasRepeated, err := i.uploadTiles(ctx, files[:readCount], tiles[:readCount])
	// The client may still send the data of a failed attempt.
	if err == nil && !wasRepeated {
		i.buffers.Put(pooled)
	}
	return err
}

// uploadTiles repeats the tiles that are refused transiently.
func (i *importer) uploadTiles(ctx context.Context, files []sourceFile, tiles []client.Tile) (wasRepeated bool, err error) {
	if len(tiles) == 0 {
		return false, nil
	}
	results, wasRepeated := runWithRetries(ctx, tiles, func(tiles []client.Tile) []client.Result { return i.store.Upload(ctx, i.destination.Bucket, tiles) })
	var copied progress.Summary
	for index, result := range results {
		switch {
		case result.Err == nil:
			copied.Add(progress.Summary{CopiedCount: 1, CopiedBytes: int64(files[index].size)})
		case isTileError(result.Err) || errors.Is(result.Err, client.ErrConditionFailed):
			i.AddFailure(files[index].path, result.Err)
		default:
			err = fmt.Errorf("upload %q: %w", files[index].path, result.Err)
		}
	}
	i.AddSummary(copied)
	return wasRepeated, err
}
