package transfer

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/transport/protocol"
)

// This file converts changes to ranges of keys, and lists those. All ranges have the keys of the source.

// listingConcurrency is the listings of ranges in flight.
const listingConcurrency = 16

// keySet has the hashes of the first maxKeySetSize keys that were added.
type keySet map[xxh3.Uint128]struct{}

const maxKeySetSize = 1 << 21

func (s keySet) add(key string) {
	if len(s) < maxKeySetSize {
		s[xxh3.HashString128(key)] = struct{}{}
	}
}

func (s keySet) contains(key string) bool {
	_, isAdded := s[xxh3.HashString128(key)]
	return isAdded
}

// rangeSet collects ranges within the followed directory.
type rangeSet struct {
	directory string
	ranges    []tile.SlideRange
}

// addRange adds the keys of slide from first through last. An empty bound is open. A range belongs to the slide's
// locality, so that those of a nested slide and of the slide around it can be merged.
func (s *rangeSet) addRange(slide, first, last string) {
	if !strings.HasPrefix(slide, s.directory) && !strings.HasPrefix(s.directory, slide) {
		return
	}
	inner := max(slide, s.directory)
	keys := tile.SlideRange{Prefix: max(tile.GetLocalityPrefix(inner), s.directory), Start: max(first, inner), End: tile.GetPrefixEnd(inner)}
	if last != "" && keys.Contains(last) {
		keys.End = last + "\x00"
	} else if last != "" && last < keys.Start {
		return
	}
	s.ranges = append(s.ranges, keys)
}

func (s *rangeSet) addKey(key string) {
	if strings.HasPrefix(key, s.directory) {
		s.addRange(tile.GetLocalityPrefix(key), key, key)
	}
}

func (s *rangeSet) addChange(change client.Change) {
	if len(change.Ranges) == 0 {
		s.addRange(change.Slide, "", "")
	}
	for _, keys := range change.Ranges {
		s.addRange(change.Slide, keys.First, keys.Last)
	}
}

type rangeLister func(context.Context, []tile.SlideRange) (protocol.SlideRangePage, error)

// visitRanges calls visit concurrently for each page of ranges, with the ranges that the page has started from.
func visitRanges(ctx context.Context, list rangeLister, ranges []tile.SlideRange, visit func(context.Context, []tile.SlideRange, protocol.SlideRangePage) error) error {
	ranges = tile.MergeSlideRanges(ranges)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(listingConcurrency)
	for group := range slices.Chunk(ranges, min(len(ranges)/listingConcurrency+1, protocol.MaxSlideRangeCount)) {
		tasks.Go(func() error {
			for len(group) > 0 {
				page, err := list(ctx, group)
				if err == nil {
					err = visit(ctx, group, page)
				}
				if err != nil {
					return err
				}
				group = page.Remaining
			}
			return nil
		})
	}
	return tasks.Wait()
}

// listSourceRanges rejects a key outside the followed directory, which would have no name in the destination.
func (i *bucketImporter) listSourceRanges(ctx context.Context, ranges []tile.SlideRange) (protocol.SlideRangePage, error) {
	page, err := i.Source.ListSlideRanges(ctx, ranges)
	if err != nil {
		return page, fmt.Errorf("list the source bucket %q: %w", i.SourceLocation.Bucket, err)
	}
	for _, listed := range page.Tiles {
		if !strings.HasPrefix(listed.Key, i.SourceLocation.Prefix) || listed.Size < 0 {
			return page, fmt.Errorf("the source has listed the key %q with the size %d, expected the prefix %q", listed.Key, listed.Size, i.SourceLocation.Prefix)
		}
	}
	return page, nil
}

// replaceDirectory moves name, which may be a bound, from one directory to another. A bound outside the directory is open.
func replaceDirectory(name, from, to string) string {
	if rest, isInside := strings.CutPrefix(name, from); isInside && name != "" {
		return to + rest
	} else if name == from {
		return to
	}
	return ""
}

func moveRanges(ranges []tile.SlideRange, from, to string) []tile.SlideRange {
	moved := make([]tile.SlideRange, len(ranges))
	for index, keys := range ranges {
		moved[index] = tile.SlideRange{Prefix: replaceDirectory(keys.Prefix, from, to), Start: replaceDirectory(keys.Start, from, to)}
		if keys.End != "" {
			moved[index].End = replaceDirectory(keys.End, from, to)
		}
	}
	return moved
}

// listDestinationRanges takes and returns the names that the keys have in the source. ranges is sorted.
func (i *bucketImporter) listDestinationRanges(ctx context.Context, ranges []tile.SlideRange) (page protocol.SlideRangePage, err error) {
	source, destination := i.SourceLocation.Prefix, i.Destination.Prefix
	// A numbered directory in the root of a bucket is a slide, but under a prefix it is a part of that prefix's slide.
	isRoot, others := source == "" && destination != "" && len(ranges) > 0 && ranges[0].Prefix == "", []tile.SlideRange(nil)
	if index := slices.IndexFunc(ranges, func(keys tile.SlideRange) bool { return keys.Prefix != "" }); isRoot && index > 0 {
		ranges, others = ranges[:index], ranges[index:]
	}
	runWithRetries(ctx, []struct{}{{}}, func([]struct{}) []client.Result {
		page, err = i.store.ListSlideRanges(ctx, i.Destination.Bucket, moveRanges(ranges, source, destination))
		return []client.Result{{Err: err}}
	})
	if err != nil {
		return page, fmt.Errorf("list the destination bucket %q: %w", i.Destination.Bucket, err)
	}
	for index := range page.Tiles {
		page.Tiles[index].Key = replaceDirectory(page.Tiles[index].Key, destination, source)
	}
	if isRoot {
		page.Tiles = slices.DeleteFunc(page.Tiles, func(listed protocol.ListedTile) bool { return strings.Contains(listed.Key, "/") })
	}
	page.Remaining = append(moveRanges(page.Remaining, destination, source), others...)
	return page, nil
}

// listChangedObjects yields the source's objects in ranges, in no order, and adds them to keys.
func (i *bucketImporter) listChangedObjects(ctx context.Context, ranges []tile.SlideRange, keys keySet) iter.Seq2[[]s3client.Entry, error] {
	return func(yield func([]s3client.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan []protocol.ListedTile)
		var err error
		go func() {
			defer close(pages)
			err = visitRanges(ctx, i.listSourceRanges, ranges, func(ctx context.Context, _ []tile.SlideRange, page protocol.SlideRangePage) error {
				select {
				case pages <- page.Tiles:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		}()
		for tiles := range pages {
			entries := make([]s3client.Entry, 0, len(tiles))
			for _, listed := range tiles {
				keys.add(listed.Key)
				entries = append(entries, s3client.Entry{
					Key: listed.Key, Size: listed.Size, ETag: formatETag(listed.MD5, listed.PartCount), ModifiedAt: time.UnixMilli(listed.ModifiedAt).UTC(),
				})
			}
			if len(entries) > 0 && !yield(entries, nil) {
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// findAbsentKeys returns those of the destination's tiles, which are in ranges, that a listing of the source lacks.
// It needs no request if listed has them all. It reports each other one that listed lacks and that differs as unsettled.
func (i *bucketImporter) findAbsentKeys(ctx context.Context, ranges []tile.SlideRange, page protocol.SlideRangePage, listed keySet) ([]string, error) {
	absent := map[string]protocol.ListedTile{}
	for _, stored := range page.Tiles {
		if !listed.contains(stored.Key) {
			absent[stored.Key] = stored
		}
	}
	// The rest of each range belongs to the next page.
	ranges = slices.Clone(ranges)
	for index, rest := 0, page.Remaining; index < len(ranges) && len(rest) > 0; index++ {
		if keys := &ranges[index]; keys.Prefix == rest[0].Prefix && keys.Contains(rest[0].Start) {
			keys.End, rest = max(rest[0].Start, "\x00"), rest[1:]
		}
	}
	for len(ranges) > 0 && len(absent) > 0 {
		source, err := i.listSourceRanges(ctx, ranges)
		if err != nil {
			return nil, err
		}
		for _, present := range source.Tiles {
			if stored, isUnlisted := absent[present.Key]; isUnlisted && (stored.MD5 != present.MD5 || stored.ModifiedAt < present.ModifiedAt) {
				i.onUnsettled(present.Key)
			}
			delete(absent, present.Key)
		}
		ranges = source.Remaining
	}
	var keys []string
	for _, stored := range page.Tiles {
		if _, isAbsent := absent[stored.Key]; isAbsent {
			keys = append(keys, stored.Key)
		}
	}
	return keys, nil
}
