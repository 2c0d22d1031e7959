package device

import (
	"errors"

	"golang.org/x/sys/unix"
)

// statBlockSize is the unit of st_blocks.
const statBlockSize = 512

// minFreeInodeCount covers the files that a node creates at its start.
const minFreeInodeCount = 16

const lowFreeInodeCount = 256

// Space is the size of a file system and the part of it that can still be allocated, in bytes.
type Space struct {
	Total, Free int64
	// FileAllocatedSize is what the file of GetFileSystemSpace has allocated.
	FileAllocatedSize int64
	// FileSystemID is equal for two files of one file system, or 0 if it is unknown.
	FileSystemID uint64
	// IsOutOfInodes means that fewer than minFreeInodeCount files can be created.
	IsOutOfInodes bool
	// IsLowOnInodes means that fewer than lowFreeInodeCount can.
	IsLowOnInodes bool
}

// querySpace gives no limit for a file system that does not support statfs, or reports no size.
func querySpace(statfs func(*unix.Statfs_t) error) (Space, error) {
	var stats unix.Statfs_t
	if err := statfs(&stats); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return Space{}, err
	}
	if stats.Blocks == 0 {
		return Space{Total: unlimitedSpace, Free: unlimitedSpace}, nil
	}
	return Space{
		Total: int64(stats.Blocks * getFragmentSize(&stats)), Free: int64(stats.Bavail * getFragmentSize(&stats)),
		IsOutOfInodes: stats.Files > 0 && stats.Ffree < minFreeInodeCount, IsLowOnInodes: stats.Files > 0 && stats.Ffree < lowFreeInodeCount,
	}, nil
}

// GetSpace returns the present space of the directory's file system.
func (d *Directory) GetSpace() (Space, error) { return d.getSpace() }

func (f *meteredFile) GetFileSystemSpace() (Space, error) { return f.backend.getFileSystemSpace() }

func (f *directFile) getFileSystemSpace() (Space, error) {
	descriptor := int(f.direct.Fd())
	space, err := querySpace(func(stats *unix.Statfs_t) error { return unix.Fstatfs(descriptor, stats) })
	if err != nil {
		return Space{}, f.describeError("fstatfs", err)
	}
	var fileStats unix.Stat_t
	err = unix.Fstat(descriptor, &fileStats)
	space.FileAllocatedSize = fileStats.Blocks * statBlockSize
	space.FileSystemID = uint64(fileStats.Dev) //nolint:unconvert // The type of Dev depends on the platform.
	return space, f.describeError("fstat", err)
}

// GetPathSpace returns the present space of the file system of path.
func GetPathSpace(path string) (Space, error) {
	return querySpace(func(stats *unix.Statfs_t) error { return unix.Statfs(path, stats) })
}

func (b *directoryBackend) getSpace() (Space, error) { return GetPathSpace(b.path) }

func (f *memoryFile) getFileSystemSpace() (Space, error) {
	space := Space{Total: unlimitedSpace, Free: unlimitedSpace}
	err := f.runLocked(func() error {
		if capacity := f.backend.disk.capacity; capacity > 0 {
			space = Space{Total: capacity, Free: max(0, capacity-f.backend.disk.sumAllocatedSize()), FileAllocatedSize: int64(len(f.content.blocks)) * BlockSize}
		}
		return nil
	})
	return space, err
}
