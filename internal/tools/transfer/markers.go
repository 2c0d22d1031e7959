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

func getDescriptorKey(slide string) (key string, isDeepZoom bool) {
	name, isDeepZoom := strings.CutSuffix(slide, tile.DeepZoomSuffix)
	return name + tile.DeepZoomExtension, isDeepZoom
}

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
}

func newMarkerQueue[Marker any]() *markerQueue[Marker] {
	return &markerQueue[Marker]{markers: map[string]Marker{}, failedDirectories: map[string]bool{}}
}

// recordFailures returns observer, which also tells the queue of each failure.
func (q *markerQueue[Marker]) recordFailures(observer progress.Observer) progress.Observer {
	reportFailure := observer.OnFailure
	observer.OnFailure = func(name string, err error) {
		if _, isDelete := errors.AsType[deleteError](err); !isDelete && !errors.Is(err, errNewer) {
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

// flushMarkers passes the markers to write in groups, the innermost slides first. It passes those of the slides with a
// failure to reject instead. No other copy may be running.
func (q *markerQueue[Marker]) flushMarkers(write func([]Marker) error, reject func(Marker)) error {
	slides := tile.SlideSet{}
	for slide := range q.markers {
		slides.AddSlide(slide)
	}
	defer clear(q.markers)
	for _, names := range slides.ListMarkers() {
		failed, accepted := slices.Sorted(maps.Keys(q.failedDirectories)), []Marker(nil)
		for _, name := range names {
			slide := strings.TrimSuffix(name, tile.CompletionMarker)
			if index, _ := slices.BinarySearch(failed, slide); index < len(failed) && strings.HasPrefix(failed[index], slide) {
				reject(q.markers[slide])
			} else {
				accepted = append(accepted, q.markers[slide])
			}
		}
		if err := write(accepted); err != nil {
			return err
		}
	}
	return nil
}
