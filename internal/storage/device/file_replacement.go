package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ErrFileReplaced describes an open file that the next start would not find. Its descriptor still works.
var ErrFileReplaced = errors.New("displaced: an open file has been deleted, renamed or replaced")

// CheckPath returns an error that matches ErrFileReplaced if file is known to be deleted, so that its close destroys it.
// A renamed or hidden file keeps its data. Any other error means that this is unknown. It blocks while the file system hangs.
func CheckPath(file File) error {
	metered := file.(*meteredFile)
	direct, isDirect := metered.getStoredFile().(*directFile)
	if !isDirect {
		return nil
	}
	defer metered.disk.pending.begin().Add(-1)
	pathErr := direct.checkPath()
	if errors.Is(pathErr, ErrFileReplaced) {
		if opened, err := direct.direct.Stat(); err != nil || opened.Sys().(*syscall.Stat_t).Nlink > 0 {
			return err
		}
	}
	return pathErr
}

// CheckPaths is CheckPath for the file requiredName, which must exist, and for the open files whose names
// have prefix. Their owner must close those before it removes or replaces them.
func (d *Directory) CheckPaths(requiredName, prefix string) error {
	defer d.pending.begin().Add(-1)
	_, result := statPath(filepath.Join(d.files.path, requiredName))
	for file, name := range d.files.openFiles.Range {
		if errors.Is(result, ErrFileReplaced) {
			break
		}
		if strings.HasPrefix(name.(string), prefix) {
			if err := file.(*directFile).checkPath(); err != nil && !errors.Is(err, fs.ErrClosed) {
				result = err
			}
		}
	}
	return result
}

func statPath(path string) (fs.FileInfo, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, fmt.Errorf("%w: %s", ErrFileReplaced, path)
	}
	return info, err
}

// checkPath skips a block device, because udev recreates its links at any time.
func (f *directFile) checkPath() error {
	if f.isDevice {
		return nil
	}
	current, pathErr := statPath(f.direct.Name())
	// In this order, a file that is closed and then removed meanwhile gives fs.ErrClosed.
	opened, err := f.direct.Stat()
	if err != nil {
		return err
	}
	if pathErr == nil && !os.SameFile(current, opened) {
		return fmt.Errorf("%w: %s", ErrFileReplaced, f.direct.Name())
	}
	return pathErr
}
