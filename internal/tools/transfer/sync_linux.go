package transfer

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncFileSystem makes everything on the file system of directory durable.
func syncFileSystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }
