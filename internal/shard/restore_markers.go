package shard

import (
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// This file decides which slides a restore completes. The client sends their markers last, each by itself.

// maxMarkerVisitCount bounds the tiles, and the versions, that are compared with a marker.
const maxMarkerVisitCount = 1 << 20

// findSlideMarkers sets the slideMarker of steps. shardKeys is the shard's range.
func (p *restorePlan) findSlideMarkers(index tileindex.Index, shardKeys tile.Range) error {
	var previous tile.RoutingKey
	err := index.ReadSlides(shardKeys, func(slides *tileindex.SlideReader) {
		for position := range p.steps {
			step := &p.steps[position]
			locality := step.live.Key.GetLocality()
			_, directory := locality.Split()
			if locality == previous || directory == "" || !p.selection.ContainsPrefix(directory) {
				continue
			}
			previous = locality
			slide, _ := slides.GetSlide(locality)
			isSpanning := !shardKeys.Contains(locality) || !shardKeys.Contains(tile.GetPrefixEnd(locality))
			if isSpanning || slide.Completion != (tileindex.Stamp{}) && (!slide.IsComplete() || p.changesSlide(position)) {
				step.slideMarker = directory + tile.CompletionMarker
			}
		}
	})
	if errors.Is(err, tileindex.ErrSlidesUnknown) {
		return nil
	}
	return err
}

// changesSlide reports whether a step of the slide of steps[first] has an action.
func (p *restorePlan) changesSlide(first int) bool {
	keys := tileindex.GetLocalityRange(p.steps[first].live.Key.GetLocality())
	for index := first; index < len(p.steps) && keys.Contains(p.steps[index].live.Key); index++ {
		if p.steps[index].getAction() != "" {
			return true
		}
	}
	return false
}

// checkMarker sets hasOutdatedMarker. It follows the restore of the slide's other keys, of which it sees only those in
// this shard.
func (p *restorePlan) checkMarker(index tileindex.Index) error {
	if len(p.steps) != 1 || !p.steps[0].past.Exists || p.steps[0].past.IsUnknown {
		return nil
	}
	marker, modifiedAt := p.steps[0].live.Key, p.steps[0].past.Info.ModifiedAt
	slide, isMarker := tileindex.GetCompletedSlide(marker)
	if !isMarker {
		return nil
	}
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
