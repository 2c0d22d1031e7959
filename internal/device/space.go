package device

import "golang.org/x/sys/unix"

// statBlockSize is the unit of st_blocks.
const statBlockSize = 512

// Space is the size of a file system and the part of it that can still be allocated, in bytes.
type Space struct {
	Total, Free int64
	// FileAllocatedSize is what the file of GetFileSystemSpace has allocated.
	FileAllocatedSize int64
}

func convertToSpace(stats *unix.Statfs_t) Space {
	if stats.Blocks == 0 { // The file system reports no size.
		return Space{Total: unlimitedSpace, Free: unlimitedSpace}
	}
	return Space{Total: int64(stats.Blocks * uint64(stats.Bsize)), Free: int64(stats.Bavail * uint64(stats.Bsize))}
}

func (f *meteredFile) GetFileSystemSpace() (Space, error) { return f.backend.getFileSystemSpace() }

func (f *directFile) getFileSystemSpace() (Space, error) {
	var stats unix.Statfs_t
	if err := unix.Fstatfs(int(f.direct.Fd()), &stats); err != nil {
		return Space{}, f.describeError("fstatfs", err)
	}
	var fileStats unix.Stat_t
	err := unix.Fstat(int(f.direct.Fd()), &fileStats)
	space := convertToSpace(&stats)
	space.FileAllocatedSize = fileStats.Blocks * statBlockSize
	return space, f.describeError("fstat", err)
}

func (b *directoryBackend) getSpace() (Space, error) {
	var stats unix.Statfs_t
	err := unix.Statfs(b.path, &stats)
	return convertToSpace(&stats), err
}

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
