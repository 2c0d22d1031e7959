package transfer

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"stripeseal/internal/tools/sourcefile"
)

const (
	// escapedPrefix starts the name of a file whose key is not a usable path. The manifest has the key.
	escapedPrefix     = sourcefile.ReservedPrefix + "tile-"
	maxFileNameLength = 255
)

// temporaryNamePattern matches the unfinished files that a killed export leaves.
var temporaryNamePattern = regexp.MustCompile("^" + regexp.QuoteMeta(sourcefile.ReservedPrefix) + "[A-Z2-7]{26,}$")

// exportedFile is where a tile is written.
type exportedFile struct {
	// directory is relative to the output directory. It is empty or ends with a slash.
	directory, name string
	// relativeKey is the key after directory, if name is escaped.
	relativeKey *string
}

func isUsableName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxFileNameLength &&
		!strings.Contains(name, "\x00") && !strings.HasPrefix(name, sourcefile.ReservedPrefix)
}

func formatEscapedName(relativeKey string) string {
	digest := sha256.Sum256([]byte(relativeKey))
	return fmt.Sprintf("%s%x", escapedPrefix, digest[:16])
}

// findDuplicateFiles returns the files below directory, other than ownPath, that an export may have written for relativeKey.
// Where a key is escaped depends on the other keys, so two exports to one directory can give it two files.
func findDuplicateFiles(directory, relativeKey, ownPath string) (paths []string) {
	addIfPresent := func(relativePath string) {
		if relativePath == ownPath {
			return
		}
		candidate := filepath.Join(directory, relativePath)
		if info, err := os.Lstat(candidate); err == nil && info.Mode().IsRegular() {
			paths = append(paths, candidate)
		}
	}
	for start := 0; ; {
		addIfPresent(relativeKey[:start] + formatEscapedName(relativeKey[start:]))
		name, _, isDirectory := strings.Cut(relativeKey[start:], "/")
		if !isUsableName(name) {
			return paths
		}
		if !isDirectory {
			addIfPresent(relativeKey)
			return paths
		}
		start += len(name) + 1
	}
}

// fileNamer assigns files to the keys of a listing in byte order.
type fileNamer struct {
	// files is the keys that became files under their own names, and are prefixes of the latest key.
	files []string
}

// assignFile escapes key from its first component that is unusable, or is already a file's name.
func (n *fileNamer) assignFile(key string) exportedFile {
	n.files = slices.DeleteFunc(n.files, func(earlier string) bool { return !strings.HasPrefix(key, earlier) })
	for start := 0; ; {
		name, _, isDirectory := strings.Cut(key[start:], "/")
		end := start + len(name)
		if !isUsableName(name) || slices.Contains(n.files, key[:end]) {
			return exportedFile{directory: key[:start], name: formatEscapedName(key[start:]), relativeKey: new(key[start:])}
		}
		if !isDirectory {
			n.files = append(n.files, key)
			return exportedFile{directory: key[:start], name: name}
		}
		start = end + 1
	}
}
