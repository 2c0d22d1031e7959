package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A node's directory holds the subdirectory stateDirectoryName, which is all of its SSD state, and
// the file wipeMarkerName while that state awaits its removal. The node touches nothing else in it.
const (
	stateDirectoryName = "state"
	wipeMarkerName     = "wipe-requested"
)

// GetStateDirectory returns the path of the SSD state in a node's directory.
func GetStateDirectory(directory string) string { return filepath.Join(directory, stateDirectoryName) }

// lockedDirectory is a node's directory, open with an exclusive flock.
type lockedDirectory struct{ file *os.File }

func lockDirectory(path string) (lockedDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return lockedDirectory{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return lockedDirectory{}, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		return lockedDirectory{}, fmt.Errorf("directory %s is in use by another node process: %w", path, err)
	}
	return lockedDirectory{file}, nil
}

func (d lockedDirectory) getPath(name string) string { return filepath.Join(d.file.Name(), name) }

// requestWipe durably marks the SSD state for removal at the next start.
func (d lockedDirectory) requestWipe() error {
	if err := os.WriteFile(d.getPath(wipeMarkerName), nil, 0o600); err != nil {
		return err
	}
	return d.file.Sync()
}

// prepareState completes a requested wipe, and creates the state directory if it is missing.
func (d lockedDirectory) prepareState() error {
	if _, err := os.Stat(d.getPath(wipeMarkerName)); err == nil {
		if err := errors.Join(os.RemoveAll(d.getPath(stateDirectoryName)), d.file.Sync()); err != nil {
			return fmt.Errorf("wipe the SSD state: %w", err)
		}
		if err := os.Remove(d.getPath(wipeMarkerName)); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.MkdirAll(d.getPath(stateDirectoryName), 0o700), d.file.Sync())
}
