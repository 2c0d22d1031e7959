package transfer

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

// This file orders the completion markers after the other tiles of their slides.

var errIncompleteSlide = errors.New("it would complete a slide of which another tile was not imported")

func isZarr(slide string) bool { return strings.Contains(strings.ToLower(slide), ".zarr/") }

// listEnclosingSlides returns each directory whose marker must not outlast key: those from its own up to its locality or
// the outermost Zarr, and the slide of a descriptor.
func listEnclosingSlides(key string) (slides []string) {
	if name, isDescriptor := strings.CutSuffix(key, tile.DeepZoomExtension); isDescriptor {
		slides = append(slides, name+tile.DeepZoomSuffix)
	}
	for index, localityLength := 0, len(tile.GetLocalityPrefix(key)); index < len(key); index++ {
		if key[index] == '/' && (index+1 >= localityLength || isZarr(key[:index+1])) {
			slides = append(slides, key[:index+1])
		}
	}
	return slides
}

// markerQueue holds markers back. The names of its slides and failures are all keys, or all paths.
type markerQueue[Marker any] struct {
	markers map[string]Marker
	// failedDirectories has the directory of each failure, and that of the slide of a failed descriptor.
	failedDirectories map[string]bool
	// acceptsNewer means that a newer tile of the destination is no failure.
	acceptsNewer bool
	// sortedFailures is the keys of failedDirectories, unless it is shorter.
	sortedFailures []string
}

func newMarkerQueue[Marker any]() *markerQueue[Marker] {
	return &markerQueue[Marker]{markers: map[string]Marker{}, failedDirectories: map[string]bool{}}
}

// recordFailures returns observer, which also tells the queue of each failure.
func (q *markerQueue[Marker]) recordFailures(observer progress.Observer) progress.Observer {
	reportFailure := observer.OnFailure
	observer.OnFailure = func(name string, err error) {
		if _, isDelete := errors.AsType[deleteError](err); !isDelete && !errors.Is(err, errStaleMarker) && (!q.acceptsNewer || !isKeptAsNewer(err)) {
			directory, _ := path.Split(name)
			if slide, isDescriptor := strings.CutSuffix(name, tile.DeepZoomExtension); isDescriptor {
				directory = slide + tile.DeepZoomSuffix
			}
			q.failedDirectories[directory] = true
		}
		reportFailure(name, err)
	}
	return observer
}

// hasFailure reports whether a tile of slide has failed. No copy may be running.
func (q *markerQueue[Marker]) hasFailure(slide string) bool {
	if len(q.sortedFailures) < len(q.failedDirectories) {
		q.sortedFailures = slices.Sorted(maps.Keys(q.failedDirectories))
	}
	index, _ := slices.BinarySearch(q.sortedFailures, slide)
	return index < len(q.sortedFailures) && strings.HasPrefix(q.sortedFailures[index], slide)
}

// listGroups returns the slides of the markers in groups, the innermost first. Each group must be written before the next.
func (q *markerQueue[Marker]) listGroups() [][]string {
	slides := tile.SlideSet{}
	for slide := range q.markers {
		slides.AddSlide(slide)
	}
	groups := slides.ListMarkers()
	for _, group := range groups {
		for index, name := range group {
			group[index] = strings.TrimSuffix(name, tile.CompletionMarker)
		}
	}
	return groups
}
