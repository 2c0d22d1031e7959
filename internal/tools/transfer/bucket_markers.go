package transfer

import (
	"context"
	"iter"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// objectLister yields the pages of a listing of the source.
type objectLister func(context.Context) iter.Seq2[[]s3client.Entry, error]

// copyAllButMarkers is copyObjects, but passes the completion markers to addMarker, one at a time.
func (i *bucketImporter) copyAllButMarkers(ctx context.Context, listObjects objectLister, addMarker func(slide string, marker s3client.Entry)) error {
	return i.copyObjects(ctx, func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return func(yield func([]s3client.Entry, error) bool) {
			for entries, err := range listObjects(ctx) {
				others := slices.DeleteFunc(entries, func(entry s3client.Entry) bool {
					slide, isMarker := tile.GetMarkedSlide(entry.Key)
					if isMarker {
						addMarker(slide, entry)
					}
					return isMarker
				})
				if !yield(others, err) {
					return
				}
			}
		}
	})
}

// copyMarkers copies those of i.markers.
func (i *bucketImporter) copyMarkers(ctx context.Context) error {
	return i.markers.flushMarkers(func(markers []s3client.Entry) error {
		return i.copyObjects(ctx, func(context.Context) iter.Seq2[[]s3client.Entry, error] {
			return func(yield func([]s3client.Entry, error) bool) {
				for part := range slices.Chunk(markers, s3client.MaxBatchKeyCount) {
					if !yield(part, nil) {
						return
					}
				}
			}
		})
	}, func(marker s3client.Entry) {
		i.AddSummary(progress.Summary{FoundCount: 1})
		i.AddFailure(marker.Key, errIncompleteSlide)
	})
}

// copySlides is copyObjects with the markers last.
func (i *bucketImporter) copySlides(ctx context.Context, listObjects objectLister) error {
	if err := i.copyAllButMarkers(ctx, listObjects, func(slide string, marker s3client.Entry) { i.markers.markers[slide] = marker }); err != nil {
		return err
	}
	return i.copyMarkers(ctx)
}
