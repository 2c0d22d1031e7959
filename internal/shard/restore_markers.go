package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/tileindex"
)

// This file decides which slides a restore completes. The client sends their markers last, each by itself.

// maxMarkerVisitCount bounds the tiles, and the versions, that are compared with a marker.
const maxMarkerVisitCount = 1 << 20

// findSlideMarkers sets the slideMarkers of steps. shardKeys is the shard's range.
func (p *restorePlan) findSlideMarkers(index tileindex.Index, shardKeys tile.Range) error {
	isVisited, isListed := map[tile.RoutingKey]bool{}, map[string]bool{}
	err := index.ReadSlides(shardKeys, func(slides *tileindex.SlideReader) {
		var parent *tileindex.Slide
		for position := range p.steps {
			step := &p.steps[position]
			locality := step.live.Key.GetLocality()
			if parent == nil || parent.Locality != locality {
				parent, _ = slides.GetSlide(locality)
			}
			_, key := step.live.Key.Split()
			for _, image := range tile.ListOuterImages(key) {
				if step.getAction() != "" && !isListed[image] && p.selection.ContainsPrefix(image) {
					step.slideMarkers, isListed[image] = append(step.slideMarkers, image+tile.CompletionMarker), true
				}
			}
			for _, slide := range slides.ListUnvisitedSlides(parent, step.live.Key, isVisited) {
				_, directory := slide.Locality.Split()
				isSpanning := !shardKeys.Contains(slide.Locality) || !shardKeys.Contains(tile.GetPrefixEnd(slide.Locality))
				wasComplete, isKnown := slide.WasComplete(p.asOf)
				mayHaveBeenComplete := isKnown && wasComplete || !isKnown && hasMarker(slides, slide)
				if directory != "" && p.selection.ContainsPrefix(directory) &&
					(isSpanning || mayHaveBeenComplete && (!slide.IsComplete() || p.changesSlide(slide.Locality, position))) {
					step.slideMarkers = append(step.slideMarkers, directory+tile.CompletionMarker)
				}
			}
		}
	})
	if errors.Is(err, tileindex.ErrSlidesUnknown) {
		return nil
	}
	return err
}

// hasMarker reports whether slide has a marker, even one that has completed nothing.
func hasMarker(slides *tileindex.SlideReader, slide *tileindex.Slide) (exists bool) {
	marker := slide.Locality + tile.CompletionMarker
	slides.ReadEntries(tile.GetKeyRange(marker), func(entries *tileindex.Reader) { exists = entries.Seek(marker) })
	return exists
}

// changesSlide reports whether a step of slide has an action. steps[first] is its first.
func (p *restorePlan) changesSlide(slide tile.RoutingKey, first int) bool {
	keys := tileindex.GetLocalityRange(slide)
	for index := first; index < len(p.steps) && keys.Contains(p.steps[index].live.Key); index++ {
		if p.steps[index].getAction() != "" {
			return true
		}
	}
	return false
}

// checkMarker sets the hasOutdatedMarker of plan. It follows the restore of the slide's other keys.
func (w restorer) checkMarker(plan *restorePlan) error {
	if len(plan.steps) != 1 || !plan.steps[0].past.Exists || plan.steps[0].past.IsUnknown {
		return nil
	}
	slide, isMarker := tileindex.GetCompletedSlide(plan.steps[0].live.Key)
	if !isMarker {
		return nil
	}
	_, directory := slide.Split()
	parts := []tile.Selection{{Prefix: directory, IsPartial: true}}
	if descriptor, isDeepZoom := tile.GetDescriptorKey(directory); isDeepZoom {
		parts = append(parts, tile.Selection{Prefix: descriptor})
	}
	for _, part := range parts {
		if isPurged, err := w.mayHavePurgedAtLevel3(plan, part); isPurged || err != nil {
			plan.hasOutdatedMarker = true
			return err
		}
	}
	past, err := w.spanningSlides.ReadPastCompletion(slide, plan.asOf)
	if plan.hasOutdatedMarker = past == feed.PastIncomplete; past == feed.PastUnknown {
		err = plan.compareMarkerTime(w.term.Index, slide)
	}
	if err != nil || plan.hasOutdatedMarker {
		return err
	}
	// The fence of the marker guards against the changes that follow this read.
	return w.term.Index.Read(tileindex.GetLocalityRange(slide), func(reader *tileindex.Reader) {
		plan.hasOutdatedMarker = plan.findConcurrentChange(reader, slide)
	})
}

// findConcurrentChange reports whether another writer has changed a key of slide since its restore. It sees only the keys in this shard.
func (p *restorePlan) findConcurrentChange(reader *tileindex.Reader, slide tile.RoutingKey) bool {
	marker, locality := p.steps[0].live.Key, slide.GetLocality()
	var candidates []tile.RoutingKey
	var previous tile.RoutingKey
	visitCount := 0
	// A restore leaves no tile from after asOf, and no earlier one in a version.
	for version := range reader.VisitVersions(tileindex.GetLocalityRange(slide)) {
		if visitCount++; visitCount > maxMarkerVisitCount {
			break
		} else if key, kind := version.Key.GetTileKey(), version.Version.Kind; version.Version.MayFollow(p.asOf) {
			if kind == tileindex.VersionTile && version.Entry.GetOldestAt() <= p.asOf || kind == tileindex.VersionAbsent && key != previous {
				candidates = append(candidates, key)
			}
			previous = key
		}
	}
	for isValid, count := reader.Seek(slide), 0; isValid && count < maxMarkerVisitCount; isValid, count = reader.Next(), count+1 {
		if entry := reader.GetEntry(); entry.GetOldestAt() > p.asOf {
			candidates = append(candidates, reader.GetKey())
		}
	}
	return slices.ContainsFunc(candidates, func(key tile.RoutingKey) bool {
		return key != marker && key.GetLocality() == locality && p.differsFromPast(reader, key)
	})
}

// differsFromPast reports whether the index alone shows that key lacks its past state.
func (p *restorePlan) differsFromPast(reader *tileindex.Reader, key tile.RoutingKey) bool {
	live := tileindex.ReadRecord(reader, key)
	records := reader.FindPastRecords(&live, p.asOf)
	past := records.ResolveState(0, p.latestTime)
	if past.Holder != "" || past.IsUnknown {
		return past.Holder != ""
	}
	hasDetails := past.Exists && !live.Entry.IsIndexed() && !records.First.Entry.IsIndexed()
	return past.Exists != live.Exists || hasDetails && past.Info.ModifiedAt != live.Entry.Info.ModifiedAt
}

// compareMarkerTime is checkMarker for a time from before the tileindex.CompletionHistory of slide. It sees only the keys in this shard.
func (p *restorePlan) compareMarkerTime(index tileindex.Index, slide tile.RoutingKey) error {
	marker, modifiedAt := p.steps[0].live.Key, p.steps[0].past.Info.ModifiedAt
	return index.Read(tileindex.GetLocalityRange(slide), func(reader *tileindex.Reader) {
		// An import or a restore has put the marker after its modification time.
		putAt, changedAt, visitCount := modifiedAt, int64(0), 0
		for version := range reader.VisitVersions(tile.GetKeyRange(marker)) {
			if version.Version.ChangedAt <= p.asOf {
				putAt = max(putAt, version.Version.ChangedAt)
			}
		}
		for version := range reader.VisitVersions(tileindex.GetLocalityRange(slide)) {
			if visitCount++; visitCount > maxMarkerVisitCount {
				break
			}
			changedAt = max(changedAt, version.Version.GetLastChangeAt(p.asOf))
		}
		p.hasOutdatedMarker, visitCount = changedAt > putAt, 0
		for isValid := reader.Seek(slide); isValid && !p.hasOutdatedMarker && visitCount < maxMarkerVisitCount; isValid = reader.Next() {
			p.hasOutdatedMarker = reader.GetKey() != marker && reader.GetEntry().Info.ModifiedAt > modifiedAt
			visitCount++
		}
	})
}
