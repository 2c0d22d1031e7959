package clustermap

import (
	"iter"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
)

// A legal hold stops the undelete period of its keys: whatever could be restored when it was set stays restorable. The hold forbids a
// restore that overwrites, so that lasts for one more period after its release.

// maxHoldDelay bounds the time by which a change before a hold can be dated after LegalHold.SetAt.
const maxHoldDelay = 24 * time.Hour

// includeReleased returns the holds that keep versions. The result lacks the policies.
func (h *LegalHolds) includeReleased() *LegalHolds {
	if h == nil || h.withReleased == nil {
		return h
	}
	return h.withReleased
}

// HasReleased reports whether a released hold still keeps versions.
func (h *LegalHolds) HasReleased() bool { return h.includeReleased() != h }

// getRestorableStart returns the Unix milliseconds from which the keys of hold have all their versions, or false if hold keeps none.
func (h *LegalHolds) getRestorableStart(hold *LegalHold) (start int64, isKept bool) {
	policy := h.GetPolicy(hold.Bucket)
	return max(hold.RestorableFrom, policy.UndeleteEnabledAt), hold.RestorableFrom != 0 && policy.UndeletePeriod > 0
}

// FindRestorableStart returns the earliest Unix milliseconds to which a single hold lets all of selection be restored.
func (h *LegalHolds) FindRestorableStart(bucket string, selection tile.Selection) (start int64, isFound bool) {
	return findEarliestStart(h.iterateCoveringHolds(bucket, selection))
}

// FindKeyRestorableStart is FindRestorableStart for one key.
func (h *LegalHolds) FindKeyRestorableStart(bucket, key string) (start int64, isFound bool) {
	return findEarliestStart(h.iterateHolds(bucket, key, func(held tile.Selection) bool { return held.Contains(key) }))
}

// IsNeededByWiderHold reports whether an unexpired hold covers released and has a later restorable start. That hold has promised the
// start of released for those keys, and keeps their versions anyway.
func (h *LegalHolds) IsNeededByWiderHold(released *LegalHold, isExpired func(LegalHold) bool) bool {
	start, isKept := h.getRestorableStart(released)
	for wider, widerStart := range h.iterateCoveringHolds(released.Bucket, tile.Selection{Prefix: released.Prefix, IsPartial: released.IsPartial}) {
		if isKept && widerStart > start && !isExpired(*wider) {
			return true
		}
	}
	return false
}

func findEarliestStart(holds iter.Seq2[*LegalHold, int64]) (start int64, isFound bool) {
	for _, from := range holds {
		if !isFound || from < start {
			start, isFound = from, true
		}
	}
	return start, isFound
}

// iterateCoveringHolds is iterateHolds for the holds that contain all of selection.
func (h *LegalHolds) iterateCoveringHolds(bucket string, selection tile.Selection) iter.Seq2[*LegalHold, int64] {
	keys, prefixes := selection.Expand()
	return h.iterateHolds(bucket, selection.Prefix, func(held tile.Selection) bool {
		return !slices.ContainsFunc(keys, func(key string) bool { return !held.Contains(key) }) &&
			!slices.ContainsFunc(prefixes, func(prefix string) bool { return !held.ContainsPrefix(prefix) })
	})
}

// iterateHolds yields each hold that keeps versions, whose Prefix starts name and that satisfies isCovered, with its restorable start.
func (h *LegalHolds) iterateHolds(bucket, name string, isCovered func(held tile.Selection) bool) iter.Seq2[*LegalHold, int64] {
	return func(yield func(*LegalHold, int64) bool) {
		all := h.includeReleased().List()
		for length := range len(name) + 1 {
			index, _ := slices.BinarySearchFunc(all, LegalHold{Bucket: bucket, Prefix: name[:length]}, CompareLegalHolds)
			for ; index < len(all) && all[index].Bucket == bucket && all[index].Prefix == name[:length]; index++ {
				hold := &all[index]
				start, isKept := h.getRestorableStart(hold)
				if isKept && isCovered(tile.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}) && !yield(hold, start) {
					return
				}
			}
		}
	}
}

// KeepsVersions reports whether a hold keeps the versions of a key from firstKey through lastKey, whose change was up to the Unix
// milliseconds latestAt.
func (h *LegalHolds) KeepsVersions(bucket, firstKey, lastKey string, latestAt int64) bool {
	containing, next := h.includeReleased().findNeighbors(bucket, firstKey)
	policy := h.GetPolicy(bucket)
	return (containing != nil || next != nil && next.start <= lastKey) && policy.UndeletePeriod > 0 && latestAt >= policy.UndeleteEnabledAt
}

// KeepsRestoreLimit reports whether the restore of a held key may need the limit of a purge or a salvage, whose times are up to the
// Unix milliseconds latestAt. A limit has only hashes of its keys, so each hold of bucket counts.
func (h *LegalHolds) KeepsRestoreLimit(bucket string, latestAt int64) bool {
	return slices.ContainsFunc(h.includeReleased().List(), func(hold LegalHold) bool {
		start, isKept := h.getRestorableStart(&hold)
		return isKept && hold.Bucket == bucket && latestAt >= start && latestAt <= hold.SetAt.Add(maxHoldDelay).UnixMilli()
	})
}
