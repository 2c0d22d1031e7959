package device

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

func disableReadAhead(file *os.File) error {
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
}

func syncData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }

// writeBack sends the dirty pages of a range to the device, and waits. It does not flush the device's cache.
func writeBack(file *os.File, offset, length int64) error {
	return unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// adviseHugePages empties buffer, because pages that are already present would stay small.
func adviseHugePages(buffer []byte) {
	// A kernel without huge pages refuses, and the buffer works as it is.
	if unix.Madvise(buffer, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(buffer, unix.MADV_DONTNEED)
	}
}

// punchHole zeroes the range if the file is a block device that cannot unmap it.
func punchHole(file *os.File, offset, length int64) error {
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	}
	return err
}

// getFragmentSize returns the unit of the block counts of stats. Bsize is only the preferred size of a transfer.
func getFragmentSize(stats *unix.Statfs_t) uint64 { return uint64(stats.Frsize) }

func (f *directFile) getIdentity() (string, error) {
	var info unix.Statx_t
	err := unix.Statx(int(f.direct.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &info)
	return fmt.Sprint(info.Ino, info.Btime.Sec, info.Btime.Nsec), err
}

// getVersionRequest is FS_IOC_GETVERSION, which package unix lacks.
const getVersionRequest = 0x80087601

func (f *directFile) getGeneration() string {
	var info unix.Statx_t
	if unix.Statx(int(f.direct.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME != 0 {
		return ""
	}
	generation, err := unix.IoctlGetInt(int(f.direct.Fd()), getVersionRequest)
	if err != nil { // The file system has no generations either.
		return ""
	}
	return fmt.Sprint(" ", uint32(generation))
}

func (f *directFile) dropCache(offset int64) error {
	return unix.Fadvise(int(f.cached.Fd()), offset, 0, unix.FADV_DONTNEED)
}
