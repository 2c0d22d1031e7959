package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"stripeseal/internal/base/durable"
)

// The empty mount point of a disk that is not mounted looks like a new disk. So the node's directory records the
// mount point of each capacity disk's path, in a file of its own.

const mountPointFilePrefix = "mount-point-"

// checkMounted returns an error if the file at path is missing, because the file system that it was on is not mounted.
// Otherwise it records that file system's mount point in nodeDirectory.
func checkMounted(nodeDirectory, path string, statPath func(string) (os.FileInfo, error)) error {
	recordPath := filepath.Join(nodeDirectory, fmt.Sprintf("%s%.8x", mountPointFilePrefix, sha256.Sum256([]byte(path))))
	content, _ := os.ReadFile(recordPath) // An unreadable record is written again.
	recorded, current := string(content), findMountPoint(filepath.Dir(path), statPath)
	if current == recorded {
		return nil
	}
	if _, err := statPath(path); errors.Is(err, fs.ErrNotExist) && strings.HasPrefix(recorded, strings.TrimSuffix(current, "/")+"/") {
		return fmt.Errorf("%s is not mounted; mount it, or remove %s to create the disk on %s", recorded, recordPath, current)
	}
	// A full SSD must not take the disk out of service.
	_ = durable.WriteFile(recordPath, []byte(current), 0o644)
	return nil
}

// findMountPoint returns the shortest ancestor of path on the file system that has path, or would have it.
func findMountPoint(path string, statPath func(string) (os.FileInfo, error)) string {
	for parent := filepath.Dir(path); parent != path; path, parent = parent, filepath.Dir(parent) {
		info, err := statPath(path)
		parentInfo, parentErr := statPath(parent)
		if err == nil && parentErr == nil && info.Sys().(*syscall.Stat_t).Dev != parentInfo.Sys().(*syscall.Stat_t).Dev {
			break
		}
	}
	return path
}
