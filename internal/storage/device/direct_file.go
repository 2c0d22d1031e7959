package device

import (
	"errors"
	"io/fs"
	"os"
	"sync"
)

// directFile is a file with one descriptor that uses the page cache and one that bypasses it.
type directFile struct {
	cached, direct *os.File
	directory      *directoryBackend
	size           int64
	isDevice       bool
	// writebackMutex keeps one cached write from consuming the writeback error of another.
	writebackMutex sync.Mutex
}

func (f *directFile) readAt(buffer []byte, offset int64, isCached bool) error {
	if isCached {
		_, err := f.cached.ReadAt(buffer, offset)
		return err
	}
	skip := int(offset % BlockSize)
	blocks := AllocateBuffer(RoundUp(skip + len(buffer)))
	// The file may end inside the last block.
	if size, err := f.direct.ReadAt(blocks, offset-int64(skip)); size < skip+len(buffer) {
		return err
	}
	copy(buffer, blocks[skip:])
	return nil
}

func (f *directFile) writeAt(buffer []byte, offset int64, isCached bool) error {
	if !isCached {
		_, err := f.direct.WriteAt(buffer, offset)
		return markNoSpace(err)
	}
	f.writebackMutex.Lock()
	defer f.writebackMutex.Unlock()
	if _, err := f.cached.WriteAt(buffer, offset); err != nil {
		return markNoSpace(err)
	}
	return f.describeError("write back", writeBack(f.cached, offset, int64(len(buffer))))
}

func (f *directFile) describeError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return markNoSpace(&fs.PathError{Op: operation, Path: f.direct.Name(), Err: err})
}

func (f *directFile) sync() error { return f.describeError("sync", syncData(f.direct)) }

func (f *directFile) discard(offset, length int64) error {
	return f.describeError("discard", punchHole(f.direct, offset, length))
}

func (f *directFile) getSize() int64 { return f.size }

func (f *directFile) isBlockDevice() bool { return f.isDevice }

func (f *directFile) close() error {
	f.directory.openFiles.Delete(f)
	return errors.Join(f.cached.Close(), f.direct.Close())
}
