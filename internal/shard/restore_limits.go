package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// restoreLimits finds the state.RestoreLimit of the keys of one restore.
type restoreLimits struct {
	index tileindex.Index
	asOf  int64
	// limits has only those with a time after asOf. prefixLengths is their distinct lengths, in order.
	limits        map[state.HashedSelection]state.RestoreLimit
	prefixLengths []int
	// purges has the limits whose purges may have erased a tile that existed at asOf.
	purges []state.RestoreLimit
	// isChanged caches whether a locality may have changed after asOf.
	isChanged map[tile.RoutingKey]bool
}

func loadRestoreLimits(term *leadership.Term, bucket string, asOf int64) (*restoreLimits, error) {
	stored, err := state.ListRestoreLimits(term.State)
	loaded := &restoreLimits{index: term.Index, asOf: asOf, limits: map[state.HashedSelection]state.RestoreLimit{}, isChanged: map[tile.RoutingKey]bool{}}
	for _, limit := range stored {
		if limit.Bucket == bucket && max(limit.PurgedThrough, limit.UndatedThrough) > asOf {
			loaded.limits[limit.HashedSelection] = mergeRestoreLimits(limit, loaded.limits[limit.HashedSelection])
			loaded.prefixLengths = append(loaded.prefixLengths, limit.PrefixLength)
			if limit.PurgedFrom <= asOf && asOf < limit.PurgedThrough {
				loaded.purges = append(loaded.purges, limit)
			}
		}
	}
	slices.Sort(loaded.prefixLengths)
	loaded.prefixLengths = slices.Compact(loaded.prefixLengths)
	return loaded, err
}

func mergeRestoreLimits(limit, other state.RestoreLimit) state.RestoreLimit {
	limit.PurgedThrough, limit.UndatedThrough = max(limit.PurgedThrough, other.PurgedThrough), max(limit.UndatedThrough, other.UndatedThrough)
	return limit
}

// findLimit returns the latest times of the limits that select key.
func (l *restoreLimits) findLimit(key tile.RoutingKey) (found state.RestoreLimit) {
	_, name := key.Split()
	for _, length := range l.prefixLengths {
		if length > len(name) {
			break
		}
		for _, isPartial := range [...]bool{false, true} {
			if selection := (tile.Selection{Prefix: name[:length], IsPartial: isPartial}); selection.Contains(name) {
				found = mergeRestoreLimits(found, l.limits[state.HashSelection(selection)])
			}
		}
	}
	return found
}

// mayLackTiles reports whether a purge may have erased a tile that a key of scan had at asOf.
func (l *restoreLimits) mayLackTiles(scan *selectionScan) bool {
	keys, prefixes := scan.selection.Expand()
	if scan.sliceEnd == tile.GetKeyRange(scan.keys.Start).End {
		_, key := scan.keys.Start.Split()
		keys, prefixes = []string{key}, nil
	}
	return slices.ContainsFunc(l.purges, func(limit state.RestoreLimit) bool { return limit.MayOverlap(keys, prefixes) })
}

// mayLackVersion reports whether a purge may have erased a version of key from after asOf.
func (l *restoreLimits) mayLackVersion(key tile.RoutingKey) bool {
	if len(l.limits) == 0 || l.findLimit(key).PurgedThrough <= l.asOf {
		return false
	}
	locality := key.GetLocality()
	isChanged, isKnown := l.isChanged[locality]
	if !isKnown {
		// An error is no evidence that the slide is unchanged.
		err := l.index.ReadSlides(tileindex.AllKeys, func(slides *tileindex.SlideReader) {
			slide, _ := slides.GetSlide(locality)
			isChanged = slide.ChangedAt > l.asOf
		})
		isChanged = isChanged || err != nil
		l.isChanged[locality] = isChanged
	}
	return isChanged
}
