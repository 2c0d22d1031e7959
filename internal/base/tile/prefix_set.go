package tile

import (
	"slices"
	"strings"
)

// PrefixSet is sorted prefixes, of which none starts with another.
type PrefixSet []string

// NewPrefixSet returns the set that selects the same names as prefixes.
func NewPrefixSet(prefixes ...string) (set PrefixSet) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set) == 0 || !strings.HasPrefix(prefix, set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

// Contains reports whether name starts with one of the prefixes.
func (s PrefixSet) Contains(name string) bool {
	index, isFound := slices.BinarySearch(s, name)
	return isFound || index > 0 && strings.HasPrefix(name, s[index-1])
}

// Overlaps reports whether the set contains any name that starts with start.
func (s PrefixSet) Overlaps(start string) bool {
	index, _ := slices.BinarySearch(s, start)
	return index < len(s) && strings.HasPrefix(s[index], start) || s.Contains(start)
}

// NewRoutingPrefixSet selects the tiles and catalog records that have one of buckets and one of prefixes, by the
// results of RoutingKey.TrimHash.
func NewRoutingPrefixSet(buckets, prefixes []string) PrefixSet {
	var combined []string
	for _, bucket := range buckets {
		for _, prefix := range prefixes {
			combined = append(combined, bucket+tileSeparator+prefix, bucket+catalogSeparator+prefix)
		}
	}
	return NewPrefixSet(combined...)
}

// TrimHash returns what follows GetHashPrefix.
func (k RoutingKey) TrimHash() string { return string(k[len(k.GetHashPrefix()):]) }
