package upload

import (
	"io/fs"
	"syscall"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

// getCreationTime returns Unix nanoseconds, or at most 0 if the file system does not record that time.
func getCreationTime(_ string, info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Birthtimespec.Nano()
}
