package shard

import (
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/tileindex"
)

// This file decides which slides a restore completes. The client sends their markers last, each by itself.

// maxMarkerVisitCount bounds the tiles, and the versions, that are compared with a marker.
const maxMarkerVisitCount = 1 << 20

// findSlideMarkers sets the slideMarkers of steps. shardKeys is the shard's range.
func (p *restorePlan) findSlideMarkers(index tileindex.Index, shardKeys tile.Range) error {
	isVisited := map[tile.RoutingKey]bool{}
	err := index.ReadSlides(shardKeys, func(slides *tileindex.SlideReader) {
		var parent *tileindex.Slide
		for position := range p.steps {
			step := &p.steps[position]
			locality := step.live.Key.GetLocality()
			if parent == nil || parent.Locality != locality {
				parent, _ = slides.GetSlide(locality)
			}
			for _, slide := range slides.ListUnvisitedSlides(parent, step.live.Key, isVisited) {
				_, directory := slide.Locality.Split()
				isSpanning := !shardKeys.Contains(slide.Locality) || !shardKeys.Contains(tile.GetPrefixEnd(slide.Locality))
				wasComplete, isKnown := slide.WasComplete(p.asOf)
				mayHaveBeenComplete := isKnown && wasComplete || !isKnown && slide.Completion != tileindex.Stamp{}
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
	past, err := w.spanningSlides.ReadPastCompletion(slide, plan.asOf)
	if plan.hasOutdatedMarker = past == feed.PastIncomplete; past != feed.PastUnknown {
		return err
	}
	return plan.compareMarkerTime(w.term.Index, slide)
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
