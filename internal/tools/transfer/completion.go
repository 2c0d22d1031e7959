package transfer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

// SlideStore is a Store that tells the states of slides.
type SlideStore interface {
	Store
	ReadSlideStates(ctx context.Context, bucket string, slides []string) ([]client.SlideState, error)
}

// importedSlides collects the keys of an import that completes its slides.
type importedSlides struct {
	slides tile.SlideSet
	// tileCounts has the tiles that the cluster counts in each directory, without any marker.
	tileCounts map[string]int64
}

// AddKey is as in tile.SlideSet.
func (s *importedSlides) AddKey(prefix, key string) {
	if s.slides.AddKey(prefix, key); !tile.IsCompletionMarker(key) {
		directory, _ := path.Split(key)
		s.countTile(directory)
	}
}

func (s *importedSlides) countTile(directory string) {
	for s.tileCounts[directory]++; tile.GetLocalityPrefix(directory) != directory; s.tileCounts[directory]++ {
		directory, _ = path.Split(directory[:len(directory)-1])
	}
}

// ImportSlides is Import, and then completes the slides unless any file has failed, or a slide has other tiles than its files.
func ImportSlides(ctx context.Context, store SlideStore, inputDirectory string, destination Location, observer progress.Observer) (progress.Summary, error) {
	imported := &importedSlides{slides: tile.SlideSet{}, tileCounts: map[string]int64{}}
	summary, err := importDirectory(ctx, store, inputDirectory, destination, observer, imported)
	if err != nil {
		return summary, err
	}
	if summary.FailureCount > 0 {
		return summary, fmt.Errorf("no slide was completed, because %d files were not imported", summary.FailureCount)
	}
	for _, keys := range imported.slides.ListMarkers() {
		markers := make([]client.Tile, len(keys))
		for index, key := range keys {
			markers[index].Key = key
		}
		results, _ := runWithRetries(ctx, markers, func(markers []client.Tile) []client.Result {
			return imported.putMarkers(ctx, store, destination.Bucket, markers)
		})
		for index, result := range results {
			if result.Err != nil {
				err = errors.Join(err, fmt.Errorf("put %q: %w", keys[index], result.Err))
				continue
			}
			summary.CompletedCount++
			if slide, _ := tile.GetMarkedSlide(keys[index]); tile.GetLocalityPrefix(slide) != slide {
				parent, _ := path.Split(slide[:len(slide)-1])
				imported.countTile(parent)
			}
		}
		if err != nil {
			return summary, err
		}
	}
	return summary, nil
}

// putMarkers makes one attempt for each marker whose slide has as many tiles as files. Nodes that are too old to count them
// get plain markers.
func (s *importedSlides) putMarkers(ctx context.Context, store SlideStore, bucket string, markers []client.Tile) []client.Result {
	slides, results := make([]string, len(markers)), make([]client.Result, len(markers))
	for index, marker := range markers {
		slides[index], _ = tile.GetMarkedSlide(marker.Key)
	}
	states, err := store.ReadSlideStates(ctx, bucket, slides)
	if errors.Is(err, errors.ErrUnsupported) {
		return store.Upload(ctx, bucket, markers)
	} else if err != nil {
		return slices.Repeat([]client.Result{{Err: err}}, len(markers))
	}
	var verified []client.Tile
	var indexes []int
	for index, state := range states {
		if expectedCount := s.tileCounts[slides[index]]; state.TileCount != expectedCount {
			results[index].Err = fmt.Errorf("the slide has %d stored tiles, but %d were imported", state.TileCount, expectedCount)
			continue
		}
		verified = append(verified, client.Tile{Key: markers[index].Key, Condition: client.Condition{IfSlideVersion: state.Version}})
		indexes = append(indexes, index)
	}
	for position, result := range store.Upload(ctx, bucket, verified) {
		results[indexes[position]] = result
	}
	return results
}
