package client

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

const (
	// StoragePageSize bounds the memory of a StoragePage, in bytes.
	StoragePageSize = 24 << 20
	// locatedTileOverhead is the memory of a tile during ListStorageOrder, apart from its key.
	locatedTileOverhead = 96
)

// TileSize is the key and the size of a tile.
type TileSize struct {
	Key  string
	Size int
	// AttributeSize is the Attributes.EstimateSize of the tile.
	AttributeSize int
}

// StoragePage is all tiles of one range of keys, in storage order.
type StoragePage struct {
	// Runs has the tiles of each segment by offset, and then those that are not sealed. GetBatch
	// reads consecutive tiles of a run with one seek for each chunk.
	Runs [][]TileSize
	// NextStartAfter is the startAfter of the next page, or empty after the last page.
	NextStartAfter string
}

type locatedTile struct {
	TileSize
	segment chunkstore.SegmentID
	offset  int
}

// HeadBatch returns one Result without Data for each key.
func (c *Client) HeadBatch(ctx context.Context, bucket string, keys []string) []Result {
	return c.readBatch(ctx, protocol.ReadRequest{Bucket: bucket, Keys: keys, IsInfoOnly: true})
}

// ListStorageOrder returns the next page of the tiles whose keys start with prefix and are above
// startAfter. Pages are ranges of keys, so they hold each tile once while compaction moves tiles.
// A slide is divided only if it exceeds a page.
func (c *Client) ListStorageOrder(ctx context.Context, bucket, prefix, startAfter string) (StoragePage, error) {
	if err := validatePrefix(bucket, prefix); err != nil {
		return StoragePage{}, err
	}
	options := ListOptions{Prefix: prefix, StartAfter: startAfter, Limit: protocol.MaxScanCount - 1}
	var tiles []locatedTile
	for pageSize := 0; ; options.StartAfter = tiles[len(tiles)-1].Key {
		items, err := c.listItems(ctx, bucket, options, true)
		if err != nil {
			return StoragePage{}, err
		}
		for index := range items {
			item := &items[index]
			pageSize += len(item.Key) + locatedTileOverhead
			if pageSize > StoragePageSize {
				tiles = removeDividedSlide(tiles, item.Key)
				return StoragePage{Runs: groupRuns(tiles), NextStartAfter: tiles[len(tiles)-1].Key}, nil
			}
			info, err := convertInfo(item.Key, &item.Info)
			if err != nil {
				return StoragePage{}, err
			}
			tiles = append(tiles, locatedTile{TileSize{item.Key, info.Size, info.Attributes.EstimateSize()}, item.Segment, item.Offset})
		}
		if len(items) <= options.Limit {
			return StoragePage{Runs: groupRuns(tiles)}, nil
		}
	}
}

// removeDividedSlide removes the last tiles if they share the locality prefix of nextKey, unless all do.
func removeDividedSlide(tiles []locatedTile, nextKey string) []locatedTile {
	localityPrefix := tile.GetLocalityPrefix(nextKey)
	for count := len(tiles); count > 0; count-- {
		if tile.GetLocalityPrefix(tiles[count-1].Key) != localityPrefix {
			return tiles[:count]
		}
	}
	return tiles
}

// groupRuns takes tiles in key order. The runs of one slide are adjacent, oldest first.
func groupRuns(tiles []locatedTile) [][]TileSize {
	type segmentTiles struct {
		chunkstore.SegmentID
		localityPrefix string
		indexes        []int
	}
	var segments []*segmentTiles
	var unsealed []TileSize
	segmentsByID := map[chunkstore.SegmentID]*segmentTiles{}
	for index, located := range tiles {
		if located.segment == (chunkstore.SegmentID{}) {
			unsealed = append(unsealed, located.TileSize)
			continue
		}
		segment := segmentsByID[located.segment]
		if segment == nil {
			segment = &segmentTiles{SegmentID: located.segment, localityPrefix: tile.GetLocalityPrefix(located.Key)}
			segmentsByID[located.segment] = segment
			segments = append(segments, segment)
		}
		segment.indexes = append(segment.indexes, index)
	}
	slices.SortFunc(segments, func(a, b *segmentTiles) int {
		return cmp.Or(strings.Compare(a.localityPrefix, b.localityPrefix), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Sequence, b.Sequence))
	})
	var runs [][]TileSize
	for _, segment := range segments {
		slices.SortFunc(segment.indexes, func(a, b int) int { return cmp.Compare(tiles[a].offset, tiles[b].offset) })
		run := make([]TileSize, len(segment.indexes))
		for position, index := range segment.indexes {
			run[position] = tiles[index].TileSize
		}
		runs = append(runs, run)
	}
	if len(unsealed) > 0 {
		runs = append(runs, unsealed)
	}
	return runs
}
