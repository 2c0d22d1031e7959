package protocol

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// ChangeFilter selects the changes of the keys that both start with Prefix and are in Scope.
type ChangeFilter struct {
	Bucket string `cbor:"1,keyasint"`
	Prefix string `cbor:"2,keyasint,omitempty"`
	// Scope is that of a gateway's caller. For a client, the leader replaces it by that of the credential.
	Scope tile.Scope `cbor:"3,keyasint,omitempty"`
	// PartitionIndex counts from 0. A PartitionCount of 0 selects all slides.
	PartitionIndex int `cbor:"4,keyasint,omitempty"`
	PartitionCount int `cbor:"5,keyasint,omitempty"`
}

// Expand returns the selected keys as single keys and prefixes. Each is in byte order, and they do not overlap.
func (f *ChangeFilter) Expand() (keys, prefixes []string) {
	if f.Scope.ContainsPrefix(f.Prefix) {
		return nil, []string{f.Prefix}
	}
	keys, prefixes = f.Scope.Expand()
	lacksPrefix := func(name string) bool { return !strings.HasPrefix(name, f.Prefix) }
	return slices.DeleteFunc(keys, lacksPrefix), slices.DeleteFunc(prefixes, lacksPrefix)
}

// GetFirstKey returns a selected key, or Prefix if the scope has none with that prefix. A reader must be allowed to list it.
func (f *ChangeFilter) GetFirstKey() string {
	keys, prefixes := f.Expand()
	return slices.Concat(keys, prefixes, []string{f.Prefix})[0]
}

func (f *ChangeFilter) containsKey(key string) bool {
	return strings.HasPrefix(key, f.Prefix) && f.Scope.Contains(key)
}

// ContainsSlide reports whether all keys of slide are selected.
func (f *ChangeFilter) ContainsSlide(slide string) bool {
	return strings.HasPrefix(slide, f.Prefix) && f.Scope.ContainsPrefix(slide)
}

// IsInPartition keeps a nested slide in the partition of its locality.
func (f *ChangeFilter) IsInPartition(slide string) bool {
	return f.PartitionCount <= 1 ||
		xxh3.HashString(tile.GetLocalityPrefix(slide))%uint64(f.PartitionCount) == uint64(f.PartitionIndex)
}

// GetNestedStart returns the prefix of all selected keys of a locality that has some.
func (f *ChangeFilter) GetNestedStart(localityPrefix string) string {
	return max(localityPrefix, f.Prefix, string(f.Scope))
}

// Interval is the keys from Start up to but excluding End. An empty End is unbounded.
type Interval struct{ Start, End string }

// ListIntervals returns the selected keys that a slide can have for which ContainsSlide is false.
func (f *ChangeFilter) ListIntervals(slide string) (intervals []Interval) {
	isInSlide := func(name string) bool {
		return strings.HasPrefix(name, slide) && tile.GetLocalityPrefix(name) == tile.GetLocalityPrefix(slide)
	}
	keys, prefixes := f.Expand()
	for _, key := range keys {
		intervals = append(intervals, Interval{Start: key, End: key + "\x00"})
	}
	for _, prefix := range prefixes {
		intervals = append(intervals, Interval{Start: prefix, End: tile.GetPrefixEnd(prefix)})
	}
	return slices.DeleteFunc(intervals, func(interval Interval) bool { return !isInSlide(interval.Start) })
}

// Restrict returns what the filter's reader may see of change. Its ranges then name only selected keys.
func (f *ChangeFilter) Restrict(change Change) (restricted Change, isSelected bool) {
	switch {
	case change.Bucket != f.Bucket:
		return change, false
	case change.Event == EventPurged:
		keys, prefixes := f.Expand()
		isBelow := func(name string) bool { return strings.HasPrefix(name, change.Slide) }
		return change, f.ContainsSlide(change.Slide) || slices.ContainsFunc(slices.Concat(keys, prefixes), isBelow)
	case !f.IsInPartition(change.Slide):
		return change, false
	case f.ContainsSlide(change.Slide):
		return change, true
	}
	intervals, ranges := f.ListIntervals(change.Slide), change.Ranges
	if change.Ranges = nil; len(ranges) == 0 {
		return change, len(intervals) > 0
	}
	for _, keys := range ranges {
		if !slices.ContainsFunc(intervals, keys.overlaps) {
			continue
		}
		for _, bound := range [...]*string{&keys.First, &keys.Last} {
			if !f.containsKey(*bound) {
				*bound = ""
			}
		}
		change.Ranges = append(change.Ranges, keys)
	}
	return change, len(change.Ranges) > 0
}

func (r KeyRange) overlaps(interval Interval) bool {
	return (interval.End == "" || r.First < interval.End) && (r.Last == "" || r.Last >= interval.Start)
}
