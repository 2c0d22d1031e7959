package device

import (
	"errors"

	"golang.org/x/sys/unix"
)

// FindData returns the first offset at or after offset that is not known to be in a hole, or the
// file's size. It transfers no data. Only synced writes and discards are certain to be reflected.
func FindData(file File, offset int64) (int64, error) {
	if metered, isMetered := file.(*meteredFile); isMetered && offset < file.Size() {
		return metered.backend.findData(offset)
	}
	return offset, nil
}

// FindWrittenData is FindData that also skips the blocks that are allocated but unwritten, as after a power loss.
// Those count as data while the page cache has them.
func FindWrittenData(file File, offset int64) (int64, error) {
	if err := file.(*meteredFile).backend.dropCache(offset); err != nil {
		return 0, err
	}
	return FindData(file, offset)
}

func (*memoryFile) dropCache(int64) error { return nil }

// IsBlockDevice reports whether file, which may be nil, is a raw block device.
func IsBlockDevice(file File) bool {
	metered, isMetered := file.(*meteredFile)
	return isMetered && metered.backend.isBlockDevice()
}

func (f *memoryFile) findData(offset int64) (int64, error) {
	found := f.content.size
	err := f.runLocked(func() error {
		if f.content.isBlockDevice || f.content.blocks[offset/BlockSize] != nil {
			found = offset
			return nil
		}
		for index := range f.content.blocks {
			if index*BlockSize >= offset {
				found = min(found, index*BlockSize)
			}
		}
		return nil
	})
	return found, err
}

func (f *directFile) findData(offset int64) (int64, error) {
	found, err := f.cached.Seek(offset, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO):
		return f.size, nil
	case errors.Is(err, unix.EINVAL): // a block device
		return offset, nil
	}
	return found, err
}
