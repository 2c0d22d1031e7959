package transfer

import (
	"context"
	"fmt"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

// ImportSlides is Import, and then completes the slides unless any file has failed.
func ImportSlides(ctx context.Context, store Store, inputDirectory string, destination Location, observer progress.Observer) (progress.Summary, error) {
	slides := tile.SlideSet{}
	summary, err := importDirectory(ctx, store, inputDirectory, destination, observer, slides)
	if err != nil {
		return summary, err
	}
	if summary.FailureCount > 0 {
		return summary, fmt.Errorf("no slide was completed, because %d files were not imported", summary.FailureCount)
	}
	for _, keys := range slides.ListMarkers() {
		markers := make([]client.Tile, len(keys))
		for index, key := range keys {
			markers[index].Key = key
		}
		results, _ := runWithRetries(ctx, markers, func(tiles []client.Tile) []client.Result { return store.Upload(ctx, destination.Bucket, tiles) })
		for index, result := range results {
			if result.Err != nil {
				return summary, fmt.Errorf("put %q: %w", keys[index], result.Err)
			}
			summary.CompletedCount++
		}
	}
	return summary, nil
}
