package transfer

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
)

// This file makes a round the slideCopier of its last step.

var errOtherPartition = fmt.Errorf("%w: another partition has not copied a part of its slide", errWaiting)

func (r *round) getSlideRanges(slides ...string) []tile.SlideRange {
	whole := r.newRangeSet()
	for _, slide := range slides {
		whole.addRange(slide, "", "")
	}
	return whole.ranges
}

func (r *round) listSlide(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error] {
	return r.importer.listChangedObjects(ctx, r.getSlideRanges(slide), keySet{})
}

func (r *round) copyAgain(ctx context.Context, slides []string) error {
	ranges := r.newRangeSet()
	for _, slide := range slides {
		ranges.addRange(slide, "", "")
		if err := r.addStoredParts(ctx, slide, ranges); err != nil {
			return err
		}
	}
	if err := r.importer.repeatPass(func() error { return r.mirrorRanges(ctx, ranges.ranges, ignoreMarker) }); err != nil {
		return err
	}
	return r.copyRelatedKeys(ctx, slides)
}

func (r *round) listPartEntries(ctx context.Context, slide string) iter.Seq2[[]s3client.Entry, error] {
	parts, err := r.listParts(ctx, slide)
	if err != nil {
		return func(yield func([]s3client.Entry, error) bool) { yield(nil, err) }
	}
	return r.importer.listChangedObjects(ctx, parts, keySet{})
}

// addStoredParts adds the destination's parts of slide in this partition to ranges, and deletes those of other partitions
// that the source lacks. Their owners may have no change that names them, and no change of this partition follows their deletes.
func (r *round) addStoredParts(ctx context.Context, slide string, ranges *rangeSet) error {
	localities, others := map[string]bool{}, r.newRangeSet()
	err := visitStoredParts(ctx, r.store, r.Destination, r.SourceLocation.Prefix, slide, func(info *client.Info) {
		target, locality := others, tile.GetLocalityPrefix(info.Key)
		if r.ownsKey(info.Key) {
			target = ranges
		}
		if !tile.IsZarrDirectory(slide) {
			target.addKey(info.Key)
		} else if !localities[locality] {
			localities[locality] = true
			target.addRange(locality, "", "")
		}
	})
	if err != nil || len(others.ranges) == 0 {
		return err
	}
	// A comparison deletes nothing, so the retry of the marker does.
	r.hasWaitingPart = r.isListing && r.mayDelete()
	if err = r.deleteRanges(ctx, others.ranges, keySet{}); r.hasWaitingPart {
		r.importer.AddFailure(slide+tile.CompletionMarker, errOtherPartition)
	}
	return err
}

// addProtectedImages requires r.mutex. The images of part stay incomplete until its delete succeeds, and no change of the
// source follows that. So the retries of the protected directories compare them again.
func (r *round) addProtectedImages(part string) {
	for _, image := range listImagesOfPart(part) {
		if r.ownsKey(image) && strings.HasPrefix(image, r.SourceLocation.Prefix) {
			r.protectedDirectories[image] = true
		}
	}
}

// copyRelatedKeys leaves a marker pending until other partitions have copied their parts of its slide.
func (r *round) copyRelatedKeys(ctx context.Context, slides []string) error {
	ownParts := make([][]tile.SlideRange, len(slides))
	isOwn := func(keys tile.SlideRange) bool { return r.ownsKey(keys.Prefix) }
	return r.importer.repeatPass(func() error {
		tasks, taskContext := errgroup.WithContext(ctx)
		tasks.SetLimit(listingConcurrency)
		for index, slide := range slides {
			tasks.Go(func() error {
				parts, err := r.listParts(taskContext, slide)
				if err != nil {
					return err
				}
				isCopied, err := r.areRangesCopied(taskContext, slices.DeleteFunc(slices.Clone(parts), isOwn))
				if ownParts[index] = slices.DeleteFunc(parts, func(keys tile.SlideRange) bool { return !isOwn(keys) }); err == nil && !isCopied {
					r.importer.AddFailure(slide+tile.CompletionMarker, errOtherPartition)
				}
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
		return r.mirrorRanges(ctx, slices.Concat(ownParts...), ignoreMarker)
	})
}

// listParts returns the descriptor of a Deep Zoom slide, and the named directories of a Zarr.
func (r *round) listParts(ctx context.Context, slide string) ([]tile.SlideRange, error) {
	parts := r.newRangeSet()
	if descriptor, isDeepZoom := tile.GetDescriptorKey(slide); isDeepZoom {
		parts.addKey(descriptor)
	}
	if !isZarr(slide) {
		return parts.ranges, nil
	}
	changes, err := listPresentSlides(ctx, sourceSlides{r.Source}, "", slide, true)
	for _, change := range changes {
		if strings.HasPrefix(change.Slide, slide) && tile.GetLocalityPrefix(change.Slide) != tile.GetLocalityPrefix(slide) {
			parts.addRange(change.Slide, "", "")
		}
	}
	return parts.ranges, err
}

// areRangesCopied reports whether the destination has the source's tiles in ranges, apart from markers. It writes nothing.
func (r *round) areRangesCopied(ctx context.Context, ranges []tile.SlideRange) (bool, error) {
	uncopied, err := r.findUncopiedRanges(ctx, ranges, func(s3client.Entry) {})
	return len(uncopied) == 0 && err == nil, err
}
