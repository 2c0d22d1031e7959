package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

// This file refuses a follower whose copies would return to its source. In such a cycle, each site deletes the tiles
// that the other does not have yet.

// newOrigin takes a cursor of the bucket's feed.
func newOrigin(cursor, prefix string) (clustermap.Origin, error) {
	info, err := client.DescribeCursor(cursor)
	return clustermap.Origin{BucketID: xxh3.HashString(fmt.Sprint(info.Identity.Cluster, info.Identity.BucketCreatedAt)), Prefix: prefix}, err
}

// readOrigins returns the source, whose feed has returned cursor, and all that it follows. None of them may be the destination.
func (f *follower) readOrigins(ctx context.Context, cursor string) ([]clustermap.Origin, error) {
	source, err := newOrigin(cursor, f.SourceLocation.Prefix)
	if err != nil {
		return nil, err
	} else if source.Overlaps(f.destination) {
		return nil, permanentError{fmt.Errorf("the source and the destination overlap: both are in the bucket %q of one cluster", f.Destination.Bucket)}
	}
	list, err := f.Source.ListOrigins(ctx, f.SourceLocation.Prefix)
	if err != nil {
		return nil, fmt.Errorf("ask the source what it follows: %w", err)
	} else if slices.ContainsFunc(list.Origins, f.destination.Overlaps) {
		return nil, permanentError{errors.New("the source is a backup of the destination, so followers would copy in a cycle; " +
			"to reverse the direction, run `stripeseal backup failover` at the source first")}
	}
	f.sourceFailover.Store(list.Failover)
	return append(list.Origins, source), nil
}

// updateOrigins reads the origins again after it has saved a change of them. Of two followers that close a cycle at the
// same time, one therefore sees the other before its first write.
func (f *follower) updateOrigins(ctx context.Context, cursor string) error {
	for {
		origins, err := f.readOrigins(ctx, cursor)
		if err != nil || slices.Equal(origins, f.progress.Origins) {
			return err
		}
		f.progress.Origins = origins
		if err := f.saveProgress(ctx); err != nil {
			f.progress.Origins = nil
			return err
		}
	}
}
