package upload

import (
	"io/fs"
	"syscall"
)

// getArrivalTime returns when a file was created or written here, in Unix nanoseconds. Few copies preserve that time.
func getArrivalTime(info fs.FileInfo) int64 {
	return max(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), info.ModTime().UnixNano())
}

// getCreationTime returns Unix nanoseconds, or at most 0 if the file system does not record that time.
func getCreationTime(_ string, info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()
}
