package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/client"
)

// SlideReader is the part of client.Client that tells the states of slides.
type SlideReader interface {
	ReadSlideStates(ctx context.Context, bucket string, slides []string) ([]client.SlideState, error)
	ReadChanges(ctx context.Context, bucket string, options client.ChangeOptions) (client.ChangePage, error)
}

// unknownTileCount is the TileCount of a state that is from the change feed.
const unknownTileCount = -1

// readSlideStates uses the change feed of a store that runs version 3.0. Its error matches errors.ErrUnsupported if the store
// has no feed either, and so completes no slide.
func readSlideStates(ctx context.Context, store SlideReader, bucket string, slides []string) (states []client.SlideState, err error) {
	if len(slides) == 0 {
		return nil, nil
	}
	runWithRetries(ctx, []struct{}{{}}, func([]struct{}) []client.Result {
		states, err = store.ReadSlideStates(ctx, bucket, slides)
		return []client.Result{{Err: err}}
	})
	if !errors.Is(err, errors.ErrUnsupported) {
		return states, err
	}
	states = make([]client.SlideState, len(slides))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(listingConcurrency)
	for index, slide := range slides {
		tasks.Go(func() error {
			changes, err := listPresentSlides(ctx, store, bucket, slide, false)
			states[index].TileCount = unknownTileCount
			if position := slices.IndexFunc(changes, func(change client.Change) bool { return change.Slide == slide }); position >= 0 {
				states[index].IsComplete, states[index].Version = changes[position].Event == client.EventCompleted, fmt.Sprint(changes[position])
			}
			return err
		})
	}
	if err = tasks.Wait(); errors.Is(err, client.ErrInvalid) {
		err = fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return states, err
}

// listPresentSlides returns the slides under directory. Unless needsAll, it may stop after directory itself.
func listPresentSlides(ctx context.Context, store SlideReader, bucket, directory string, needsAll bool) (changes []client.Change, err error) {
	for options := (client.ChangeOptions{Prefix: directory, IsPresentOnly: true}); ; {
		page, err := store.ReadChanges(ctx, bucket, options)
		changes, options.Cursor = append(changes, page.Changes...), page.Cursor
		if err != nil || !page.HasMore || !needsAll && slices.ContainsFunc(page.Changes, func(change client.Change) bool { return change.Slide >= directory }) {
			return changes, err
		}
	}
}
