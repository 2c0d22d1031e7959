package upload

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

// getCreationTime returns Unix nanoseconds, or at most 0 if the file system does not record that time.
func getCreationTime(path string, _ fs.FileInfo) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
