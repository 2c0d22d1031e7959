package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// FindLostTiles is for the S3 gateway and the follower. It returns the keys of infos whose content is lost, which Head does not show.
// Below feature level 3, it misses a small tile whose stripe lacks too many chunks.
func (c *Client) FindLostTiles(ctx context.Context, bucket string, infos []Info) (map[string]bool, error) {
	isLost, keys := map[string]bool{}, make([]string, len(infos))
	for index, info := range infos {
		if keys[index] = info.Key; info.IsLarge() {
			err := c.checkPieces(ctx, uploadRef{bucket, info.Key, info.manifest.uploadID}, info.manifest)
			if isLost[info.Key] = errors.Is(err, ErrPartLost); err != nil && !isLost[info.Key] {
				return nil, err
			}
		}
	}
	template := protocol.ScanRequest{Bucket: bucket, HasLocations: true}
	if err := c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
		template.ChecksStripes = clusterMap.HasLevel(clustermap.Level3)
		return nil
	}); err != nil {
		return nil, err
	}
	slices.Sort(keys)
	for previous := ""; len(keys) > 0; {
		options := ListOptions{Prefix: keys[0], Limit: 1}
		if locality := tile.GetLocalityPrefix(keys[0]); previous != "" && locality == tile.GetLocalityPrefix(previous) {
			options = ListOptions{Prefix: locality, StartAfter: previous, Limit: 1000}
		}
		items, err := c.scanItems(ctx, template, options)
		if err != nil {
			return nil, err
		}
		end := keys[0]
		for index := range items {
			if end = items[index].Key; items[index].IsLost() {
				isLost[end] = true
			} else if _, isRequested := slices.BinarySearch(keys, end); isRequested && items[index].IsUnavailable() {
				return nil, newRefusal(ErrUnavailable, fmt.Sprintf("too few nodes confirm the chunks of %q", end))
			}
		}
		// After a page that reaches no key, the next request seeks.
		for previous = ""; len(keys) > 0 && keys[0] <= end; keys = keys[1:] {
			previous = keys[0]
		}
	}
	return isLost, nil
}
