package clustermap

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
)

// LegalHold forbids deleting and overwriting some tiles of a bucket. Bucket, Prefix, IsPartial and Name
// identify it, so the holds of different matters on one prefix are released separately.
type LegalHold struct {
	Bucket string `json:"bucket"`
	// Prefix selects keys as a tile.Scope, or with IsPartial every key that starts with it.
	Prefix    string `json:"prefix"`
	IsPartial bool   `json:"is_partial,omitempty"`
	// Name is shown to whoever the hold stops, and Reason only to administrators.
	Name   string `json:"name"`
	Reason string `json:"reason"`
	// The cluster fills in the rest: the access key and the time of the first request that set the hold, and
	// the map version of the last.
	SetBy   string    `json:"set_by,omitempty"`
	SetAt   time.Time `json:"set_at,omitzero"`
	Version uint64    `json:"version,omitempty"`
	// RestorableFrom, unless 0, is the earliest Unix milliseconds to which the keys could be restored when the hold was set. It needs Level4.
	RestorableFrom int64 `json:"restorable_from,omitempty"`
	// ReleasedAt is 0 for a hold in force. Otherwise it is the Unix milliseconds from which the undelete period of the hold's versions
	// runs again. Such a record only keeps versions. It needs Level4.
	// One without a Name is a remainder of LegalHolds.PlanExpiry. Unless IsPartial, its Prefix is a single key.
	ReleasedAt int64 `json:"released_at,omitempty"`
}

// Expand returns the held keys as single keys and key prefixes.
func (h *LegalHold) Expand() (keys, prefixes []string) {
	if h.ReleasedAt != 0 && h.Name == "" && !h.IsPartial {
		return []string{h.Prefix}, nil
	}
	return tile.Selection{Prefix: h.Prefix, IsPartial: h.IsPartial}.Expand()
}

func (h *LegalHold) listSpans() []heldSpan {
	keys, prefixes := h.Expand()
	return newSpans(keys, prefixes, h)
}

// Overlaps reports whether the hold has one of keys, or a key that starts with one of prefixes.
func (h *LegalHold) Overlaps(keys, prefixes []string) bool {
	others := newSpans(keys, prefixes, nil)
	return slices.ContainsFunc(h.listSpans(), func(held heldSpan) bool {
		return slices.ContainsFunc(others, func(other heldSpan) bool { return held.contains(other.start) || other.contains(held.start) })
	})
}

// Describe names the hold in an error.
func (h *LegalHold) Describe() string {
	return fmt.Sprintf("%q on the prefix %q of the bucket %q", h.Name, h.Prefix, h.Bucket)
}

// CompareLegalHolds orders holds by their identity.
func CompareLegalHolds(a, b LegalHold) int {
	result := cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Name, b.Name))
	switch {
	case result != 0 || a.IsPartial == b.IsPartial:
		return result
	case a.IsPartial:
		return 1
	}
	return -1
}

// heldSpan is one key, or all keys that start with start.
type heldSpan struct {
	start    string
	isPrefix bool
	hold     *LegalHold
}

func newSpans(keys, prefixes []string, hold *LegalHold) (spans []heldSpan) {
	for index, start := range slices.Concat(prefixes, keys) {
		spans = append(spans, heldSpan{start, index < len(prefixes), hold})
	}
	return spans
}

func (s *heldSpan) contains(key string) bool {
	return key == s.start || s.isPrefix && strings.HasPrefix(key, s.start)
}

// covers reports whether s has every key of other.
func (s *heldSpan) covers(other heldSpan) bool {
	return s.contains(other.start) && (s.isPrefix || !other.isPrefix)
}

// LegalHolds is an immutable set of holds. The methods of nil are those of the empty set.
type LegalHolds struct {
	version uint64
	all     []LegalHold
	// spans has sorted, disjoint spans for each bucket with a hold.
	spans map[string][]heldSpan
	// policies has the buckets with a DeletionPolicy. A change of one raises version too.
	policies map[string]DeletionPolicy
	// withReleased also has the holds with a ReleasedAt. It is nil if there are none.
	withReleased *LegalHolds
}

// NewLegalHolds takes ownership of holds, which may include released ones. version is that of the map in which they last changed.
func NewLegalHolds(version uint64, holds []LegalHold) *LegalHolds {
	isReleased := func(hold LegalHold) bool { return hold.ReleasedAt != 0 }
	if !slices.ContainsFunc(holds, isReleased) {
		return indexHolds(version, holds)
	}
	inForce := indexHolds(version, slices.DeleteFunc(slices.Clone(holds), isReleased))
	inForce.withReleased = indexHolds(version, holds)
	return inForce
}

func indexHolds(version uint64, holds []LegalHold) *LegalHolds {
	slices.SortFunc(holds, CompareLegalHolds)
	spans := map[string][]heldSpan{}
	for index := range holds {
		hold := &holds[index]
		spans[hold.Bucket] = append(spans[hold.Bucket], hold.listSpans()...)
	}
	for bucket, all := range spans {
		slices.SortStableFunc(all, func(a, b heldSpan) int { return cmp.Compare(a.start, b.start) })
		disjoint := all[:1]
		for _, next := range all[1:] {
			switch last := &disjoint[len(disjoint)-1]; {
			case !last.contains(next.start):
				disjoint = append(disjoint, next)
			case !last.isPrefix:
				*last = next
			}
		}
		spans[bucket] = disjoint
	}
	return &LegalHolds{version: version, all: holds, spans: spans}
}

// GetVersion returns the map version in which the holds last changed, or 0.
func (h *LegalHolds) GetVersion() uint64 {
	if h == nil {
		return 0
	}
	return h.version
}

// List returns all holds in order. The result must not be modified.
func (h *LegalHolds) List() []LegalHold {
	if h == nil {
		return nil
	}
	return h.all
}

// findNeighbors returns the span that contains key, and the first one after key. Either may be nil.
func (h *LegalHolds) findNeighbors(bucket, key string) (containing, next *heldSpan) {
	if h == nil {
		return nil, nil
	}
	spans := h.spans[bucket]
	index := sort.Search(len(spans), func(index int) bool { return spans[index].start > key })
	if index > 0 && spans[index-1].contains(key) {
		containing = &spans[index-1]
	}
	if index < len(spans) {
		next = &spans[index]
	}
	return containing, next
}

// Find returns a hold on key, or nil. The pieces of a large object are held with it.
func (h *LegalHolds) Find(bucket, key string) *LegalHold {
	if h == nil {
		return nil
	}
	if tile.IsInternalBucket(bucket) {
		if !tile.IsObjectContent(bucket, key) {
			return nil
		}
		key, _, _ = tile.ParseUploadKey(key)
	}
	if containing, _ := h.findNeighbors(tile.GetOwnerBucket(bucket), key); containing != nil {
		return containing.hold
	}
	return nil
}

// FindOverlap returns a hold on some key that starts with prefix, or nil.
func (h *LegalHolds) FindOverlap(bucket, prefix string) *LegalHold {
	if _, _, isOfOneUpload := tile.ParseUploadKey(prefix); isOfOneUpload && tile.IsInternalBucket(bucket) {
		return h.Find(bucket, prefix)
	} else if tile.IsInternalBucket(bucket) {
		// The rest may be a part of an upload ID.
		prefix, _, _ = strings.Cut(prefix, "\x00")
	}
	switch containing, next := h.findNeighbors(tile.GetOwnerBucket(bucket), prefix); {
	case containing != nil:
		return containing.hold
	case next != nil && strings.HasPrefix(next.start, prefix):
		return next.hold
	}
	return nil
}

// FindHeldEnd returns a key after key up to which all keys are held, or false if key is not held.
func (h *LegalHolds) FindHeldEnd(bucket, key string) (end string, isHeld bool) {
	containing, _ := h.findNeighbors(bucket, key)
	switch {
	case containing == nil:
		return "", false
	case containing.isPrefix:
		// Only a key of the first release can have a byte that is not UTF-8, and so follow this.
		return max(containing.start+"\xff", key+"\x00"), true
	}
	return key + "\x00", true
}
