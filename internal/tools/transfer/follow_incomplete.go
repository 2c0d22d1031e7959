package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// This file maintains the incomplete slides that the backup's status names.

const (
	// incompletePeriod is how long before CompleteUntil a slide without a completion may have changed, and be listed.
	incompletePeriod = 24 * time.Hour
	// maxIncompleteBytes bounds the JSON of the list.
	maxIncompleteBytes = 64 << 10
)

// hasOnlyDescriptors reports whether change is that of a directory which has got Deep Zoom slides.
func hasOnlyDescriptors(change client.Change) bool {
	return len(change.Ranges) > 0 && !slices.ContainsFunc(change.Ranges, func(keys client.KeyRange) bool {
		return !strings.HasSuffix(keys.First, tile.DeepZoomExtension) || !strings.HasSuffix(keys.Last, tile.DeepZoomExtension)
	})
}

// addIncomplete adds the slides of changes. The root of a bucket is no slide.
func (f *follower) addIncomplete(changes []client.Change) {
	for _, change := range changes {
		if change.Slide != "" && !change.IsPurge && !hasOnlyDescriptors(change) {
			changedAt, isListed := f.incomplete[f.getDestinationSlide(change.Slide)]
			if !isListed || change.Time.After(changedAt) {
				f.incomplete[f.getDestinationSlide(change.Slide)] = change.Time
			}
		}
	}
}

func (f *follower) getDestinationSlide(slide string) string {
	return replaceDirectory(max(slide, f.SourceLocation.Prefix), f.SourceLocation.Prefix, f.Destination.Prefix)
}

// removeFinished removes the slides whose last change is a completion or a delete, also if a purge has erased its name.
func (f *follower) removeFinished(ctx context.Context, changes []client.Change) error {
	lastEvents, purged := map[string]client.Event{}, map[string]bool{}
	for _, change := range changes {
		if !change.IsPurge {
			lastEvents[change.Slide] = change.Event
		} else {
			purged[f.getDestinationSlide(change.Slide)] = true
		}
	}
	for slide, event := range lastEvents {
		if event != client.EventChanged {
			delete(f.incomplete, f.getDestinationSlide(slide))
		}
	}
	directories := slices.Collect(maps.Keys(purged))
	slides := slices.DeleteFunc(slices.Collect(maps.Keys(f.incomplete)), func(slide string) bool {
		return !slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(slide, directory) })
	})
	// Unlike a listing, this request adds no purged name to the source's audit log.
	for batch := range slices.Chunk(slides, tile.MaxSlideStateCount) {
		names := make([]string, len(batch))
		for index, slide := range batch {
			names[index] = replaceDirectory(slide, f.Destination.Prefix, f.SourceLocation.Prefix)
		}
		states, err := readSlideStates(ctx, sourceSlides{f.Source}, "", names)
		if err != nil {
			return err
		}
		for index, state := range states {
			if state.TileCount == 0 && !state.HasMarker || state.TileCount == unknownTileCount && state.Version == "" {
				delete(f.incomplete, batch[index])
			}
		}
	}
	return nil
}

// listIncomplete sets the stored list: the slides with a failed tile, and then the most recent others. It forgets the rest.
func (f *follower) listIncomplete(state *clustermap.FollowerProgress, now time.Time) {
	cutoff, failedSlides := state.CompleteUntil.Add(-incompletePeriod), map[string]bool{}
	var slides []clustermap.IncompleteSlide
	if f.pending.overflow != nil {
		state.HasUnlistedSlidesUntil = now.UTC()
	}
	for key := range f.pending.keys {
		slide, isMarker := tile.GetMarkedSlide(key)
		if !isMarker {
			slide = tile.GetLocalityPrefix(key)
		}
		failedSlides[f.getDestinationSlide(slide)] = true
	}
	for slide := range failedSlides {
		slides = append(slides, clustermap.IncompleteSlide{Slide: slide, ChangedAt: now.UTC()})
	}
	for slide, changedAt := range f.incomplete {
		if changedAt.Before(cutoff) && !f.isCopying {
			delete(f.incomplete, slide)
		} else if !failedSlides[slide] {
			slides = append(slides, clustermap.IncompleteSlide{Slide: slide, ChangedAt: changedAt})
		}
	}
	slices.SortFunc(slides, func(a, b clustermap.IncompleteSlide) int {
		return cmp.Or(b.ChangedAt.Compare(a.ChangedAt), strings.Compare(a.Slide, b.Slide))
	})
	count := 0
	for size := 0; count < len(slides) && size < maxIncompleteBytes; count++ {
		size += getJSONSize(slides[count])
	}
	if state.IncompleteSlides = slides[:count]; count < len(slides) && slides[count].ChangedAt.After(state.HasUnlistedSlidesUntil) {
		state.HasUnlistedSlidesUntil = slides[count].ChangedAt
	}
	if f.isCopying {
		return
	}
	for _, unlisted := range slides[count:] {
		delete(f.incomplete, unlisted.Slide)
	}
	if state.HasUnlistedSlidesUntil.Before(cutoff) {
		state.HasUnlistedSlidesUntil = time.Time{}
	}
	f.progress.HasUnlistedSlidesUntil = state.HasUnlistedSlidesUntil
}

func getJSONSize(value any) int {
	encoded, _ := json.Marshal(value) // Strings and times of the feed can be encoded.
	return len(encoded)
}
