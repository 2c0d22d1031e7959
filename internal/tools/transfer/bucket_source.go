package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/s3client"
)

// resolveLocations makes both locations names if the source has siblings, and otherwise directories. Deletes
// therefore reach the siblings of the destination only if the source has some.
func (i *bucketImporter) resolveLocations(ctx context.Context) error {
	switch sibling, err := i.findSibling(ctx, i.SourceLocation); {
	case err != nil:
		return err
	case sibling == nil:
		i.SourceLocation, i.Destination = i.SourceLocation.getDirectory(), i.Destination.getDirectory()
	case i.Destination.isDirectory():
		return fmt.Errorf("the source name %q also selects %q; end the destination with a name to import that too, "+
			"or append a slash to the source to import only the directory", i.SourceLocation.Prefix, sibling.Key)
	}
	return nil
}

// findEntry returns an object that location selects in the source, or nil.
func (i *bucketImporter) findEntry(ctx context.Context, location Location) (*s3client.Entry, error) {
	if entry, err := i.Source.FindEntry(ctx, location.getDirectory().Prefix); entry != nil || err != nil {
		return entry, err
	}
	return i.findSibling(ctx, location)
}

// findSibling returns a sibling of location in the source, or nil if the source's credential can read none.
func (i *bucketImporter) findSibling(ctx context.Context, location Location) (*s3client.Entry, error) {
	keys, prefixes := location.getSiblings()
	for index, name := range slices.Concat(prefixes, keys) {
		find := i.Source.FindEntry
		if index >= len(prefixes) {
			find = i.Source.LookUpKey
		}
		if entry, err := find(ctx, name); entry != nil || err != nil && !s3client.IsDenied(err) {
			return entry, err
		}
	}
	return nil, nil
}

// checkSource refuses an empty source, which is more often a mistake or a loss than a reason to delete
// a backup. It also refuses a source that contains the destination, or is inside it.
func (i *bucketImporter) checkSource(ctx context.Context) error {
	source, destination := i.SourceLocation, i.Destination
	first, err := i.findEntry(ctx, source)
	switch {
	case err != nil:
		return err
	case first == nil && (source.Prefix != "" || i.Deletes):
		return fmt.Errorf("no key in the source bucket %q starts with %q", source.Bucket, source.Prefix)
	case first == nil || source == destination || !source.overlaps(destination):
		return nil
	}
	if err = i.checkNotShared(ctx, first); !errors.Is(err, client.ErrDenied) {
		return err
	}
	// A credential for the destination's prefix alone can compare only a key there.
	if first, err = i.findEntry(ctx, destination); err != nil || first == nil {
		return err
	}
	return i.checkNotShared(ctx, first)
}

// checkNotShared returns nil only if the destination's store shows that it lacks this version of listed under the same key.
func (i *bucketImporter) checkNotShared(ctx context.Context, listed *s3client.Entry) error {
	bucket := i.Destination.Bucket
	results := retryingLister{i.store}.HeadBatch(ctx, bucket, []string{listed.Key})
	switch existing, err := results[0].Info, results[0].Err; {
	case isTileError(err) || errors.Is(err, client.ErrNoSuchBucket):
	case err != nil:
		return fmt.Errorf("look up %q in the destination, to check that it is not the source: %w", listed.Key, err)
	case existing.Size == listed.Size && listed.CompareTime(existing.ModifiedAt) == 0:
		return fmt.Errorf("the source and the destination overlap: both stores have %q in the bucket %q", listed.Key, bucket)
	}
	return nil
}

func (i *bucketImporter) listSource(ctx context.Context) iter.Seq2[[]s3client.Entry, error] {
	return i.listPartition(ctx, i.Partition)
}

func (i *bucketImporter) listPartition(ctx context.Context, partition Partition) iter.Seq2[[]s3client.Entry, error] {
	findKey := func(key string) (*s3client.Entry, error) { return i.Source.LookUpKey(ctx, key) }
	return partition.listScope(tile.Scope(i.SourceLocation.Prefix), findKey,
		func(prefix, delimiter string) iter.Seq2[[]s3client.Entry, error] {
			return i.Source.ListPages(ctx, prefix, delimiter)
		})
}
