package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// An overlayfs refuses the rename of a directory of its lower layer with EXDEV. One rename fails, as in a crash.
func TestStateInALowerLayerIsSetAside(t *testing.T) {
	names := []string{"identity", "index/MANIFEST", "index/table", "journal"}
	for failedCall := range len(names) + 3 {
		directory, err := lockDirectory(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer directory.file.Close()
		statePath := directory.getPath(stateDirectoryName)
		for _, name := range names {
			path := filepath.Join(statePath, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		callCount := 0
		directory.renamePath = func(oldPath, newPath string) error {
			if callCount++; callCount == failedCall {
				return syscall.EIO
			}
			if info, err := os.Stat(oldPath); err == nil && info.IsDir() && strings.HasPrefix(oldPath, statePath) {
				return syscall.EXDEV
			}
			return os.Rename(oldPath, newPath)
		}
		if err = errors.Join(directory.requestSetAside(), directory.prepareState()); errors.Is(err, syscall.EIO) {
			err = directory.prepareState()
		}
		paths, listErr := directory.List()
		remaining, readErr := os.ReadDir(statePath)
		if err := errors.Join(err, listErr, readErr); err != nil || len(paths) != 1 || len(remaining) > 0 {
			t.Fatalf("with failedCall %d, the set-aside states are %v and the state has %v, with error %v", failedCall, paths, remaining, err)
		}
		if slices.ContainsFunc(names, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(paths[0], name))
			return string(content) != name
		}) {
			t.Errorf("with failedCall %d, the set-aside state lacks one of %v", failedCall, names)
		}
	}
}
