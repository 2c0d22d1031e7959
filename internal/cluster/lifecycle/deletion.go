// Package lifecycle applies the lifecycle rules of buckets.
package lifecycle

import (
	"context"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// Deletion is the requests that delete the tiles under a prefix which were modified before a cutoff.
// client.NewExpiryDeletion returns one.
type Deletion interface {
	// ListLocalities reads the next chunk of the catalog. from is empty for the first.
	ListLocalities(ctx context.Context, from string) (_ []Localities, next protocol.Cursor, _ error)
	// DeleteTiles returns a Result for each element of selected.
	DeleteTiles(ctx context.Context, selected []Localities) []Result
	GetDeletedCount() int
}

// Localities is locality prefixes that start in one shard.
type Localities struct {
	Shard    clustermap.ShardID
	Prefixes []string
}

// Result is the outcome of the deletion in one Localities.
type Result struct {
	Shard clustermap.ShardID
	Err   error
	// OldestKeptAt is that of protocol.DeletePrefixResponse, for the localities that are not in Large.
	OldestKeptAt int64
	Large        []LargeLocality
}

// LargeLocality is a locality that has needed requests of its own.
type LargeLocality struct {
	Prefix       string
	OldestKeptAt int64
}
