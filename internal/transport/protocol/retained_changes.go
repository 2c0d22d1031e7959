package protocol

import (
	"cmp"
	"slices"
)

const (
	// MaxRetainedChangeCount bounds RetainedSlide.Changes.
	MaxRetainedChangeCount = 32
	// maxChangePause is the milliseconds without a change that end a RetainedChange.
	maxChangePause = 2000
)

// RetainedChange is tiles of one directory that were deleted or overwritten together. All of them existed in the
// millisecond before FirstChangeAt, so a restore to that time returns each. Its times are in Unix milliseconds.
type RetainedChange struct {
	IsDelete      bool  `cbor:"1,keyasint,omitempty"`
	TileCount     int64 `cbor:"2,keyasint"`
	Bytes         int64 `cbor:"3,keyasint"`
	FirstChangeAt int64 `cbor:"4,keyasint"`
	LastChangeAt  int64 `cbor:"5,keyasint"`
	// NewestTileAt is when the last of the tiles was written.
	NewestTileAt int64 `cbor:"6,keyasint"`
}

// GetKind returns "delete" or "overwrite".
func (c RetainedChange) GetKind() string {
	if c.IsDelete {
		return "delete"
	}
	return "overwrite"
}

// NewRetainedSlide returns a directory with only the tiles of change.
func NewRetainedSlide(directory string, change RetainedChange) RetainedSlide {
	return RetainedSlide{
		Directory: directory, TileCount: change.TileCount, Bytes: change.Bytes,
		FirstChangeAt: change.FirstChangeAt, LastChangeAt: change.LastChangeAt, Changes: []RetainedChange{change},
	}
}

func (c RetainedChange) canMerge(other RetainedChange) bool {
	return c.IsDelete == other.IsDelete && max(c.NewestTileAt, other.NewestTileAt) < min(c.FirstChangeAt, other.FirstChangeAt) &&
		max(c.FirstChangeAt, other.FirstChangeAt)-min(c.LastChangeAt, other.LastChangeAt) <= maxChangePause
}

// addChange merges added with all changes that it connects, since tiles arrive in the order of their keys.
func (s *RetainedSlide) addChange(added RetainedChange) {
	for index := slices.IndexFunc(s.Changes, added.canMerge); index >= 0; index = slices.IndexFunc(s.Changes, added.canMerge) {
		other := s.Changes[index]
		added.TileCount, added.Bytes, added.NewestTileAt = added.TileCount+other.TileCount, added.Bytes+other.Bytes, max(added.NewestTileAt, other.NewestTileAt)
		added.FirstChangeAt, added.LastChangeAt = min(added.FirstChangeAt, other.FirstChangeAt), max(added.LastChangeAt, other.LastChangeAt)
		s.Changes = slices.Delete(s.Changes, index, index+1)
	}
	s.Changes = append(s.Changes, added)
	slices.SortStableFunc(s.Changes, func(a, b RetainedChange) int { return cmp.Compare(a.FirstChangeAt, b.FirstChangeAt) })
	if len(s.Changes) > MaxRetainedChangeCount {
		smallest := slices.Index(s.Changes, slices.MinFunc(s.Changes[:len(s.Changes)/2], func(a, b RetainedChange) int { return cmp.Compare(a.TileCount, b.TileCount) }))
		s.Changes = slices.Delete(s.Changes, smallest, smallest+1)
	}
}
