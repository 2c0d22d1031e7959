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

// FindRestorableStart returns the earliest Unix milliseconds to which the holds let all of selection be restored.
func (h *LegalHolds) FindRestorableStart(bucket string, selection tile.Selection) (start int64, isFound bool) {
	keys, prefixes := selection.Expand()
	for _, span := range newSpans(keys, prefixes, nil) {
		spanStart, isHeld := h.findSpanStart(bucket, span)
		if !isHeld {
			return 0, false
		}
		start, isFound = max(start, spanStart), true
	}
	return start, isFound
}

// FindKeyRestorableStart is FindRestorableStart for one key.
func (h *LegalHolds) FindKeyRestorableStart(bucket, key string) (start int64, isFound bool) {
	return h.findSpanStart(bucket, heldSpan{start: key})
}

func (h *LegalHolds) findSpanStart(bucket string, span heldSpan) (start int64, isFound bool) {
	for held, from := range h.iterateSpans(bucket, span.start) {
		if held.covers(span) && (!isFound || from < start) {
			start, isFound = from, true
		}
	}
	return start, isFound
}

// PlanExpiry decides on a released hold whose period has ended. Its start must stay for each key that an unexpired hold with a later start
// has taken over. If those are all its keys, it isNeeded. Otherwise remainders replace it: records without a Name, one for each such span.
// A hold within expired needs none, because it has inherited the start.
func (h *LegalHolds) PlanExpiry(expired *LegalHold, isExpired func(LegalHold) bool) (remainders []LegalHold, isNeeded bool) {
	start, isKept := h.getRestorableStart(expired)
	if !isKept {
		return nil, false
	}
	isNeeded = true
	for _, span := range expired.listSpans() {
		var parts []heldSpan
		for held, heldStart := range h.iterateSpans(expired.Bucket, span.start) {
			if heldStart <= start || isExpired(*held.hold) {
				continue
			}
			if held.covers(span) {
				parts = []heldSpan{span}
				break
			} else if span.covers(held) {
				parts = append(parts, held)
			}
		}
		isNeeded = isNeeded && len(parts) > 0 && parts[0].covers(span)
		for _, part := range parts {
			remainder := *expired
			remainder.Name, remainder.Prefix, remainder.IsPartial = "", part.start, part.isPrefix
			remainders = append(remainders, remainder)
		}
	}
	if isNeeded {
		return nil, true
	}
	return remainders, false
}

// iterateSpans yields the spans of each hold that keeps versions and whose Prefix starts name, with the hold's restorable start.
func (h *LegalHolds) iterateSpans(bucket, name string) iter.Seq2[heldSpan, int64] {
	return func(yield func(heldSpan, int64) bool) {
		all := h.includeReleased().List()
		for length := range len(name) + 1 {
			index, _ := slices.BinarySearchFunc(all, LegalHold{Bucket: bucket, Prefix: name[:length]}, CompareLegalHolds)
			for ; index < len(all) && all[index].Bucket == bucket && all[index].Prefix == name[:length]; index++ {
				start, isKept := h.getRestorableStart(&all[index])
				for _, span := range all[index].listSpans() {
					if isKept && !yield(span, start) {
						return
					}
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

// KeepsRestoreLimit reports whether the restore of a held key may need the limit of a purge or else of a salvage, whose times are up to the
// Unix milliseconds latestAt. A limit has only hashes of its keys, so each hold of bucket counts, unless no purge of its keys was possible.
func (h *LegalHolds) KeepsRestoreLimit(bucket string, latestAt int64, isOfPurge bool) bool {
	mayFollowPurge := func(hold *LegalHold) bool { return latestAt <= hold.SetAt.Add(maxHoldDelay).UnixMilli() }
	mayBePurged := func(span heldSpan) bool {
		inForce, _ := h.findNeighbors(bucket, span.start)
		return inForce == nil || !inForce.covers(span) || mayFollowPurge(inForce.hold)
	}
	return slices.ContainsFunc(h.includeReleased().List(), func(hold LegalHold) bool {
		start, isKept := h.getRestorableStart(&hold)
		return isKept && hold.Bucket == bucket && latestAt >= start &&
			(!isOfPurge || mayFollowPurge(&hold) || hold.ReleasedAt != 0 && slices.ContainsFunc(hold.listSpans(), mayBePurged))
	})
}
