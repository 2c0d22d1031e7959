package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"stripeseal/internal/base/durable"
	"stripeseal/internal/tools/sourcefile"
)

// writeFile creates a new file, so that it cannot write through a symbolic or hard link.
func writeFile(directory *os.Root, name string, content io.Reader) error {
	err := createFile(directory, name, content, false)
	if errors.Is(err, fs.ErrExist) {
		return replaceFile(directory, name, content)
	}
	return err
}

func createFile(directory *os.Root, name string, content io.Reader, needsSync bool) error {
	file, err := directory.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|syscall.O_NONBLOCK, 0o666)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil && needsSync {
		err = file.Sync()
	}
	if closeError := file.Close(); err == nil {
		err = closeError
	}
	if err != nil {
		_ = directory.Remove(name) // A truncated tile must not look complete.
	}
	return err
}

// replaceFile keeps an existing regular file until its replacement is durable.
func replaceFile(directory *os.Root, name string, content io.Reader) error {
	info, err := directory.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case info.IsDir():
		if err := removeEmptyTree(directory, name); err != nil {
			return err
		}
	case !info.Mode().IsRegular():
		return fmt.Errorf("the destination is a symbolic link or a special file (mode %v)", info.Mode())
	}
	temporaryName := sourcefile.ReservedPrefix + rand.Text()
	if err := createFile(directory, temporaryName, content, info != nil); err != nil {
		return err
	}
	err = directory.Rename(temporaryName, name)
	if err != nil {
		_ = directory.Remove(temporaryName)
	}
	return err
}

// removeEmptyTree removes the directory name, or returns errFileAndDirectory if it has anything but directories below it.
func removeEmptyTree(parent *os.Root, name string) error {
	entries, err := fs.ReadDir(parent.FS(), name)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			return errFileAndDirectory
		}
		if err := removeEmptyTree(parent, path.Join(name, entry.Name())); err != nil {
			return err
		}
	}
	return parent.Remove(name)
}

// syncPath syncs the file or directory name.
func syncPath(parent *os.Root, name string) error {
	file, err := parent.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return durable.SyncAndClose(file)
}
