// Package durable writes small files and directories so that they survive a power failure.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteFile atomically creates or replaces the file at path, with mode. If root replaces a file, that keeps its
// owner and mode instead, so that the user of a service can still read it.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	temporary, err := os.CreateTemp(directory, "."+filepath.Base(path)+"-")
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	_, err = temporary.Write(content)
	if previous, statError := os.Stat(path); statError == nil && os.Geteuid() == 0 {
		owner := previous.Sys().(*syscall.Stat_t)
		mode, err = previous.Mode().Perm(), errors.Join(err, temporary.Chown(int(owner.Uid), int(owner.Gid)))
	}
	if err := errors.Join(err, temporary.Chmod(mode), SyncAndClose(temporary)); err != nil {
		return err
	}
	if err := os.Rename(temporary.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// MkdirAll is os.MkdirAll, and syncs the parent of each directory that it creates.
func MkdirAll(path string, mode fs.FileMode) error {
	var parents []string
	for missing := filepath.Clean(path); missing != filepath.Dir(missing); missing = filepath.Dir(missing) {
		if _, err := os.Stat(missing); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(missing))
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, parent := range parents {
		if err := SyncDirectory(parent); err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return SyncAndClose(directory)
}

// SyncAndClose closes file even if the sync fails.
func SyncAndClose(file *os.File) error { return errors.Join(file.Sync(), file.Close()) }
