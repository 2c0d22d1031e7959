package transfer

import (
	"context"
	"iter"
	"slices"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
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
					// A key in the root of a bucket is no marker.
					slide, isMarker := tile.GetMarkedSlide(entry.Key)
					if isMarker = isMarker && tile.IsCompletionMarker(i.getDestinationName(entry.Key)) && i.OnDryRun == nil; isMarker {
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

func (i *bucketImporter) queueMarker(slide string, marker s3client.Entry) {
	i.markers.markers[slide] = marker
}

func ignoreMarker(string, s3client.Entry) {}

func (i *bucketImporter) copyEntries(ctx context.Context, entries []s3client.Entry) error {
	return i.copyObjects(ctx, func(context.Context) iter.Seq2[[]s3client.Entry, error] {
		return func(yield func([]s3client.Entry, error) bool) { yield(entries, nil) }
	})
}

// repeatPass runs a pass over objects that an earlier one has seen, without counting a skipped one again.
func (i *bucketImporter) repeatPass(run func() error) error {
	previous, getUnreadable := i.Summary, i.getUnreadable
	i.getUnreadable = getNoUnreadable
	err := run()
	i.Summary.CurrentCount, i.Summary.ExpiredCount, i.getUnreadable = previous.CurrentCount, previous.ExpiredCount, getUnreadable
	i.Summary.FoundCount = previous.FoundCount + i.Summary.GetFinishedCount() - previous.GetFinishedCount()
	return err
}

// listSlide implements slideCopier.
func (i *bucketImporter) listSlide(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error] {
	return i.Source.ListPages(ctx, slide, "")
}

// listPartEntries implements slideCopier.
func (i *bucketImporter) listPartEntries(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error] {
	if isZarr(slide) {
		return i.listSlide(ctx, slide)
	}
	return func(yield func([]s3client.Entry, error) bool) {
		if keys, _ := findPartNames(slide, i.SourceLocation.Prefix); len(keys) > 0 {
			if entry, err := i.Source.LookUpKey(ctx, keys[0]); err != nil {
				yield(nil, err)
			} else if entry != nil {
				yield([]s3client.Entry{*entry}, nil)
			}
		}
	}
}

// copyRelatedKeys implements slideCopier. Only a partition can lack them, and the process that has them may never run.
func (i *bucketImporter) copyRelatedKeys(ctx context.Context, slides []string) error {
	if i.Partition.Count <= 1 {
		return nil
	}
	return i.copyImageParts(ctx, slides)
}

// copyImageParts copies the descriptor of each Deep Zoom slide, and all of each Zarr.
func (i *bucketImporter) copyImageParts(ctx context.Context, slides []string) error {
	return i.copyListings(ctx, slides, i.listPartEntries, func(string, string) bool { return true })
}

// copyAgain implements slideCopier.
func (i *bucketImporter) copyAgain(ctx context.Context, slides []string) error {
	if err := i.copyImageParts(ctx, slides); err != nil {
		return err
	} else if err := i.deleteAbsentParts(ctx, slides); err != nil {
		return err
	}
	return i.copyListings(ctx, slices.DeleteFunc(slides, isZarr), i.listSlide, isTileOfSlide)
}

// deleteAbsentParts deletes the parts of slides that the source lacks, because the process of their partition may run later.
func (i *bucketImporter) deleteAbsentParts(ctx context.Context, slides []string) error {
	// deleteAbsentTiles has reported why it deletes nothing.
	if !i.Deletes || i.Partition.Count <= 1 || i.checkDeletesAllowed(ctx) != nil {
		return ctx.Err()
	}
	var absentKeys []string
	for _, slide := range slides {
		var stored []string
		root := i.SourceLocation.Prefix
		if err := visitStoredParts(ctx, i.store, i.Destination, root, slide, func(info *client.Info) { stored = append(stored, info.Key[len(root):]) }); err != nil {
			return err
		}
		for batch := range slices.Chunk(stored, s3client.MaxBatchKeyCount) {
			keys, err := i.selectAbsent(ctx, batch)
			if absentKeys = append(absentKeys, keys...); err != nil {
				return err
			}
		}
	}
	return i.deleteAfterCopy(ctx, slices.Compact(slices.Sorted(slices.Values(absentKeys))))
}

// copyListings copies the entries that list yields for each of slides, and that isSelected accepts, apart from markers.
func (i *bucketImporter) copyListings(
	ctx context.Context, slides []string, list func(context.Context, string) iter.Seq2[[]s3client.Entry, error], isSelected func(key, slide string) bool,
) error {
	listObjects := func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return func(yield func([]s3client.Entry, error) bool) {
			for _, slide := range slides {
				for entries, err := range list(ctx, slide) {
					if !yield(slices.DeleteFunc(entries, func(entry s3client.Entry) bool { return !isSelected(entry.Key, slide) }), err) {
						return
					}
				}
			}
		}
	}
	return i.repeatPass(func() error { return i.copyAllButMarkers(ctx, listObjects, ignoreMarker) })
}
