package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

// A node's directory holds the subdirectory stateDirectoryName, which is all of its SSD state, the
// file setAsideMarkerName while that state waits to be set aside, and the earlier states, numbered
// after setAsidePrefix. The node touches nothing else in it.
const (
	stateDirectoryName = "state"
	setAsideMarkerName = "set-aside-requested"
	// wipeMarkerName is the marker of version 1, which erases the state when it finds one.
	wipeMarkerName = "wipe-requested"
	setAsidePrefix = "set-aside-"
	// maxSetAsideCount bounds the earlier states. A node that would need more does not start.
	maxSetAsideCount = 4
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

// requestSetAside durably marks the SSD state, which the next start then sets aside.
func (d lockedDirectory) requestSetAside() error {
	if err := os.WriteFile(d.getPath(setAsideMarkerName), nil, 0o600); err != nil {
		return err
	}
	return d.file.Sync()
}

// prepareState completes a requestSetAside, and creates the state directory if it is missing.
func (d lockedDirectory) prepareState() error {
	for _, marker := range []string{setAsideMarkerName, wipeMarkerName} {
		if _, err := os.Stat(d.getPath(marker)); err == nil {
			if err := d.setAsideState(); err != nil {
				return fmt.Errorf("set the SSD state aside: %w", err)
			}
			if err := os.Remove(d.getPath(marker)); err != nil {
				return err
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(d.file.Sync(), os.MkdirAll(d.getPath(stateDirectoryName), 0o700), d.file.Sync())
}

func (d lockedDirectory) setAsideState() error {
	if _, err := os.Stat(d.getPath(stateDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	paths, err := d.List()
	if err != nil {
		return err
	}
	for number := 1; number <= maxSetAsideCount; number++ {
		if path := d.getPath(setAsidePrefix + strconv.Itoa(number)); !slices.Contains(paths, path) {
			return errors.Join(os.Rename(d.getPath(stateDirectoryName), path), d.file.Sync())
		}
	}
	return fmt.Errorf("%d earlier states may still be needed; replace the SSD of %s, and keep it until health is ok", len(paths), d.file.Name())
}

// List implements SetAsideStates. The names are paths.
func (d lockedDirectory) List() (paths []string, err error) {
	for number := 1; number <= maxSetAsideCount; number++ {
		path := d.getPath(setAsidePrefix + strconv.Itoa(number))
		if _, err := os.Lstat(path); err == nil {
			paths = append(paths, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return paths, nil
}

// OpenDisk implements SetAsideStates.
func (lockedDirectory) OpenDisk(path string) (device.Disk, error) {
	return device.OpenDirectory(path, device.Options{})
}

// ReadStore implements SetAsideStates.
func (lockedDirectory) ReadStore(path string, read func(kv.Reader) error) error {
	directory, err := device.OpenDirectory(path, device.Options{})
	if err != nil {
		return err
	}
	// Damage is also the error of the read that finds it.
	store, err := kv.OpenPebble(directory, indexDirectoryName, kv.PebbleOptions{IsReadOnly: true, OnFailure: func(error) {}})
	if err != nil {
		return err
	}
	return errors.Join(read(store), store.Close())
}

// Remove implements SetAsideStates.
func (d lockedDirectory) Remove(path string) error {
	return errors.Join(os.RemoveAll(path), d.file.Sync())
}
