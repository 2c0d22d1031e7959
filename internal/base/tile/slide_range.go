package tile

import (
	"cmp"
	"slices"
)

// SlideRange selects the keys from Start up to but excluding End that start with Prefix and have the locality prefix of
// Prefix. The tiles of other slides in that range are left out. An empty End is unbounded.
type SlideRange struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	Start  string `cbor:"2,keyasint,omitempty"`
	End    string `cbor:"3,keyasint,omitempty"`
}

// Contains takes a key of the range's slide.
func (r SlideRange) Contains(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

// MergeSlideRanges sorts ranges, and joins those that have the same Prefix and overlap.
func MergeSlideRanges(ranges []SlideRange) (merged []SlideRange) {
	slices.SortFunc(ranges, func(a, b SlideRange) int {
		return cmp.Or(cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Start, b.Start))
	})
	for _, next := range ranges {
		switch last := len(merged) - 1; {
		case last < 0 || merged[last].Prefix != next.Prefix || !merged[last].Contains(next.Start):
			merged = append(merged, next)
		case next.End == "" || !merged[last].Contains(next.End):
			merged[last].End = next.End
		}
	}
	return merged
}
