package s3

import (
	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// completeParameter makes a tar upload complete its slides.
	completeParameter      = "complete"
	maxCompletedSlideCount = 1000
)

// parseCompletion sets e.slides if the request completes them.
func (e *extraction) parseCompletion() error {
	if value, isPresent := e.request.Query.Lookup(completeParameter); isPresent {
		if value != "true" || e.request.ticket != nil {
			return newBadRequest("InvalidArgument", "%s needs the value true, and a request without a ticket", completeParameter)
		}
		e.slides = tile.SlideSet{}
	}
	return nil
}

// addSlide reports whether the member is a marker, which completeSlides stores instead.
func (e *extraction) addSlide(key string, size int64) (isMarker bool, err error) {
	if e.slides == nil {
		return false, nil
	}
	if e.slides.AddKey(e.request.key, key); len(e.slides) > maxCompletedSlideCount {
		return false, newBadRequest("InvalidArchive", "the archive has more than %d slides to complete", maxCompletedSlideCount)
	}
	if isMarker = tile.IsCompletionMarker(key); isMarker && size > 0 {
		return false, newBadRequest("InvalidArchive", "the marker %.200q has %d bytes; with %s it must be empty", key, size, completeParameter)
	}
	return isMarker, nil
}

// completeSlides follows the success of every member. The markers are not counted in the response.
func (e *extraction) completeSlides() error {
	defer func(count int) { e.storedCount = count }(e.storedCount)
	for _, keys := range e.slides.ListMarkers() {
		markers := make([]client.Tile, len(keys))
		for index, key := range keys {
			if err := e.request.checkScope(clustermap.VerbWrite, e.request.bucket, key); err != nil {
				return describeKeyError(key, err)
			}
			markers[index].Key = key
		}
		if err := e.storeTiles(markers); err != nil {
			return err
		}
	}
	return nil
}
