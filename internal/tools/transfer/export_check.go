package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"stripeseal/internal/tools/progress"
)

var errExtraFile = errors.New("the source has no tile for this file")

// checkExportedFiles returns an error unless an import of outputDirectory would store exactly the writtenCount files of an export.
func checkExportedFiles(ctx context.Context, store Store, source Location, outputDirectory string, writtenCount int64, observer progress.Observer) error {
	var fileCount int64
	err := visitDirectories(ctx, outputDirectory, "", func(_, _ string, names []string) { fileCount += int64(len(names)) })
	switch {
	case err != nil:
		return fmt.Errorf("count the files in %q: %w", outputDirectory, err)
	case fileCount == writtenCount:
		return nil
	case fileCount < writtenCount:
		return fmt.Errorf("%d files were written, but %q has only %d; its file system may ignore the case of names", writtenCount, outputDirectory, fileCount)
	}
	err = visitDirectories(ctx, outputDirectory, source.getParentPrefix(), func(directory, prefix string, names []string) {
		records, _ := readManifest(filepath.Join(directory, manifestName)) // Without it, an escaped file has no tile.
		for batch := range slices.Chunk(names, maxBatchFileCount) {
			keys := make([]string, len(batch))
			for index, name := range batch {
				if record := records[name]; record != nil && record.Key != nil {
					name = *record.Key
				}
				keys[index] = prefix + name
			}
			for index, result := range store.HeadBatch(ctx, source.Bucket, keys) {
				if isTileError(result.Err) {
					observer.OnFailure(filepath.Join(directory, batch[index]), errExtraFile)
				}
			}
		}
	})
	return errors.Join(fmt.Errorf("every tile was exported, but %q has %d other files, such as those of deleted tiles, which an import would store; "+
		"remove them, export to an empty directory, or pass --merge", outputDirectory, fileCount-writtenCount), err)
}

// visitDirectories calls visit for directory and each one below it, with its key prefix and the files that an import would store.
func visitDirectories(ctx context.Context, directory, prefix string, visit func(directory, prefix string, names []string)) error {
	entries, err := os.ReadDir(directory)
	// The root of a file system has lost+found, which only its owner can read.
	if err != nil && (!errors.Is(err, fs.ErrPermission) || filepath.Base(directory) != "lost+found") {
		return err
	}
	var names []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case entry.IsDir():
			if err := visitDirectories(ctx, filepath.Join(directory, name), prefix+name+"/", visit); err != nil {
				return err
			}
		case entry.Type().IsRegular() && name != manifestName && !temporaryNamePattern.MatchString(name):
			names = append(names, name)
		}
	}
	visit(directory, prefix, names)
	return ctx.Err()
}
