package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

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
	var recorded mount
	recorded.point, recorded.root, _ = strings.Cut(string(content), "\n")
	current := mount{point: findMountPoint(filepath.Dir(path), statPath)}
	if current.root = findMountRoot(current.point); current == recorded {
		return nil
	}
	if _, err := statPath(path); errors.Is(err, fs.ErrNotExist) && current.isParentOf(recorded) {
		return fmt.Errorf("%s is not mounted; mount it, or remove %s to create the disk where that path leads now", recorded.point, recordPath)
	}
	// A full SSD must not take the disk out of service.
	_ = durable.WriteFile(recordPath, []byte(current.point+"\n"+current.root), 0o644)
	return nil
}

// mount shows the directory root of a file system at point.
type mount struct{ point, root string }

// isParentOf reports whether m may be what remains when the file system of other is not mounted. A container then
// has the same point, with a directory of the host's file system as its root.
func (m mount) isParentOf(other mount) bool {
	if m.point == other.point {
		return m.root != other.root && len(m.root) > 1
	}
	return strings.HasPrefix(other.point, strings.TrimSuffix(m.point, "/")+"/")
}

// findMountRoot returns "" if the system does not tell it.
func findMountRoot(point string) string {
	mounts, _ := procfs.GetMounts()
	for _, listed := range slices.Backward(mounts) {
		if listed.MountPoint == point {
			return listed.Root
		}
	}
	return ""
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
