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
	"stripeseal/internal/transport/protocol"
)

// This file is the last step of a round, which gives each slide the completion that it has in the source.

var errOtherPartition = fmt.Errorf("%w: another partition has not copied a part of its slide", errWaiting)

// completeSlides writes the markers. Each was listed before its whole slide is compared here, so the destination then has
// all that preceded it, in whichever order and partition the feed delivers those changes.
func (r *round) completeSlides(ctx context.Context) error {
	markers, err := r.selectMarkers(ctx)
	if err != nil || len(markers) == 0 {
		return err
	}
	own := r.newRangeSet()
	described, err := r.describeSlides(ctx, markers)
	if err != nil {
		return err
	}
	var staleSlides []string
	for index, slide := range markers {
		related := r.newRangeSet()
		if descriptor, isDeepZoom := getDescriptorKey(slide); isDeepZoom {
			related.addKey(descriptor)
		}
		isStale := false
		for _, change := range described[index] {
			if change.Slide == slide {
				isStale = change.Event == client.EventChanged
			} else if isZarr(slide) && strings.HasPrefix(change.Slide, slide) {
				related.addRange(change.Slide, "", "")
			}
		}
		isOwn := func(keys tile.SlideRange) bool { return r.ownsKey(keys.Prefix) }
		if isCopied, err := r.areRangesCopied(ctx, slices.DeleteFunc(slices.Clone(related.ranges), isOwn)); err != nil {
			return err
		} else if !isCopied {
			r.importer.AddFailure(slide+tile.CompletionMarker, errOtherPartition)
			continue
		} else if isStale {
			staleSlides = append(staleSlides, slide)
		}
		own.addRange(slide, "", "")
		own.ranges = append(own.ranges, slices.DeleteFunc(related.ranges, func(keys tile.SlideRange) bool { return !isOwn(keys) })...)
		r.importer.markers.markers[slide] = r.markers[slide]
	}
	r.importer.getUnreadable = getNoUnreadable
	if err := r.mirrorRanges(ctx, own.ranges, ignoreMarker); err != nil {
		return err
	}
	r.importer.policy.rewritesEqual = true
	if err := r.importer.copyMarkers(ctx); err != nil {
		return err
	}
	return r.endCompletions(ctx, staleSlides)
}

// areRangesCopied reports whether the destination has the source's tiles in ranges. It writes nothing.
func (r *round) areRangesCopied(ctx context.Context, ranges []tile.SlideRange) (bool, error) {
	for entries, err := range r.importer.listChangedObjects(ctx, ranges, keySet{}) {
		if err != nil {
			return false, err
		}
		if copies, err := r.importer.planCopies(ctx, entries); err != nil || len(copies) > 0 {
			return false, err
		}
	}
	return true, nil
}

// endCompletions copies one tile of each slide again, because those have changed in the source since their markers.
func (r *round) endCompletions(ctx context.Context, slides []string) error {
	return r.importer.copyObjects(ctx, func(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
		return func(yield func([]s3client.Entry, error) bool) {
			for _, slide := range slides {
				own := r.newRangeSet()
				own.addRange(slide, "", "")
				for entries, err := range r.importer.listChangedObjects(ctx, own.ranges, keySet{}) {
					entries = slices.DeleteFunc(entries, func(entry s3client.Entry) bool { return strings.HasSuffix(entry.Key, tile.CompletionMarker) })
					slices.SortFunc(entries, func(a, b s3client.Entry) int { return a.Size - b.Size })
					if !yield(entries[:min(len(entries), 1)], err) {
						return
					}
					break
				}
			}
		}
	})
}

// selectMarkers returns the slides whose markers differ in the destination, and the completed ones whose equal marker is
// there already: a change of this round has ended their completion.
func (r *round) selectMarkers(ctx context.Context) (slides []string, err error) {
	var others []s3client.Entry
	for slide, marker := range r.markers {
		if r.events[slide] == client.EventCompleted && r.changedLocalities[tile.GetLocalityPrefix(slide)] {
			slides = append(slides, slide)
		} else {
			others = append(others, marker)
		}
	}
	for part := range slices.Chunk(others, protocol.SlideRangePageSize) {
		copies, err := r.importer.planCopies(ctx, part)
		if err != nil {
			return nil, err
		}
		for _, planned := range copies {
			slide, _ := tile.GetMarkedSlide(planned.listed.Key)
			slides = append(slides, slide)
		}
	}
	return slides, nil
}

// describeSlides returns the source's present slides under each of slides that is a Zarr, whose named directories precede
// its marker. For any other that no event of the round has completed, it returns the first of them, which include itself.
func (r *round) describeSlides(ctx context.Context, slides []string) ([][]client.Change, error) {
	described := make([][]client.Change, len(slides))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(listingConcurrency)
	for index, slide := range slides {
		if !isZarr(slide) && r.events[slide] == client.EventCompleted {
			continue
		}
		tasks.Go(func() error {
			for options := (client.ChangeOptions{Prefix: slide, IsPresentOnly: true}); ; {
				page, err := r.Source.ReadChanges(ctx, options)
				described[index], options.Cursor = append(described[index], page.Changes...), page.Cursor
				if err != nil || !page.HasMore || !isZarr(slide) && slices.ContainsFunc(page.Changes, func(change client.Change) bool { return change.Slide >= slide }) {
					return err
				}
			}
		})
	}
	return described, tasks.Wait()
}

func isZarr(slide string) bool { return strings.Contains(strings.ToLower(slide), ".zarr/") }
