package tile

import (
	"slices"
	"strings"
)

// Scope selects keys by a name that a user gives, never by a part of a name. The empty Scope selects
// every key, and one that ends with a slash selects that directory. Any other Scope, such as
// "study-1", selects that key and that directory, and the Deep Zoom slide of that name.
type Scope string

// DeepZoomSuffix ends the directory of a Deep Zoom slide.
const DeepZoomSuffix = "_files/"

var (
	scopeKeySuffixes       = []string{"", DeepZoomExtension}
	scopeDirectorySuffixes = []string{"/", DeepZoomSuffix}
)

// IsDirectory reports whether the scope selects exactly the keys that start with it.
func (s Scope) IsDirectory() bool { return s == "" || strings.HasSuffix(string(s), "/") }

// Contains reports whether the scope selects key.
func (s Scope) Contains(key string) bool {
	suffix, hasName := strings.CutPrefix(key, string(s))
	return s.ContainsPrefix(key) || hasName && slices.Contains(scopeKeySuffixes, suffix)
}

// ContainsPrefix reports whether the scope selects every key that starts with prefix.
func (s Scope) ContainsPrefix(prefix string) bool {
	suffix, hasName := strings.CutPrefix(prefix, string(s))
	return hasName && (s.IsDirectory() || slices.ContainsFunc(scopeDirectorySuffixes, func(directory string) bool {
		return strings.HasPrefix(suffix, directory)
	}))
}

// Expand returns the scope as single keys and key prefixes, which do not overlap.
func (s Scope) Expand() (keys, prefixes []string) {
	if s.IsDirectory() {
		return nil, []string{string(s)}
	}
	return s.appendSuffixes(scopeKeySuffixes), s.appendSuffixes(scopeDirectorySuffixes)
}

func (s Scope) appendSuffixes(suffixes []string) (names []string) {
	for _, suffix := range suffixes {
		if name := string(s) + suffix; len(name) <= MaxKeyLength {
			names = append(names, name)
		}
	}
	return names
}
