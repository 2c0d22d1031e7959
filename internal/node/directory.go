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

	"stripeseal/internal/base/durable"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

// A node's directory holds the subdirectory stateDirectoryName, which is all of its SSD state, the
// file setAsideMarkerName while that state waits to be set aside, and the earlier states, numbered
// after setAsidePrefix. It also has the startReserve and movingStateName. The node touches nothing else in it.
const (
	stateDirectoryName = "state"
	setAsideMarkerName = "set-aside-requested"
	// wipeMarkerName is the marker of version 1, which erases the state when it finds one.
	wipeMarkerName = "wipe-requested"
	setAsidePrefix = "set-aside-"
	// movingStateName has the files of a state that is being set aside one file at a time.
	movingStateName = "set-aside-incomplete"
	// maxSetAsideCount bounds the earlier states. A node that would need more does not start.
	maxSetAsideCount = 4
)

// GetStateDirectory returns the path of the SSD state in a node's directory.
func GetStateDirectory(directory string) string { return filepath.Join(directory, stateDirectoryName) }

// lockedDirectory is a node's directory, open with an exclusive flock.
type lockedDirectory struct {
	file       *os.File
	renamePath func(oldPath, newPath string) error
}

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
	return lockedDirectory{file, os.Rename}, nil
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
	if !d.mayExist(stateDirectoryName) && !d.mayExist(movingStateName) {
		return nil
	}
	paths, err := d.List()
	if err != nil {
		return err
	}
	for number := 1; number <= maxSetAsideCount; number++ {
		if path := d.getPath(setAsidePrefix + strconv.Itoa(number)); !slices.Contains(paths, path) {
			return errors.Join(d.moveState(path), d.file.Sync())
		}
	}
	return fmt.Errorf("%d earlier states may still be needed; replace the SSD of %s, and keep it until health is ok", len(paths), d.file.Name())
}

func (d lockedDirectory) mayExist(name string) bool {
	_, err := os.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// moveState gives the state the new path. An overlayfs renames the files of its lower layer, but not the directories.
// A call continues the move that a crash has interrupted.
func (d lockedDirectory) moveState(path string) error {
	statePath, movingPath := d.getPath(stateDirectoryName), d.getPath(movingStateName)
	if !d.mayExist(movingStateName) {
		if err := d.renamePath(statePath, path); !errors.Is(err, syscall.EXDEV) {
			return err
		}
	}
	if d.mayExist(stateDirectoryName) {
		if err := d.moveFiles(statePath, movingPath); err != nil {
			return err
		}
	}
	return d.renamePath(movingPath, path)
}

// moveFiles durably moves the contents of the directory oldPath to newPath, and removes it.
func (d lockedDirectory) moveFiles(oldPath, newPath string) error {
	entries, err := os.ReadDir(oldPath)
	if err == nil {
		err = durable.MkdirAll(newPath, 0o700)
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		movePath, name := d.renamePath, entries[index].Name()
		if entries[index].IsDir() {
			movePath = d.moveFiles
		}
		err = movePath(filepath.Join(oldPath, name), filepath.Join(newPath, name))
	}
	if err == nil {
		err = durable.SyncDirectory(newPath)
	}
	if err != nil {
		return err
	}
	return os.Remove(oldPath)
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
