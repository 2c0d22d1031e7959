package tile

import (
	"slices"
	"strings"
)

// Selection is the keys that a command is given, as by --prefix and --partial.
type Selection struct {
	// Prefix selects keys as a Scope, or with IsPartial every key that starts with it.
	Prefix    string
	IsPartial bool
}

// Contains reports whether key is selected.
func (s Selection) Contains(key string) bool {
	if s.IsPartial {
		return strings.HasPrefix(key, s.Prefix)
	}
	return Scope(s.Prefix).Contains(key)
}

// Expand returns the selection as single keys and key prefixes. They do not overlap, and keys followed by
// prefixes is in byte order.
func (s Selection) Expand() (keys, prefixes []string) {
	if s.IsPartial {
		return nil, []string{s.Prefix}
	}
	return Scope(s.Prefix).Expand()
}

// MatchRoutingKey reports whether key is that of a selected tile of bucket. If not, no key from it up to next is
// selected either, and an empty next means that none follows. Of key, next has only the hash, so a caller may see it.
func (s Selection) MatchRoutingKey(bucket string, key RoutingKey) (isSelected bool, next RoutingKey) {
	start := key.GetHashPrefix() + RoutingKey(bucket+tileSeparator+s.Prefix)
	switch {
	case key < start:
		return false, start
	case !strings.HasPrefix(string(key), string(start)):
		return false, GetPrefixEnd(key.GetHashPrefix())
	case s.Contains(string(key[len(start)-len(s.Prefix):])):
		return true, ""
	}
	base := start[:len(start)-len(s.Prefix)]
	for _, name := range slices.Concat(s.Expand()) {
		if next = base + RoutingKey(name); next > key {
			return false, next
		}
	}
	return false, GetPrefixEnd(key.GetHashPrefix())
}

// ContainsPrefix reports whether every key that starts with prefix is selected.
func (s Selection) ContainsPrefix(prefix string) bool {
	return s.IsPartial && strings.HasPrefix(prefix, s.Prefix) || Scope(s.Prefix).ContainsPrefix(prefix)
}

// Overlaps reports whether a key can be in both selections.
func (s Selection) Overlaps(other Selection) bool {
	hasStartOf := func(outer, inner Selection) bool {
		keys, prefixes := inner.Expand()
		return slices.ContainsFunc(keys, outer.Contains) || slices.ContainsFunc(prefixes, outer.Contains)
	}
	return hasStartOf(s, other) || hasStartOf(other, s)
}
