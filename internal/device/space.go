package device

import "golang.org/x/sys/unix"

// Space is the size of a file system and the part of it that can still be allocated, in bytes.
type Space struct{ Total, Free int64 }

func convertToSpace(stats *unix.Statfs_t) Space {
	return Space{Total: int64(stats.Blocks * uint64(stats.Bsize)), Free: int64(stats.Bavail * uint64(stats.Bsize))}
}

func (f *meteredFile) GetFileSystemSpace() (Space, error) { return f.backend.getFileSystemSpace() }

func (f *directFile) getFileSystemSpace() (Space, error) {
	var stats unix.Statfs_t
	err := unix.Fstatfs(int(f.direct.Fd()), &stats)
	return convertToSpace(&stats), f.describeError("fstatfs", err)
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
			space = Space{Total: capacity, Free: max(0, capacity-f.backend.disk.sumAllocatedSize())}
		}
		return nil
	})
	return space, err
}
