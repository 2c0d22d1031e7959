package clustertest

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// EvictFile is an fs.WalkDirFunc that removes each file from the page cache.
func EvictFile(path string, entry fs.DirEntry, err error) error {
	if err != nil || !entry.Type().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}
