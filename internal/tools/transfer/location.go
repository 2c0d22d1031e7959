package transfer

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// Location is some keys of a bucket.
type Location struct {
	Bucket string
	// Prefix selects keys as a tile.Scope. Without a final slash it is a name, which selects its directory and
	// its siblings: the key of that name and the Deep Zoom slide.
	Prefix string
}

// UnmarshalText parses BUCKET[/PREFIX].
func (l *Location) UnmarshalText(text []byte) (err error) {
	l.Bucket, l.Prefix, err = tile.ParseLocation(string(text))
	return err
}

func (l Location) isDirectory() bool { return tile.Scope(l.Prefix).IsDirectory() }

// getDirectory returns the location without its siblings.
func (l Location) getDirectory() Location {
	if !l.isDirectory() {
		l.Prefix += "/"
	}
	return l
}

// getParentPrefix returns the longest directory that contains all selected keys.
func (l Location) getParentPrefix() string { return l.Prefix[:strings.LastIndexByte(l.Prefix, '/')+1] }

// getSiblings returns the keys and prefixes that the location selects outside its directory.
func (l Location) getSiblings() (keys, prefixes []string) {
	keys, prefixes = tile.Scope(l.Prefix).Expand()
	return keys, slices.DeleteFunc(prefixes, func(prefix string) bool { return prefix == l.getDirectory().Prefix })
}

// overlaps reports whether both locations can select the same key.
func (l Location) overlaps(other Location) bool {
	isInside := func(inner, outer Location) bool {
		scope := tile.Scope(outer.Prefix)
		return scope.Contains(inner.Prefix) || scope.Contains(inner.getDirectory().Prefix)
	}
	return l.Bucket == other.Bucket && (isInside(l, other) || isInside(other, l))
}

// Lister is the part of client.Client that finds tiles.
type Lister interface {
	HeadBatch(ctx context.Context, bucket string, keys []string) []client.Result
	List(ctx context.Context, bucket string, options client.ListOptions) (client.ListPage, error)
}

// ListSelection yields the selected tiles in byte order, in pages that are not empty. After the error of one key or
// prefix of the selection, it continues with the next.
func ListSelection(
	ctx context.Context, store Lister, bucket string, selection tile.Selection,
) iter.Seq2[[]client.Info, error] {
	keys, prefixes := selection.Expand()
	return listTiles(ctx, store, bucket, keys, prefixes)
}

func listTiles(
	ctx context.Context, store Lister, bucket string, keys, prefixes []string,
) iter.Seq2[[]client.Info, error] {
	return func(yield func([]client.Info, error) bool) {
		for _, key := range keys {
			// One key outside the credential's scope would deny a whole batch.
			result := store.HeadBatch(ctx, bucket, []string{key})[0]
			if !errors.Is(result.Err, client.ErrNotFound) && !yield([]client.Info{result.Info}, result.Err) {
				return
			}
		}
		for _, prefix := range prefixes {
			for options := (client.ListOptions{Prefix: prefix}); ; {
				page, err := store.List(ctx, bucket, options)
				if (err != nil || len(page.Tiles) > 0) && !yield(page.Tiles, err) {
					return
				}
				if options.StartAfter = page.NextStartAfter; options.StartAfter == "" {
					break
				}
			}
		}
	}
}
