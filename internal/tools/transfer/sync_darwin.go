package transfer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncFileSystem writes the buffers of all file systems, and then flushes the drive of directory.
func syncFileSystem(directory *os.File) error { return errors.Join(unix.Sync(), directory.Sync()) }
