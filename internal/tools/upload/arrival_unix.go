//go:build unix

package upload

import (
	"io/fs"
	"syscall"
)

// getArrivalTime returns when a file got its name or content here, in Unix nanoseconds. No copy preserves that time.
func getArrivalTime(info fs.FileInfo) int64 { return getChangeTime(info.Sys().(*syscall.Stat_t)) }
